#!/usr/bin/env bash
# Runs ruff on all Python code, and mypy on the code that has type annotations.
set -euo pipefail
cd "$(dirname "$0")/.."

environment_directory=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}/lint-venv")
/usr/bin/python3 -m venv "$environment_directory"
PATH=$environment_directory/bin:$PATH
pip install --quiet --requirement tests/independent/lint-requirements.txt
(cd tests/known_bugs && ruff format --check && ruff check)
for directory in scripts tests/independent; do
  (cd "$directory" && ruff format --check && ruff check && mypy .)
done
