"""Adds up the hosts' results, and judges the whole run."""

import gzip
import json
import math
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from statistics import fmean, median
from typing import Any

from inventory import Fault, Inventory, load_inventory, load_scenario
from monitor import CPU_COLUMNS, TRAFFIC_COLUMNS

Table = dict[str, Any]

ZERO_METRICS = (
    "invalid_played_chunk_count",
    "reused_chunk_number_count",
    "wrongful_expulsion_count",
    "missed_expulsion_count",
    "banned_admission_count",
    "unscheduled_exit_count",
    "lost_ban_count",
)
MIN_ERROR_FREE_RATIO = 0.999
MIN_ERROR_FREE_RATIO_OUTSIDE_FAULTS = 0.9999
MAX_EXPULSION_MS = 5000
MAX_TAKEOVER_MS = 3000
MIN_OFFLOAD_RATIO = 0.99

# The seconds around a fault that the scenario format excludes.
FAULT_WINDOW = range(-2, 3)

QUANTILES = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "max": 1.0}


def summarize_run(site: Path, result_paths: list[Path]) -> Table:
    inventory = load_inventory(site / "inventory.toml")
    scenario = load_scenario(site / "scenario.toml")
    hosts = [json.loads(gzip.decompress(path.read_bytes())) for path in result_paths]
    reports = {name: each for host in hosts for name, each in host["reports"].items() if each}
    if not reports:
        raise ValueError("no result has the report of a team")
    fault_seconds = [int(fault["at_s"]) for fault in scenario["faults"]]
    kickoff_end = int(scenario["warmup_s"] / 2)
    summary = summarize_delivery(inventory, reports, fault_seconds)
    summary["counts"] = {
        name: int(sum(report["metrics"][name] for report in reports.values()))
        for name in ZERO_METRICS
    }
    summary["offload_ratio"] = {
        f"from_second_{second}": fmean(find_offload(each, second) for each in reports.values())
        for second in (0, kickoff_end)
    }
    summary["played_bitrate_ratio"] = fmean(
        report["metrics"]["played_bitrate_ratio"] for report in reports.values()
    )
    machines = {name: report["machines"][0] for name, report in reports.items()}
    summary["teams_that_lacked_cpu"] = [name for name, x in machines.items() if x["lacked_cpu"]]
    summary["cores_per_team"] = fmean(x["swarm"]["mean_cpu_cores"] for x in machines.values())
    summary["hosts"] = {
        phase: summarize_hosts(inventory, hosts, start, end)
        for phase, start, end in (
            ("kickoff", 0, kickoff_end),
            ("peak", kickoff_end, fault_seconds[Fault.SEALER] - 1),
            ("after_site_loss", fault_seconds[Fault.SITE], int(scenario["duration_s"]) - 1),
        )
    }
    summary["failures"] = list_gaps(inventory, hosts, reports) + list_missed_targets(summary)
    return summary


def summarize_delivery(inventory: Inventory, reports: Table, fault_seconds: list[int]) -> Table:
    counted, errored, errored_by_team = Counter[int](), Counter[int](), Counter[str]()
    window_counted = window_errored = 0
    takeovers: dict[Fault, list[Table]] = {fault: [] for fault in Fault}
    for team in inventory.list_teams():
        if report := reports.get(team.name):
            window = {fault_seconds[each] + step for each in team.faults for step in FAULT_WINDOW}
            for entry in report["timeline"]:
                counted[entry["second"]] += entry["counted_viewer_count"]
                errored[entry["second"]] += entry["errored_viewer_count"]
                errored_by_team[team.name] += entry["errored_viewer_count"]
                if entry["second"] in window:
                    window_counted += entry["counted_viewer_count"]
                    window_errored += entry["errored_viewer_count"]
            for fault, each in zip(team.faults, report["distributions"]["failovers"], strict=True):
                takeovers[fault].append(each)
    outside_errored = errored.total() - window_errored
    return {
        "team_count": len(reports),
        "peak_viewer_count": max(
            sum(entry["honest_count"] + entry["attacker_count"] for entry in entries)
            for entries in zip(*(report["timeline"] for report in reports.values()), strict=True)
        ),
        "error_free_ratio": 1 - errored.total() / counted.total(),
        "error_free_ratio_outside_faults": 1 - outside_errored / (counted.total() - window_counted),
        "errored_viewers_by_second": dict(+errored),
        "errored_seconds_by_team": dict((+errored_by_team).most_common()),
        "latencies_ms": {
            kind: find_quantiles(report["distributions"][kind] for report in reports.values())
            for kind in ("startup", "playout", "expulsion")
        },
        "takeovers_ms": {fault.name.lower(): find_quantiles(x) for fault, x in takeovers.items()},
    }


def find_quantiles(distributions: Iterable[Table]) -> Table:
    counts = Counter[float]()
    for distribution in distributions:
        counts.update({int(key): count for key, count in distribution["counts_by_ms"].items()})
        counts[math.inf] += distribution["infinite_count"]
    result: Table = {"count": counts.total()}
    cumulative_count = 0
    for latency_ms, count in sorted((+counts).items()):
        cumulative_count += count
        for name, ratio in QUANTILES.items():
            if cumulative_count >= ratio * result["count"]:
                result.setdefault(name, latency_ms)
    return result


def find_offload(report: Table, start_s: int) -> float:
    for criterion in report["criteria"]:
        if (criterion["metric"], criterion.get("start_s")) == ("offload_ratio", start_s):
            return float(criterion["value"] or 0)
    raise ValueError(f"the scenario has no criterion on offload_ratio with start_s = {start_s}")


def summarize_hosts(inventory: Inventory, hosts: list[Table], start: int, end: int) -> Table:
    """Returns the median and the maximum of each rate over the running hosts of each role."""
    roles: dict[str, list[dict[str, float]]] = {}
    for host in hosts:
        first, last = host["samples"][start], host["samples"][end]
        region = inventory.find_region(host["address"])
        if host["reports"]:
            role = "audience"
        elif last["splitters"] and region:
            edge_roles = "_and_".join(sorted(each["role"] for each in last["splitters"].values()))
            role = "core" if host["address"] == region.core else f"{edge_roles}_edge"
        else:
            continue
        tick_count = sum(last[name] - first[name] for name in CPU_COLUMNS)
        rates = {f"{x}_percent": 100 * (last[x] - first[x]) / tick_count for x in CPU_COLUMNS}
        rates |= {x: (last[x] - first[x]) / (last["at"] - first["at"]) for x in TRAFFIC_COLUMNS}
        roles.setdefault(role, []).append(rates)
    return {
        role: {
            name: [round(function(row[name] for row in rows)) for function in (median, max)]
            for name in rows[0]
        }
        for role, rows in roles.items()
    }


def list_gaps(inventory: Inventory, hosts: list[Table], reports: Table) -> list[str]:
    """Returns the ways in which the run was not the planned one."""
    faults = {name for host in hosts for name in host["faults"]}
    teams = inventory.list_teams()
    return [
        *(f"team {team.name} has no report" for team in teams if team.name not in reports),
        *(f"no host had the fault {fault.name}" for fault in Fault if fault.name not in faults),
        *(f"{name} exited on {host['address']}" for host in hosts for name in host["exited"]),
        *(
            f"team {name}: {reason}"
            for name, report in reports.items()
            for reason in report["partial_reasons"]
            if "lacked the CPU" not in reason and "source's history" not in reason
        ),
    ]


def list_missed_targets(summary: Table) -> list[str]:
    minima = [
        ("error_free_ratio", summary, MIN_ERROR_FREE_RATIO),
        ("error_free_ratio_outside_faults", summary, MIN_ERROR_FREE_RATIO_OUTSIDE_FAULTS),
    ]
    failures = [
        f"{key} is {table[key]:.5f}, expected at least {minimum}"
        for key, table, minimum in minima
        if table[key] < minimum
    ]
    if (offload := summary["offload_ratio"]["from_second_0"]) < MIN_OFFLOAD_RATIO:
        failures.append(f"offload_ratio is {offload:.4f}, expected at least {MIN_OFFLOAD_RATIO}")
    maxima = [
        *((name, count, 0) for name, count in summary["counts"].items()),
        (
            "the slowest expulsion",
            summary["latencies_ms"]["expulsion"].get("max"),
            MAX_EXPULSION_MS,
        ),
        *(
            (f"the slowest takeover from the {name}", quantiles.get("max"), MAX_TAKEOVER_MS)
            for name, quantiles in summary["takeovers_ms"].items()
        ),
    ]
    return failures + [
        f"{name} is {'unmeasured' if value is None else value}, expected at most {maximum}"
        for name, value, maximum in maxima
        if value is None or value > maximum
    ]
