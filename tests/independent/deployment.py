"""A site of real processes, with one network namespace for each host and a router between them.

This process runs in the router's namespace, so no partition affects its feeds or its recording.
"""

import base64
import contextlib
import itertools
import json
import re
import shutil
import socket
import subprocess
import sys
import time
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from threading import Event

from nacl.signing import SigningKey

from ladder import RENDITIONS, Ladder, create_encoder_command
from namespaces import Internet, Namespace
from stream import PACKETS_PER_SECOND, SPAN_FORMAT, Source, record_playback, run_encoder
from supervisor import ADMIN_TOKEN, Process, Supervisor, start_thread
from support import BINARY, REPOSITORY, allocate_address, parse_address, wait_until

REGIONS = ("eu", "us")
ORIGIN_PORT = 7080
FIRST_FEED_PORT = 5000
STORE_PORT, STORE_PROXY_PORT = 2379, 2479


@dataclass
class Options:
    seed: int
    has_ladder: bool
    has_tickets: bool
    # Each core node is then a group of its own, and two of them are in a region.
    has_core_groups: bool
    team_capacity: int
    extra_group_count: int
    # Each way, between the core nodes and etcd.
    store_delay_ms: int
    gop_frame_count: int


@dataclass(eq=False)
class Host:
    namespace: Namespace
    address: str


@dataclass(eq=False)
class Server:
    """A splitter or an etcd member, through all its restarts."""

    name: str
    group: str
    host: Host
    port: int
    command: list[str]
    http_address: str
    process: Process = None  # type: ignore[assignment]

    def get_status(self) -> dict[str, object]:
        return self.process.get_json("/api/status", timeout_s=0.5)


class Deployment:
    def __init__(self, directory: Path, options: Options, stack: contextlib.ExitStack) -> None:
        self.directory, self.options = directory, options
        self.config_directory = directory / "config"
        self.config_option = f"--config={self.config_directory}/splitter.toml"
        self.link_path = self.config_directory / "stream.link"
        for name in ("identities", "played", "proofs", "hosts"):
            (directory / name).mkdir()
        self.internet = Internet(stack)
        stack.enter_context(self.internet.enter_namespace())
        self.supervisor = stack.enter_context(contextlib.closing(Supervisor(directory)))
        self.stop_event = Event()
        stack.callback(self.stop_event.set)
        self.source, self.ladder = Source(options.seed, PACKETS_PER_SECOND), Ladder()
        self._ports = itertools.count(20_000)
        self._login_key = SigningKey.generate()

        self.cache_host, self.load_host = self.add_host(), self.add_host()
        self.audience_hosts = {region: [self.add_host() for _ in range(3)] for region in REGIONS}
        self.cache_only_host = self.add_host()
        self.store_members = self._create_store_members()
        groups = [f"main{index}" if options.has_core_groups else "main" for index in range(3)]
        self.core_nodes = [
            self.create_splitter(f"core{index}", group, self.add_host())
            for index, group in enumerate(groups)
        ]
        self.edges = [
            self.create_splitter(f"{region}{index}", region, self.add_host())
            for region in REGIONS
            for index in range(2)
        ]
        extra_host = self.add_host()
        self.extra_edges = [
            self.create_splitter(f"extra{index}", f"extra{index}", extra_host)
            for index in range(options.extra_group_count)
        ]

    def list_splitters(self) -> list[Server]:
        return self.core_nodes + self.edges + self.extra_edges

    def add_host(self) -> Host:
        namespace = self.internet.add_public_host((4,))
        return Host(namespace, f"198.18.{namespace.parent_interface.removeprefix('child')}.2")

    def start_servers(self) -> None:
        for member in self.store_members:
            self.start_server(member)
            if self.options.store_delay_ms:
                command = [sys.executable, str(Path(__file__).with_name("delay_proxy.py"))]
                values = (STORE_PROXY_PORT, STORE_PORT, self.options.store_delay_ms)
                command += [member.host.address, *map(str, values)]
                self.start_process(member.host, "proxy", command)
        wait_until(self.is_store_healthy, "a healthy etcd cluster")
        self._write_config()
        for splitter in self.list_splitters():
            self.install_splitter(splitter)
            self.start_server(splitter)
        self._start_cache()
        self.add_partition("cache_only", [self.cache_only_host], self.list_splitter_hosts())
        time.sleep(2)
        self._start_feeds()
        wait_until(self.is_settled, "one active splitter in each group", timeout_s=120)

    def list_splitter_hosts(self) -> list[Host]:
        return [splitter.host for splitter in self.list_splitters()]

    def start_process(
        self, host: Host, role: str, command: list[str], http_address: str = ""
    ) -> Process:
        with host.namespace.enter_namespace():
            return self.supervisor.start_process(role, command, http_address)

    def start_server(self, server: Server) -> None:
        role = "etcd" if server.group == "store" else "splitter"
        server.process = self.start_process(server.host, role, server.command, server.http_address)
        self.supervisor.record_event("server", server.process.name, server=server.name)

    def is_store_healthy(self) -> bool:
        responses = (member.process.get_json("/health") for member in self.store_members)
        return all(response.get("health") == "true" for response in responses)

    def is_settled(self) -> bool:
        statuses = [(splitter.group, splitter.get_status()) for splitter in self.list_splitters()]
        active_groups = [group for group, status in statuses if status.get("role") == "active"]
        return (
            all(status.get("is_ready") for _, status in statuses)
            and sum(bool(status["is_sealer"]) for _, status in statuses) == 1
            and sorted(active_groups) == sorted({group for group, _ in statuses})
        )

    def add_partition(self, name: str, side: list[Host], other_side: list[Host]) -> None:
        sets = [",".join({host.address for host in hosts}) for hosts in (side, other_side)]
        rules = [f"add table ip {name}"]
        rules += [f"add chain ip {name} cut {{ type filter hook forward priority 0; }}"]
        for source, destination in (sets, sets[::-1]):
            rules += [
                f"add rule ip {name} cut ip saddr {{{source}}} ip daddr {{{destination}}} drop"
            ]
        self.internet.apply_rules("\n".join(rules))

    def remove_partition(self, name: str) -> None:
        self.internet.apply_rules(f"delete table ip {name}")

    def create_splitter(self, name: str, group: str, host: Host) -> Server:
        port, admin_address = next(self._ports), f"{host.address}:{next(self._ports)}"
        command = [BINARY, "splitter", f"--config={self.directory}/hosts/{name}/splitter.toml"]
        command += [f"--listen={host.address}:{port}", f"--admin={admin_address}"]
        if name.startswith("core"):
            command.append(f"--origin={host.address}:{ORIGIN_PORT}")
            ports = range(FIRST_FEED_PORT, FIRST_FEED_PORT + len(RENDITIONS))
            urls = [f"udp://{host.address}:{number}?allow=198.18.0.0/16" for number in ports]
            renditions = [
                f"--rendition={rendition[0]}={url}"
                for rendition, url in zip(RENDITIONS, urls, strict=True)
            ]
            command += renditions if self.options.has_ladder else [f"--input={urls[0]}"]
        return Server(name, group, host, port, command, admin_address)

    def install_splitter(self, splitter: Server) -> None:
        """Give `splitter` a directory with the current config, and an edge its own key."""
        directory = self.directory / "hosts" / splitter.name
        is_core = splitter in self.core_nodes
        patterns = ["root.key", "login.key", *([] if is_core else ["splitter.*"])]
        shutil.copytree(self.config_directory, directory, ignore=shutil.ignore_patterns(*patterns))
        (directory / "splitter.toml").write_text(self._format_config())
        if not is_core:
            options = [f"--group={splitter.group}", f"--root-key={self.config_directory}/root.key"]
            options += [f"--key={directory}/splitter.key", f"--output={directory}/splitter.cert"]
            self.run_command("certify-splitter", "--edge", *options)

    def start_viewer(
        self, host: Host, role: str, identity: str, account: str, *options: str
    ) -> Process:
        address = f"{host.address}:{next(self._ports)}"
        command = [BINARY, "watch", *self._get_peer_arguments(identity, account), *options]
        viewer = self.start_process(host, role, [*command, f"--http={address}"], address)
        fields = {"identity": identity, "account": account, "options": options}
        self.supervisor.record_event("viewer", viewer.name, host=host.address, **fields)
        start_thread(partial(self._record_viewer, viewer))
        return viewer

    def start_hls_recorder(self, viewer: Process) -> None:
        name, url = f"hls-{viewer.name}", f"http://{viewer.http_address}/live.m3u8"
        self.supervisor.record_event("start", name, role="hls")
        path = self.directory / f"played/{name}.spans"
        start_thread(partial(self.ladder.record_hls, url, path, viewer.is_running))

    def start_attacker(self, host: Host, behavior: str, identity: str) -> Process:
        command = [BINARY, "lab", "attack", *self._get_peer_arguments(identity, identity)]
        attacker = self.start_process(host, behavior, [*command, f"--behavior={behavior}"])
        self.supervisor.record_event("viewer", attacker.name, host=host.address, account=identity)
        return attacker

    def start_load(self, viewer_count: int) -> None:
        """Start load viewers. They are in no region, so they share no team with the others."""
        command = [BINARY, "lab", "load", str(self.link_path), f"--viewers={viewer_count}"]
        command += ["--join-rate=100", "--duration=1h", "--threads=1"]
        if self.options.has_tickets:
            command.append(f"--ticket-config={self.config_directory}/splitter.toml")
            command.append(f"--ticket-key={self.config_directory}/login.key")
        self.start_process(self.load_host, "load", command)

    def run_command(self, *arguments: str) -> str:
        result = subprocess.run([BINARY, *arguments], capture_output=True, text=True, timeout=60)
        if result.returncode != 0:
            raise ChildProcessError(f"{arguments} exited {result.returncode}: {result.stderr}")
        return result.stdout

    def _create_store_members(self) -> list[Server]:
        hosts = {f"etcd{index}": self.add_host() for index in range(3)}
        cluster = ",".join(f"{name}=http://{host.address}:2380" for name, host in hosts.items())
        members = []
        for name, host in hosts.items():
            address = f"{host.address}:{STORE_PORT}"
            command = ["etcd", f"--name={name}", f"--data-dir={self.directory}/hosts/{name}"]
            command.append(f"--initial-cluster={cluster}")
            for option in ("listen-peer", "initial-advertise-peer"):
                command.append(f"--{option}-urls=http://{host.address}:2380")
            for option in ("listen-client", "advertise-client"):
                command.append(f"--{option}-urls=http://{address}")
            members.append(Server(name, "store", host, STORE_PORT, command, address))
        return members

    def _write_config(self) -> None:
        link = self.run_command("init", str(self.config_directory), "--splitter=localhost:7000")
        self.root_key = re.findall("[0-9a-f]{64}", link)[0]
        # The PKCS #8 and SubjectPublicKeyInfo encodings of an Ed25519 key.
        for name, label, prefix, key in (
            ("login.key", "PRIVATE", "302e020100300506032b657004220420", self._login_key),
            ("login.pem", "PUBLIC", "302a300506032b6570032100", self._login_key.verify_key),
        ):
            body = base64.b64encode(bytes.fromhex(prefix) + bytes(key)).decode()
            pem = f"-----BEGIN {label} KEY-----\n{body}\n-----END {label} KEY-----\n"
            (self.config_directory / name).write_text(pem)
        (self.config_directory / "splitter.toml").write_text(self._format_config())
        self.link_path.write_text(self.run_command("link", self.config_option))

    def _format_config(self) -> str:
        groups: dict[str, list[str]] = {}
        for splitter in self.list_splitters():
            groups.setdefault(splitter.group, []).append(f"{splitter.host.address}:{splitter.port}")
        port = STORE_PROXY_PORT if self.options.store_delay_ms else STORE_PORT
        endpoints = ",".join(f"{member.host.address}:{port}" for member in self.store_members)
        core_groups = sorted({node.group for node in self.core_nodes})
        lines = [
            f'stream = "{self.root_key}"\nkey_file = "splitter.key"',
            'certificate_file = "splitter.cert"\nplacement_key_file = "placement.key"',
            f'admin_token = "{ADMIN_TOKEN}"\ncdn_url = "http://{self.cache_host.address}"',
            f"core_groups = {core_groups}\n[store]\nurl = 'etcd://{endpoints}'",
            f"[limits]\nshard_count = 2\nteam_capacity = {self.options.team_capacity}",
            # One host stands for the addresses of many viewers and forgers.
            "uplink_kbps = 1000000\nprefix_fairness = false\n[groups]",
            *(f"{name} = {addresses}" for name, addresses in groups.items()),
        ]
        for index, (region, hosts) in enumerate(self.audience_hosts.items()):
            names = [name for name in groups if name.startswith(region)]
            lines.append(f"[regions.{region}]\ngroups = {names + core_groups[index + 1 :][:1]}")
            lines.append(f"networks = {[f'{host.address}/32' for host in hosts]}")
        if self.options.has_tickets:
            lines.append('[tickets]\nalgorithm = "EdDSA"\npublic_key_files = ["login.pem"]')
        return "\n".join(lines) + "\n"

    def _start_cache(self) -> None:
        directory = self.directory / "hosts/cache"
        shutil.copytree(REPOSITORY / "deploy/nginx", directory)
        origins = [f"server {node.host.address}:{ORIGIN_PORT}" for node in self.core_nodes]
        files = {
            "nginx.conf": f"user root; daemon off; master_process off; pid {directory}/pid;"
            "error_log stderr crit; events { worker_connections 4096; }"
            "http { include proofcast.conf; }",
            "proofcast/listen.conf": "listen 80;",
            "proofcast/origins.conf": "".join(f"{x}; {x} backup max_fails=0;" for x in origins),
            "proofcast/storage.conf": f"proxy_cache_path {directory}/bodies "
            "keys_zone=proofcast_bodies:4m inactive=20s use_temp_path=off;",
        }
        for name, text in files.items():
            (directory / name).write_text(text)
        self.start_process(self.cache_host, "cache", ["nginx", "-c", f"{directory}/nginx.conf"])

    def _start_feeds(self) -> None:
        sender, path = socket.socket(type=socket.SOCK_DGRAM), self.directory / "sent.spans"

        def send_datagram(datagram: bytes, rendition_index: int = 0) -> None:
            for node in self.core_nodes:
                sender.sendto(datagram, (node.host.address, FIRST_FEED_PORT + rendition_index))

        def relay_rendition(index: int, address: str) -> None:
            with socket.socket(type=socket.SOCK_DGRAM) as receiver, path.open("ab", 0) as file:
                receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
                receiver.bind(parse_address(address))
                while datagram := receiver.recv(2048):
                    for frame_index in self.ladder.add_datagram(index, datagram):
                        if index == 0:
                            file.write(SPAN_FORMAT.pack(time.monotonic(), frame_index, 1))
                    send_datagram(datagram, index)

        if self.options.has_ladder:
            addresses = [allocate_address() for _ in RENDITIONS]
            for index, address in enumerate(addresses):
                start_thread(partial(relay_rendition, index, address))
            command = create_encoder_command(addresses, self.options.gop_frame_count)
            self.supervisor.start_process("encoder", command)
        else:
            start_thread(partial(run_encoder, self.source, send_datagram, path, self.stop_event))

    def _get_peer_arguments(self, identity: str, account: str) -> list[str]:
        arguments = [str(self.link_path), f"--identity={self.directory}/identities/{identity}"]
        if self.options.has_tickets:
            parts = ({"alg": "EdDSA"}, {"sub": account, "exp": int(time.time()) + 7200})
            claims = ".".join(encode_base64url(json.dumps(part).encode()) for part in parts)
            signature = self._login_key.sign(claims.encode()).signature
            arguments.append(f"--ticket={claims}.{encode_base64url(signature)}")
        return arguments

    def _record_viewer(self, viewer: Process) -> None:
        path = self.directory / f"played/{viewer.name}.spans"
        while viewer.is_running():
            with (
                contextlib.suppress(ConnectionError),
                socket.create_connection(parse_address(viewer.http_address)) as connection,
            ):
                connection.sendall(b"GET /stream.ts HTTP/1.0\r\nHost: localhost\r\n\r\n")
                with connection.makefile("rb") as response:
                    while response.readline().strip():
                        pass
                    if self.options.has_ladder:
                        report_event = partial(self.supervisor.record_event, name=viewer.name)
                        self.ladder.record_playback(response.read1, path, report_event)
                    else:
                        record_playback(self.source, response.read1, path)
                return
            time.sleep(0.02)


def encode_base64url(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()
