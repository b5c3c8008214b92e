"""Runs the whole fleet with two small teams on loopback, and tests the sums of its summary."""

import json
import math
import os
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

FLEET = Path(__file__).resolve().parent / "fleet"
sys.path.insert(0, str(FLEET))

from inventory import load_inventory  # noqa: E402
from summary import find_quantiles  # noqa: E402

SCENARIO = FLEET.parents[1] / "scenarios/full_size.toml"

# Every viewer on loopback has the address 127.0.0.1, so one region has the whole audience.
INVENTORY = """
source = "127.0.0.1"
teams_per_group = 1
uplink_kbps = 200000
first_seed = 1
[regions.north]
core = "127.0.1.1"
store = "127.0.1.1"
groups = [["127.0.1.2"]]
audience = []
[regions.south]
core = "127.0.2.1"
store = "127.0.2.1"
groups = [["127.0.2.2"]]
audience = []
[regions.west]
core = "127.0.3.1"
store = "127.0.3.1"
groups = [["127.0.3.2", "127.0.3.3"], ["127.0.3.3", "127.0.3.4"]]
audience = ["127.0.0.1"]
"""

# Shortens the scenario to 30 s, and its team to 10 viewers and 4 attackers.
REPLACEMENTS = {
    "_s = 180": "_s = 30",
    "warmup_s = 120": "warmup_s = 8",
    "start_s = 60": "start_s = 4",
    "at_s = 100": "at_s = 10",
    "at_s = 125": "at_s = 16",
    "at_s = 150": "at_s = 22",
    "start_s = 20": "start_s = 5",
    "start_s = 50": "start_s = 12",
    "bitrate_kbps = 3000": "bitrate_kbps = 1000",
    'name = "ftth"': 'name = "ftth"\nmax_rendition_index = 0',
    "keyframe_size_ratio = 8": "keyframe_size_ratio = 8\nrendition_ratios = [0.3, 1.0]",
    "monitors_per_team = 3": "monitors_per_team = 0",
    "initial_honest_count = 397": "initial_honest_count = 10",
    "victim_count = 60": "victim_count = 2",
    **{f"\ncount = {count}": "\ncount = 1" for count in (15, 20, 30, 35)},
}


class FleetTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.inventory = self.directory / "inventory.toml"
        self.inventory.write_text(INVENTORY)

    def test_quantiles_are_those_of_the_pooled_samples(self) -> None:
        fast = {"counts_by_ms": {"100": 80, "20": 10}, "infinite_count": 0}
        slow = {"counts_by_ms": {"900": 9}, "infinite_count": 1}
        expected = {"count": 100, "p50": 100, "p90": 100, "p99": 900, "max": math.inf}
        self.assertEqual(find_quantiles([fast, slow]), expected)

    def test_invalid_inventory_is_refused(self) -> None:
        for old, new, message in (
            ("first_seed", "seed", "unknown key"),
            ('"127.0.3.4"', '"127.0.3.3"', "two splitter processes"),
            ('"127.0.3.4"', '"example.com"', "example.com"),
        ):
            self.inventory.write_text(INVENTORY.replace(old, new))
            with self.assertRaisesRegex(ValueError, message):
                load_inventory(self.inventory)

    def test_run_of_a_ladder_has_every_fault_and_counts_every_viewer(self) -> None:
        scenario = SCENARIO.read_text()
        for old, new in REPLACEMENTS.items():
            self.assertIn(old, scenario)
            scenario = scenario.replace(old, new)
        (self.directory / "short.toml").write_text(scenario)
        command = [sys.executable, str(FLEET), "--program", os.environ["PROOFCAST_BINARY"]]
        prepare = ["prepare", "site", "--inventory=inventory.toml", "--scenario=short.toml"]
        subprocess.run([*command, *prepare], cwd=self.directory, check=True)

        regions = load_inventory(self.inventory).regions
        addresses = sorted(set().union(*(region.list_hosts() for region in regions)))
        start_at = int(time.time()) + 15
        for address in addresses:
            options = [f"--address={address}", f"--output={address}", f"--start-at={start_at}"]
            process = subprocess.Popen(
                [*command, "run", "site", "--interface=lo", "--threads=2", *options],
                cwd=self.directory,
            )
            self.addCleanup(process.wait)
            self.addCleanup(process.terminate)
        results = [self.directory / address / "result.json.gz" for address in addresses]
        while not all(path.exists() for path in results):
            self.assertLess(time.time(), start_at + 120)
            time.sleep(0.5)

        output = subprocess.run(
            [*command, "summarize", "site", *results], cwd=self.directory, capture_output=True
        )
        print(output.stdout.decode(), output.stderr.decode())
        summary = json.loads(output.stdout)
        self.assertEqual((summary["team_count"], summary["peak_viewer_count"]), (2, 28))
        self.assertEqual(set(summary["counts"].values()), {0})
        self.assertGreater(summary["latencies_ms"]["expulsion"]["count"], 0)
        self.assertGreater(summary["error_free_ratio"], 0.5)
        self.assertGreater(summary["played_bitrate_ratio"], 0.35)
        for fault in ("sealer", "splitter", "site"):
            self.assertGreater(summary["takeovers_ms"][fault]["count"], 5)
        # A busy machine may miss the other targets, and teams this small always miss the offload.
        failures = "\n".join(summary["failures"])
        self.assertNotRegex(failures, "no host|no report|exited")
        self.assertIn("offload_ratio", failures)
        self.assertEqual(output.returncode, 1)
