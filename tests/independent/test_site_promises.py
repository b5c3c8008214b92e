"""Each check of a site run accepts a clean record and rejects a violating one."""

import tempfile
import unittest
from collections.abc import Callable, Iterator
from pathlib import Path

import site_promises
from ladder import TICKS_PER_FRAME, Ladder
from promises import Violation
from record import Event, Record
from stream import PACKET_SIZE, UNKNOWN_INDEX, Span, read_spans
from test_promises import FORGER_ID
from test_proof_checker import FIXTURE_LINK, FIXTURE_PROOFS

DURATION_S = 600


def create_frame_packet(frame_index: int, fill_byte: bytes = b"x") -> bytes:
    ticks = frame_index * TICKS_PER_FRAME
    pts_field = 0x21 << 32 | (ticks >> 15) << 17 | 1 << 16 | (ticks & 0x7FFF) << 1 | 1
    header = bytes.fromhex("47410010 000001e0 0000 808005") + pts_field.to_bytes(5)
    return header.ljust(PACKET_SIZE, fill_byte)


class SitePromisesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.sent = [Span(second, second * 10, 10) for second in range(DURATION_S)]
        self.played = [span._replace(time=span.time + 0.3) for span in self.sent]
        self.events: list[Event] = []
        for role in ("stable", "splitter", "forge", "banned"):
            self.add_event(0, "start", role, role=role)
        self.add_event(1, "log", "forge", line=f"attacking as peer {FORGER_ID}")
        self.add_event(1, "log", "forge", line="joined at splitter")
        self.add_event(2, "log", "splitter", line=f"banned peer {FORGER_ID}")
        self.expulsion = self.add_event(2, "log", "forge", line="this identity is banned")
        self.add_event(3, "viewer", "banned", identity="forger", account="forger")
        self.add_event(3, "log", "banned", line="this identity is banned")
        self.add_event(3, "ban_list", bans=[{"peer_id": FORGER_ID}])
        self.add_event(4, "block", epoch=7, sequence=0, digests=["body", "certificate"])
        self.add_event(99.5, "fault", "sealer:kill", servers=["core0"])
        self.add_event(120, "servers_recovered")
        self.group = {"ban_count": 1, "pending_ban_count": 0}
        self.add_event(DURATION_S - 1, "usage", "splitter", status={"group": self.group})
        self.stored_ban = self.add_event(DURATION_S, "stored_ban", peer_id=FORGER_ID)
        self.add_event(DURATION_S, "end")

    def add_event(self, time: float, kind: str, name: str = "", **fields: object) -> Event:
        self.events.append({"time": time, "kind": kind, "name": name, **fields})
        return self.events[-1]

    def assert_failures(self, *expected: Callable[[Record], Iterator[str]]) -> None:
        record = Record(self.events, self.sent, {"stable": self.played})
        record.link, record.proofs = FIXTURE_LINK, {FORGER_ID: FIXTURE_PROOFS[0]}
        for check in site_promises.CHECKS:
            violations = [line for line in check(record) if isinstance(line, Violation)]
            self.assertEqual(bool(violations), check in expected, (check.__name__, violations))

    def test_clean_record(self) -> None:
        self.assert_failures()

    def test_ladder_records_an_altered_packet_a_repetition_and_a_switch(self) -> None:
        ladder, events = Ladder(), list[str]()
        low, high = ([create_frame_packet(i, fill) for i in range(20)] for fill in (b"x", b"y"))
        for index, packets in enumerate((low, high)):
            self.assertEqual(list(ladder.add_datagram(index, b"".join(packets))), list(range(20)))
        reads = [low[10], low[10], create_frame_packet(11, b"z"), high[12], b""]
        with tempfile.NamedTemporaryFile() as file:
            ladder.record_playback(lambda _: reads.pop(0), Path(file.name), events.append)
            indices = [span.first_index for span in read_spans(Path(file.name))]
        self.assertEqual(indices, [10, 10, UNKNOWN_INDEX, 12])
        self.assertEqual(events, ["repeated_video", "rendition_switch"])

    def test_repeated_video(self) -> None:
        self.add_event(5, "repeated_video", "stable")
        self.assert_failures(site_promises.check_repetitions)

    def test_late_expulsion(self) -> None:
        self.expulsion["time"] = 6.5
        self.assert_failures(site_promises.check_expulsion)

    def test_readmission(self) -> None:
        self.add_event(3, "log", "banned", line="joined at splitter")
        self.assert_failures(site_promises.check_readmission)

    def test_lost_ban(self) -> None:
        self.events.remove(self.stored_ban)
        self.group["ban_count"] = 0
        self.assert_failures(site_promises.check_ban_log)

    def test_duplicate_ban(self) -> None:
        self.add_event(50, "ban_list", bans=[{"peer_id": FORGER_ID}] * 2)
        self.assert_failures(site_promises.check_ban_log)

    def test_only_a_restore_may_shorten_the_log(self) -> None:
        self.add_event(50, "ban_list", bans=[])
        self.assert_failures(site_promises.check_ban_log)
        self.add_event(49, "fault", "store:restore", servers=[])
        self.assert_failures()

    def test_pending_ban(self) -> None:
        self.group["pending_ban_count"] = 1
        self.assert_failures(site_promises.check_ban_counts)

    def test_reused_epoch(self) -> None:
        self.add_event(5, "block", epoch=7, sequence=1, digests=["body", "other certificate"])
        self.assert_failures(site_promises.check_block_numbers)

    def test_reused_block_number(self) -> None:
        self.add_event(5, "block", epoch=7, sequence=0, digests=["other body", "certificate"])
        self.assert_failures(site_promises.check_block_numbers)

    def test_missed_media(self) -> None:
        del self.played[200:210]
        self.assert_failures(site_promises.check_delivery)

    def test_stall_after_a_fault(self) -> None:
        del self.played[100:103]
        self.assert_failures(site_promises.check_failover)

    def test_unexpected_exit(self) -> None:
        self.add_event(300, "exit", "stable", status=1)
        self.assert_failures(site_promises.check_recovery)


if __name__ == "__main__":
    unittest.main()
