#!/usr/bin/env python3
"""Runs scenario files in `sim` with two `proofcast` binaries and compares the results.

With one binary, records its results and prints its verdicts. Exits with status 1 on a regression
or a crashed run. docs/lab.md describes the comparison rule.
"""

import argparse
import hashlib
import json
import math
import os
import queue
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import asdict, dataclass
from enum import Enum
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent

# Each of these counts is a broken promise, so every increase is reported.
VIOLATION_COUNTS = frozenset(
    {
        "banned_admission_count",
        "invalid_played_chunk_count",
        "lost_ban_count",
        "missed_expulsion_count",
        "reused_chunk_number_count",
        "unscheduled_exit_count",
        "wrongful_expulsion_count",
    }
)
DELIVERY_RATIOS = frozenset(
    {
        "error_free_second_ratio",
        "on_time_ratio",
        "viewer_on_time_ratio_min",
        "viewer_on_time_ratio_p05",
    }
)
HIGHER_IS_BETTER = DELIVERY_RATIOS | {"offload_ratio", "local_peer_traffic_ratio"}

# The medians must differ by this many times the better build's range over the seeds.
RANGE_FACTOR = 3.0
# One-sided significance level of the sign test over all scenarios; about 15 metrics take the test.
SIGN_TEST_LEVEL = 0.001


@dataclass(frozen=True)
class Run:
    """The cached part of one report."""

    verdict: str
    metrics: dict[str, float]
    failed_criteria: list[str]
    partial_reasons: list[str]
    report_hash: str
    elapsed_s: float


class Change(Enum):
    WORSE = "WORSE"
    BETTER = "better"
    # More failures of something that already fails on some seeds of the baseline.
    UNSTABLE = "unstable"


@dataclass(frozen=True)
class Finding:
    change: Change
    description: str


@dataclass(frozen=True)
class Build:
    path: Path
    hash: str


@dataclass(frozen=True)
class Scenario:
    path: Path
    hash: str
    overrides: tuple[str, ...]
    # Peers times seconds times the peak bitrate; only orders the jobs.
    estimated_cost: float

    def format_label(self) -> str:
        return os.path.relpath(self.path) + (" (shortened)" if self.overrides else "")


@dataclass(frozen=True)
class Job:
    build: Build
    scenario: Scenario
    seed: int


class CrashError(Exception):
    """A run timed out or ended without a valid report."""


def main() -> int:
    arguments = parse_arguments()
    builds = [
        Build(path.resolve(), hash_bytes(path.read_bytes()))
        for path in (arguments.baseline, arguments.candidate)
        if path is not None
    ]
    scenarios = [
        load_scenario(path, arguments.max_duration_s)
        for path in list_scenario_files(arguments.scenarios)
    ]
    seeds = range(1, arguments.seeds + 1)
    jobs = {
        Job(build, scenario, seed) for build in builds for scenario in scenarios for seed in seeds
    }
    results = run_jobs(jobs, arguments.output_directory, arguments.timeout_s)

    statuses: Counter[str] = Counter()
    pairs: list[tuple[Run, Run]] = []
    for scenario in scenarios:
        outcomes = [[results[Job(build, scenario, seed)] for seed in seeds] for build in builds]
        runs = [[run for run in row if isinstance(run, Run)] for row in outcomes]
        crashes = [str(run) for row in outcomes for run in row if isinstance(run, CrashError)]
        if crashes:
            status, details = "CRASHED", crashes
        elif len(builds) == 1:
            status, details = summarize_recording(runs[0])
        else:
            status, details = summarize_comparison(runs[0], runs[1])
            pairs += zip(runs[0], runs[1], strict=True)
        statuses[status] += 1
        print(f"{status:<13}{scenario.format_label()}", *details, sep="\n    ")

    trends = list(find_trends(pairs))
    if trends:
        print("over all scenarios", *map(format_finding, trends), sep="\n    ")
    print(", ".join(f"{count} {status}" for status, count in statuses.most_common()))
    has_worse_trend = any(trend.change is Change.WORSE for trend in trends)
    return int(has_worse_trend or "CRASHED" in statuses or Change.WORSE.value in statuses)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("baseline", type=Path, help="the binary to compare against")
    parser.add_argument("candidate", type=Path, nargs="?", help="the binary under test")
    parser.add_argument(
        "--scenarios",
        type=Path,
        nargs="+",
        default=[REPOSITORY / "scenarios"],
        metavar="PATH",
        help="files, or directories to search (default: scenarios/)",
    )
    parser.add_argument(
        "--seeds", type=int, default=5, metavar="N", help="run seeds 1 to N (default: 5)"
    )
    parser.add_argument(
        "--output-directory",
        type=Path,
        default=REPOSITORY / "target" / "compare-builds",
        help="the cache of results (default: target/compare-builds)",
    )
    parser.add_argument(
        "--max-duration-s",
        type=int,
        default=120,
        help="run only this much of a longer scenario (default: 120)",
    )
    parser.add_argument(
        "--timeout-s",
        type=float,
        default=3600,
        help="a run that takes longer counts as crashed (default: 3600)",
    )
    arguments = parser.parse_args()
    if arguments.seeds < 1:
        parser.error(f"--seeds must be at least 1, not {arguments.seeds}")
    for binary in (arguments.baseline, arguments.candidate):
        if binary is not None and not (binary.is_file() and os.access(binary, os.X_OK)):
            parser.error(f"{binary} is not an executable file")
    for path in arguments.scenarios:
        if not list_scenario_files([path]):
            parser.error(f"no scenario file at {path}")
    return arguments


def list_scenario_files(paths: Sequence[Path]) -> list[Path]:
    return [
        file
        for path in paths
        for file in ([path] if path.is_file() else sorted(path.rglob("*.toml")))
    ]


def load_scenario(path: Path, max_duration_s: int) -> Scenario:
    content = path.read_bytes()
    try:
        document = tomllib.loads(content.decode())
    except ValueError as error:
        sys.exit(f"cannot parse {path}: {error}")
    duration_s = document.get("duration_s", 0)
    overrides = []
    population = document.get("population", {})
    events = population.get("events", [])
    if duration_s > max_duration_s:
        duration_s = max_duration_s
        overrides.append(f"duration_s={duration_s}")
        # A fault after the end of the run is a validation error.
        if "faults" in document:
            faults = [fault for fault in document["faults"] if fault["at_s"] < duration_s]
            overrides.append(f"faults=[{', '.join(map(format_table, faults))}]")
    peer_count = (
        population.get("initial_honest_count", 0)
        + sum(event.get("count", 0) for event in events if event.get("action") == "join")
        + sum(group.get("count", 0) for group in document.get("attacker_groups", []))
    )
    steps = document.get("stream", {}).get("bitrate_steps", [])
    bitrate_kbps = max((step.get("bitrate_kbps", 0) for step in steps), default=3000)
    return Scenario(
        path,
        hash_bytes(content + "\n".join(overrides).encode()),
        tuple(overrides),
        peer_count * duration_s * bitrate_kbps,
    )


def format_table(table: dict[str, object]) -> str:
    """Formats a table of scalars as a TOML inline table."""
    return "{" + ", ".join(f"{key} = {json.dumps(value)}" for key, value in table.items()) + "}"


def run_jobs(
    jobs: set[Job], output_directory: Path, timeout_s: float
) -> dict[Job, Run | CrashError]:
    """Returns the result of each job. Uncached jobs run on one core each, longest first."""
    results: dict[Job, Run | CrashError] = {
        job: run for job in jobs if (run := read_cache(output_directory, job))
    }
    pending = sorted(jobs - results.keys(), key=lambda job: -job.scenario.estimated_cost)
    executor = create_executor()
    try:
        futures = {executor.submit(run_job, job, timeout_s): job for job in pending}
        for index, future in enumerate(as_completed(futures), 1):
            job = futures[future]
            try:
                results[job] = run = future.result()
                append_to_cache(output_directory, job, run)
            except CrashError as error:
                results[job] = error
            label = job.scenario.format_label()
            print(f"[{index}/{len(pending)}] {label}, seed {job.seed}", file=sys.stderr)
    finally:
        executor.shutdown(cancel_futures=True)
    return results


def create_executor() -> ThreadPoolExecutor:
    """Returns a pool with one thread pinned to each core.

    A run inherits its thread's affinity, so the simulator uses one thread and never waits at a
    barrier. Without affinity control, one run at a time uses all cores.
    """
    if sys.platform != "linux":
        return ThreadPoolExecutor(1)
    cores: queue.SimpleQueue[int] = queue.SimpleQueue()
    for core in os.sched_getaffinity(0):
        cores.put(core)
    return ThreadPoolExecutor(
        cores.qsize(), initializer=lambda: os.sched_setaffinity(0, {cores.get()})
    )


def run_job(job: Job, timeout_s: float) -> Run:
    context = f"{job.build.path.name}, seed {job.seed}"
    with tempfile.TemporaryDirectory() as directory:
        report_path = Path(directory, "report.json")
        command = [str(job.build.path), "lab", "run", str(job.scenario.path), "--mode=sim"]
        command += [f"--seed={job.seed}", f"--report={report_path}"]
        command += [f"--set={override}" for override in job.scenario.overrides]
        started_at = time.monotonic()
        try:
            process = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s)
        except subprocess.TimeoutExpired:
            raise CrashError(f"{context}: no result after {timeout_s} s") from None
        elapsed_s = round(time.monotonic() - started_at, 1)
        last_line = process.stderr.strip().rpartition("\n")[2]
        crash = CrashError(f"{context}: exit status {process.returncode}: {last_line}")
        try:
            report = json.loads(report_path.read_text())
        except (OSError, ValueError):
            raise crash from None
    if process.returncode != int(report["verdict"] != "pass"):
        raise crash
    # Renaming a node's own counter does not change behavior.
    del report["diagnostics"]["counters"]
    return Run(
        verdict=report["verdict"],
        metrics=report["metrics"],
        failed_criteria=[
            f"criterion {index} ({criterion['metric']})"
            for index, criterion in enumerate(report["criteria"])
            if criterion["required"] and criterion["outcome"] in ("violated", "not_measured")
        ],
        partial_reasons=report["partial_reasons"],
        report_hash=hash_bytes(json.dumps(report, sort_keys=True).encode()),
        elapsed_s=elapsed_s,
    )


def read_cache(output_directory: Path, job: Job) -> Run | None:
    return read_cache_file(get_cache_path(output_directory, job)).get(str(job.seed))


def append_to_cache(output_directory: Path, job: Job, run: Run) -> None:
    path = get_cache_path(output_directory, job)
    runs = read_cache_file(path) | {str(job.seed): run}
    path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = path.with_suffix(f".{os.getpid()}.tmp")
    temporary_path.write_text(json.dumps({seed: asdict(runs[seed]) for seed in sorted(runs)}))
    temporary_path.replace(path)


def read_cache_file(path: Path) -> dict[str, Run]:
    """Returns the runs of one build and one scenario by seed."""
    entries = json.loads(path.read_text()) if path.exists() else {}
    return {seed: Run(**entry) for seed, entry in entries.items()}


def get_cache_path(output_directory: Path, job: Job) -> Path:
    return output_directory / job.build.hash / f"{job.scenario.path.stem}-{job.scenario.hash}.json"


def summarize_recording(runs: Sequence[Run]) -> tuple[str, list[str]]:
    details = [
        f"seed {seed}: {run.verdict}: {', '.join(run.failed_criteria + run.partial_reasons)}"
        for seed, run in enumerate(runs, 1)
        if run.verdict != "pass"
    ]
    return ("fail" if details else "pass"), details


def summarize_comparison(
    baseline: Sequence[Run], candidate: Sequence[Run]
) -> tuple[str, list[str]]:
    if [run.report_hash for run in baseline] == [run.report_hash for run in candidate]:
        return "identical", []
    findings = compare_runs(baseline, candidate)
    changes = {finding.change for finding in findings}
    precedence = (Change.WORSE, Change.UNSTABLE, Change.BETTER)
    status = next((change.value for change in precedence if change in changes), "within noise")
    return status, [format_finding(finding) for finding in findings]


def compare_runs(baseline: Sequence[Run], candidate: Sequence[Run]) -> list[Finding]:
    """Compares the runs of one scenario. Both sequences have the same seeds in the same order."""
    findings = list(compare_failures(baseline, candidate))
    for metric in sorted({metric for run in (*baseline, *candidate) for metric in run.metrics}):
        if metric in VIOLATION_COUNTS:
            old, new = (
                [run.metrics.get(metric, 0) for run in runs] for runs in (baseline, candidate)
            )
            change = compare_violation_counts(old, new)
        else:
            old, new = (
                [run.metrics[metric] for run in runs if metric in run.metrics]
                for runs in (baseline, candidate)
            )
            change = compare_samples(metric, old, new)
        if change:
            description = f"{metric}: {format_values(old)} -> {format_values(new)}"
            findings.append(Finding(change, description))
    return findings


def compare_failures(baseline: Sequence[Run], candidate: Sequence[Run]) -> Iterator[Finding]:
    """Yields every change in the number of seeds that fail the verdict or a required criterion."""
    old, new = count_failures(baseline), count_failures(candidate)
    for name in sorted(old | new):
        if new[name] == old[name]:
            continue
        if new[name] < old[name]:
            change = Change.BETTER
        elif old[name] == 0 or new[name] - old[name] > len(candidate) / 2:
            change = Change.WORSE
        else:
            change = Change.UNSTABLE
        yield Finding(change, f"{name}: {old[name]} -> {new[name]} of {len(candidate)} seeds")


def count_failures(runs: Sequence[Run]) -> Counter[str]:
    counts = Counter(f"{criterion} fails" for run in runs for criterion in run.failed_criteria)
    counts["verdict is not pass"] = sum(run.verdict != "pass" for run in runs)
    counts["run is partial"] = sum(bool(run.partial_reasons) for run in runs)
    return counts


def compare_violation_counts(old: Sequence[float], new: Sequence[float]) -> Change | None:
    if any(new_count > old_count for old_count, new_count in zip(old, new, strict=True)):
        is_known_violation = min(old) > 0 and max(new) <= max(old)
        return Change.UNSTABLE if is_known_violation else Change.WORSE
    return Change.BETTER if sum(new) < sum(old) else None


def compare_samples(metric: str, old: Sequence[float], new: Sequence[float]) -> Change | None:
    """Returns the change from `old` to `new`, or None if it is within seed noise."""
    if len(new) < len(old):
        # A report omits a metric that has no samples.
        return Change.WORSE
    if not old:
        return None
    if is_worse(metric, new, old):
        return Change.WORSE
    return Change.BETTER if is_worse(metric, old, new) else None


def is_worse(metric: str, values: Sequence[float], reference: Sequence[float]) -> bool:
    """Tests that every value is worse than all of `reference`, and the median by a wide margin."""
    sign = -1 if metric in HIGHER_IS_BETTER else 1
    costs = [sign * value for value in values]
    reference_costs = [sign * value for value in reference]
    # `median` would overflow on the mean of two infinite latencies, which are 1e308.
    shift = statistics.median_low(costs) - statistics.median_low(reference_costs)
    margin = RANGE_FACTOR * (max(reference) - min(reference))
    margin += get_tolerance(metric, statistics.median_low(reference))
    return min(costs) > max(reference_costs) and shift > margin


def get_tolerance(metric: str, value: float) -> float:
    """Returns the largest change from `value` that is too small to matter."""
    if metric in DELIVERY_RATIOS:
        return max(0.0001, 0.05 * (1 - value))
    if metric.endswith("_ms"):
        return max(5, 0.02 * value)
    if metric.endswith("_count"):
        return 0.05 * value
    return 0.002


def find_trends(pairs: Sequence[tuple[Run, Run]]) -> Iterator[Finding]:
    """Applies a sign test to each metric over the (baseline, candidate) runs of all scenarios."""
    for metric in sorted({metric for old, _ in pairs for metric in old.metrics} - VIOLATION_COUNTS):
        changes = Counter(
            compare_samples(metric, [old.metrics[metric]], [new.metrics[metric]])
            for old, new in pairs
            if metric in old.metrics and metric in new.metrics
        )
        worse_count, better_count = changes[Change.WORSE], changes[Change.BETTER]
        changed_count = worse_count + better_count
        tail = sum(math.comb(changed_count, k) for k in range(min(worse_count, better_count) + 1))
        if tail / 2**changed_count < SIGN_TEST_LEVEL:
            yield Finding(
                Change.WORSE if worse_count > better_count else Change.BETTER,
                f"{metric}: worse in {worse_count} and better in {better_count} "
                f"of {len(pairs)} runs",
            )


def format_finding(finding: Finding) -> str:
    return f"{finding.change.value:<9}{finding.description}"


def format_values(values: Sequence[float]) -> str:
    return "[" + " ".join(f"{value:.6g}" for value in values) + "]"


def hash_bytes(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()[:16]


if __name__ == "__main__":
    sys.exit(main())
