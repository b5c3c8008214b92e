#!/usr/bin/env bash
# Measures one splitter machine's share of an audience on this machine. See docs/lab-network.md.
set -euo pipefail
export LC_ALL=C

print_usage() {
    cat <<'END'
Usage: scale-test.sh --output DIRECTORY [OPTION VALUE]...

Starts a splitter and a standby on loopback. Team 0 gets the scenario's real viewers and attackers,
and the other teams get load viewers. At the end of the peak the splitter is killed with SIGKILL.

  --output DIRECTORY  a new directory for keys, logs, histories and reports
  --teams N           teams, the real one included (100)
  --team-size N       load viewers in each team, at most 500 (500)
  --join-rate N       load joins a second (2000)
  --peak SECONDS      from the last join to the SIGKILL (30)
  --kill ramp|peak    whether the SIGKILL comes halfway through the joins instead (peak)
  --recovery SECONDS  from the end of the peak to the end (25)
  --max-peers N       the peer limit of the load viewers; 0 for none (0)
  --shards N          the splitters' shard_count; 0 for their default (0)
  --cores N           cores of each splitter, which no other process uses; 0 to share all (0)
  --bans N            bans in the store before the splitters start (0)
  --tickets yes|no    whether the stream requires HS256 tickets (no)
  --load-processes N  processes that share the load viewers (1)
  --threads N         threads of `lab load`, and of `lab swarm` (a third of the cores)
  --port N            the first of four loopback ports (7100)
  --scenario FILE     for the real team; its faults are replaced (scenarios/match_night.toml)
  --set KEY=VALUE     replaces a field of that scenario; repeatable
  --program FILE      (target/release/proofcast)
END
}

exit_with_error() {
    echo "error: $1" >&2
    exit "${2:-1}"
}

root=$(dirname "$0")/..
declare -A options=(
    [output]='' [teams]=100 [team-size]=500 [join-rate]=2000 [peak]=30 [recovery]=25 [bans]=0
    [load-processes]=1 [tickets]=no [kill]=peak [max-peers]=0 [shards]=0 [cores]=0
    [threads]=$((($(nproc) + 2) / 3)) [port]=7100
    [scenario]=$root/scenarios/match_night.toml [program]=$root/target/release/proofcast
)
overrides=()
while (($#)); do
    if [[ $1 == --help ]]; then
        print_usage
        exit
    elif [[ $1 == --set && $# -ge 2 ]]; then
        overrides+=(--set "$2")
    elif [[ $1 =~ ^--([a-z-]+)$ && $# -ge 2 && -n ${options[${BASH_REMATCH[1]}]+set} ]]; then
        options[${BASH_REMATCH[1]}]=$2
    else
        exit_with_error "$1 is not an option, or lacks its value; see --help" 2
    fi
    shift 2
done
for name in teams team-size join-rate peak recovery bans load-processes max-peers shards cores threads port; do
    [[ ${options[$name]} =~ ^[1-9][0-9]{0,7}$ || $name=${options[$name]} =~ ^(bans|max-peers|shards|cores)=0$ ]] ||
        exit_with_error "--$name is ${options[$name]}, expected a positive integer" 2
done
output=${options[output]} program=${options[program]} team_count=${options[teams]}
team_size=${options[team-size]} join_rate=${options[join-rate]} first_port=${options[port]}
[[ ${options[tickets]} =~ ^(yes|no)$ ]] ||
    exit_with_error "--tickets is ${options[tickets]}, expected yes or no" 2
[[ ${options[kill]} =~ ^(ramp|peak)$ ]] ||
    exit_with_error "--kill is ${options[kill]}, expected ramp or peak" 2
[[ -n $output ]] || exit_with_error "--output is required; see --help" 2
((team_count >= 2 && team_size <= 500)) ||
    exit_with_error "expected --teams of at least 2 and --team-size of at most 500" 2
[[ -x $program ]] || exit_with_error "$program does not exist; run cargo build --release"

((options[cores] * 2 < $(nproc))) ||
    exit_with_error "--cores is ${options[cores]}, expected less than half of $(nproc)" 2

# The real team joins during the first half of the warmup.
readonly WARMUP_SECONDS=16
viewer_count=$(((team_count - 1) * team_size))
ramp_seconds=$(((viewer_count + join_rate - 1) / join_rate))
peak_second=$((WARMUP_SECONDS + ramp_seconds))
kill_second=$((peak_second + options[peak]))
end_second=$((kill_second + options[recovery]))
[[ ${options[kill]} == peak ]] || kill_second=$((WARMUP_SECONDS + ramp_seconds / 2))
config=$output/splitter.toml
scenario=(
    "${options[scenario]}" "${overrides[@]}"
    --set "warmup_s=$WARMUP_SECONDS" --set "duration_s=$end_second"
    --set "faults=[{ kind = 'splitter_crash', at_s = $kill_second }]"
)
declare -A process_ids

stop_processes() {
    local process_id
    for process_id in $(jobs -pr); do kill -KILL "$process_id" || true; done
    wait
} 2>/dev/null

# list_cores NAME
list_cores() {
    local count=${options[cores]}
    case $1 in
    splitter) echo "0-$((count - 1))" ;;
    standby) echo "$count-$((count * 2 - 1))" ;;
    *) echo "$((count * 2))-$(($(nproc) - 1))" ;;
    esac
}

# start_process NAME ARGUMENT...
start_process() {
    local launcher=()
    ((options[cores] == 0)) || launcher=(taskset --cpu-list "$(list_cores "$1")")
    "${launcher[@]}" "$program" "${@:2}" >"$output/$1.txt" 2>"$output/$1.log" &
    process_ids[$1]=$!
}

check_processes() {
    local name
    for name in "${!process_ids[@]}"; do
        kill -0 "${process_ids[$name]}" 2>/dev/null ||
            exit_with_error "$name has exited: $(tail -n 3 "$output/$name.log")"
    done
}

get_time_ms() {
    echo $((${EPOCHREALTIME/./} / 1000))
}

is_splitter_ready() {
    local admin_url
    admin_url=$(grep -soP 'dashboard: \Khttp://127\.0\.0\.1:\d+' "$output/$1.log") &&
        [[ $(curl -sS --noproxy '*' "$admin_url/api/status") == *'"is_ready":true'* ]]
}

# start_splitter NAME PORT
start_splitter() {
    local started_ms
    started_ms=$(get_time_ms)
    start_process "$1" splitter --log-level info --config "$config" \
        --listen "127.0.0.1:$2" --input "udp://127.0.0.1:$(($2 + 1))"
    until is_splitter_ready "$1"; do
        check_processes
        (($(get_time_ms) - started_ms < 120000)) || exit_with_error "$1 is not ready after 120 s"
        sleep 0.05
    done
    echo "$1 ready with ${options[bans]} bans: $(($(get_time_ms) - started_ms)) ms"
}

wait_until_second() {
    while ((EPOCHSECONDS < start_at + $1)); do
        check_processes
        sleep 0.1
    done
}

read_cpu_ticks() {
    awk '{ sub(/.*\) /, ""); print $12 + $13 }' "/proc/${process_ids[$1]}/stat"
}

# measure_phase LABEL END_SECOND NAME...: prints each process's mean CPU and its peak memory so far.
measure_phase() {
    local name started_ms
    local -A ticks
    started_ms=$(get_time_ms)
    for name in "${@:3}"; do ticks[$name]=$(read_cpu_ticks "$name"); done
    wait_until_second "$2"
    for name in "${@:3}"; do
        awk -v label="$name $1" -v ticks=$(($(read_cpu_ticks "$name") - ticks[$name])) \
            -v hertz="$(getconf CLK_TCK)" -v ms=$(($(get_time_ms) - started_ms)) \
            '/^VmHWM/ { printf "%s: %.2f cores, %d MiB\n", label, ticks / hertz / ms * 1000, $2 / 1024 }' \
            "/proc/${process_ids[$name]}/status"
    done
}

mkdir "$output"
trap stop_processes EXIT
"$program" init "$output" --splitter "127.0.0.1:$first_port" \
    --splitter "127.0.0.1:$((first_port + 2))" >&2
sed -i "s/^\[limits\]$/&\nmin_team_count = $team_count\nmax_team_count = $team_count/" "$config"
((options[shards] == 0)) || sed -i "s/^\[limits\]$/&\nshard_count = ${options[shards]}/" "$config"
if [[ ${options[tickets]} == yes ]]; then
    printf '\n[tickets]\nalgorithm = "HS256"\naudience = "scale-test"\nsecret = "%s"\n' \
        "$(head -c 32 /dev/urandom | base64)" >>"$config"
fi
"$program" lab preload-bans --config "$config" --count "${options[bans]}"
start_splitter splitter "$first_port"
start_splitter standby $((first_port + 2))

# The swarm tries about one key a team for each of its identities before the start.
start_at=$((EPOCHSECONDS + 3 + team_count / 15))
start_process source lab source "${scenario[@]}" --start-at "$start_at" --history "$output/source.history" \
    --output "udp://127.0.0.1:$((first_port + 1))" --output "udp://127.0.0.1:$((first_port + 3))"
start_process swarm lab swarm "$output/stream.link" "${scenario[@]}" --start-at "$start_at" \
    --history "$output/swarm.history" --config "$config" --team 0 --root-key "$output/root.key" \
    --threads "${options[threads]}"
echo "running $viewer_count load viewers and one real team for $end_second s"
wait_until_second "$WARMUP_SECONDS"
load_count=${options[load-processes]}
load_names=() peer_limit=()
((options[max-peers] == 0)) || peer_limit=(--max-peers "${options[max-peers]}")
for ((index = 0; index < load_count; index++)); do
    name=load$((index + 1)) first_viewer=$((viewer_count * index / load_count))
    load_names+=("$name")
    start_process "$name" lab load "$output/stream.link" "${peer_limit[@]}" --first-viewer "$first_viewer" \
        --viewers $((viewer_count * (index + 1) / load_count - first_viewer)) \
        --join-rate $(((join_rate + load_count - 1) / load_count)) \
        --duration "$((end_second - peak_second))s" --config "$config" --exclude-team 0 \
        --threads $(((options[threads] + load_count - 1) / load_count)) --report "$output/$name.json"
done

measure_phase 'during the joins' $((kill_second < peak_second ? kill_second : peak_second)) splitter standby load1
[[ ${options[kill]} == ramp ]] || measure_phase 'at peak' "$kill_second" splitter standby swarm load1
killed_at=$EPOCHREALTIME
kill -KILL "${process_ids[splitter]}"
wait "${process_ids[splitter]}" 2>/dev/null || true
unset 'process_ids[splitter]'
measure_phase 'after the takeover' $((end_second - 2)) standby

exit_status=0
for name in "${load_names[@]}" swarm source; do
    wait "${process_ids[$name]}" || {
        echo "$name: $(tail -n 1 "$output/$name.log")" >&2
        exit_status=1
    }
done
printf '\nLoad viewers (no peer-to-peer relay)\n%s\n\nReal team\n' "$(cat "$output"/load*.txt)"
"$program" lab list-bans --config "$config" --output "$output/ban_list"
"$program" lab check "${scenario[@]}" "$output/source.history" "$output/swarm.history" \
    --fault "0=$killed_at" --config "$config" --ban-list "$output/ban_list" --report "$output/team.json"
((exit_status == 0))
