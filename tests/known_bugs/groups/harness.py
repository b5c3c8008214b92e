"""Shared helper: real Proofcast processes, a numbered MPEG-TS source and an output checker.

Environment: PROOFCAST_BINARY (executable), CONTROL=1 (omits the trigger), KEEP_OUTPUT=1 (keeps the logs).
Scripts that call enter_private_network() need root, unshare, nsenter, ip and nft.
"""

import base64
import collections
import contextlib
import ctypes
import hashlib
import hmac
import http.client
import json
import os
import random
import re
import selectors
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

BINARY = os.path.abspath(os.environ.get("PROOFCAST_BINARY", "target/release/proofcast"))
IS_CONTROL = os.environ.get("CONTROL") == "1"
LOOPBACK = "127.0.0.1"
PORT_RANGE = range(21000, 22000)
PACKET_SIZE = 188
PMT_PID, VIDEO_PID = 0x1000, 0x100
PAT_SECTION = bytes.fromhex("00b00d0001c100000001f0002ab104b2")
PMT_SECTION = bytes.fromhex("02b0120001c10000e100f0001be100f00015bd4d56")
CLONE_NEWNET = 0x40000000
allocated_ports = set()


def exit_with_setup_error(*exception):
    """Give an uncaught exception status 2, because status 1 means that the bug exists."""
    sys.__excepthook__(*exception)
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = exit_with_setup_error


def exit_with_verdict(is_correct, figures):
    print(f"{'PASS' if is_correct else 'FAIL'}: {figures} control={int(IS_CONTROL)} load={os.getloadavg()[0]:.1f}")
    sys.exit(0 if is_correct else 1)


def allocate_port():
    """Return a port of PORT_RANGE that is free for TCP and UDP."""
    while True:
        port = random.choice(PORT_RANGE)
        if port in allocated_ports:
            continue
        try:
            for socket_type in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                with socket.socket(type=socket_type) as probe:
                    probe.bind((LOOPBACK, port))
        except OSError:
            continue
        allocated_ports.add(port)
        return port


def wait_until(predicate, timeout_s, interval_s=0.1):
    """Return the seconds until predicate() was true, or None after timeout_s."""
    start_time = time.monotonic()
    while time.monotonic() - start_time < timeout_s:
        if predicate():
            return round(time.monotonic() - start_time, 2)
        time.sleep(interval_s)
    return None


def require_condition(predicate, timeout_s, description):
    """Exit with status 2 (setup error) unless predicate() holds within timeout_s."""
    if wait_until(predicate, timeout_s) is None:
        print(f"setup error: timeout of {timeout_s} s waiting for {description}")
        sys.exit(2)


def enter_private_network():
    """Re-execute the script in a new network namespace, so that no rule affects the host."""
    if os.environ.get("PROOFCAST_PARENT_NAMESPACE") in (None, os.readlink("/proc/self/ns/net")):
        os.environ["PROOFCAST_PARENT_NAMESPACE"] = os.readlink("/proc/self/ns/net")
        subprocess.run(["unshare", "--net", "true"], check=True)
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    LOCAL.run_shell("ip link set lo up")


class Namespace:
    """The network namespace of the process `pid`, or the script's own if pid is None."""

    def __init__(self, pid=None, address=LOOPBACK):
        self.pid, self.address = pid, address
        self.prefix = ["nsenter", f"--net=/proc/{pid}/ns/net"] if pid else []

    def run_shell(self, command):
        assert os.environ["PROOFCAST_PARENT_NAMESPACE"] != os.readlink("/proc/self/ns/net")
        subprocess.run([*self.prefix, "sh", "-ec", command], check=True)

    @contextlib.contextmanager
    def enter_namespace(self):
        """Create the calling thread's sockets in this namespace."""
        if self.pid is None:
            yield
            return
        set_namespace = ctypes.CDLL(None).setns
        with open("/proc/thread-self/ns/net") as previous, open(f"/proc/{self.pid}/ns/net") as target:
            assert set_namespace(target.fileno(), CLONE_NEWNET) == 0
            try:
                yield
            finally:
                assert set_namespace(previous.fileno(), CLONE_NEWNET) == 0

    def start_partition(self):
        """Drop every packet between this namespace and the others."""
        self.run_shell(
            "nft 'table inet partition { chain input { type filter hook input priority 0; iifname uplink drop; }; }'"
        )
        LOCAL.run_shell(
            f"nft 'table inet partition{self.pid} {{ chain input {{ type filter hook prerouting priority 0; "
            f"ip saddr {self.address} drop; }}; }}'"
        )

    def end_partition(self):
        self.run_shell("nft delete table inet partition")
        LOCAL.run_shell(f"nft delete table inet partition{self.pid}")


LOCAL = Namespace()


class Process:
    """A restartable child process whose stderr goes to log_path."""

    def __init__(self, command, log_path, http_port=None, namespace=LOCAL):
        self.command, self.log_path, self.http_port = list(map(str, command)), log_path, http_port
        self.child, self.environment, self.namespace = None, {}, namespace

    def start_child(self, stdout=None):
        with open(self.log_path, "ab") as log_file:
            self.child = subprocess.Popen(
                [*self.namespace.prefix, *self.command],
                stdin=subprocess.DEVNULL,
                stdout=stdout or log_file,
                stderr=log_file,
                env={**os.environ, **self.environment},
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
        return self.log_path.read_text(errors="replace") if self.log_path.exists() else ""

    def send_request(self, path, method="GET"):
        """Return (HTTP status, body), or (None, b"") on a connection error or timeout."""
        connection = http.client.HTTPConnection(LOOPBACK, self.http_port, timeout=1)
        try:
            with self.namespace.enter_namespace():
                connection.connect()
            connection.request(method, path)
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException):
            return None, b""
        finally:
            connection.close()

    def get_status(self):
        status, body = self.send_request("/api/status")
        return json.loads(body) if status == 200 else {}

    def get_role(self):
        return self.get_status().get("role")

    def is_healthy(self):
        return self.send_request("/healthz")[0] == 200


def create_video_packet(sequence, packets_per_second):
    """Return the packet with the number `sequence`. It has a PCR every 40 ms and a keyframe every 480 ms."""
    frame_length = max(1, packets_per_second // 25)
    header = struct.pack(">BHB", 0x47, VIDEO_PID, 0x10 | sequence % 16)
    if sequence % frame_length == 0:
        flags = 0x50 if sequence % (frame_length * 12) == 0 else 0x10
        clock = sequence * 90_000 // packets_per_second
        header = struct.pack(">BHBBB", 0x47, 0x4000 | VIDEO_PID, 0x30 | sequence % 16, 7, flags)
        header += (clock << 15 | 0x7E00).to_bytes(6, "big")
    number = sequence.to_bytes(8, "big")
    return header + hashlib.shake_128(number).digest(PACKET_SIZE - len(header) - 8) + number


def generate_packets(packets_per_second):
    table_count = sequence = 0
    while True:
        if sequence % (max(1, packets_per_second // 25) * 12) == 0:
            for pid, section in ((0, PAT_SECTION), (PMT_PID, PMT_SECTION)):
                header = struct.pack(">BHBB", 0x47, 0x4000 | pid, 0x10 | table_count % 16, 0)
                yield (header + section).ljust(PACKET_SIZE, b"\xff")
            table_count += 1
        yield create_video_packet(sequence, packets_per_second)
        sequence += 1


class Feed:
    """The path from the encoder to one splitter's UDP input."""

    def __init__(self, address):
        self.address, self.lag_s, self.loss_ratio, self.is_enabled = address, 0.0, 0.0, True
        self.queue = collections.deque()


class Encoder(threading.Thread):
    def __init__(self, feeds, packets_per_second, packets=None):
        super().__init__(daemon=True)
        self.feeds, self.packets_per_second = feeds, packets_per_second
        self.packets = packets or generate_packets(packets_per_second)
        self.is_paused = self.is_stopped = False

    def run(self):
        sender, due_time = socket.socket(type=socket.SOCK_DGRAM), time.monotonic()
        while not self.is_stopped:
            now = time.monotonic()
            while due_time <= now:
                due_time += 7 / self.packets_per_second
                if self.is_paused:
                    continue
                datagram = b"".join(next(self.packets) for _ in range(7))
                for feed in self.feeds:
                    if feed.is_enabled and random.random() >= feed.loss_ratio:
                        feed.queue.append((now, datagram))
            for feed in self.feeds:
                while feed.queue and feed.queue[0][0] + feed.lag_s <= now:
                    with contextlib.suppress(OSError):
                        sender.sendto(feed.queue.popleft()[1], feed.address)
            time.sleep(0.01)


class Output:
    """Checks one viewer's output against the source while it arrives."""

    def __init__(self, packets_per_second):
        self.packets_per_second, self.buffer = packets_per_second, b""
        self.runs, self.stalls, self.foreign_count, self.last_time = [], [], 0, None

    def record_bytes(self, data):
        now, data = time.monotonic(), self.buffer + data
        length = len(data) - len(data) % PACKET_SIZE
        self.buffer = data[length:]
        if self.last_time and now - self.last_time > 0.5:
            self.stalls.append((self.last_time, now))
        self.last_time = now
        for offset in range(0, length, PACKET_SIZE):
            packet = data[offset : offset + PACKET_SIZE]
            if packet[5:].rstrip(b"\xff") in (PAT_SECTION, PMT_SECTION):
                continue
            sequence = int.from_bytes(packet[-4:], "big")
            if packet != create_video_packet(sequence, self.packets_per_second):
                self.foreign_count += 1
            elif self.runs and self.runs[-1][1] + 1 == sequence:
                self.runs[-1][1] = sequence
            else:
                self.runs.append([sequence, sequence])

    def list_jumps_s(self):
        """Return each jump of the output in seconds of media: positive if skipped, negative if repeated."""
        return [
            round((later[0] - earlier[1] - 1) / self.packets_per_second, 3)
            for earlier, later in zip(self.runs, self.runs[1:])
        ]

    def get_longest_stall_s(self, since=0.0):
        """Return the longest time after `since` without output, including a stall that has not ended."""
        stalls = [*self.stalls, (self.last_time or since, time.monotonic())]
        return round(max(end - max(start, since) for start, end in stalls), 1)

    def is_playing(self):
        return self.last_time is not None and time.monotonic() - self.last_time < 0.7


class Broadcast:
    """Owns every child process of one run, and kills them on exit."""

    def __init__(self, rate_bps=1_000_000):
        self.directory = Path(tempfile.mkdtemp(prefix="proofcast-groups-"))
        self.config_path, self.link_path = self.directory / "splitter.toml", self.directory / "stream.link"
        self.packets_per_second = rate_bps // 8 // PACKET_SIZE
        self.processes, self.viewers, self.splitters, self.encoder = [], [], [], None
        self.selector, self.is_closed, self.namespace_count = selectors.DefaultSelector(), False, 0
        threading.Thread(target=self.record_outputs, daemon=True).start()

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        return self

    def __exit__(self, _, exception, __):
        self.is_closed = True
        if self.encoder:
            self.encoder.is_stopped = True
        for process in self.processes:
            process.kill_child()
        if os.environ.get("KEEP_OUTPUT"):
            print(f"output_directory={self.directory}", file=sys.stderr)
        else:
            shutil.rmtree(self.directory, ignore_errors=True)

    def create_process(self, name, command, http_port=None, namespace=LOCAL):
        self.processes.append(Process(command, self.directory / f"{name}.log", http_port, namespace))
        return self.processes[-1]

    def create_namespace(self):
        """Return a new namespace at 10.0.N.2, routed through the script's own, whose address becomes 10.0.0.1."""
        if self.namespace_count == 0:
            LOCAL.run_shell("ip address add 10.0.0.1/32 dev lo")
            LOCAL.address = "10.0.0.1"
        self.namespace_count += 1
        index = self.namespace_count
        pid = self.create_process(f"namespace{index}", ["unshare", "--net", "sleep", "900"]).start_child().child.pid
        require_condition(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5, "unshare")
        namespace = Namespace(pid, f"10.0.{index}.2")
        LOCAL.run_shell(
            f"ip link add site{index} type veth peer name uplink netns {pid}; "
            f"ip address add 10.0.{index}.1/24 dev site{index}; ip link set site{index} up; "
            f"ip route add 10.0.{index}.2/32 dev site{index} src 10.0.0.1"
        )
        namespace.run_shell(
            f"ip link set lo up; ip address add 10.0.{index}.2/24 dev uplink; ip link set uplink up; "
            f"ip route add default via 10.0.{index}.1"
        )
        return namespace

    def create_splitters(self, groups, limits="", delivery="", listen_host=None):
        """`groups` has one list of namespaces for each group. Return the splitters of all groups in order."""
        addresses = [[f"{namespace.address}:{allocate_port()}" for namespace in group] for group in groups]
        subprocess.run(
            [BINARY, "init", self.directory, f"--splitter={addresses[0][0]}"], check=True, capture_output=True
        )
        group_lines = "\n".join(f"group{index} = {json.dumps(group)}" for index, group in enumerate(addresses))
        config = re.sub(r"(?m)^main = .*$", group_lines, self.config_path.read_text())
        config = config.replace("\n[limits]\n", f"\n[limits]\n{limits}\n")
        self.config_path.write_text(config.replace("\n[delivery]\n", f"\n[delivery]\n{delivery}\n"))
        self.link_path.write_text(self.run_command("link").stdout)
        for group_index, group in enumerate(groups):
            for namespace, address in zip(group, addresses[group_index]):
                name, admin_port, input_port = f"splitter{len(self.splitters)}", allocate_port(), allocate_port()
                listen_address = f"{listen_host}:{address.split(':')[1]}" if listen_host else address
                splitter = self.create_process(
                    name,
                    [
                        BINARY,
                        "splitter",
                        "--config",
                        self.config_path,
                        "--admin",
                        f"{LOOPBACK}:{admin_port}",
                        "--listen",
                        listen_address,
                        "--input",
                        f"udp://{namespace.address}:{input_port}"
                        + ("" if namespace.address == LOOPBACK else "?allow=10.0.0.0/8"),
                    ],
                    admin_port,
                    namespace,
                )
                # Each splitter has its own spool, as on separate hosts.
                (self.directory / name).mkdir()
                splitter.environment = {"STATE_DIRECTORY": str(self.directory / name)}
                splitter.feed, splitter.group_index = Feed((namespace.address, input_port)), group_index
                splitter.port = int(address.split(":")[1])
                self.splitters.append(splitter)
        return self.splitters

    def start_splitters(self, packets=None):
        """Start the splitters in order, so that each group's first is active, and then the encoder."""
        for splitter in self.splitters:
            require_condition(splitter.start_child().is_healthy, 20, f"/healthz of {splitter.log_path.stem}")
        self.encoder = Encoder([splitter.feed for splitter in self.splitters], self.packets_per_second, packets)
        self.encoder.start()

    def start_viewer(self, *options, namespace=LOCAL):
        port = allocate_port()
        command = [BINARY, "watch", self.link_path, "--http", f"{LOOPBACK}:{port}", "--output", "-", *options]
        viewer = self.create_process(f"viewer{len(self.viewers)}", command, port, namespace)
        viewer.start_child(stdout=subprocess.PIPE)
        viewer.output, viewer.options = Output(self.packets_per_second), options
        self.selector.register(viewer.child.stdout, selectors.EVENT_READ, viewer.output)
        self.viewers.append(viewer)
        return viewer

    def wait_for_playback(self):
        require_condition(
            lambda: all(viewer.output.is_playing() for viewer in self.viewers), 25, "media at every viewer"
        )

    def record_outputs(self):
        while not self.is_closed:
            for key, _ in self.selector.select(0.05):
                if data := os.read(key.fd, 1 << 18):
                    key.data.record_bytes(data)
                else:
                    self.selector.unregister(key.fileobj)
            time.sleep(0.005)

    def run_command(self, *arguments):
        """Run a subcommand with --config, and return its CompletedProcess."""
        return subprocess.run(
            [BINARY, *map(str, arguments), "--config", self.config_path], capture_output=True, text=True
        )

    def require_tickets(self):
        """Add an HS256 [tickets] table to the config. Call it before start_splitters()."""
        with open(self.config_path, "a") as config_file:
            config_file.write(f'\n[tickets]\nalgorithm = "HS256"\nsecret = "{TICKET_SECRET}"\n')

    def start_attacker(self, behavior, name, *options, namespace=LOCAL):
        """Start `lab attack` with the identity file `name`.key, which is created if absent."""
        command = [
            BINARY,
            "lab",
            "attack",
            self.link_path,
            "--identity",
            self.directory / f"{name}.key",
            "--behavior",
            behavior,
            *options,
        ]
        return self.create_process(f"{name}-{len(self.processes)}", command, None, namespace).start_child()


TICKET_SECRET = "0123456789abcdef0123456789abcdef"


def create_ticket(account, lifetime_s=3600):
    """Return an HS256 JWT with the `sub` claim `account`, whose `exp` is lifetime_s from now."""

    def encode_segment(data):
        return base64.urlsafe_b64encode(data).rstrip(b"=")

    claims = {"sub": account, "exp": int(time.time()) + lifetime_s}
    body = b".".join(encode_segment(json.dumps(part).encode()) for part in ({"alg": "HS256", "typ": "JWT"}, claims))
    return (body + b"." + encode_segment(hmac.digest(TICKET_SECRET.encode(), body, "sha256"))).decode()


def get_counters(splitter):
    return splitter.get_status().get("group", {}).get("counters", {})


def has_joined(process):
    return "joined" in process.read_log()


def list_joined_ports(process):
    """Return the splitter port of each welcome in the log of `process`."""
    return [int(port) for port in re.findall(r"joined .*:(\d+)", process.read_log())]


def unblock_ports(name):
    LOCAL.run_shell(f"nft delete table inet {name}")


def set_draining(splitter, is_draining, observer):
    """Drain or undrain the group of `splitter`, and wait until `observer` in the other group knows it."""
    assert splitter.send_request("/api/drain" if is_draining else "/api/undrain", "POST")[0] in (200, 204)
    require_condition(
        lambda: [group["is_draining"] for group in observer.get_status().get("other_groups", [])] == [is_draining],
        15,
        f"is_draining={is_draining} in the directory",
    )


def wait_for_directory(*splitters):
    require_condition(
        lambda: all(splitter.get_status().get("other_groups") for splitter in splitters), 15, "other_groups"
    )


def get_last_log_line(process):
    return process.read_log().strip().rsplit("\n", 1)[-1]
