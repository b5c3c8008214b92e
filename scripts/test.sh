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

status=0
cargo test --workspace --locked --no-fail-fast "$@" || status=$?
if [ $# = 0 ]; then
  /usr/bin/python3 -m unittest discover --verbose --start-directory scripts || status=$?
  # `cargo test` has built the binary. Only the system's interpreter sees python3-nacl.
  PROOFCAST_BINARY=$(realpath "${CARGO_TARGET_DIR:-target}/debug/proofcast")
  export PROOFCAST_BINARY
  /usr/bin/python3 -m unittest discover --verbose --start-directory tests/independent || status=$?
  scripts/build-web.sh --hostile && scripts/build-web.sh && (cd web && npm test) || status=$?
  PROOFCAST_WEB=$(realpath "${CARGO_TARGET_DIR:-target}/web") /usr/bin/python3 tests/known_bugs/run.py || status=$?
fi
exit "$status"
