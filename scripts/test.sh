#!/usr/bin/env bash
# Installs the programs that the tests start (Debian or Ubuntu), then runs every test.
# Arguments go to `cargo test`, and leave out the Python and browser tests.
set -euo pipefail
cd "$(dirname "$0")/.."

packages=(build-essential chromium conntrack curl etcd-client etcd-server faketime ffmpeg iproute2 nftables nginx-light openssl prometheus python3-nacl python3-venv shellcheck srt-tools)
command -v npm >/dev/null || packages+=(nodejs npm)
if ! dpkg --status "${packages[@]}" >/dev/null 2>&1; then
  as_root=(env DEBIAN_FRONTEND=noninteractive)
  [ "$(id -u)" = 0 ] || as_root=(sudo "${as_root[@]}")
  "${as_root[@]}" apt-get update
  "${as_root[@]}" apt-get install --yes --no-install-recommends "${packages[@]}"
fi

if [ $# != 0 ]; then
  exec cargo test --workspace --locked --no-fail-fast "$@"
fi

status=0
target_directory=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}")
cargo test --workspace --locked --no-fail-fast -- --skip sim::scenario_tests || status=$?
/usr/bin/python3 -m unittest discover --verbose --start-directory scripts || status=$?
# `cargo test` has built the binary. Only the system's interpreter sees python3-nacl.
export PROOFCAST_BINARY=$target_directory/debug/proofcast
/usr/bin/python3 -m unittest discover --verbose --start-directory tests/independent || status=$?

# These run in virtual time, so they can use the CPU time that the next two steps leave idle.
lock_path=$target_directory/scenario-tests.lock
flock "$lock_path" nice -n 19 cargo test --workspace --locked --lib -- sim::scenario_tests &
scenario_tests_pid=$!
scripts/build-web.sh --hostile && scripts/build-web.sh || status=$?
PROOFCAST_WEB=$target_directory/web PROOFCAST_LOAD_LOCK=$lock_path /usr/bin/python3 tests/known_bugs/run.py || status=$?
wait "$scenario_tests_pid" || status=$?

(cd web && npm test) || status=$?
exit "$status"
