#!/usr/bin/env bash
# Type-checks the viewer and its C library for Android, iOS, macOS and Windows. It links nothing, and
# leaves out the dependencies' C code, which needs each platform's SDK. The targets come from rustup
# or, where rustup cannot add them, from a conda-forge toolchain that micromamba installs.
set -euo pipefail
cd "$(dirname "$0")/.."

targets=(aarch64-linux-android aarch64-apple-ios aarch64-apple-darwin x86_64-pc-windows-msvc)
# The newest one that conda-forge has for all targets.
conda_rust_version=1.93.1
mkdir -p "${CARGO_TARGET_DIR:-target}"
CARGO_TARGET_DIR=$(realpath "${CARGO_TARGET_DIR:-target}")/platforms
export CARGO_TARGET_DIR CARGO_INCREMENTAL=0

toolchain=$CARGO_TARGET_DIR/conda-rust-$conda_rust_version
if [ ! -d "$toolchain" ] && ! rustup target add "${targets[@]}"; then
  packages=(rust "rust-std-$(rustc --print host-tuple)" "${targets[@]/#/rust-std-}")
  # --no-deps leaves out conda-forge's C toolchain.
  micromamba create --yes --quiet --no-deps --prefix "$toolchain" \
    --override-channels --channel conda-forge "${packages[@]/%/=$conda_rust_version}"
fi
PATH=$toolchain/bin:$PATH

# A table under ring's `links` name replaces its build script, and `pure` turns off BLAKE3's C code.
ring_version=$(cargo pkgid ring | sed 's/.*@//')
options=(--features blake3/pure)
for target in "${targets[@]}"; do
  options+=(--target "$target" --config "target.$target.ring_core_${ring_version//./_}_.rustc-link-lib=[]")
done
cargo clippy --locked --ignore-rust-version --no-default-features "${options[@]}" \
  --package proofcast --package proofcast-c --package proofcast-proto -- -D warnings
