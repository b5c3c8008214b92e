#!/bin/sh
# A RUSTC_WRAPPER that adds libFuzzer's coverage counters to Proofcast's crates only. Counters in
# the signature and hash libraries would slow every run and guide it nowhere.
case "${CARGO_PKG_NAME:-}" in
proofcast*)
  exec "$@" -Cpasses=sancov-module -Cllvm-args=-sanitizer-coverage-level=4 \
    -Cllvm-args=-sanitizer-coverage-inline-8bit-counters -Cllvm-args=-sanitizer-coverage-pc-table \
    -Cllvm-args=-sanitizer-coverage-trace-compares
  ;;
*) exec "$@" ;;
esac
