"""Fixtures: splitters, viewers and nginx on loopback, a synthetic MPEG-TS feed, and an output checker.

PROOFCAST_BINARY names the program. CONTROL=1 leaves a script's trigger out.
"""

import base64
import hashlib
import hmac
import json
import os
import random
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from http.client import HTTPConnection, HTTPException
from pathlib import Path

BINARY = os.path.abspath(os.environ.get("PROOFCAST_BINARY", "target/release/proofcast"))
IS_CONTROL = os.environ.get("CONTROL") == "1"
PORT_RANGE = range(22000, 23000)
PACKET_SIZE, DATAGRAM_SIZE = 188, 1316
VIDEO_PID, AUDIO_PID, PMT_PID = 0x100, 0x101, 0x1000
TICKET_SECRET = "0123456789abcdef0123456789abcdef"
ENVIRONMENT = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")} | {"NO_COLOR": "1"}
ENVIRONMENT["PATH"] += os.pathsep + os.pathsep.join(["/usr/sbin", "/sbin"])
_candidate_ports = iter(random.sample(PORT_RANGE, len(PORT_RANGE)))


def _exit_on_setup_error(*exception):
    traceback.print_exception(*exception)
    print(f"setup error: {exception[1]!r}"[:300], flush=True)
    os._exit(2)


sys.excepthook = _exit_on_setup_error


def allocate_port():
    for port in _candidate_ports:
        try:
            for socket_type in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                with socket.socket(socket.AF_INET, socket_type) as probe:
                    probe.bind(("127.0.0.1", port))
            return port
        except OSError:
            continue
    raise RuntimeError(f"no free port in {PORT_RANGE}")


def wait_until(predicate, timeout_s):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if predicate():
            return True
        time.sleep(0.05)
    return bool(predicate())


def sleep_until(deadline):
    time.sleep(max(0, deadline - time.monotonic()))


def start_thread(target, *arguments):
    thread = threading.Thread(target=target, args=arguments, daemon=True)
    thread.start()
    return thread


def exit_with_figures(is_correct, figures):
    print(f"{figures} control={IS_CONTROL} load_average={os.getloadavg()[0]:.1f}", flush=True)
    sys.exit(0 if is_correct else 1)


def run_shell(script):
    return subprocess.run(["sh", "-ec", script], check=True, capture_output=True, text=True, env=ENVIRONMENT).stdout


def enter_network_namespace():
    """Restart the script in a private network namespace that has only a loopback interface."""
    if os.environ.get("PROOFCAST_NAMESPACE_PID") != str(os.getpid()):
        options = ["--net"] + (["--map-root-user"] if os.geteuid() else [])
        environment = os.environ | {"PROOFCAST_NAMESPACE_PID": str(os.getpid())}
        os.execvpe("unshare", ["unshare", *options, sys.executable, *sys.argv], environment)
    run_shell("ip link set lo up")


def compute_section_crc(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte << 24
        for _ in range(8):
            crc = (crc << 1 ^ (0x04C11DB7 if crc >> 31 else 0)) & 0xFFFFFFFF
    return crc.to_bytes(4, "big")


def build_section(table_id, body):
    section = struct.pack(">BHHBBB", table_id, 0xB000 | len(body) + 9, 1, 0xC1, 0, 0) + body
    return (b"\0" + section + compute_section_crc(section)).ljust(184, b"\xff")


def encode_pts(ticks):
    return struct.pack(">BHH", 0x21 | ticks >> 29 & 0xE, ticks >> 14 & 0xFFFE | 1, ticks << 1 & 0xFFFE | 1)


PAT = build_section(0, struct.pack(">HH", 1, 0xE000 | PMT_PID))
PMT = build_section(
    2,
    struct.pack(
        ">HHBHHBHH", 0xE000 | VIDEO_PID, 0xF000, 0x1B, 0xE000 | VIDEO_PID, 0xF000, 0x0F, 0xE000 | AUDIO_PID, 0xF000
    ),
)
KEYFRAME_UNITS = bytes.fromhex("0000000109f0000000016742c00dda0a37e4c0440000000168ce0fc800000165888421")
PREDICTED_UNITS = bytes.fromhex("0000000109f000000001419a2221")


def generate_frames(duration_s, rate_kbps=1000, frame_rate=25):
    """Yield the packets of each frame: H.264 headers, a PCR, audio, and a keyframe every second.

    Each media packet ends with its index, so a checker can find every loss, repeat and reordering.
    """
    counters, packet_index = {}, 0

    def build_packet(pid, is_start, head, adaptation=b"", is_indexed=True):
        nonlocal packet_index
        counters[pid] = (counters.get(pid, -1) + 1) & 15
        packet = struct.pack(">BHB", 0x47, is_start << 14 | pid, (0x30 if adaptation else 0x10) | counters[pid])
        packet += adaptation + head
        if is_indexed:
            packet = packet.ljust(176, b"\xaa") + b"IDX%09d" % packet_index
            packet_index += 1
        return packet

    packets_per_frame = max(2, round(rate_kbps * 125 / PACKET_SIZE / frame_rate))
    for frame_index in range(int(duration_s * frame_rate)):
        ticks, is_key = 90_000 + frame_index * 90_000 // frame_rate, frame_index % frame_rate == 0
        packets = []
        if frame_index % 5 == 0:
            packets += [
                build_packet(0, True, PAT, is_indexed=False),
                build_packet(PMT_PID, True, PMT, is_indexed=False),
            ]
        adaptation = bytes([7, 0x50 if is_key else 0x10]) + (ticks << 15 | 0x7E00).to_bytes(6, "big")
        timestamp = b"\x80\x80\x05" + encode_pts(ticks + 45_000)
        units = KEYFRAME_UNITS if is_key else PREDICTED_UNITS
        packets.append(build_packet(VIDEO_PID, True, b"\0\0\1\xe0\0\0" + timestamp + units, adaptation))
        packets += [build_packet(VIDEO_PID, False, b"") for _ in range(packets_per_frame - 2)]
        packets.append(build_packet(AUDIO_PID, True, b"\0\0\1\xc0\0\xb2" + timestamp))
        yield b"".join(packets)


def pace_frames(frames, frame_rate=25):
    start_time = time.monotonic()
    for index, frame in enumerate(frames):
        sleep_until(start_time + index / frame_rate)
        yield frame


def split_bytes(data, size=DATAGRAM_SIZE):
    return [data[offset : offset + size] for offset in range(0, len(data), size)]


class UdpFeed:
    """Sends the same live feed to each of `ports`. Frames are withheld, not lost, while `is_paused`."""

    def __init__(self, ports, rate_kbps=300):
        self.ports, self.is_paused, self.last_index = list(ports), False, -1
        start_thread(self._send_frames, rate_kbps)

    def _send_frames(self, rate_kbps):
        frames, sender = generate_frames(3600, rate_kbps), socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        for _ in pace_frames(range(90_000)):
            if not self.is_paused:
                frame = next(frames)
                self.last_index = int(frame[-9:])
                for datagram in split_bytes(frame):
                    for port in self.ports:
                        sender.sendto(datagram, ("127.0.0.1", port))


def create_ticket(claims, header=None):
    def encode(data):
        return base64.urlsafe_b64encode(data).rstrip(b"=")

    body = b".".join(encode(json.dumps(part).encode()) for part in ({"alg": "HS256"} | (header or {}), claims))
    return (body + b"." + encode(hmac.digest(TICKET_SECRET.encode(), body, hashlib.sha256))).decode()


def fetch_url(port, path, headers=None, method="GET"):
    connection = HTTPConnection("127.0.0.1", port, timeout=10)
    connection.request(method, path, headers=headers or {})
    response = connection.getresponse()
    response.body = response.read()
    connection.close()
    return response


class Viewer:
    """Runs `proofcast watch --output -`, and records the output and its arrival times."""

    def __init__(self, broadcast, *options, link=None, environment=None, prefix=()):
        self.broadcast, self.http_port = broadcast, allocate_port()
        self.name, self.data, self.arrival_times = f"viewer{self.http_port}", bytearray(), []
        command = [
            *prefix,
            BINARY,
            "watch",
            link or broadcast.link,
            "--output",
            "-",
            "--http",
            f"127.0.0.1:{self.http_port}",
        ]
        self.process = broadcast.start_process(self.name, [*command, *options], environment, stdout=subprocess.PIPE)
        start_thread(self._read_output)

    def _read_output(self):
        while chunk := self.process.stdout.read1(1 << 16):
            self.data += chunk
            self.arrival_times.append(time.monotonic())

    def read_log(self):
        return self.broadcast.read_log(self.name)

    def wait_for_join(self):
        assert wait_until(lambda: "joined" in self.read_log(), 20), self.read_log()
        return self

    def wait_for_media(self, timeout_s=20):
        byte_count = len(self.data)
        return wait_until(lambda: len(self.data) > byte_count, timeout_s)

    def get_status(self):
        return json.loads(fetch_url(self.http_port, "/api/status").body)

    def get_max_gap_s(self, start_time):
        times = [start_time, *(value for value in self.arrival_times if value > start_time), time.monotonic()]
        return round(max(later - earlier for earlier, later in zip(times, times[1:])), 2)


class Broadcast:
    """One group in a temporary directory. Exiting the context ends the processes that it started."""

    def __init__(self, splitter_count=1, has_cache=False, has_tickets=False, limits=""):
        self.directory, self._processes, self.splitters = Path(tempfile.mkdtemp(prefix="proofcast-")), [], {}

        def allocate_ports():
            return [allocate_port() for _ in range(splitter_count)]

        self.ports, self.feed_ports, self.admin_ports, self.origin_ports = (allocate_ports() for _ in range(4))
        self.cache_port = allocate_port() if has_cache else None
        command = [BINARY, "init", self.directory, *(f"--splitter=127.0.0.1:{port}" for port in self.ports)]
        command += [f"--cdn-url=http://127.0.0.1:{self.cache_port}"] * has_cache
        subprocess.run(command, capture_output=True, check=True)
        self.config = self.directory / "splitter.toml"
        text = self.config.read_text()
        if not re.search(r"(?m)^spool_directory", text):
            text = f'spool_directory = "{self.directory / "spool"}"\n' + text
        if limits:
            text = (
                re.sub(r"(?m)^\[limits\]$", "[limits]\n" + limits, text)
                if "\n[limits]\n" in text
                else f"{text}\n[limits]\n{limits}\n"
            )
        if has_tickets:
            text += f'\n[tickets]\nalgorithm = "HS256"\nsecret = "{TICKET_SECRET}"\n'
        self.config.write_text(text)
        self.link = (self.directory / "stream.link").read_text().strip()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self._processes:
            self.kill_process(process)
        shutil.rmtree(self.directory, ignore_errors=True)

    def kill_process(self, process):
        """Kill `process` and its children, which share the process group that it leads."""
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def start_process(self, name, command, environment=None, **options):
        with open(self.directory / f"{name}.log", "ab") as log:
            options = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, "start_new_session": True} | options
            self._processes.append(subprocess.Popen(command, env=ENVIRONMENT | (environment or {}), **options))
        return self._processes[-1]

    def read_log(self, name="splitter0"):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def run_command(self, *arguments):
        command = [BINARY, *arguments, "--config", self.config]
        return subprocess.run(command, capture_output=True, text=True, env=ENVIRONMENT)

    def start_splitter(self, index=0, input_url=None, environment=None, expects_start=True, **options):
        command = [BINARY, "splitter", "--config", self.config, "--listen", f"127.0.0.1:{self.ports[index]}"]
        command += [
            "--admin",
            f"127.0.0.1:{self.admin_ports[index]}",
            "--origin",
            f"127.0.0.1:{self.origin_ports[index]}",
        ]
        command += ["--input", input_url or f"udp://127.0.0.1:{self.feed_ports[index]}"]
        name = f"splitter{index}"
        (self.directory / f"{name}.log").write_text("")
        self.splitters[index] = self.start_process(name, command, environment, **options)

        def has_role():
            return re.search("active in|standby of", self.read_log(name))

        assert not expects_start or wait_until(has_role, 20), self.read_log(name)
        return self.splitters[index]

    def start_nginx(self, http_config, port):
        paths = "".join(f"{name}_temp_path temporary;" for name in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"])
        (self.directory / "nginx.conf").write_text(
            f"daemon off; user root; pid nginx.pid; error_log stderr warn; events {{}} http {{ {paths} {http_config} }}"
        )
        process = self.start_process("nginx", ["nginx", "-e", "stderr", "-c", "nginx.conf", "-p", self.directory])

        def is_listening():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", port)) == 0

        assert wait_until(is_listening, 10), self.read_log("nginx")
        return process
