#!/usr/bin/env bash
# Installs the programs that the tests start (Debian or Ubuntu), then runs every test.
set -euo pipefail
cd "$(dirname "$0")/.."

packages=(build-essential chromium curl etcd-client etcd-server ffmpeg iproute2 nftables openssl prometheus python3-venv shellcheck)
if ! dpkg --status "${packages[@]}" >/dev/null 2>&1; then
  as_root=(env DEBIAN_FRONTEND=noninteractive)
  [ "$(id -u)" = 0 ] || as_root=(sudo "${as_root[@]}")
  "${as_root[@]}" apt-get update
  "${as_root[@]}" apt-get install --yes --no-install-recommends "${packages[@]}"
fi

cargo test --workspace --locked --no-fail-fast "$@"
