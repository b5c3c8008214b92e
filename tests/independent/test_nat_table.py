"""Real viewers with `--max-peers 32`, each behind a kernel NAT whose table holds 50 entries."""

import contextlib
import itertools
import os
import re
import signal
import sys
import tempfile
import threading
import time
import unittest
from pathlib import Path

from broadcast import Broadcast
from namespaces import SERVER_ADDRESSES, Internet, write_launcher
from stream import UNKNOWN_INDEX, Source, read_spans
from supervisor import Supervisor, start_thread
from support import wait_until

# 300 kb/s keeps the whole team within 2 cores in the dev profile.
SOURCE = Source(seed=6, packets_per_second=200)
SPLITTER_HOST = "splitter.test"
NAT_RULE = "add rule inet router forward ct state new ct count over 50 counter drop"
NAT_VIEWER_COUNT = 4
# More than the table holds, so a viewer that contacted its whole team would overflow it.
PUBLIC_VIEWER_COUNT = 56
CRASHED_VIEWER_COUNT = 12


@unittest.skipUnless(sys.platform == "linux" and os.geteuid() == 0, "namespaces need root on Linux")
class NatTableTest(unittest.TestCase):
    def test_bounded_viewers_relay_and_play_without_overflowing_the_table(self) -> None:
        stack = self.enterContext(contextlib.ExitStack())
        try:
            internet = Internet(stack)
        except PermissionError as error:
            self.skipTest(f"namespaces need CAP_SYS_ADMIN: {error}")
        routers = [internet.add_router(NAT_RULE) for _ in range(NAT_VIEWER_COUNT)]
        hosts = [internet.add_private_host(router) for router in routers]
        hosts += [internet.add_public_host((4,)) for _ in range(PUBLIC_VIEWER_COUNT)]
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        supervisor = stack.enter_context(contextlib.closing(Supervisor(directory)))
        (directory / "hosts").write_text(f"{SERVER_ADDRESSES[0]} {SPLITTER_HOST}\n")
        broadcast = Broadcast(write_launcher(directory / "hosts"), directory, SOURCE, supervisor)
        stop_event = threading.Event()
        stack.callback(stop_event.set)
        with internet.server.enter_namespace():
            broadcast.start_splitters({f"{SPLITTER_HOST}:7000": "[::]:7000"})
            splitter = broadcast.splitters[0]
            wait_until(lambda: splitter.get_json("/api/status").get("is_ready"), "a splitter")
            start_thread(lambda: broadcast.send_feed(stop_event))
        viewers = []
        for index, host in enumerate(hosts):
            with host.enter_namespace():
                name = f"viewer_{index}"
                viewers.append(broadcast.start_viewer(name, name, "--max-peers=32"))
        time.sleep(10)
        # Their replacements need entries while the old ones have not expired.
        for viewer in viewers[-CRASHED_VIEWER_COUNT:]:
            supervisor.send_signal(viewer, signal.SIGKILL)
        time.sleep(20)
        end_index = read_spans(directory / "sent.spans")[-1].end_index

        for router, host, viewer in zip(routers, hosts, viewers, strict=False):
            with self.subTest(viewer=viewer.name):
                path = directory / f"played/{viewer.name}.spans"
                wait_for_playback(path, end_index)
                with host.enter_namespace():
                    status = viewer.get_json("/api/status", timeout_s=30)
                spans = read_spans(path)
                self.assertNotIn(UNKNOWN_INDEX, {span.first_index for span in spans})
                for previous, current in itertools.pairwise(spans):
                    self.assertEqual(previous.end_index, current.first_index, status)
                rules = router.run_script("nft list chain inet router forward")
                self.assertEqual(re.findall(r"counter packets (\d+)", rules), ["0"], status)
                self.assertEqual(status["path"], "neighbors", status)
                self.assertIn(status["reachable_peer_count"], range(16, 33), status)
                self.assertGreater(status["relay_turn_count"], 0, status)


def wait_for_playback(path: Path, index: int) -> None:
    wait_until(
        lambda: any(span.end_index > index for span in read_spans(path)),
        f"{path.name} to pass packet {index}",
        timeout_s=20,
    )
