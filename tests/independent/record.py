"""Reads the output directory of a fault run."""

import bisect
import json
import re
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from stream import UNKNOWN_INDEX, Span, read_spans

Event = dict[str, Any]
HONEST_ROLES = ("stable", "churn")


class Record:
    def __init__(self, events: list[Event], sent: list[Span], played: dict[str, list[Span]]):
        """Index a record. Without an `end` event, it ends at its last event."""
        self.sent = sent
        self.played = played
        self.proofs: dict[str, bytes] = {}
        self.link = ""
        self._events: dict[tuple[str, str | None], list[Event]] = defaultdict(list)
        for event in sorted(events, key=lambda event: event["time"]):
            self._events[event["kind"], None].append(event)
            self._events[event["kind"], event["name"]].append(event)
            self.end_time: float = event["time"]
            if event["kind"] == "end":
                break
        self.start_time = sent[0].time
        self.roles = {event["name"]: event["role"] for event in self.get_events("start")}
        self._send_times = [span.time for span in sent]
        self._send_indices = [span.first_index for span in sent]

    @classmethod
    def load_directory(cls, directory: Path) -> "Record":
        events = list(map(json.loads, (directory / "events.jsonl").read_text().splitlines()))
        names = (event["name"] for event in events if event["kind"] == "start")
        played = {name: read_spans(directory / f"played/{name}.spans") for name in names}
        record = cls(events, read_spans(directory / "sent.spans"), played)
        record.proofs = {path.name: path.read_bytes() for path in directory.glob("proofs/*")}
        record.link = (directory / "config/stream.link").read_text()
        return record

    def get_events(self, kind: str, name: str | None = None) -> list[Event]:
        return self._events[kind, name]

    def get_names(self, *roles: str) -> list[str]:
        return [name for name, role in self.roles.items() if role in roles]

    def search_log(self, name: str | None, pattern: str) -> list[tuple[float, str]]:
        """Return the time and the matched text of each log line that contains `pattern`."""
        return [
            (event["time"], match[0])
            for event in self.get_events("log", name)
            if (match := re.search(pattern, event["line"]))
        ]

    def get_peer_id(self, name: str) -> str:
        return next((text for _, text in self.search_log(name, r"(?<=as peer )\w{64}")), "")

    def get_running_intervals(self, name: str) -> Iterator[tuple[float, float]]:
        """Yield the intervals from a start or SIGCONT to the next signal or the record's end."""
        start_time = self.get_events("start", name)[0]["time"]
        for event in self.get_events("signal", name):
            if start_time is not None:
                yield start_time, event["time"]
            start_time = event["time"] if event["signal"] == "SIGCONT" else None
        if start_time is not None:
            yield start_time, self.end_time

    def get_next_index(self, time: float) -> int:
        """Return the index of the first packet that was sent after `time`."""
        count = bisect.bisect(self._send_times, time)
        return self.sent[count - 1].end_index if count else 0

    def get_send_time(self, packet_index: int) -> float:
        return self._send_times[bisect.bisect(self._send_indices, packet_index) - 1]

    def find_missed_ranges(self, name: str, expected: range, deadline_s: float) -> Iterator[range]:
        """Yield the parts of `expected` that `name` did not play within `deadline_s` of sending."""
        next_index = expected.start
        for span in self.played[name]:
            first_index = max(span.first_index, self.get_next_index(span.time - deadline_s))
            if span.first_index == UNKNOWN_INDEX or first_index >= span.end_index:
                continue
            if missed := range(next_index, min(first_index, expected.stop)):
                yield missed
            next_index = max(next_index, span.end_index)
        if missed := range(next_index, expected.stop):
            yield missed

    def format_time(self, time: float) -> str:
        return f"t={time - self.start_time:.1f} s"
