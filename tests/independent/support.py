"""Paths, ports and polling for the tests and the fault run."""

import fcntl
import os
import random
import socket
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = os.environ.get("PROOFCAST_BINARY", str(REPOSITORY / "target/debug/proofcast"))

EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")
# Most services listen on lower ports.
MIN_PORT = 10_000


def list_candidate_ports(ephemeral_range: str) -> list[int]:
    """Return the ports outside `ephemeral_range`, which is "FIRST LAST", in random order."""
    first_port, last_port = map(int, ephemeral_range.split())
    ports = [port for port in range(MIN_PORT, 65_536) if not first_port <= port <= last_port]
    return random.sample(ports, len(ports))


# Outside the ephemeral range, so that no outgoing connection takes a restarting server's port.
CANDIDATE_PORTS = iter(list_candidate_ports(EPHEMERAL_RANGE_PATH.read_text()))
# A process locks the byte at each port's offset until it exits, so that concurrent runs of one user
# never take the port of each other's killed servers.
PORT_LOCK_PATH = Path(tempfile.gettempdir(), f"proofcast-test-ports-{os.getuid()}.lock")
PORT_LOCK_FILE = PORT_LOCK_PATH.open("ab")


def allocate_address() -> str:
    """Return a loopback HOST:PORT that is free for TCP and UDP and was not returned before."""
    for port in CANDIDATE_PORTS:
        try:
            fcntl.lockf(PORT_LOCK_FILE, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, port)
            for socket_type in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                with socket.socket(type=socket_type) as probe:
                    probe.bind(("127.0.0.1", port))
        except OSError:
            continue
        return f"127.0.0.1:{port}"
    raise OSError(f"no free port from {MIN_PORT} on is outside {EPHEMERAL_RANGE_PATH}")


def parse_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host, int(port)


def wait_until(predicate: Callable[[], object], description: str, timeout_s: float = 60) -> None:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {timeout_s} s: expected {description}")
        time.sleep(0.2)
