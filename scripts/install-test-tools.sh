#!/usr/bin/env bash
# Installs the programs that the tests and the linters start, on Debian or Ubuntu.
set -euo pipefail

packages=(
  build-essential
  chromium
  conntrack
  curl
  etcd-client
  etcd-server
  faketime
  ffmpeg
  firefox-esr
  gstreamer1.0-libav
  gstreamer1.0-plugins-bad
  gstreamer1.0-plugins-good
  iproute2
  mpv
  nftables
  nginx-light
  openssl
  procps
  prometheus
  python3-nacl
  python3-venv
  shellcheck
  srt-tools
  tcpdump
  webkit2gtk-driver
  xvfb
)
command -v npm >/dev/null || packages+=(nodejs npm)
if ! dpkg --status "${packages[@]}" >/dev/null 2>&1; then
  as_root=(env DEBIAN_FRONTEND=noninteractive)
  [ "$(id -u)" = 0 ] || as_root=(sudo "${as_root[@]}")
  "${as_root[@]}" apt-get update
  "${as_root[@]}" apt-get install --yes --no-install-recommends "${packages[@]}"
fi

command -v cargo-nextest >/dev/null || cargo install --locked cargo-nextest@0.9.143

# It has the V8 of Chromium 94.
node16_directory=${CARGO_TARGET_DIR:-$(dirname "$0")/../target}/node16
if [ ! -x "$node16_directory/bin/node" ] && command -v micromamba >/dev/null; then
  micromamba create --yes --quiet --prefix "$(realpath --canonicalize-missing "$node16_directory")" \
    --override-channels --channel conda-forge nodejs=16
fi
