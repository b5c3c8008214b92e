"""Runs a broadcast with its audience and three faults on many machines. See docs/lab-network.md."""

import argparse
import json
import signal
import subprocess
import sys
from pathlib import Path

from host import Host
from preparation import prepare_site
from summary import summarize_run

REPOSITORY = Path(__file__).resolve().parents[2]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="fleet", description=__doc__)
    parser.add_argument("--program", type=Path, default=REPOSITORY / "target/release/proofcast")
    commands = parser.add_subparsers(dest="command", required=True)
    prepare = commands.add_parser("prepare", help="write the directory that every host needs")
    run = commands.add_parser("run", help="run one host's part")
    summarize = commands.add_parser("summarize", help="add up the hosts' results as JSON")
    for command in (prepare, run, summarize):
        command.add_argument("site", type=Path, help="the directory with the keys and configs")
    prepare.add_argument("--inventory", type=Path, required=True)
    prepare.add_argument("--scenario", type=Path, default=REPOSITORY / "scenarios/full_size.toml")
    run.add_argument("--address", required=True, help="this host's address in the inventory")
    run.add_argument("--interface", required=True, help="the interface that has the address")
    run.add_argument("--start-at", type=int, required=True, metavar="UNIX_SECONDS")
    run.add_argument("--output", type=Path, required=True, help="a new directory")
    run.add_argument("--threads", type=int, help="for each team (default: one for each core)")
    summarize.add_argument("results", type=Path, nargs="+", help="each host's result.json.gz")
    return parser.parse_args()


def run_command(arguments: argparse.Namespace) -> int:
    if arguments.command == "prepare":
        prepare_site(arguments.program, arguments.inventory, arguments.scenario, arguments.site)
    elif arguments.command == "run":
        signal.signal(signal.SIGTERM, lambda *_: sys.exit())
        Host(
            arguments.program,
            arguments.site,
            arguments.address,
            arguments.start_at,
            arguments.output,
        ).run(arguments.interface, arguments.threads)
    else:
        summary = summarize_run(arguments.site, arguments.results)
        # As in the lab's reports, 1e308 stands for infinity, which JSON lacks.
        print(json.dumps(summary, indent=1).replace(": Infinity", ": 1e308"))
        return 1 if summary["failures"] else 0
    return 0


try:
    sys.exit(run_command(parse_arguments()))
except (OSError, ValueError, subprocess.CalledProcessError) as error:
    sys.exit(f"error: {error}")
