#!/bin/sh
# Usage: fuzz/run.sh [SECONDS_PER_TARGET [TARGET...]]
# Needs stable Rust and a C++ compiler for libFuzzer. It stops at the first finding, whose input is
# in fuzz/artifacts; `fuzz/target/debug/examples/TARGET FILE` replays it.
set -eu
cd "$(dirname "$0")"

seconds=${1:-40}
if [ $# -gt 1 ]; then shift; else set -- fuzz_targets/*.rs; fi

RUSTC_WRAPPER="$PWD/instrument.sh" cargo build --examples --target-dir target \
  --features targets,libfuzzer-sys/link_libfuzzer
target/debug/examples/write_seeds
mkdir -p artifacts
for target in "$@"; do
  name=$(basename "$target" .rs)
  "target/debug/examples/$name" "corpus/$name" -max_total_time="$seconds" -timeout=60 \
    -artifact_prefix="artifacts/$name-"
done
