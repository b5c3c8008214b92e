"""Checks the record of a site run against each promise.

Usage: site_promises.py OUTPUT_DIRECTORY
"""

import itertools
import statistics
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from promises import (
    EXPULSION_DEADLINE_S,
    FAILOVER_DEADLINE_S,
    MIN_DELIVERY_RATIO,
    PLAY_DEADLINE_S,
    Violation,
    check_authenticity,
    check_proofs,
    find_recovery_time,
    report_results,
    subtract_intervals,
)
from record import HONEST_ROLES, Record

# A viewer counts its seconds from this long after its start. A cache-only one waits as long first.
JOIN_ALLOWANCE_S = 3
VIEWER_ROLES = (*HONEST_ROLES, "cache_only")


def check_repetitions(record: Record) -> Iterator[str]:
    """A ladder's output repeats no video packet and no audio, also at a switch of renditions."""
    for kind in ("repeated_video", "repeated_audio"):
        for name, count in Counter(event["name"] for event in record.get_events(kind)).items():
            time = describe_time(record, record.get_events(kind, name)[0]["time"])
            yield Violation(f"{name} has {kind} {count} times, first at {time}")
    yield f"{len(record.get_events('rendition_switch'))} switches"
    yield f"{sum(len(record.played[name]) for name in record.get_names('hls'))} frames by HLS"


def check_expulsion(record: Record) -> Iterator[str]:
    """Promise 2: while a core node runs, a forger is told of its ban within 5 s of its join."""
    latencies, outages, lone_count = [], list_core_outages(record), 0
    for name in record.get_names("forge"):
        if joins := record.search_log(name, "joined at"):
            join_time, refusals = joins[0][0], record.search_log(name, "is banned")
            exit_times = (event["time"] for event in record.get_events("exit", name))
            end_time = refusals[0][0] if refusals else next(exit_times, record.end_time)
            intervals = subtract_intervals(join_time, end_time, outages)
            latency_s = sum(end - start for start, end in intervals)
            if latency_s > EXPULSION_DEADLINE_S:
                # No viewer logs a detection. A forger without a teammate cannot have been detected.
                if has_lone_member(record, join_time, end_time - EXPULSION_DEADLINE_S):
                    lone_count += 1
                    continue
                time, outcome = describe_time(record, join_time), "banned" if refusals else "alive"
                yield Violation(f"{name} joined at {time}, and was {outcome} {latency_s:.1f} s on")
            latencies.append(latency_s)
    yield f"{len(latencies)} forgers, {format_distribution(latencies)}"
    yield f"{lone_count} slower forgers are not judged, because a team had one member"


def check_readmission(record: Record) -> Iterator[str]:
    """Promise 2: no splitter admits the key or the account of a forger that was told of its ban."""
    counts: Counter[str] = Counter()
    for name in record.get_names("banned"):
        viewer = record.get_events("viewer", name)[0]
        kind = "key" if viewer["identity"] == viewer["account"] else "account"
        refusals = record.search_log(name, "is banned")
        if joins := record.search_log(name, "joined at.*"):
            stay = f"{refusals[0][0] - joins[0][0]:.1f} s" if refusals else "the rest of its life"
            time = describe_time(record, joins[0][0])
            yield Violation(f"the {kind} of {name} {joins[0][1]} at {time}, for {stay}")
        counts[f"{kind} {'refused' if refusals else 'unanswered'}"] += 1
    yield str(dict(counts))


def check_ban_log(record: Record) -> Iterator[str]:
    """The store has each confirmed ban once, and only a restore changes its log's old entries."""
    stored = [event["peer_id"] for event in record.get_events("stored_ban")]
    told = [name for name in record.get_names("forge") if record.search_log(name, "is banned")]
    lists = [
        (event["time"], [(ban["peer_id"], ban.get("account")) for ban in event["bans"]])
        for event in record.get_events("ban_list")
    ]
    confirmed = {*map(record.get_peer_id, told), *(key for _, bans in lists for key, _ in bans)}
    for peer_id in confirmed - set(stored) if record.get_events("end") else ():
        yield Violation(f"the confirmed ban of {peer_id} is not in the store")
    # A ban from an outage can be listed both with and without its account.
    for (peer_id, _), count in Counter(lists[-1][1] if lists else ()).items():
        if count > 1:
            yield Violation(f"the store has {count} bans of {peer_id}")
    restores = [
        (fault["time"], find_recovery_time(record, fault))
        for fault in record.get_events("fault", "store:restore")
    ]
    for (previous_time, previous), (time, bans) in itertools.pairwise(lists):
        is_restored = any(start < time and previous_time < end for start, end in restores)
        if bans[: len(previous)] != previous and not is_restored:
            yield Violation(f"the log lost or reordered entries at {describe_time(record, time)}")
    yield f"{len(confirmed)} confirmed bans, {len(lists)} listings, {len(restores)} restores"


def check_ban_counts(record: Record) -> Iterator[str]:
    """At the end, every splitter has as many bans as the store, and none is pending."""
    expected = (len({event["peer_id"] for event in record.get_events("stored_ban")}), 0)
    for name in record.get_names("splitter") if record.get_events("end") else ():
        statuses = [
            event["status"] for event in record.get_events("usage", name) if event["status"]
        ]
        if statuses and not record.get_events("exit", name):
            counts = tuple(statuses[-1]["group"][key] for key in ("ban_count", "pending_ban_count"))
            if counts != expected:
                yield Violation(f"{name} has {counts} bans and pending bans, expected {expected}")


def check_block_numbers(record: Record) -> Iterator[str]:
    """Promise 5: an epoch has one certificate and a block number one body, at every origin."""
    bodies, certificates = defaultdict(set), defaultdict(set)
    for block in record.get_events("block"):
        bodies[block["epoch"], block["sequence"]].add(block["digests"][0])
        certificates[block["epoch"]].add(block["digests"][1])
    for number, digests in [*bodies.items(), *certificates.items()]:
        if len(digests) > 1:
            yield Violation(f"the number {number} has {len(digests)} contents")
    response_count = len(record.get_events("block"))
    yield f"{response_count} responses, {len(bodies)} blocks, {len(certificates)} epochs"


def check_delivery(record: Record) -> Iterator[str]:
    """Promise 4: while a core node runs, each honest viewer plays 99% of the media within 2 s."""
    outages = list_core_outages(record)
    total_count = total_missed_count = 0
    for name in record.get_names(*VIEWER_ROLES):
        count, misses = 0, list[range]()
        for start, end in record.get_running_intervals(name):
            for first, last in subtract_intervals(start + JOIN_ALLOWANCE_S, end, outages):
                indices = map(record.get_next_index, (first, last - PLAY_DEADLINE_S))
                expected = range(*indices)
                count += len(expected)
                misses += record.find_missed_ranges(name, expected, PLAY_DEADLINE_S)
        missed_count = sum(map(len, misses))
        if count - missed_count < count * MIN_DELIVERY_RATIO:
            time = describe_time(record, record.get_send_time(max(misses, key=len).start))
            yield Violation(f"{name} missed {missed_count} of {count}, most at {time}")
        total_count += count
        total_missed_count += missed_count
    yield f"{total_missed_count} of {total_count} missed"


def check_failover(record: Record) -> Iterator[str]:
    """Promise 5: a fault stalls no viewer for over 3 s, unless it stops the whole core."""
    for recovery_time, group in itertools.groupby(
        record.get_events("fault"), lambda fault: find_recovery_time(record, fault)
    ):
        faults = list(group)
        stalls, skip_count = [(0.0, "")], 0
        for name in record.get_names("stable", "cache_only"):
            pairs = [
                (previous, span)
                for previous, span in itertools.pairwise(record.played[name])
                if faults[0]["time"] - 0.5 < previous.time < recovery_time + 1.5
            ]
            stalls += [(span.time - previous.time, name) for previous, span in pairs]
            skip_count += any(span.first_index > previous.end_index for previous, span in pairs)
        stall_s, name = max(stalls)
        label = " + ".join(f"{fault['name']} {','.join(fault['servers'])}" for fault in faults)
        line = f"{record.format_time(faults[0]['time'])} {label}: {name} stalled {stall_s:.1f} s"
        line += f", {skip_count} viewers skipped"
        has_core = all(not fault["name"].startswith("core:") for fault in faults)
        yield Violation(line) if stall_s > FAILOVER_DEADLINE_S and has_core else line


def check_recovery(record: Record) -> Iterator[str]:
    """The site settles, viewers play at the end, and no process panics or exits unasked."""
    for event in record.get_events("error"):
        yield Violation(f"{event['message']} at {describe_time(record, event['time'])}")
    for _, line in record.search_log(None, ".*panicked.*"):
        yield Violation(line)
    for name in record.get_names(*VIEWER_ROLES, "splitter", "withhold", "accuse", "load"):
        signals = {event["signal"] for event in record.get_events("signal", name)}
        expected = -9 if "SIGKILL" in signals else 0 if "SIGTERM" in signals else None
        for event in record.get_events("exit", name):
            if event["status"] != expected:
                yield Violation(f"{name} exited with status {event['status']}, expected {expected}")
    for name in record.get_names("stable", "cache_only", "hls"):
        if not record.played[name] or record.played[name][-1].time < record.end_time - 6:
            yield Violation(f"{name} does not play at the end")
    delays = [
        record.played[name][0].time - record.get_events("start", name)[0]["time"]
        for name in record.get_names("churn")
        if record.played[name]
    ]
    yield f"{len(delays)} of {len(record.get_names('churn'))} newcomers played"
    yield f"first media: {format_distribution(delays)}"
    statuses = [event["status"] or {} for event in record.get_events("usage")]
    yield f"samples by path: {dict(Counter(item['path'] for item in statuses if 'path' in item))}"


def list_core_outages(record: Record) -> list[tuple[float, float]]:
    return [
        (fault["time"] - PLAY_DEADLINE_S, find_recovery_time(record, fault) + FAILOVER_DEADLINE_S)
        for fault in record.get_events("fault")
        if fault["name"].startswith("core:")
    ]


def has_lone_member(record: Record, start_time: float, end_time: float) -> bool:
    """Return whether a splitter had a team of one in each 6 s of the interval."""
    times = [
        event["time"]
        for event in record.get_events("usage")
        if start_time < event["time"] < end_time + 6
        and any(team["viewer_count"] == 1 for team in (event["status"] or {}).get("teams", []))
    ]
    return bool(times) and all(b - a < 6 for a, b in itertools.pairwise([start_time, *times]))


def describe_time(record: Record, time: float) -> str:
    """Format `time` with the faults from which the site had not recovered 2 s before."""
    faults = [
        f"{fault['name']} +{time - fault['time']:.1f} s"
        for fault in record.get_events("fault")
        if fault["time"] - 2 < time < find_recovery_time(record, fault) + 2
    ]
    return f"{record.format_time(time)} [{', '.join(faults)}]"


def format_distribution(values_s: list[float]) -> str:
    values_s = values_s or [0]
    return f"median {statistics.median(values_s):.2f} s, maximum {max(values_s):.2f} s"


CHECKS = (
    check_authenticity,
    check_repetitions,
    check_expulsion,
    check_readmission,
    check_ban_log,
    check_ban_counts,
    check_proofs,
    check_delivery,
    check_failover,
    check_block_numbers,
    check_recovery,
)

if __name__ == "__main__":
    sys.exit(report_results(Path(sys.argv[1]), CHECKS) if len(sys.argv) == 2 else __doc__)
