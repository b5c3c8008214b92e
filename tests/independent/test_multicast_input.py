"""A multicast feed resumes after its interface has been deleted and created again."""

import contextlib
import json
import os
import socket
import subprocess
import sys
import tempfile
import unittest
from http.client import HTTPConnection

from namespaces import Namespace
from support import BINARY, wait_until

INTERFACE_ADDRESS = "192.0.2.1"
FEED_PORT, SOURCE_PORT, ADMIN_PORT = 5000, 5001, 5002
LISTEN_ADDRESS = "127.0.0.1:7000"
PADDING = b"\x47\x1f\xff\x10".ljust(188, b"\xff") * 7
ADD_INTERFACE = f"""
    ip link add feed0 up type veth peer name feed1
    ip link set feed1 up
    ip address add {INTERFACE_ADDRESS}/24 dev feed0
"""


def fetch_ingested_size() -> int:
    with contextlib.closing(HTTPConnection("127.0.0.1", ADMIN_PORT, timeout=10)) as connection:
        try:
            connection.request("GET", "/api/status")
        except ConnectionRefusedError:
            return 0
        status = json.load(connection.getresponse())
        return int(status["group"]["counters"]["ingested_byte_count"])


def wait_for_ingest(group: str) -> None:
    previous_size = fetch_ingested_size()
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.bind((INTERFACE_ADDRESS, SOURCE_PORT))
        interface = socket.inet_aton(INTERFACE_ADDRESS)
        sender.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, interface)

        def has_ingested() -> bool:
            sender.sendto(PADDING, (group, FEED_PORT))
            return fetch_ingested_size() > previous_size + 3 * len(PADDING)

        wait_until(has_ingested, f"the splitter to ingest from {group}", timeout_s=30)


@unittest.skipUnless(sys.platform == "linux" and os.geteuid() == 0, "namespaces need root on Linux")
class MulticastInputTest(unittest.TestCase):
    def check_group(self, group: str) -> None:
        stack = self.enterContext(contextlib.ExitStack())
        try:
            namespace = Namespace(stack)
        except PermissionError as error:
            raise unittest.SkipTest(f"namespaces need CAP_SYS_ADMIN: {error}") from error
        stack.enter_context(namespace.enter_namespace())
        namespace.run_script(ADD_INTERFACE)
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        command = [BINARY, "init", directory, f"--splitter={LISTEN_ADDRESS}"]
        subprocess.run(command, check=True, capture_output=True)
        url = f"udp://{group}:{FEED_PORT}?allow={INTERFACE_ADDRESS}&interface={INTERFACE_ADDRESS}"
        command = [BINARY, "splitter", f"--config={directory}/splitter.toml", f"--input={url}"]
        command += [f"--listen={LISTEN_ADDRESS}", f"--admin=127.0.0.1:{ADMIN_PORT}"]
        splitter = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        stack.callback(splitter.kill)

        wait_for_ingest(group)
        namespace.run_script(f"ip link delete feed0; {ADD_INTERFACE}")
        wait_for_ingest(group)

    def test_any_source_group(self) -> None:
        self.check_group("239.1.1.1")

    def test_source_specific_group(self) -> None:
        self.check_group("232.1.1.1")
