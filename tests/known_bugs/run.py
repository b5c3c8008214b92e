"""Runs the scripts that show the open bugs, each as an expected failure.

A script drives real processes, and its header gives the promise, the trigger and the cause. It exits 1 while
its bug exists, 0 once the product is right, and 2 on a setup error. CONTROL=1 leaves the trigger out.
A fix replaces the script with a regression test, and removes the bug from docs/known-issues.md.

Usage: PROOFCAST_BINARY=PATH run.py [NAME...]
It needs root for network namespaces, and the browser package in PROOFCAST_WEB (default target/web).
A job that runs beside it holds a lock on the file PROOFCAST_LOAD_LOCK.
"""

import fcntl
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PATTERNS = ["web/test/known_bugs/*.js", "tests/known_bugs/*/*.py"]
TIMEOUT_S = 240

# The scripts mostly wait.
JOBS_PER_CORE = 2

# The PID namespace ends every process of a script with it.
ISOLATION_COMMAND = [
    *["unshare", "--net", "--pid", "--mount-proc", "--kill-child"],
    *["sh", "-c", 'ip link set lo up && "$@"; exit $?', "sh"],
]


def run_script(path):
    """Returns whether the script at `path` has ended as expected."""
    interpreter = "node" if path.suffix == ".js" else sys.executable
    started_at = time.monotonic()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        # Servers such as nginx drop their privileges.
        os.chmod(directory, 0o755)
        result = subprocess.run(
            [*ISOLATION_COMMAND, "timeout", "--signal=KILL", str(TIMEOUT_S), interpreter, path],
            cwd=ROOT,
            env=os.environ | {"TMPDIR": directory, "NODE_PATH": str(ROOT / "web/node_modules")},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            errors="replace",
        )
    is_expected = result.returncode == 1
    outcome = {0: "passed", 1: "expected failure"}.get(result.returncode, "setup error")
    details = "".join(result.stdout.splitlines()[-1:]) if is_expected else result.stdout + result.stderr
    print(f"{path.stem}: {outcome} in {time.monotonic() - started_at:.0f} s: {details}", flush=True)
    return is_expected


def main():
    if os.geteuid() != 0:
        print("skipped: the scripts of the known bugs need root")
        return
    paths = {path.stem: path for pattern in PATTERNS for path in sorted(ROOT.glob(pattern)) if path.stem != "harness"}
    if unknown_names := set(sys.argv[1:]) - set(paths):
        sys.exit(f"error: no script is named {', '.join(sorted(unknown_names))}")
    selected = [paths[name] for name in sys.argv[1:] or paths]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0)) * JOBS_PER_CORE) as executor:
        results = list(executor.map(run_script, selected))
    # The others' load can keep a script from reaching its trigger, so such a result counts only from a run alone.
    if lock_path := os.environ.get("PROOFCAST_LOAD_LOCK"):
        with open(lock_path, "a") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
    names = [path.stem for path, is_expected in zip(selected, results) if not is_expected and not run_script(path)]
    if names:
        sys.exit(f"error: these scripts did not show their bugs: {', '.join(names)}")


if __name__ == "__main__":
    main()
