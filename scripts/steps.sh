# shellcheck shell=bash
# Runs named steps, side by side if the machine has the cores for it. Source this file.

# Together, the real-time tests of all steps keep about this many cores busy.
min_parallel_core_count=16
step_directory=$(mktemp --directory)
trap 'rm -rf "$step_directory"' EXIT

# Usage: run_step NAME COMMAND...
# Prints the output of COMMAND in one piece when it ends, and returns its exit status.
run_step() {
  local name=$1 started_at=$SECONDS status=0 outcome=passed log_path
  shift
  log_path=$(mktemp --tmpdir="$step_directory")
  echo "--- $name: started"
  "$@" >"$log_path" 2>&1 </dev/null || status=$?
  [ "$status" = 0 ] || outcome=FAILED
  printf '%-6s %5d s  %s\n' "$outcome" $((SECONDS - started_at)) "$name" | tee --append "$step_directory/summary" >>"$log_path"
  flock "$step_directory" cat "$log_path"
  return "$status"
}

# Usage: start_step NAME COMMAND...
# Like run_step, but it may return before the step has ended. finish_steps reports a failure.
start_step() {
  run_step "$@" &
  [ "$(nproc)" -ge "$min_parallel_core_count" ] || wait $! || true
}

# Waits for all steps, prints the time of each, and fails if one has failed.
finish_steps() {
  wait
  echo "=== $0: $SECONDS s"
  cat "$step_directory/summary"
  ! grep --quiet '^FAILED' "$step_directory/summary"
}
