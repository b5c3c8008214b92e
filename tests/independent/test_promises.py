"""Each check accepts a clean record and rejects a violating one."""

import unittest
from collections.abc import Callable, Iterator

import promises
from proof_checker import parse_stream_key, verify_proof
from record import Event, Record
from stream import PACKET_SIZE, UNKNOWN_INDEX, Source, Span
from test_proof_checker import FIXTURE_LINK, FIXTURE_PROOFS

FORGER_ID = verify_proof(FIXTURE_PROOFS[0], parse_stream_key(FIXTURE_LINK)).peer_id
DURATION_S = 800


class PromisesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.sent = [Span(second, second * 10, 10) for second in range(DURATION_S)]
        self.played = [span._replace(time=span.time + 0.3) for span in self.sent]
        self.proof = FIXTURE_PROOFS[0]
        self.events: list[Event] = []
        for role in ("stable", "splitter", "forge", "banned"):
            self.add_event(0, "start", role, role=role)
        self.add_event(0, "role", "splitter", role="active", epoch=7)
        self.add_event(1, "log", "forge", line=f"attacking as peer {FORGER_ID}")
        self.add_event(1, "log", "forge", line="joined at splitter")
        self.expulsion = self.add_event(2, "log", "forge", line="this identity is banned")
        self.add_event(3, "log", "banned", line="this identity is banned")
        self.add_event(3, "exit", "banned", status=1)
        self.add_event(49.95, "feed_loss", role="active", datagram_count=1)
        self.fault = self.add_event(
            99.5, "splitter_fault", scope="active", signals="SIGKILL", feed_lag_s=0
        )
        self.add_event(120, "servers_recovered")
        self.usage = [
            self.add_event(time, "usage", "stable", rss_kib=9000, descriptor_count=12)
            for time in range(0, DURATION_S, 100)
        ]
        self.stored_ban = self.add_event(DURATION_S, "stored_ban", peer_id=FORGER_ID)
        self.add_event(DURATION_S, "end")

    def add_event(self, time: float, kind: str, name: str = "", **fields: object) -> Event:
        self.events.append({"time": time, "kind": kind, "name": name, **fields})
        return self.events[-1]

    def delay_playback(self, seconds: range, delay_s: float) -> None:
        for second in seconds:
            self.played[second] = self.played[second]._replace(time=second + delay_s)

    def assert_failures(self, *expected: Callable[[Record], Iterator[str]]) -> None:
        record = Record(self.events, self.sent, {"stable": self.played})
        record.link, record.proofs = FIXTURE_LINK, {FORGER_ID: self.proof}
        for check in promises.CHECKS:
            violations = [line for line in check(record) if isinstance(line, promises.Violation)]
            self.assertEqual(bool(violations), check in expected, (check.__name__, violations))

    def test_clean_record(self) -> None:
        self.assert_failures()

    def test_source_locates_an_altered_packet_and_a_gap(self) -> None:
        source = Source(seed=1, packets_per_second=7)
        packets = bytearray(source.get_packets(6, 2) + source.get_packets(20, 2))
        packets[2 * PACKET_SIZE + 50] ^= 1
        spans = list(source.locate_packets(bytes(packets)))
        self.assertEqual(spans, [(6, 2), (UNKNOWN_INDEX, 1), (21, 1)])

    def test_forged_packet(self) -> None:
        self.played.insert(5, Span(5, UNKNOWN_INDEX, 1))
        self.assert_failures(promises.check_authenticity)

    def test_repeated_packets(self) -> None:
        self.played.insert(5, self.played[5])
        self.assert_failures(promises.check_authenticity)

    def test_start_without_keyframe(self) -> None:
        del self.played[0]
        self.assert_failures(promises.check_start_points)

    def test_slow_expulsion(self) -> None:
        self.expulsion["time"] = 6.1
        self.assert_failures(promises.check_expulsion)

    def test_lost_ban(self) -> None:
        self.events.remove(self.stored_ban)
        self.assert_failures(promises.check_expulsion)

    def test_readmission(self) -> None:
        self.add_event(2, "log", "banned", line="joined at splitter")
        self.assert_failures(promises.check_readmission)

    def test_wrongful_expulsion(self) -> None:
        self.add_event(2, "log", "splitter", line=f"banned peer {'a' * 64}")
        self.assert_failures(promises.check_proofs)

    def test_invalid_proof(self) -> None:
        self.proof = FIXTURE_PROOFS[0][:-1]
        self.assert_failures(promises.check_proofs)

    def test_skipped_packets(self) -> None:
        del self.played[20:29]
        self.assert_failures(promises.check_delivery)

    def test_playback_that_stops(self) -> None:
        del self.played[780:]
        self.assert_failures(promises.check_delivery)

    def test_late_packets(self) -> None:
        self.delay_playback(range(20, 29), 2.1)
        self.assert_failures(promises.check_delivery)

    def test_slow_failover(self) -> None:
        del self.played[100:103]
        self.assert_failures(promises.check_failover, promises.check_failover_continuity)

    def test_packet_missed_in_a_failover(self) -> None:
        self.played[99] = self.played[99]._replace(packet_count=9)
        self.assert_failures(promises.check_failover_continuity)

    def test_feed_lag_permits_a_delay_but_no_gap(self) -> None:
        self.fault["feed_lag_s"] = 2.5
        self.delay_playback(range(100, 115), 2.8)
        self.assert_failures()
        del self.played[110]
        self.assert_failures(promises.check_failover_continuity)

    def test_unrepaired_feed_loss(self) -> None:
        self.played[50] = self.played[50]._replace(packet_count=9)
        self.assert_failures(promises.check_feed_repair)

    def test_takeover_without_a_fault(self) -> None:
        self.add_event(200, "role", "splitter", role="active", epoch=8)
        self.assert_failures(promises.check_takeovers)

    def test_earlier_epoch(self) -> None:
        self.add_event(100, "role", "splitter", role="active", epoch=6)
        self.assert_failures(promises.check_epochs)

    def test_crash(self) -> None:
        self.add_event(100, "exit", "splitter", status=101)
        self.assert_failures(promises.check_processes)

    def test_rejoin_loop(self) -> None:
        for time in (101, 103, 105):
            self.add_event(time, "log", "stable", line="joined at splitter")
        self.assert_failures(promises.check_rejoins)

    def test_memory_growth(self) -> None:
        for event in self.usage:
            event["rss_kib"] += 3 * event["time"]
        self.assert_failures(promises.check_growth)

    def test_latency_growth(self) -> None:
        self.delay_playback(range(600, DURATION_S), 0.4)
        self.assert_failures(promises.check_growth)
