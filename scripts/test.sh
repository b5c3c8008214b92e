#!/usr/bin/env bash
# Installs the programs that the tests start (Debian or Ubuntu), then runs every test.
# Arguments go to `cargo nextest run`, and leave out the documentation, Python and browser tests.
set -euo pipefail
cd "$(dirname "$0")/.."
scripts/install-test-tools.sh

if [ $# != 0 ]; then
  exec cargo nextest run --workspace --locked "$@"
fi

source scripts/steps.sh
target_directory=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}")
export PROOFCAST_BINARY=$target_directory/debug/proofcast PROOFCAST_WEB=$target_directory/web
export PROOFCAST_LOAD_LOCK=$step_directory/load.lock

# Usage: start_tests NAME COMMAND...
# The shared lock lets tests/known_bugs/run.py wait until the machine is idle.
start_tests() {
  start_step "$1" flock --shared --close "$PROOFCAST_LOAD_LOCK" "${@:2}"
}

start_step "build the browser package" nice sh -c 'scripts/build-web.sh --hostile && scripts/build-web.sh'
browser_build_pid=$!
run_step "build the tests" cargo test --workspace --locked --no-run || finish_steps

start_tests "documentation tests" nice cargo test --workspace --locked --doc
start_tests "Rust tests" cargo nextest run --workspace --locked
# Only the system's interpreter sees python3-nacl.
for path in scripts/test_*.py tests/independent/test_*.py; do
  start_tests "$path" scripts/isolate.sh /usr/bin/python3 -m unittest discover --verbose \
    --start-directory "${path%/*}" --pattern "${path##*/}"
done

if wait "$browser_build_pid"; then
  for path in web/test/*.test.js; do
    start_tests "$path" scripts/isolate.sh --default-route env --chdir web node --test "${path#web/}"
  done
  start_step "expected failures" /usr/bin/python3 tests/known_bugs/run.py
fi
finish_steps
