#!/usr/bin/env bash
# Builds target/proofcast-VERSION-PLATFORM.tar.gz and prints its path.
# It holds the program, the C library and the browser package.
# With --viewer-only, the archive is proofcast-viewer-VERSION-PLATFORM.tar.gz, without that package.
set -euo pipefail
cd "$(dirname "$0")/.."

files=(README.md CHANGELOG.md LICENSE docs include)
case $* in
"")
  prefix=proofcast profile=release features=--features=full
  CARGO_TARGET_DIR=target scripts/build-web.sh >&2
  files+=(deploy scenarios target/web)
  ;;
--viewer-only) prefix=proofcast-viewer profile=viewer features=--no-default-features ;;
*)
  echo "usage: $0 [--viewer-only]" >&2
  exit 2
  ;;
esac

# Saves 5% of a viewer's CPU and 1.2 MiB, for twice the build time (journal/viewer-cpu.md).
export CARGO_PROFILE_RELEASE_LTO=true CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1
cargo build --profile "$profile" --locked --package proofcast "$features" --target-dir target
# A command of its own, or Cargo would give the library the program's features.
cargo build --profile viewer --locked --package proofcast-c --target-dir target
binary=target/$profile/proofcast
files+=("target/viewer/$(rustc --crate-name proofcast --crate-type cdylib --print file-names - </dev/null)")
name=$prefix-$("$binary" --version | cut -d ' ' -f 2)-$(rustc --print host-tuple)
staging=$(mktemp -d)
trap 'rm -r "$staging"' EXIT
mkdir "$staging/$name"
cp -R "$binary" "${files[@]}" "$staging/$name"
tar -czf "target/$name.tar.gz" -C "$staging" "$name"
echo "target/$name.tar.gz"
