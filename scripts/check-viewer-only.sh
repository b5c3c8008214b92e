#!/usr/bin/env bash
# Checks that the viewer-only build and the C library have no warnings and none of the broadcaster's dependencies.
set -euo pipefail
cd "$(dirname "$0")/.."

selection=(--locked --package proofcast --package proofcast-c --no-default-features)
# The etcd client is part of proofcast-store, and ureq is its transport.
excluded='proofcast-(cluster|lab|sealer|server|splitter|store)|rusqlite|libsqlite3-sys|ureq|jsonwebtoken'

packages=$(cargo tree "${selection[@]}" --edges normal,build --prefix none)
if grep -E "^($excluded) " <<<"$packages" >&2; then
  echo "error: the viewer-only build depends on the packages above" >&2
  exit 1
fi
cargo clippy "${selection[@]}" -- -D warnings
