#!/usr/bin/env bash
# Builds the browser package in target/web, or with --hostile the tests' attacker in target/web-hostile.
# It needs Node.js. The wasm target comes from rustup or, where rustup cannot add it, from a
# conda-forge toolchain that micromamba installs in the target directory.
set -euo pipefail
cd "$(dirname "$0")/.."

case $* in
"") name=web features= ;;
--hostile) name=web-hostile features=proofcast-web/hostile ;;
*)
  echo "usage: $0 [--hostile]" >&2
  exit 2
  ;;
esac
target=wasm32-unknown-unknown
conda_rust_version=1.96.0
mkdir -p "${CARGO_TARGET_DIR:-target}"
target_directory=$(realpath "${CARGO_TARGET_DIR:-target}")
export CARGO_TARGET_DIR=$target_directory

# The tool must have the version of the library.
bindgen_version=$(cargo pkgid wasm-bindgen | sed 's/.*@//')
bindgen=$target_directory/wasm-bindgen-$bindgen_version
if [ ! -d "$bindgen/bin" ]; then
  CARGO_TARGET_DIR=$bindgen/build cargo install --locked --debug --no-default-features --bin wasm-bindgen \
    --config profile.dev.debug=false --root "$bindgen" "wasm-bindgen-cli@$bindgen_version"
fi

if [ ! -d "$(rustc --print target-libdir --target "$target")" ] && ! rustup target add "$target"; then
  if ! command -v micromamba >/dev/null; then
    echo "error: rustup cannot add $target, and micromamba is not installed" >&2
    exit 1
  fi
  # A directory of its own, because this compiler cannot use the other's artifacts.
  directory=$target_directory/conda-rust-$conda_rust_version
  if [ ! -d "$directory/toolchain/lib/rustlib/$target" ]; then
    # --no-deps leaves out conda-forge's C toolchain. The system's linker is enough.
    micromamba create --yes --quiet --no-deps --prefix "$directory/toolchain" \
      --override-channels --channel conda-forge \
      {rust,"rust-std-$(rustc --print host-tuple)","rust-std-$target"}="$conda_rust_version"
  fi
  export PATH=$directory/toolchain/bin:$PATH CARGO_TARGET_DIR=$directory
fi
# Chromium 94 rejects reference types.
cargo build --locked --package proofcast-web --package proofcast-web-hls --features "$features" --profile web --target "$target" \
  --config "target.$target.rustflags = ['-Ctarget-feature=-reference-types']"
# wasm-bindgen uses externref if the module lists reference types among its features.
# The precompiled standard library lists them whatever the compiler's flags, although it uses none.
for entry in proofcast_web:client proofcast_web_hls:hls; do
  module=$CARGO_TARGET_DIR/$target/web/${entry%:*}
  LC_ALL=C perl -0777 -pe 's/\+(\x0freference-types)/-$1/' "$module.wasm" >"$module.compatible.wasm"
  "$bindgen/bin/wasm-bindgen" --target web --remove-name-section --remove-producers-section --omit-default-module-path \
    --out-dir web/generated --out-name "${entry#*:}" "$module.compatible.wasm"
done

cd web
[ node_modules -nt package-lock.json ] || npm ci --no-audit --no-fund
node build.js "$target_directory/$name"
