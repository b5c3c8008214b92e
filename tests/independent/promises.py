"""Checks the record of a fault run, complete or still growing, against each promise.

Usage: promises.py OUTPUT_DIRECTORY
"""

import bisect
import itertools
import math
import statistics
import sys
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from proof_checker import InvalidProofError, parse_stream_key, verify_proof
from record import HONEST_ROLES, Event, Record
from stream import DATAGRAM_PACKET_COUNT, PACKETS_PER_SECOND, UNKNOWN_INDEX

PLAY_DEADLINE_S = 2
FAILOVER_DEADLINE_S = 3
EXPULSION_DEADLINE_S = 5
MIN_DELIVERY_RATIO = 0.99
# A viewer is owed the packets that are sent from this long after its launch or resumption.
JOIN_ALLOWANCE_S = 1
# A banned identity may have to wait for a stopped group and store before it is refused.
REFUSAL_TIMEOUT_S = 60
# After a restart of the group, both splitters can be active for a moment.
MAX_JOINS_PER_FAULT = 2
# Buffers fill during a process's first minutes, so a shorter life shows nothing about leaks.
MIN_GROWTH_INTERVAL_S = 600
# Growth is a last quarter above `factor * second quarter + offset`, as (factor, offset).
GROWTH_LIMITS = {"rss_kib": (1.05, 512), "descriptor_count": (1, 2), "latency_ms": (1.1, 25)}
BAN_PATTERN = r"(?<=banned peer )\w{64}|\w{64}(?= was expelled)"


class Violation(str):
    """A line of a check's output that reports a broken promise. Other lines are measurements."""


def check_authenticity(record: Record) -> Iterator[str]:
    """Promise 1: only the encoder's packets are played, in order and once."""
    for name, spans in record.played.items():
        next_index = 0
        for span in spans:
            if span.first_index == UNKNOWN_INDEX:
                yield Violation(f"{name} played a forged packet at {record.format_time(span.time)}")
                continue
            if span.first_index < next_index:
                count, time = next_index - span.first_index, record.format_time(span.time)
                yield Violation(f"{name} rewound {count} packets at {time}")
            next_index = span.end_index
    count = sum(span.packet_count for spans in record.played.values() for span in spans)
    yield f"{count} played packets compared with the source"


def check_start_points(record: Record) -> Iterator[str]:
    """Each output begins at the PAT before a keyframe."""
    for name, spans in record.played.items():
        if spans and spans[0].first_index % PACKETS_PER_SECOND:
            yield Violation(f"{name} began at packet {spans[0].first_index}")


def check_expulsion(record: Record) -> Iterator[str]:
    """Promise 2: a forger is expelled within 5 s, counted from its join, and its ban is stored."""
    stored = {event["peer_id"] for event in record.get_events("stored_ban")}
    # Until a lagging successor's feed reaches new packets, there may be no chunk to forge.
    faults = record.get_events("splitter_fault")
    stalls = [(fault["time"], fault["time"] + fault["feed_lag_s"]) for fault in faults]
    latencies = []
    for name in record.get_names("forge"):
        joins, exits = record.search_log(name, "joined at"), record.search_log(name, "is banned")
        if joins:
            exit_time = exits[0][0] if exits else record.end_time
            intervals = subtract_intervals(joins[0][0], exit_time, stalls)
            latency = sum(end - start for start, end in intervals)
            latencies.append(latency)
            if latency > EXPULSION_DEADLINE_S:
                time = record.format_time(joins[0][0])
                yield Violation(f"{name} joined at {time} and was not expelled for {latency:.1f} s")
        if exits and record.get_events("end") and record.get_peer_id(name) not in stored:
            yield Violation(f"the ban of {name} is not in the store")
    yield f"{len(latencies)} forgers, slowest expulsion {max(latencies, default=0):.2f} s"


def check_readmission(record: Record) -> Iterator[str]:
    """Promise 2: a banned identity is refused by every later splitter, and exits 1."""
    refusal_count = 0
    for name in record.get_names("banned"):
        statuses = [event["status"] for event in record.get_events("exit", name)]
        age_s = record.end_time - record.get_events("start", name)[0]["time"]
        if record.search_log(name, "joined at") or record.played.get(name):
            yield Violation(f"{name} was admitted")
        elif statuses == [1] and record.search_log(name, "is banned"):
            refusal_count += 1
        elif statuses or age_s > REFUSAL_TIMEOUT_S:
            yield Violation(f"{name} was not told that it is banned; exit statuses {statuses}")
    yield f"{refusal_count} refusals"


def check_proofs(record: Record) -> Iterator[str]:
    """Promise 3: only forgers are expelled, each with a proof that the second checker accepts."""
    forgers = set(map(record.get_peer_id, record.get_names("forge")))
    stored = {event["peer_id"] for event in record.get_events("stored_ban")}
    logged = {peer_id for _, peer_id in record.search_log(None, BAN_PATTERN)}
    for peer_id in (stored | logged) - forgers:
        yield Violation(f"peer {peer_id} was expelled but did not forge")
    for peer_id in stored:
        try:
            verdict = verify_proof(record.proofs.get(peer_id, b""), parse_stream_key(record.link))
            if verdict.peer_id != peer_id:
                yield Violation(f"the proof for peer {peer_id} names {verdict.peer_id}")
        except InvalidProofError as error:
            yield Violation(f"the proof for peer {peer_id} is invalid: {error}")
    yield f"{len(stored)} proofs checked"


def check_delivery(record: Record) -> Iterator[str]:
    """Promise 4: while a splitter runs, each honest viewer plays 99% of packets within 2 s."""
    outages = list(find_source_outages(record))
    total_count = total_missed_count = 0
    errored_seconds: set[tuple[str, int]] = set()
    for name in record.get_names(*HONEST_ROLES):
        count = missed_count = 0
        for start, end in record.get_running_intervals(name):
            for interval in subtract_intervals(start + JOIN_ALLOWANCE_S, end, outages):
                first_index = record.get_next_index(interval[0])
                expected = range(first_index, record.get_next_index(interval[1] - PLAY_DEADLINE_S))
                count += len(expected)
                for missed in record.find_missed_ranges(name, expected, PLAY_DEADLINE_S):
                    missed_count += len(missed)
                    errored_seconds.update((name, index // PACKETS_PER_SECOND) for index in missed)
        if count - missed_count < count * MIN_DELIVERY_RATIO:
            yield Violation(f"{name} missed {missed_count} of {count} packets")
        total_count += count
        total_missed_count += missed_count
    seconds = sorted({second for _, second in errored_seconds})
    for _, group in itertools.groupby(enumerate(seconds), lambda item: item[1] - item[0]):
        run = [second for _, second in group]
        names = sorted({name for name, second in errored_seconds if run[0] <= second <= run[-1]})
        yield f"t={run[0]}-{run[-1] + 1} s: misses at {len(names)} viewers, such as {names[0]}"
    yield f"{total_missed_count} of {total_count} packets missed"
    yield f"{len(errored_seconds)} of {total_count // PACKETS_PER_SECOND} viewer-seconds errored"


def check_failover(record: Record) -> Iterator[str]:
    """Promise 5: within 3 s of the active splitter's failure, viewers play newly sent packets."""
    latencies: dict[str, list[float]] = {}
    for fault in record.get_events("splitter_fault"):
        # A splitter that hands over on SIGTERM can still seal the packets of the next 0.2 s.
        first_index = record.get_next_index(fault["time"] + 0.2)
        resume_times = (
            next((span.time for span in spans if span.end_index > first_index), record.end_time)
            for spans in map(record.played.__getitem__, record.get_names("stable"))
        )
        latency = max(resume_times) - fault["time"]
        label = format_fault(fault)
        latencies.setdefault(label, []).append(latency)
        # A successor cannot send a packet before its own feed delivers it.
        deadline_s = max(FAILOVER_DEADLINE_S, fault["feed_lag_s"] + PLAY_DEADLINE_S)
        if fault["scope"] != "group" and latency > deadline_s:
            yield Violation(f"{label} at {record.format_time(fault['time'])}: {latency:.1f} s")
    for label, values in sorted(latencies.items()):
        yield f"{label}: {len(values)} faults, resumed in {min(values):.2f}-{max(values):.2f} s"


def check_failover_continuity(record: Record) -> Iterator[str]:
    """The failure of one splitter costs viewers no packet, even if the standby's feed lags."""
    for fault in record.get_events("splitter_fault"):
        if fault["scope"] != "group":
            interval = (fault["time"] - 1, find_recovery_time(record, fault))
            deadline_s = PLAY_DEADLINE_S + fault["feed_lag_s"]
            yield from report_misses(record, fault, format_fault(fault), interval, deadline_s)


def check_feed_repair(record: Record) -> Iterator[str]:
    """A loss or an outage of one splitter's feed costs viewers no packet."""
    losses = record.get_events("feed_loss")
    for loss in losses:
        duration_s = loss["datagram_count"] * DATAGRAM_PACKET_COUNT / PACKETS_PER_SECOND
        # The encoder sends every 20 ms, so the loss starts slightly after its event.
        interval = (loss["time"] - 0.1, loss["time"] + duration_s + 0.1)
        label = f"loss of {loss['datagram_count']} datagrams at the {loss['role']}"
        yield from report_misses(record, loss, label, interval, PLAY_DEADLINE_S)
    yield f"{len(losses)} losses"


def check_takeovers(record: Record) -> Iterator[str]:
    """Faults of a standby, the store or viewers, and feed losses or outages, cause no takeover."""
    faults = [event for event in record.get_events("splitter_fault") if event["scope"] != "standby"]
    intervals = [(fault["time"], find_recovery_time(record, fault) + 1) for fault in faults]
    activations = [event for event in record.get_events("role") if event["role"] == "active"]
    for event in activations[1:]:
        if not any(start <= event["time"] <= end for start, end in intervals):
            yield Violation(f"{event['name']} took over at {record.format_time(event['time'])}")


def check_epochs(record: Record) -> Iterator[str]:
    """Promise 5: an activation continues the sealer's epoch or starts a higher one."""
    activations = [event for event in record.get_events("role") if event["role"] == "active"]
    for previous, current in itertools.pairwise(activations):
        if current["epoch"] < previous["epoch"]:
            yield Violation(f"activation {current} follows {previous}")
    yield f"{len(activations)} activations"


def check_processes(record: Record) -> Iterator[str]:
    """No process panics or exits unasked, SIGTERM gives status 0, and servers recover."""
    for event in record.get_events("error"):
        yield Violation(f"{event['message']} at {record.format_time(event['time'])}")
    for _, line in record.search_log(None, ".*panicked.*"):
        yield Violation(line)
    for name in record.get_names(*HONEST_ROLES, "splitter", "withhold", "accuse"):
        signals = {event["signal"] for event in record.get_events("signal", name)}
        expected = -9 if "SIGKILL" in signals else 0 if "SIGTERM" in signals else None
        for event in record.get_events("exit", name):
            if event["status"] != expected:
                yield Violation(f"{name} exited with status {event['status']}, expected {expected}")


def check_rejoins(record: Record) -> Iterator[str]:
    """A viewer without a fault of its own keeps its control connection between splitter faults."""
    fault_times = [event["time"] for event in record.get_events("splitter_fault")]
    for name in record.get_names("stable"):
        joins = record.search_log(name, "joined at")
        counts = Counter(bisect.bisect(fault_times, time) for time, _ in joins)
        if (count := max(counts.values(), default=0)) > MAX_JOINS_PER_FAULT:
            yield Violation(f"{name} joined {len(joins)} times, up to {count} after one fault")


def check_growth(record: Record) -> Iterator[str]:
    """Memory, descriptors and latency do not grow in any process that lives for 10 minutes."""
    for name in record.get_names(*HONEST_ROLES, "splitter"):
        usage = record.get_events("usage", name)
        if not usage or usage[-1]["time"] - usage[0]["time"] < MIN_GROWTH_INTERVAL_S:
            continue
        series = {key: [event[key] for event in usage] for key in ("rss_kib", "descriptor_count")}
        if len(spans := record.played.get(name, [])) >= 4:
            series["latency_ms"] = [
                1000 * (span.time - record.get_send_time(span.first_index)) for span in spans
            ]
        for key, values in series.items():
            size = len(values) // 4
            medians = [round(statistics.median(values[i * size :][:size])) for i in range(4)]
            factor, offset = GROWTH_LIMITS[key]
            line = f"{name}: median {key} by quarter {medians}"
            yield Violation(line) if medians[3] > medians[1] * factor + offset else line


CHECKS = (
    check_authenticity,
    check_start_points,
    check_expulsion,
    check_readmission,
    check_proofs,
    check_delivery,
    check_failover,
    check_failover_continuity,
    check_feed_repair,
    check_takeovers,
    check_epochs,
    check_processes,
    check_rejoins,
    check_growth,
)


def report_results(
    directory: Path, checks: Sequence[Callable[[Record], Iterator[str]]] = CHECKS
) -> int:
    """Print the result of each check on the record in `directory`, and return an exit status."""
    record = Record.load_directory(directory)
    is_complete = bool(record.get_events("end"))
    print(f"Record up to {record.format_time(record.end_time)}, complete: {is_complete}")
    has_passed = is_complete
    for check in checks:
        lines = list(check(record))
        has_violation = any(isinstance(line, Violation) for line in lines)
        has_passed &= not has_violation
        print("FAIL" if has_violation else "PASS", check.__doc__)
        for line in lines:
            print("   !" if isinstance(line, Violation) else "    ", line)
    return 0 if has_passed else 1


def report_misses(
    record: Record, event: Event, label: str, interval: tuple[float, float], deadline_s: float
) -> Iterator[Violation]:
    """Report stable viewers that did not play each packet of `interval` within `deadline_s`."""
    end_time = min(interval[1], record.end_time - deadline_s)
    expected = range(record.get_next_index(interval[0]), record.get_next_index(end_time))
    counts = [
        count
        for name in record.get_names("stable")
        if (count := sum(map(len, record.find_missed_ranges(name, expected, deadline_s))))
    ]
    if counts:
        time = record.format_time(event["time"])
        yield Violation(f"{label} at {time}: {len(counts)} viewers missed <= {max(counts)} packets")


def format_fault(fault: Event) -> str:
    lag = f", standby feed lag {fault['feed_lag_s']} s" if fault["feed_lag_s"] else ""
    return f"{fault['signals']} to the {fault['scope']}{lag}"


def find_recovery_time(record: Record, fault: Event) -> float:
    times = (event["time"] for event in record.get_events("servers_recovered"))
    return next((time for time in times if time > fault["time"]), math.inf)


def find_source_outages(record: Record) -> Iterator[tuple[float, float]]:
    """Yield the intervals in which no running splitter has the encoder's current packets.

    A fault of both splitters counts until 3 s after their recovery. `check_failover_continuity`
    covers the interval of a successor whose feed lags.
    """
    for fault in record.get_events("splitter_fault"):
        if fault["scope"] == "group":
            yield fault["time"], find_recovery_time(record, fault) + FAILOVER_DEADLINE_S
        elif fault["feed_lag_s"]:
            yield fault["time"], find_recovery_time(record, fault)


def subtract_intervals(
    start: float, end: float, sorted_exclusions: list[tuple[float, float]]
) -> Iterator[tuple[float, float]]:
    for exclusion_start, exclusion_end in [*sorted_exclusions, (end, end)]:
        if start < min(end, exclusion_start):
            yield start, min(end, exclusion_start)
        start = max(start, exclusion_end)


if __name__ == "__main__":
    sys.exit(report_results(Path(sys.argv[1])) if len(sys.argv) == 2 else __doc__)
