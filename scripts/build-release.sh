#!/usr/bin/env bash
# Builds target/proofcast-VERSION-PLATFORM.tar.gz and prints its path.
set -euo pipefail
cd "$(dirname "$0")/.."

# Saves 5% of a viewer's CPU and 1.2 MiB, for twice the build time (journal/viewer-cpu.md).
export CARGO_PROFILE_RELEASE_LTO=true CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1
cargo build --release --locked --bin proofcast --target-dir target
name=$(target/release/proofcast --version | tr ' ' -)-$(rustc --print host-tuple)
staging=$(mktemp -d)
trap 'rm -r "$staging"' EXIT
mkdir "$staging/$name"
cp -R target/release/proofcast README.md CHANGELOG.md LICENSE deploy docs scenarios "$staging/$name"
tar -czf "target/$name.tar.gz" -C "$staging" "$name"
echo "target/$name.tar.gz"
