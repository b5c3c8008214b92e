#!/bin/sh
# Usage: fuzz/run.sh [SECONDS_PER_TARGET]
# Needs a C++ compiler for libFuzzer. `cargo fuzz run TARGET` works on the same targets and corpus.
set -eu
cd "$(dirname "$0")"

# An explicit target keeps the instrumentation out of build scripts.
host=$(rustc --print host-tuple)
RUSTFLAGS="-Cdebug-assertions -Cpasses=sancov-module -Cllvm-args=-sanitizer-coverage-level=4 \
-Cllvm-args=-sanitizer-coverage-inline-8bit-counters -Cllvm-args=-sanitizer-coverage-pc-table \
-Cllvm-args=-sanitizer-coverage-trace-compares" \
    cargo build --release --target "$host" --target-dir target

mkdir -p artifacts corpus/proof corpus/stream_link corpus/mpeg_ts
cp ../crates/proofcast-proto/tests/fixtures/version_1.proof corpus/proof
cp ../crates/proofcast-proto/tests/fixtures/version_1.link corpus/stream_link
head -c 3760 ../crates/proofcast-media/assets/demo.ts >corpus/mpeg_ts/demo.ts

for source in fuzz_targets/*.rs; do
    name=$(basename "$source" .rs)
    mkdir -p "corpus/$name"
    "target/$host/release/$name" "corpus/$name" -max_total_time="${1:-40}" -timeout=10 \
        -artifact_prefix="artifacts/$name-"
done
