"""Shared helper: real Proofcast processes, a numbered MPEG-TS source and an output checker.

Environment: PROOFCAST_BINARY (executable), VIEWER_COUNT (overrides a script's default),
CONTROL=1 (omits the trigger), KEEP_OUTPUT=1 (keeps the logs), TMPDIR (parent of the output directory).
"""

import base64
import collections
import contextlib
import fcntl
import hashlib
import hmac
import http.client
import http.server
import json
import os
import random
import re
import selectors
import shutil
import signal
import socket
import sqlite3
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

BINARY = os.environ.get("PROOFCAST_BINARY", "target/release/proofcast")
IS_CONTROL = os.environ.get("CONTROL") == "1"
HOST = "127.0.0.1"
PORT_RANGE = range(23000, 24000)
PACKET_SIZE = 188
PMT_PID, VIDEO_PID = 0x1000, 0x100
PAT_SECTION = bytes.fromhex("00b00d0001c100000001f0002ab104b2")
PMT_SECTION = bytes.fromhex("02b0120001c10000e100f0001be100f00015bd4d56")
TICKET_SECRET = "test-secret-of-at-least-thirty-two-bytes"
allocated_ports = set()
port_lock_file = open(Path(tempfile.gettempdir()) / "proofcast-tools-ports.lock", "a")


def allocate_port():
    """Return a port of PORT_RANGE that is free for TCP and UDP."""
    while True:
        port = random.choice(PORT_RANGE)
        if port in allocated_ports:
            continue
        try:
            # The lock keeps concurrent runs from selecting a port that is allocated but not bound yet.
            fcntl.lockf(port_lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, port)
            for socket_type in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                with socket.socket(type=socket_type) as probe:
                    probe.bind((HOST, port))
        except OSError:
            continue
        allocated_ports.add(port)
        return port


def wait_until(predicate, timeout_s, interval_s=0.05):
    """Return the seconds until predicate() was true, or None after timeout_s."""
    start_time = time.monotonic()
    while time.monotonic() - start_time < timeout_s:
        if predicate():
            return round(time.monotonic() - start_time, 2)
        time.sleep(interval_s)
    return None


def require_condition(predicate, timeout_s, description):
    """Exit with status 2 (setup error, no verdict) unless predicate() holds within timeout_s."""
    if wait_until(predicate, timeout_s) is None:
        print(f"setup error: timeout of {timeout_s} s waiting for {description}")
        sys.exit(2)


def send_request(port, path, timeout_s=1, method="GET"):
    """Return (HTTP status, body), or (None, b"") on a connection error or timeout."""
    connection = http.client.HTTPConnection(HOST, port, timeout=timeout_s)
    try:
        connection.request(method, path)
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException):
        return None, b""
    finally:
        connection.close()


def exit_with_setup_error(*exception):
    """Give an uncaught exception status 2, because status 1 means that the fault exists."""
    sys.__excepthook__(*exception)
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = exit_with_setup_error


def exit_with_verdict(is_kept, figure):
    print(f"{'PASS' if is_kept else 'FAIL'}: {figure} load={os.getloadavg()[0]:.1f}")
    sys.exit(0 if is_kept else 1)


class Process:
    """A restartable child process whose stdout and stderr go to log_path."""

    def __init__(self, command, log_path, http_port=None):
        self.command, self.log_path, self.http_port = list(map(str, command)), log_path, http_port
        self.child, self.environment = None, {}

    def start_child(self, prefix=(), environment=None, stderr=None):
        with open(self.log_path, "ab") as log_file:
            self.child = subprocess.Popen(
                [*prefix, *self.command],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file if stderr is None else stderr,
                env={**os.environ, **self.environment, **(environment or {})},
            )
        return self

    def send_signal(self, number):
        self.child.send_signal(number)

    def kill_child(self):
        if self.child:
            self.child.kill()
            self.child.wait()

    def is_running(self):
        return self.child is not None and self.child.poll() is None

    def read_log(self):
        return self.log_path.read_text(errors="replace")

    def get_status(self):
        status, body = send_request(self.http_port, "/api/status")
        return json.loads(body) if status == 200 else {}

    def is_healthy(self):
        return send_request(self.http_port, "/healthz")[0] == 200

    def get_peak_rss_mib(self):
        return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{self.child.pid}/status").read_text())[1]) // 1024


class Feed:
    """The path from an encoder to one splitter's UDP input."""

    def __init__(self, port):
        self.port, self.lag_s, self.loss_ratio, self.is_enabled = port, 0.0, 0.0, True
        self.queue = collections.deque()


class Encoder(threading.Thread):
    """Sends video packets with unique payloads, and PAT, PMT and a keyframe about twice a second."""

    def __init__(self, ports, rate_bps, encoder_id, sent_packets):
        super().__init__(daemon=True)
        self.feeds = [Feed(port) for port in ports]
        self.rate_bps, self.encoder_id, self.sent_packets = rate_bps, encoder_id, sent_packets
        self.is_paused = self.is_stopped = False
        self.send_times = []
        self.max_scheduling_delay_s = 0.0

    def generate_packets(self):
        table_count, keyframe_interval = 0, max(3, int(self.rate_bps / 16 / PACKET_SIZE))
        while True:
            sequence, now = len(self.send_times), time.monotonic()
            header = struct.pack(">BHB", 0x47, VIDEO_PID, 0x10 | sequence % 16)
            if sequence % keyframe_interval == 0:
                for pid, section in ((0, PAT_SECTION), (PMT_PID, PMT_SECTION)):
                    table_header = struct.pack(">BHBB", 0x47, 0x4000 | pid, 0x10 | table_count % 16, 0)
                    packet = (table_header + section).ljust(PACKET_SIZE, b"\xff")
                    self.sent_packets[packet] = None
                    yield packet
                table_count += 1
                header = struct.pack(">BHBBB", 0x47, 0x4000 | VIDEO_PID, 0x30 | sequence % 16, 1, 0x40)
            header += struct.pack(">BQ", self.encoder_id, sequence)
            packet = header + hashlib.shake_128(header).digest(PACKET_SIZE - len(header))
            self.send_times.append(now)
            self.sent_packets[packet] = (self.encoder_id, sequence)
            yield packet

    def run(self):
        packets, sender = self.generate_packets(), socket.socket(type=socket.SOCK_DGRAM)
        due_time = previous_time = time.monotonic()
        while not self.is_stopped:
            now = time.monotonic()
            self.max_scheduling_delay_s = max(self.max_scheduling_delay_s, now - previous_time)
            previous_time = now
            while due_time <= now:
                due_time += 7 * PACKET_SIZE * 8 / self.rate_bps
                if self.is_paused:
                    continue
                datagram = b"".join(next(packets) for _ in range(7))
                for feed in self.feeds:
                    if feed.is_enabled and random.random() >= feed.loss_ratio:
                        feed.queue.append((now, datagram))
            for feed in self.feeds:
                while feed.queue and feed.queue[0][0] + feed.lag_s <= now:
                    sender.sendto(feed.queue.popleft()[1], (HOST, feed.port))
            time.sleep(0.005)


class FileEncoder(Encoder):
    """Sends the file at self.path at a constant rate. Only packets that occur once are numbered."""

    def generate_packets(self):
        data = self.path.read_bytes()
        packets = [data[offset : offset + PACKET_SIZE] for offset in range(0, len(data), PACKET_SIZE)]
        packet_counts = collections.Counter(packets)
        for packet in packets:
            self.sent_packets[packet] = None
            if packet_counts[packet] == 1:
                self.sent_packets[packet] = (self.encoder_id, len(self.send_times))
                self.send_times.append(time.monotonic())
            yield packet


class CacheRequestHandler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def do_GET(self):
        status, body = self.server.create_response(self.path)
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


class CacheProxy(http.server.ThreadingHTTPServer):
    """An HTTP cache that tries each origin in order, and records each (time, path, body) in `responses`."""

    def __init__(self, origin_ports):
        super().__init__((HOST, allocate_port()), CacheRequestHandler)
        self.origin_ports, self.blocks, self.responses = origin_ports, {}, []
        self.create_response = self.fetch_from_origins
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def fetch_from_origins(self, path):
        if path in self.blocks:
            return 200, self.blocks[path]
        for port in self.origin_ports:
            status, body = send_request(port, path, timeout_s=1.2)
            if status == 200:
                self.responses.append((time.monotonic(), path, body))
                if path.endswith(".block"):
                    self.blocks[path] = body
                return status, body
        return 404, b""

    def handle_error(self, *_):
        pass


def create_ticket(account):
    def encode_base64(data):
        return base64.urlsafe_b64encode(data).rstrip(b"=")

    claims = {"sub": account, "exp": int(time.time()) + 3600}
    message = b".".join(encode_base64(json.dumps(part).encode()) for part in ({"alg": "HS256", "typ": "JWT"}, claims))
    return (message + b"." + encode_base64(hmac.digest(TICKET_SECRET.encode(), message, "sha256"))).decode()


def copy_database(source_path, destination_path):
    """Equivalent to the .backup and .restore commands of the sqlite3 shell."""
    with contextlib.closing(sqlite3.connect(source_path, timeout=5)) as source:
        with contextlib.closing(sqlite3.connect(destination_path, timeout=5)) as destination:
            source.backup(destination)


class Broadcast:
    """Owns every child process of one run, and kills them on exit."""

    def __init__(
        self, splitter_count=2, etcd_count=0, store_path=None, has_cache=False, has_tickets=False, binary=BINARY
    ):
        self.binary = binary
        self.directory = Path(tempfile.mkdtemp(prefix="proofcast-tools-"))
        self.processes, self.viewers, self.encoders, self.etcd_members = [], [], [], []
        self.sent_packets, self.selector, self.is_closed = {}, selectors.DefaultSelector(), False
        self.store_path = store_path or self.directory / "store.sqlite"
        store_url = self.create_etcd_members(etcd_count) if etcd_count else f"sqlite://{self.store_path}"
        self.listen_ports = [allocate_port() for _ in range(splitter_count)]
        self.input_ports = [allocate_port() for _ in range(splitter_count)]
        addresses = [f"--splitter={HOST}:{port}" for port in self.listen_ports]
        self.origin_ports = [allocate_port() for _ in range(splitter_count)]
        self.cache = CacheProxy(self.origin_ports) if has_cache else None
        if has_cache:
            addresses.append(f"--cdn-url=http://{HOST}:{self.cache.server_port}")
        subprocess.run(
            [self.binary, "init", self.directory, "--store", store_url, *addresses], check=True, capture_output=True
        )
        self.config_path, self.link_path = self.directory / "splitter.toml", self.directory / "stream.link"
        self.has_tickets = has_tickets
        if has_tickets:
            with open(self.config_path, "a") as config_file:
                config_file.write(f'\n[tickets]\nalgorithm = "HS256"\nsecret = "{TICKET_SECRET}"\n')
        self.splitters = []
        for index in range(splitter_count):
            admin_port = allocate_port()
            self.splitters.append(
                self.create_process(
                    f"splitter{index}",
                    [
                        self.binary,
                        "splitter",
                        "--config",
                        self.config_path,
                        "--admin",
                        f"{HOST}:{admin_port}",
                        "--listen",
                        f"{HOST}:{self.listen_ports[index]}",
                        "--input",
                        f"udp://{HOST}:{self.input_ports[index]}",
                        *(["--origin", f"{HOST}:{self.origin_ports[index]}"] if has_cache else []),
                    ],
                    admin_port,
                )
            )
            # Each splitter has its own spool, as on separate hosts.
            state_directory = self.directory / f"state{index}"
            state_directory.mkdir()
            self.splitters[-1].environment = {"STATE_DIRECTORY": str(state_directory)}
        threading.Thread(target=self.record_outputs, daemon=True).start()

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        return self

    def __exit__(self, _, exception, __):
        self.is_closed = True
        if isinstance(exception, SystemExit) and exception.code == 2:
            for splitter in self.splitters:
                print(splitter.read_log()[-600:] if splitter.child else "")
        for encoder in self.encoders:
            encoder.is_stopped = True
        for process in self.processes:
            process.kill_child()
        if os.environ.get("KEEP_OUTPUT"):
            print(f"output_directory={self.directory}")
        else:
            shutil.rmtree(self.directory, ignore_errors=True)

    def create_process(self, name, command, http_port=None):
        self.processes.append(Process(command, self.directory / f"{name}.log", http_port))
        return self.processes[-1]

    def create_etcd_members(self, member_count):
        peer_urls = [f"http://{HOST}:{allocate_port()}" for _ in range(member_count)]
        cluster = ",".join(f"etcd{index}={url}" for index, url in enumerate(peer_urls))
        for index, peer_url in enumerate(peer_urls):
            port, name = allocate_port(), f"etcd{index}"
            member = self.create_process(
                name,
                [
                    "etcd",
                    "--name",
                    name,
                    "--data-dir",
                    self.directory / name,
                    "--listen-client-urls",
                    f"http://{HOST}:{port}",
                    "--advertise-client-urls",
                    f"http://{HOST}:{port}",
                    "--listen-peer-urls",
                    peer_url,
                    "--initial-advertise-peer-urls",
                    peer_url,
                    "--initial-cluster",
                    cluster,
                ],
                port,
            )
            member.name, member.peer_url, member.data_directory = name, peer_url, self.directory / name
            self.etcd_members.append(member)
        return "etcd://" + ",".join(f"{HOST}:{member.http_port}" for member in self.etcd_members)

    def wait_for_etcd(self, members):
        require_condition(
            lambda: all(b"true" in send_request(member.http_port, "/health")[1] for member in members),
            25,
            "etcd /health",
        )

    def start_servers(self, **options):
        """Start etcd, then each splitter that is not running, in order. Splitter 0 becomes active."""
        self.wait_for_etcd([member.start_child() for member in self.etcd_members if member.child is None])
        for splitter in self.splitters:
            if not splitter.is_running():
                splitter.start_child(**options)
            require_condition(splitter.is_healthy, 20, f"/healthz of {splitter.log_path.stem}")

    def start_encoder(self, rate_bps=300_000, lags_s=(), path=None, ports=None):
        encoder_class = FileEncoder if path else Encoder
        encoder = encoder_class(ports or self.input_ports, rate_bps, len(self.encoders), self.sent_packets)
        encoder.path = path
        for feed, lag_s in zip(encoder.feeds, lags_s):
            feed.lag_s = lag_s
        self.encoders.append(encoder)
        encoder.start()
        return encoder

    def start_viewer(self, identity=None, is_checked=True, watch_options=(), link=None, account=None, **options):
        """Start `proofcast watch` and record (time, bytes) of its /stream.ts in viewer.reads."""
        port = allocate_port()
        command = [self.binary, "watch", link or self.link_path, "--http", f"{HOST}:{port}", *watch_options]
        if self.has_tickets:
            command += ["--ticket", create_ticket(account or f"account{port}")]
        if identity:
            command += ["--identity", self.directory / f"{identity}.key"]
        viewer = self.create_process(f"viewer{len(self.processes)}", command, port).start_child(**options)
        viewer.reads, viewer.start_time = [], time.monotonic()
        while viewer.is_running():
            try:
                connection = socket.create_connection((HOST, port))
                connection.sendall(b"GET /stream.ts HTTP/1.0\r\n\r\n")
            except OSError:
                time.sleep(0.01)
                continue
            self.selector.register(connection, selectors.EVENT_READ, viewer)
            break
        if is_checked:
            self.viewers.append(viewer)
        return viewer

    def start_viewers(self, default_count=9):
        viewers = [self.start_viewer() for _ in range(int(os.environ.get("VIEWER_COUNT", default_count)))]
        require_condition(lambda: all(map(has_media, viewers)), 25, "media at every viewer")

    def record_outputs(self):
        while not self.is_closed:
            for key, _ in self.selector.select(0.05):
                try:
                    data = key.fileobj.recv(1 << 18)
                except OSError:
                    data = b""
                if data:
                    key.data.reads.append((time.monotonic(), data))
                else:
                    self.selector.unregister(key.fileobj)
                    key.fileobj.close()

    def start_attacker(self, identity, behavior="forge", account=None):
        attacker = self.create_process(
            f"attacker{len(self.processes)}",
            [
                self.binary,
                "lab",
                "attack",
                self.link_path,
                "--identity",
                self.directory / f"{identity}.key",
                "--behavior",
                behavior,
                *(["--ticket", create_ticket(account)] if account else []),
            ],
        ).start_child()
        require_condition(lambda: "attacking as peer" in attacker.read_log(), 10, "the attacker's peer ID")
        attacker.peer_id = re.search(r"peer ([0-9a-f]{64})", attacker.read_log())[1]
        return attacker

    def ban_forger(self, identity="forger", timeout_s=10, account=None):
        """Return (peer ID, seconds from the forger's launch to its exit or None)."""
        forger = self.start_attacker(identity, account=account)
        return forger.peer_id, wait_until(lambda: not forger.is_running(), timeout_s)

    def probe_admission(self, identity="forger", timeout_s=6, account=None):
        """Return "admitted" if the identity gets media, "banned" if it is refused, else "timeout"."""
        viewer = self.start_viewer(identity, is_checked=False, account=account)
        wait_until(lambda: has_media(viewer) or not viewer.is_running(), timeout_s)
        viewer.send_signal(signal.SIGTERM)
        return "admitted" if has_media(viewer) else "banned" if "banned" in viewer.read_log() else "timeout"

    def list_stored_bans(self):
        """Return the stored peer IDs, or None if `proofcast bans list` fails."""
        result = subprocess.run(
            [self.binary, "bans", "list", "--config", self.config_path], capture_output=True, text=True
        )
        return None if result.returncode else re.findall(r"[0-9a-f]{64}", result.stdout)

    def verify_proof(self, peer_id):
        proof_path = self.directory / f"{time.monotonic_ns()}.proof"
        commands = (
            ["bans", "proof", peer_id, "--config", self.config_path, "--output", proof_path],
            ["verify-proof", proof_path, "--link", self.link_path],
        )
        return all(subprocess.run([self.binary, *command], capture_output=True).returncode == 0 for command in commands)

    def run_command(self, *arguments):
        """Run a subcommand with --config, and return its CompletedProcess."""
        return subprocess.run(
            [self.binary, *map(str, arguments), "--config", self.config_path], capture_output=True, text=True
        )

    def get_report(self, *arguments):
        return json.loads(self.run_command("report", *arguments).stdout or "null")

    def start_cache_viewer(self, **options):
        """Start a viewer that reaches the cache and no splitter: its link names a closed port."""
        link = re.sub(
            r"^proofcast://[^/]+", f"proofcast://{HOST}:{allocate_port()}", self.link_path.read_text().strip()
        )
        return self.start_viewer(link=link, **options)

    def assign_splitter_key(self, index, name):
        """Certify the key `name` unless it exists, and select it for the next start of splitter `index`."""
        key_path, config_path = self.directory / f"{name}.key", self.directory / f"{name}.toml"
        if not key_path.exists():
            subprocess.run(
                [
                    self.binary,
                    "certify-splitter",
                    "--root-key",
                    self.directory / "root.key",
                    "--key",
                    key_path,
                    "--output",
                    key_path.with_suffix(".cert"),
                ],
                check=True,
                capture_output=True,
            )
        config_path.write_text(re.sub(r'"splitter\.(key|cert)"', rf'"{name}.\1"', self.config_path.read_text()))
        self.splitters[index].command[3] = str(config_path)

    def revoke_key(self, name):
        path = self.directory / f"{name}.revocation"
        subprocess.run(
            [
                self.binary,
                "revoke",
                path.with_suffix(".cert"),
                "--root-key",
                self.directory / "root.key",
                "--output",
                path,
            ],
            check=True,
            capture_output=True,
        )
        self.run_command("publish-revocation", path, "--force").check_returncode()

    def select_binary(self, binary):
        """Use `binary` for every later command and splitter start."""
        self.binary = binary
        for splitter in self.splitters:
            splitter.command[0] = binary

    def edit_config(self, pattern, replacement):
        self.config_path.write_text(re.sub(pattern, replacement, self.config_path.read_text(), count=1, flags=re.M))

    def assign_groups(self, **indices_by_name):
        """Replace [groups] with the splitters at the given indices, and rewrite the link."""
        self.edit_config(
            r"^main = .*$",
            "\n".join(
                f"{name} = {json.dumps([f'{HOST}:{self.listen_ports[index]}' for index in indices])}"
                for name, indices in indices_by_name.items()
            ),
        )
        self.link_path.write_text(self.run_command("link").stdout)

    def find_active_splitter(self):
        return next(
            (
                splitter
                for splitter in self.splitters
                if splitter.is_running() and splitter.get_status().get("role") == "active"
            ),
            None,
        )

    def list_roles(self):
        return [splitter.get_status().get("role") for splitter in self.splitters]

    def list_active_epochs(self):
        return sorted(
            int(epoch)
            for splitter in self.splitters
            for epoch in re.findall(r"(?i)\bactive\b\D*epoch\D*(\d+)", splitter.read_log())
        )

    def check_output(self, viewer, end_time):
        """Return the packet counts and the longest stall, latency and gap of one viewer's output."""
        result = collections.Counter()
        highest_sequences, first_sequences, seen = {}, {}, set()
        buffer, has_header, previous_time = b"", False, None
        for read_time, data in list(viewer.reads):
            if read_time > end_time:
                break
            buffer += data
            if not has_header:
                has_header, buffer = True, buffer.partition(b"\r\n\r\n")[2]
            length = len(buffer) - len(buffer) % PACKET_SIZE
            if length:
                result["stall_s"] = max(result["stall_s"], read_time - (previous_time or read_time))
                previous_time = read_time
            for offset in range(0, length, PACKET_SIZE):
                entry = self.sent_packets.get(buffer[offset : offset + PACKET_SIZE], "foreign")
                if entry == "foreign":
                    result["foreign"] += 1
                elif entry in seen:
                    result["repeated"] += 1
                elif entry:
                    seen.add(entry)
                    encoder_id, sequence = entry
                    first_sequences[encoder_id] = min(sequence, first_sequences.get(encoder_id, sequence))
                    result["reordered"] += sequence < highest_sequences.get(encoder_id, 0)
                    highest_sequences[encoder_id] = max(sequence, highest_sequences.get(encoder_id, 0))
                    latency_s = read_time - self.encoders[encoder_id].send_times[sequence]
                    result["latency_s"] = max(result["latency_s"], latency_s)
                    result["late"] += latency_s > 2
            buffer = buffer[length:]
        result["played"] = len(seen)
        result["missing"] = sum(highest_sequences[key] - first + 1 for key, first in first_sequences.items()) - len(
            seen
        )
        result["final_idle_s"] = end_time - (previous_time or viewer.start_time)
        result["stall_s"] = max(result["stall_s"], result["final_idle_s"])
        return result

    def summarize_outputs(self):
        """Return the maximum of each figure over the checked viewers."""
        end_time = time.monotonic()
        scheduling_delay_s = max((encoder.max_scheduling_delay_s for encoder in self.encoders), default=0)
        results = [self.check_output(viewer, end_time) for viewer in self.viewers]
        keys = "played missing repeated reordered foreign late stall_s latency_s final_idle_s".split()
        summary = {key: round(max(result[key] for result in results), 2) for key in keys}
        epochs = self.list_active_epochs()
        return summary | {
            "viewers": len(self.viewers),
            "exited": sum(not viewer.is_running() for viewer in self.viewers),
            "epochs": len(epochs),
            "reused_epochs": len(epochs) - len(set(epochs)),
            "scheduling_delay_s": round(scheduling_delay_s, 2),
            "load": round(os.getloadavg()[0], 1),
        }


def has_media(viewer):
    return sum(len(data) for _, data in viewer.reads[:4]) > 1000


def start_broadcast(broadcast, viewer_count, lags_s=()):
    """Start the servers, a 300 kb/s encoder and the viewers. Return the encoder after 2 s of playback."""
    broadcast.start_servers()
    encoder = broadcast.start_encoder(lags_s=lags_s)
    broadcast.start_viewers(viewer_count)
    time.sleep(2)
    return encoder


def wait_for_role(splitter, role):
    require_condition(
        lambda: splitter.get_status().get("role") == role and splitter.is_healthy(),
        20,
        f"role={role} and /healthz of {splitter.log_path.stem}",
    )


def stop_process(process):
    """Send SIGTERM and wait for the exit."""
    process.send_signal(signal.SIGTERM)
    require_condition(lambda: not process.is_running(), 10, f"the exit of {process.log_path.stem}")


def run_etcdctl(member, *arguments):
    return subprocess.run(
        ["etcdctl", f"--endpoints={HOST}:{member.http_port}", *map(str, arguments)],
        env={**os.environ, "ETCDCTL_API": "3"},
        check=True,
        capture_output=True,
        text=True,
    ).stdout


def restore_etcd_snapshot(broadcast, snapshot_path):
    """Stop every member, restore each from snapshot_path, and start them again."""
    members = broadcast.etcd_members
    cluster = ",".join(f"{member.name}={member.peer_url}" for member in members)
    for member in members:
        member.kill_child()
    for member in members:
        shutil.rmtree(member.data_directory)
        subprocess.run(
            [
                shutil.which("etcdutl") or "etcdctl",
                "snapshot",
                "restore",
                snapshot_path,
                "--name",
                member.name,
                "--data-dir",
                member.data_directory,
                "--initial-cluster",
                cluster,
                "--initial-advertise-peer-urls",
                member.peer_url,
            ],
            env={**os.environ, "ETCDCTL_API": "3"},
            check=True,
            capture_output=True,
        )
    broadcast.wait_for_etcd([member.start_child() for member in members])


def find_earlier_binary(commit):
    """Return the build of `commit`, which is expected beside PROOFCAST_BINARY with the suffix -COMMIT."""
    path = os.environ.get(f"PROOFCAST_BINARY_{commit.upper()}", f"{BINARY}-{commit}")
    require_condition(lambda: os.access(path, os.X_OK), 0.1, f"the executable {path}")
    return path


class DelayProxy:
    """A TCP proxy to target_port that delays each byte of a response by delay_s."""

    def __init__(self, target_port):
        self.port, self.target_port, self.delay_s = allocate_port(), target_port, 0.0
        self.listener = socket.create_server((HOST, self.port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection((HOST, self.target_port))
            except OSError:
                client.close()
                continue
            for arguments in ((client, server, False), (server, client, True)):
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source, destination, is_delayed):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                time.sleep(self.delay_s if is_delayed else 0)
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)
        source.close()


def replace_certificate(broadcast, validity):
    """Replace splitter.cert with a certificate of splitter.key that expires after `validity`, such as "8s"."""
    directory = broadcast.directory
    (directory / "splitter.cert").unlink()
    subprocess.run(
        [
            BINARY,
            "certify-splitter",
            "--root-key",
            directory / "root.key",
            "--key",
            directory / "splitter.key",
            "--output",
            directory / "splitter.cert",
            "--valid-for",
            validity,
        ],
        check=True,
        capture_output=True,
    )
