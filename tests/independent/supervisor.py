"""Runs child processes, and records their starts, signals, logs, resource usage and exits."""

import contextlib
import http.client
import itertools
import json
import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

# An admin port off loopback needs a token. Other ports ignore it.
ADMIN_TOKEN = "token-of-a-private-test-network"
AUTHORIZATION = {"Authorization": f"Bearer {ADMIN_TOKEN}"}


@dataclass
class Process:
    name: str
    role: str
    command: list[str]
    http_address: str
    child: subprocess.Popen[str]

    def is_running(self) -> bool:
        return self.child.returncode is None

    def get_json(self, path: str, body: str | None = None, timeout_s: float = 1) -> dict[str, Any]:
        """Return the response for `path`, or {} if the process does not answer."""
        try:
            connection = http.client.HTTPConnection(self.http_address, timeout=timeout_s)
            with contextlib.closing(connection):
                connection.request("POST" if body else "GET", path, body, AUTHORIZATION)
                return dict(json.load(connection.getresponse()))
        except (OSError, ValueError, http.client.HTTPException):
            return {}


class Supervisor:
    def __init__(self, output_directory: Path) -> None:
        self.processes: list[Process] = []
        self._events = (output_directory / "events.jsonl").open("ab", buffering=0)
        self._readers: list[threading.Thread] = []
        self._process_numbers = itertools.count()

    def record_event(self, kind: str, name: str = "", **fields: object) -> None:
        event = {"time": time.monotonic(), "kind": kind, "name": name, **fields}
        self._events.write(json.dumps(event).encode() + b"\n")

    def start_process(self, role: str, command: list[str], http_address: str = "") -> Process:
        name = f"{role}-{next(self._process_numbers)}"
        self.record_event("start", name, role=role)
        child = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        process = Process(name, role, command, http_address, child)
        self.processes.append(process)
        self._readers.append(start_thread(lambda: self._record_output(process)))
        return process

    def send_signal(self, process: Process, number: signal.Signals) -> None:
        self.record_event("signal", process.name, signal=number.name)
        process.child.send_signal(number)

    def sample_usage(self) -> None:
        for process in filter(Process.is_running, self.processes):
            directory = Path(f"/proc/{process.child.pid}")
            with contextlib.suppress(OSError):
                page_count = int((directory / "statm").read_text().split()[1])
                cpu_ticks = sum(map(int, (directory / "stat").read_text().split()[13:15]))
                self.record_event(
                    "usage",
                    process.name,
                    rss_kib=page_count * os.sysconf("SC_PAGE_SIZE") // 1024,
                    descriptor_count=len(os.listdir(directory / "fd")),
                    cpu_s=cpu_ticks / os.sysconf("SC_CLK_TCK"),
                    load_average=os.getloadavg()[0],
                    status=process.http_address and process.get_json("/api/status", timeout_s=0.3),
                )

    def close(self) -> None:
        for process in self.processes:
            process.child.kill()
        for reader in self._readers:
            reader.join()
        self._events.close()

    def _record_output(self, process: Process) -> None:
        assert process.child.stdout is not None
        with process.child.stdout as lines:
            for line in lines:
                if process.role != "etcd":
                    self.record_event("log", process.name, line=line.rstrip())
        self.record_event("exit", process.name, status=process.child.wait())


def start_thread(target: Callable[[], object]) -> threading.Thread:
    thread = threading.Thread(target=target, daemon=True)
    thread.start()
    return thread
