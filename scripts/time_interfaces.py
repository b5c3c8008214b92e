#!/usr/bin/env python3
"""Times the commands and interfaces of `proofcast` builds on a small and a large broadcast.

The builds take turns, and the output has the range of the trials' medians. A cell is empty where
a build lacks the feature. A `libproofcast.so` beside a binary is timed too. It needs Linux and
ffmpeg, and uses fixed loopback ports, so run it through scripts/isolate.sh.
"""

import argparse
import base64
import ctypes
import hmac
import json
import sqlite3
import statistics
import subprocess
import tempfile
import time
import urllib.parse
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

SECRET = "a ticket secret of at least 32 bytes"
CONFIG = "--config splitter.toml"
ADMIN_URL = "http://127.0.0.1:9000"
VIEWER_URL = "http://127.0.0.1:8000"
VIEWER_COUNT = 24
WARMUP_S = 10
CPU_INTERVAL_S = 8
JOIN_COUNT = 5
REQUEST_COUNT = 10
# More than the tables that precede the first keyframe.
FIRST_MEDIA_SIZE = 16_384
TIMEOUT_S = 60
STATE_WATCHING = 1
UNLIMITED_UPLOAD = ctypes.c_uint32(2**32 - 1)


@dataclass(frozen=True)
class Workload:
    name: str
    ban_count: int
    bitrate_kbps: int
    # Of a match of two hours.
    report_group_count: int
    demo_viewer_count: int


WORKLOADS = (Workload("small", 100, 3_000, 1, 12), Workload("large", 200_000, 15_000, 200, 40))


class Trial:
    """One broadcast of one build. `results` has milliseconds, unless a name gives another unit."""

    def __init__(self, binary: Path, workload: Workload, directory: Path, stack: ExitStack) -> None:
        self.binary, self.workload, self.directory, self.stack = binary, workload, directory, stack
        self.results: dict[str, list[float]] = defaultdict(list)

    def run_steps(self, clip: Path) -> None:
        self.time_command("init", "init . --splitter 127.0.0.1:7000")
        with (self.directory / "splitter.toml").open("a") as config:
            config.write(f'\n[tickets]\nalgorithm = "HS256"\nsecret = "{SECRET}"\n')
        self.time_command("certify", "certify-splitter --root-key root.key --key k --output c")
        self.run_command(f"lab preload-bans {CONFIG} --count {self.workload.ban_count}")
        with self.record_time("splitter start"):
            splitter = self.spawn_command(
                f"splitter {CONFIG} --listen 127.0.0.1:7000 --admin 127.0.0.1:9000 "
                f"--input {clip}?loop"
            )
            wait_until(lambda: fetch_url(f"{ADMIN_URL}/healthz"))
        self.measure_viewers(splitter)
        self.repeat_join(self.time_watch_start)
        self.time_bans()
        for path in ("/", "/api/status", "/metrics", "/api/bans"):
            self.time_request(f"admin {path}", ADMIN_URL + path)
        self.time_request("viewer /api/status", f"{VIEWER_URL}/api/status")
        if "--allow-origin" in self.run_command("watch --help"):
            self.time_hls()
        if (library_path := self.binary.with_name("libproofcast.so")).exists():
            self.repeat_join(partial(self.time_library, ctypes.CDLL(str(library_path))))
        if "  report " in self.run_command("--help"):
            self.time_command("bans pardon", f"bans pardon forger {CONFIG}")
            self.time_match()
        self.stack.close()
        with self.record_time("demo start"):
            demo = self.spawn_command(f"demo --viewers {self.workload.demo_viewer_count}", True)
            assert demo.stdout
            next(line for line in demo.stdout if b"Player:" in line)

    def measure_viewers(self, splitter: subprocess.Popen[bytes]) -> None:
        viewers = [
            self.spawn_command(format_watch_command(f"viewer{index}", 8000 + index))
            for index in range(VIEWER_COUNT)
        ]
        time.sleep(WARMUP_S)
        teams = {"viewer": viewers, "splitter": [splitter]}
        start_s = {name: sum(map(read_cpu_seconds, team)) for name, team in teams.items()}
        time.sleep(CPU_INTERVAL_S)
        for name, team in teams.items():
            cpu_s = sum(map(read_cpu_seconds, team)) - start_s[name]
            self.results[f"{name} millicores"] = [1e3 * cpu_s / len(team) / CPU_INTERVAL_S]
            for label, field in (("peak", "VmHWM"), ("private", "RssAnon")):
                sizes_mib = (read_memory_mib(process, field) for process in team)
                self.results[f"{name} {label} MiB"] = [max(sizes_mib)]

    def repeat_join(self, time_join: Callable[[str], None]) -> None:
        """Spreads the joins over one GOP. Each has a new account."""
        for _ in range(JOIN_COUNT):
            time_join(f"late{time.time_ns()}")
            time.sleep(2 / JOIN_COUNT)

    def time_watch_start(self, account: str) -> None:
        with self.record_time("watch start"):
            viewer = self.spawn_command(format_watch_command(account, 0), True)
            assert viewer.stdout and len(viewer.stdout.read(FIRST_MEDIA_SIZE)) == FIRST_MEDIA_SIZE
        viewer.stdout.close()
        viewer.terminate()

    def time_bans(self) -> None:
        ticket = create_ticket("forger")
        self.spawn_command(
            f"lab attack stream.link --identity f --behavior forge --ticket {ticket}"
        )

        def get_ban_page() -> dict[str, object]:
            page: dict[str, object] = json.loads(fetch_url(f"{ADMIN_URL}/api/bans"))
            return page

        wait_until(lambda: get_ban_page()["total_count"] != self.workload.ban_count)
        bans = json.loads(self.time_command("bans list", f"bans list {CONFIG} --json"))
        assert len(bans) == self.workload.ban_count + 1
        self.time_command("bans proof", f"bans proof {bans[-1]['peer_id']} {CONFIG} --output p")
        self.time_command("verify-proof", "verify-proof p --link stream.link")

    def time_hls(self) -> None:
        def fetch_last_uri(url: str) -> str:
            lines = fetch_url(url).decode().splitlines()
            uris = [line for line in lines if line and not line.startswith("#")]
            return urllib.parse.urljoin(url, uris[-1]) if uris else ""

        with self.record_time("HLS first segment"):
            playlist_url = fetch_last_uri(f"{VIEWER_URL}/live.m3u8")
            wait_until(lambda: fetch_last_uri(playlist_url))
        self.time_request("HLS playlist", playlist_url)
        self.time_request("HLS segment", fetch_last_uri(playlist_url))

    def time_library(self, library: ctypes.CDLL, account: str) -> None:
        link = (self.directory / "stream.link").read_bytes().strip()
        ticket, viewer, state = create_ticket(account).encode(), ctypes.c_void_p(), ctypes.c_int()

        def is_watching() -> bool:
            assert library.proofcast_get_status(viewer, ctypes.byref(state), None) == 0
            return state.value == STATE_WATCHING

        with self.record_time("C start to watching"):
            with self.record_time("C start"):
                result = library.proofcast_start(
                    link, ticket, UNLIMITED_UPLOAD, ctypes.byref(viewer)
                )
            assert result == 0
            wait_until(is_watching)
        with self.record_time("C stop"):
            library.proofcast_stop(viewer)

    def time_match(self) -> None:
        self.time_command("match end", f"match end {CONFIG}")
        with closing(sqlite3.connect(self.directory / "store.sqlite.reports")) as store, store:
            [(stream_id,)] = store.execute("SELECT DISTINCT stream_id FROM reports")
            records = generate_report_records(self.workload.report_group_count)
            rows = ((stream_id, key, value) for key, value in records)
            store.executemany("INSERT INTO reports VALUES (?, ?, ?)", rows)
        report = json.loads(self.time_command("report", f"report {CONFIG} --html report.html"))
        assert len(report["groups"]) == self.workload.report_group_count + 1
        with self.record_time("admin /api/report"):
            fetch_url(f"{ADMIN_URL}/api/report")
        self.time_command("match start", f"match start {CONFIG}")

    @contextmanager
    def record_time(self, name: str) -> Iterator[None]:
        started_at = time.perf_counter()
        yield
        self.results[name].append(1e3 * (time.perf_counter() - started_at))

    def time_request(self, name: str, url: str) -> None:
        for _ in range(REQUEST_COUNT):
            with self.record_time(name):
                fetch_url(url)

    def time_command(self, name: str, arguments: str) -> str:
        with self.record_time(name):
            return self.run_command(arguments)

    def run_command(self, arguments: str) -> str:
        command = [str(self.binary), *arguments.split()]
        result = subprocess.run(command, cwd=self.directory, capture_output=True, text=True)
        if result.returncode != 0:
            raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def spawn_command(self, arguments: str, is_piped: bool = False) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(
            [str(self.binary), *arguments.split()],
            cwd=self.directory,
            stdout=subprocess.PIPE if is_piped else subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        self.stack.enter_context(process)
        self.stack.callback(process.terminate)
        return process


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, nargs="+", metavar="BINARY")
    parser.add_argument("--repeats", type=int, default=3, metavar="N", help="(default: 3)")
    arguments = parser.parse_args()
    columns = [(workload, binary) for workload in WORKLOADS for binary in arguments.binaries]
    samples: dict[str, dict[tuple[Workload, Path], list[float]]] = defaultdict(dict)
    with tempfile.TemporaryDirectory() as directory:
        clips = {workload: encode_clip(Path(directory), workload) for workload in WORKLOADS}
        for workload, binary in columns * arguments.repeats:
            with tempfile.TemporaryDirectory() as site, ExitStack() as stack:
                trial = Trial(binary.resolve(), workload, Path(site), stack)
                trial.run_steps(clips[workload])
            for name, values in trial.results.items():
                samples[name].setdefault((workload, binary), []).append(statistics.median(values))
    print("|", *(f"{workload.name}, {binary.name}" for workload, binary in columns), sep="|")
    print("|---" * (len(columns) + 1))
    for name, row in samples.items():
        print("", name, *(format_range(row.get(column, [])) for column in columns), sep="|")


def encode_clip(directory: Path, workload: Workload) -> Path:
    """Noise fills the bitrate. The GOP is 2 s."""
    path, rate = directory / f"{workload.name}.ts", f"{workload.bitrate_kbps}k"
    command = (
        "ffmpeg -nostdin -v error -f lavfi -i testsrc2=size=640x360:rate=25,noise=alls=40:allf=t "
        "-f lavfi -i sine -t 20 -c:v libx264 -preset ultrafast -tune zerolatency -g 50 "
        f"-b:v {rate} -maxrate {rate} -bufsize 1M -c:a aac -b:a 64k"
    )
    subprocess.run([*command.split(), str(path)], check=True)
    return path


def generate_report_records(group_count: int) -> Iterator[tuple[str, bytes]]:
    """Yields the records of the last two hours of match 1, in format version 2."""
    end_unix_s = int(time.time()) // 300 * 300
    counts = encode_varints(10_000, 10**7, 10_000, 3, 4 * 10**9, 10**7, 0, 1)
    sources = encode_varints(4 * 10**9, 0, 1) + b"\x04mesh" + encode_varints(10_000)
    for index in range(group_count):
        for start_s in range(end_unix_s - 7_200, end_unix_s, 300):
            samples = b"".join(encode_varints(start_s + 10 * step) + counts for step in range(30))
            record = b"\x02\x04%04d\x1e%b\x1e%b" % (index, samples, sources * 30)
            yield f"{1:010}/{start_s:012}/{index:016x}", record


def encode_varints(*values: int) -> bytes:
    output = bytearray()
    for value in values:
        shifts = range(0, max(value.bit_length(), 1), 7)
        output += bytes(value >> shift & 0x7F | 0x80 for shift in shifts)
        output[-1] &= 0x7F
    return bytes(output)


def format_watch_command(account: str, http_port: int) -> str:
    ticket = create_ticket(account)
    return f"watch stream.link --ticket {ticket} --http 127.0.0.1:{http_port} --output -"


def create_ticket(account: str) -> str:
    def encode_part(content: bytes) -> bytes:
        return base64.urlsafe_b64encode(content).rstrip(b"=")

    parts = ({"alg": "HS256"}, {"sub": account, "exp": int(time.time()) + 3_600})
    body = b".".join(encode_part(json.dumps(part).encode()) for part in parts)
    return (body + b"." + encode_part(hmac.digest(SECRET.encode(), body, "sha256"))).decode()


def fetch_url(url: str) -> bytes:
    # A viewer holds one player's early reload of a playlist, so each request is another player's.
    request = urllib.request.Request(url, headers={"User-Agent": str(time.time_ns())})
    with urllib.request.urlopen(request, timeout=TIMEOUT_S) as response:
        return bytes(response.read())


def wait_until(is_satisfied: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline:
        with suppress(OSError):
            if is_satisfied():
                return
        time.sleep(0.002)
    raise TimeoutError(f"the condition is false after {TIMEOUT_S} s")


def read_cpu_seconds(process: subprocess.Popen[bytes]) -> float:
    paths = Path(f"/proc/{process.pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def read_memory_mib(process: subprocess.Popen[bytes], field: str) -> float:
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(status.partition(f"{field}:")[2].split()[0]) / 1024


def format_range(values: list[float]) -> str:
    bounds = sorted({min(values), max(values)}) if values else []
    return "-".join(f"{value:.0f}" if value >= 10 else f"{value:.1f}" for value in bounds)


if __name__ == "__main__":
    main()
