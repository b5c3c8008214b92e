"""A wildcard SRT listener accepts a caller at an address that the host gains after the start."""

import contextlib
import os
import subprocess
import sys
import tempfile
import unittest

from namespaces import Internet
from support import BINARY, wait_until
from test_multicast_input import ADMIN_PORT, LISTEN_ADDRESS, fetch_ingested_size

FLOATING_ADDRESS = "198.18.1.100"
QUERY = "passphrase=0123456789abcdef"


@unittest.skipUnless(sys.platform == "linux" and os.geteuid() == 0, "namespaces need root on Linux")
class SrtAddressTest(unittest.TestCase):
    def test_caller_reaches_a_floating_address(self) -> None:
        stack = self.enterContext(contextlib.ExitStack())
        internet = Internet(stack)
        encoder_host = internet.add_public_host((4,))
        directory = stack.enter_context(tempfile.TemporaryDirectory())

        def start_process(command: str) -> None:
            process = stack.enter_context(subprocess.Popen(command.split(), cwd=directory))
            stack.callback(process.kill)

        stack.enter_context(internet.server.enter_namespace())
        subprocess.run([BINARY, "init", directory, "--splitter", LISTEN_ADDRESS], check=True)
        start_process(
            f"{BINARY} splitter --config splitter.toml --listen {LISTEN_ADDRESS}"
            f" --admin 127.0.0.1:{ADMIN_PORT} --input srt://:9000?{QUERY}"
        )
        wait_until(
            lambda: ":9000" in internet.server.run_script("ss --udp --listening --numeric"),
            "the listener",
            timeout_s=30,
        )
        internet.server.run_script(f"ip address add {FLOATING_ADDRESS}/24 dev uplink")
        with encoder_host.enter_namespace():
            url = f"srt://{FLOATING_ADDRESS}:9000?{QUERY}"
            start_process(f"ffmpeg -nostdin -v error -re -f lavfi -i testsrc2 -f mpegts {url}")
        wait_until(lambda: fetch_ingested_size() > 0, "the feed", timeout_s=30)
