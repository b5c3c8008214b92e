"""Record a site with regions under faults, load and attack, and check the record. It needs root.

PROOFCAST_BINARY names the executable.
"""

import argparse
import contextlib
import hashlib
import http.client
import itertools
import json
import random
import shutil
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM, default_int_handler, signal

from backup import RESTORE_OPTIONS, run_snapshot_command
from deployment import ORIGIN_PORT, REGIONS, Deployment, Host, Options, Server
from fault_run import cycle_shuffled, is_etcd_leader
from ladder import RENDITIONS
from promises import report_results
from site_promises import CHECKS
from supervisor import Process, start_thread
from support import wait_until

# A fault is TARGET:ACTION. `isolate` cuts the target from every host, and `cut` from the servers.
PROCESS_ACTIONS = ("kill", "pause", "terminate", "isolate", "cut", "empty_disk", "old_disk")
FAULTS = [
    *(f"{target}:{action}" for target in ("sealer", "active") for action in PROCESS_ACTIONS),
    *(f"group:{action}" for action in PROCESS_ACTIONS[:-1]),
    *(f"site:{action}" for action in ("kill", "pause", "isolate", "cut")),
    *(f"store_leader:{action}" for action in ("kill", "pause", "isolate")),
    *(f"store:{action}" for action in ("kill", "pause", "cut", "restore")),
    *(f"core:{action}" for action in ("kill", "empty_disk", "old_disk")),
    "group:drain",
    "group:add",
    "viewers:pause",
]
VIEWER_MODES = ((), (), (), ("--max-peers=8",), (), ("--max-peers=8",))
FORGER_TIMEOUT_S = 25
SETTLE_TIMEOUT_S = 40


class SiteRun:
    def __init__(self, site: Deployment, viewer_count: int) -> None:
        self.site, self.supervisor = site, site.supervisor
        self.viewer_count = viewer_count
        self.generator = random.Random(site.options.seed)
        self.identities = (f"user{index}" for index in itertools.count())
        self.identity_lock = threading.Lock()
        self.forgers: dict[str, tuple[Process, float]] = {}
        self.pausable_viewers: list[Process] = []
        self.busy_servers: set[Server] = set()
        self.partition_numbers = itertools.count()
        self.stop_event = threading.Event()

    def run_faults(self, faults: list[str], duration_s: float, has_overlap: bool) -> None:
        self.start_audience()
        threads = [start_thread(partial(self.record_blocks, node)) for node in self.site.core_nodes]
        threads += map(start_thread, (self.record_ban_lists, self.record_statuses))
        with ThreadPoolExecutor() as executor:
            futures = [executor.submit(loop) for loop in (self.run_forgers, self.run_newcomers)]
            try:
                time.sleep(10)
                self.save_disks()
                deadline = time.monotonic() + duration_s
                schedule = cycle_shuffled(faults, self.generator)
                while time.monotonic() < deadline:
                    self.inject_faults([next(schedule) for _ in range(1 + has_overlap)])
            finally:
                self.stop_event.set()
        for future in futures:
            future.result()
        time.sleep(6)
        self.export_bans()
        self.supervisor.record_event("end")
        self.site.stop_event.set()
        for thread in threads:
            thread.join()

    def create_identity(self) -> str:
        with self.identity_lock:
            return next(self.identities)

    def start_viewer(self, host: Host, role: str, *options: str) -> Process:
        identity = self.create_identity()
        return self.site.start_viewer(host, role, identity, identity, *options)

    def start_audience(self) -> None:
        site = self.site
        for hosts in site.audience_hosts.values():
            for index in range(self.viewer_count):
                role = "churn" if index < 3 else "stable"
                mode = VIEWER_MODES[index % len(VIEWER_MODES)]
                viewer = self.start_viewer(hosts[index % len(hosts)], role, *mode)
                if role == "churn":
                    self.pausable_viewers.append(viewer)
                elif site.options.has_ladder and index > self.viewer_count * 2 // 3:
                    start_thread(partial(self.switch_renditions, viewer))
            viewers = [viewer, self.start_viewer(hosts[0], "stable", "--no-peers")]
            for viewer in viewers if site.options.has_ladder else ():
                site.start_hls_recorder(viewer)
            if site.options.has_ladder:
                start_thread(partial(self.switch_renditions, viewers[1]))
            for behavior in ("accuse", "withhold"):
                site.start_attacker(hosts[1], behavior, self.create_identity())
        if not site.options.has_tickets:
            self.start_viewer(site.cache_only_host, "cache_only")

    def switch_renditions(self, viewer: Process) -> None:
        generator = random.Random(f"{self.site.options.seed}/{viewer.name}")
        while not self.stop_event.wait(generator.uniform(2, 8)):
            name = generator.choice(RENDITIONS)[0]
            send_request(viewer.http_address, "PUT", "/api/max-rendition", name)

    def choose_audience_host(self, generator: random.Random) -> Host:
        return generator.choice(self.site.audience_hosts[generator.choice(REGIONS)])

    def start_forger(self, generator: random.Random) -> None:
        identity, host = self.create_identity(), self.choose_audience_host(generator)
        self.forgers[identity] = (
            self.site.start_attacker(host, "forge", identity),
            time.monotonic(),
        )

    def run_forgers(self) -> None:
        """Start forgers, and viewers with the key or only the account of an expelled one."""
        generator = random.Random(f"{self.site.options.seed}/forgers")
        while not self.stop_event.wait(generator.uniform(0.5, 2)):
            forgers = self.forgers.copy()
            for forger, start_time in forgers.values():
                if forger.is_running() and time.monotonic() > start_time + FORGER_TIMEOUT_S:
                    self.supervisor.send_signal(forger, SIGKILL)
            if sum(forger.is_running() for forger, _ in forgers.values()) < 4:
                self.start_forger(generator)
            if expelled := [key for key, item in forgers.items() if item[0].child.returncode == 1]:
                account = generator.choice((expelled[-1], generator.choice(expelled)))
                has_new_key = self.site.options.has_tickets and generator.random() < 0.5
                identity = self.create_identity() if has_new_key else account
                host = self.choose_audience_host(generator)
                probe = self.site.start_viewer(host, "banned", identity, account)
                timer = threading.Timer(FORGER_TIMEOUT_S, probe.child.kill)
                timer.daemon = True
                timer.start()

    def run_newcomers(self) -> None:
        generator = random.Random(f"{self.site.options.seed}/newcomers")
        viewers = []
        while not self.stop_event.wait(generator.uniform(2, 5)):
            host, mode = self.choose_audience_host(generator), generator.choice(VIEWER_MODES)
            viewers.append(self.start_viewer(host, "churn", *mode))
            if len(viewers) > 5:
                self.supervisor.send_signal(viewers.pop(0), generator.choice((SIGKILL, SIGTERM)))

    def save_disks(self) -> None:
        hosts = self.site.directory / "hosts"
        for splitter in self.site.core_nodes + self.site.edges:
            shutil.copytree(hosts / splitter.name / "spool", hosts / splitter.name / "old_spool")
        endpoint = self.site.store_members[0].http_address
        run_snapshot_command("save", str(hosts / "store.backup"), f"--endpoints={endpoint}")

    def inject_faults(self, faults: list[str]) -> None:
        """Start `faults` one after another, end them, and wait until the site has settled."""
        recoveries = []
        for fault in faults:
            self.start_forger(self.generator)
            time.sleep(self.generator.uniform(0, 0.6))
            target, action = fault.split(":")
            servers = [item for item in self.find_servers(target) if item not in self.busy_servers]
            # Restored members form a new cluster, which no other member can join.
            if action == "restore" and servers != self.site.store_members:
                continue
            self.busy_servers.update(servers)
            names = [server.name for server in servers]
            if servers or target == "viewers":
                self.supervisor.record_event("fault", fault, servers=names)
                recoveries.append(self.start_fault(action, servers))
            time.sleep(self.generator.choice((0.2, 1, 3)))
        time.sleep(self.generator.choice((0.5, 4, 6)))
        for recover in self.generator.sample(recoveries, len(recoveries)):
            recover()
        self.busy_servers.clear()
        self.supervisor.record_event("fault_end")
        try:
            wait_until(self.site.is_store_healthy, "a healthy store", SETTLE_TIMEOUT_S)
            wait_until(self.site.is_settled, "a settled site", SETTLE_TIMEOUT_S)
        except TimeoutError as error:
            self.supervisor.record_event("error", message=repr(error))
        self.supervisor.record_event("servers_recovered")
        time.sleep(2)

    def find_servers(self, target: str) -> list[Server]:
        site = self.site
        running = [item for item in site.core_nodes + site.edges if item not in self.busy_servers]
        statuses = {server: server.get_status() for server in running}
        actives = [server for server in running if statuses[server].get("role") == "active"]
        # Teams stay away from a group that returns, so the target is a group that has viewers.
        regional = [server for server in actives if server.group not in ("main", "main0")]
        weights = [int(str(statuses[server]["viewer_count"])) + 0.5 for server in regional]
        active = self.generator.choices(regional, weights)[0] if regional else site.edges[0]
        group = [server for server in running if server.group == active.group]
        sealers = [server for server in running if statuses[server].get("is_sealer")]
        if target == "site":
            index = site.core_nodes.index((sealers or site.core_nodes)[0])
            return list(dict.fromkeys([*group, site.core_nodes[index], site.store_members[index]]))
        if target == "store_leader":
            return [member for member in site.store_members if is_etcd_leader(member.process)]
        targets = {"sealer": sealers, "active": [active], "group": group, "viewers": []}
        return {**targets, "store": site.store_members, "core": site.core_nodes}[target]

    def start_fault(self, action: str, servers: list[Server]) -> Callable[[], object]:
        """Start a fault, and return the function that ends it."""
        site = self.site
        if action == "pause":
            processes = [server.process for server in servers] or self.pausable_viewers
            for process in processes:
                self.supervisor.send_signal(process, SIGSTOP)
            return lambda: list(
                map(partial(self.supervisor.send_signal, number=SIGCONT), processes)
            )
        if action in ("cut", "isolate"):
            side, name = [server.host for server in servers], f"cut{next(self.partition_numbers)}"
            hosts = site.list_splitter_hosts() + [member.host for member in site.store_members]
            if action == "isolate":
                hosts += [site.cache_host, site.load_host]
                hosts += itertools.chain(*site.audience_hosts.values())
            site.add_partition(name, side, [host for host in hosts if host not in side])
            return partial(site.remove_partition, name)
        if action == "drain":
            for server in servers:
                server.process.get_json("/api/drain", body=" ")
            return lambda: [server.process.get_json("/api/undrain", " ") for server in servers]
        if action == "add":
            name = f"{self.generator.choice(REGIONS)}-added{len(site.edges)}"
            edge = site.create_splitter(name, name, site.add_host())
            site.add_partition(f"cache_only{len(site.edges)}", [site.cache_only_host], [edge.host])
            site.edges.append(edge)
            site.install_splitter(edge)
            site.start_server(edge)
            return lambda: None
        for server in servers:
            self.supervisor.send_signal(
                server.process, SIGTERM if action == "terminate" else SIGKILL
            )
        return partial(self.restart_servers, action, servers)

    def restart_servers(self, action: str, servers: list[Server]) -> None:
        for server in servers:
            server.process.child.wait(timeout=30)
            directory = self.site.directory / "hosts" / server.name
            if action in ("empty_disk", "old_disk"):
                shutil.rmtree(directory / "spool", ignore_errors=True)
            if action == "old_disk" and (directory / "old_spool").exists():
                shutil.copytree(directory / "old_spool", directory / "spool")
            if action == "restore":
                shutil.rmtree(directory)
                options = (item for item in server.command if item.startswith(RESTORE_OPTIONS))
                run_snapshot_command("restore", str(directory.with_name("store.backup")), *options)
        for server in servers:
            self.site.start_server(server)

    def record_statuses(self) -> None:
        while not self.site.stop_event.wait(3):
            self.supervisor.sample_usage()

    def record_ban_lists(self) -> None:
        """Record the store's ban log whenever a core node lists a different one."""
        previous = None
        for node in itertools.cycle(self.site.core_nodes):
            if self.site.stop_event.wait(0.3):
                return
            response = node.process.get_json("/api/bans?limit=1000")
            if "bans" in response and response["bans"] != previous:
                previous = response["bans"]
                self.supervisor.record_event("ban_list", node.name, bans=previous[::-1])

    def record_blocks(self, node: Server) -> None:
        """Record the digests of each block that the origin of `node` serves, and of its epoch."""
        address, sequences = f"{node.host.address}:{ORIGIN_PORT}", {0: 0}
        while not self.site.stop_event.wait(0.5):
            epoch = int(str(node.get_status().get("epoch") or 0))
            # An origin keeps about 70 blocks, so a stride of 64 finds the current ones.
            first_sequence, body = sequences.get(epoch, 0), None
            for sequence in range(first_sequence, first_sequence + 2048 * bool(epoch), 64):
                while not self.site.stop_event.is_set() and (
                    body := send_request(
                        address, "GET", f"/{self.site.root_key[:32]}/{epoch}/{sequence}.block.bin"
                    )
                ):
                    certificate = body[10 : 10 + int.from_bytes(body[8:10])]
                    digests = [
                        hashlib.sha256(item).hexdigest()[:16] for item in (body, certificate)
                    ]
                    fields = {"epoch": epoch, "sequence": sequence, "digests": digests}
                    self.supervisor.record_event("block", node.name, **fields)
                    sequences[epoch] = sequence = sequence + 1
                if body is None or sequences.get(epoch, 0) != first_sequence:
                    break

    def export_bans(self) -> None:
        site = self.site

        def export_ban(peer_id: str) -> None:
            self.supervisor.record_event("stored_ban", peer_id=peer_id)
            output_option = f"--output={site.directory}/proofs/{peer_id}"
            site.run_command("bans", "proof", peer_id, site.config_option, output_option)

        bans = json.loads(site.run_command("bans", "list", site.config_option, "--json"))
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(export_ban, (ban["peer_id"] for ban in bans)))


def send_request(address: str, method: str, path: str, body: str | None = None) -> bytes | None:
    """Return the body of a response with status 200, b"" for another, or None after an error."""
    try:
        with contextlib.closing(http.client.HTTPConnection(address, timeout=1.5)) as connection:
            connection.request(method, path, body)
            response = connection.getresponse()
            return response.read() if response.status == 200 else b""
    except (OSError, http.client.HTTPException):
        return None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, required=True, help="must not exist")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=300, help="of the faults, in seconds")
    parser.add_argument("--viewers", type=int, default=12, help="in each of two regions")
    parser.add_argument("--load", type=int, default=500, help="the count of load viewers")
    parser.add_argument("--team-capacity", type=int, default=500)
    parser.add_argument("--extra-groups", type=int, default=0, help="of one edge, in no region")
    parser.add_argument("--store-delay-ms", type=int, default=0, help="each way")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS, metavar="FAULT")
    parser.add_argument("--overlap", action="store_true", help="inject two faults at a time")
    parser.add_argument("--ladder", action="store_true", help="encode three renditions with ffmpeg")
    parser.add_argument("--gop-frames", type=int, default=50, help="of the ladder, at 25 a second")
    parser.add_argument("--tickets", action="store_true")
    parser.add_argument("--core-groups", action="store_true", help="one group for each core node")
    arguments = parser.parse_args()
    directory = arguments.output_directory.resolve()
    directory.mkdir(parents=True)
    signal(SIGTERM, default_int_handler)
    options = Options(
        arguments.seed,
        arguments.ladder,
        arguments.tickets,
        arguments.core_groups,
        arguments.team_capacity,
        arguments.extra_groups,
        arguments.store_delay_ms,
        arguments.gop_frames,
    )
    with contextlib.ExitStack() as stack:
        site = Deployment(directory, options, stack)
        site.start_servers()
        if arguments.load:
            site.start_load(arguments.load)
        run = SiteRun(site, arguments.viewers)
        run.run_faults(arguments.faults, arguments.duration, arguments.overlap)
    return report_results(directory, CHECKS)


if __name__ == "__main__":
    sys.exit(main())
