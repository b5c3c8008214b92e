"""Runs one host's part: its servers and their faults, or its teams and their checks."""

import contextlib
import gzip
import http.client
import json
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from inventory import CORE_GROUP, Fault, Port, Region, Splitter, Team, load_inventory, load_scenario
from monitor import fetch_body, fetch_status, take_sample
from preparation import write_cache_config

# The first process of a group to start becomes its active splitter.
STANDBY_DELAY_S = 3

# After the run, the last bans reach the store.
SETTLING_TIME_S = 3

# Saves a swarm a tenth of its CPU, for a seventh more memory.
HUGE_PAGE_SETTING = "MIMALLOC_ALLOW_THP=2"

BAN_LIST_NAME = "ban_list"

# A store host reads 200,000 bans in a few seconds.
BAN_LIST_TIMEOUT_S = 60


class Host:
    def __init__(self, program: Path, site: Path, address: str, start_at: int, output: Path):
        self.program, self.site, self.address = program.resolve(), site.resolve(), address
        self.start_at, self.output = start_at, output.resolve()
        self.inventory = load_inventory(site / "inventory.toml")
        self.scenario = load_scenario(site / "scenario.toml")
        self.region = self.inventory.find_region(address)
        if self.region is None and address != self.inventory.source:
            raise ValueError(f"the inventory does not list {address}")
        self.teams = [team for team in self.inventory.list_teams() if team.host == address]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.faults: list[str] = []
        self.running_splitters: dict[str, Splitter] = {}

    def run(self, interface: str, thread_count: int | None) -> None:
        self.output.mkdir(parents=True)
        try:
            if self.address == self.inventory.source:
                self.start_source()
            if self.region:
                self.start_servers(self.region)
                self.start_audience(self.region, thread_count)
            samples = self.monitor_run(interface)
            if self.address in self.list_surviving_stores():
                self.serve_ban_list()
            if self.teams:
                self.fetch_ban_list()
            self.write_result(samples, {team.name: self.check_team(team) for team in self.teams})
            if "etcd" in self.processes:
                # The other hosts' checks read the store.
                self.end_processes(self.processes.keys() - {"etcd", "file_server"})
                signal.pause()
        finally:
            self.end_processes(set(self.processes))

    def start_process(self, name: str, *command: object) -> None:
        with (self.output / f"{name}.log").open("wb") as log:
            self.processes[name] = subprocess.Popen(
                list(map(str, command)), stdout=log, stderr=log, cwd=self.output
            )

    def end_processes(self, names: set[str]) -> None:
        for name in names:
            self.processes[name].kill()
            self.processes[name].wait()

    def start_source(self) -> None:
        outputs = [f"--output=udp://{each.core}:{Port.FEED}" for each in self.inventory.regions]
        self.start_process(
            "source",
            *(self.program, "lab", "source", self.site / "scenario.toml", *outputs),
            *(f"--start-at={self.start_at}", "--history=source.history"),
        )

    def start_servers(self, region: Region) -> None:
        if self.address == region.store:
            peer_urls = {
                each.name: f"http://{each.store}:{Port.STORE_PEER}"
                for each in self.inventory.regions
            }
            client_url = f"http://{self.address}:{Port.STORE}"
            self.start_process(
                "etcd",
                *("etcd", f"--name={region.name}", "--data-dir=etcd"),
                *(f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}"),
                f"--listen-peer-urls={peer_urls[region.name]}",
                f"--initial-advertise-peer-urls={peer_urls[region.name]}",
                "--initial-cluster=" + ",".join(f"{k}={url}" for k, url in peer_urls.items()),
            )
        for splitter in sorted(region.list_splitters(), key=lambda each: each.index):
            if splitter.host == self.address:
                time.sleep(STANDBY_DELAY_S * splitter.index)
                self.start_splitter(splitter)

    def list_feed_arguments(self) -> list[str]:
        urls = [
            f"udp://{self.address}:{Port.FEED + index}?allow={self.inventory.source}"
            for index, _ in enumerate(self.scenario["stream"].get("rendition_ratios", [1]))
        ]
        if len(urls) == 1:
            return [f"--input={urls[0]}"]
        return [f"--rendition=rendition-{index}={url}" for index, url in enumerate(urls)]

    def start_splitter(self, splitter: Splitter) -> None:
        name = f"splitter{splitter.index}"
        arguments = self.list_feed_arguments() if splitter.group == CORE_GROUP else []
        self.running_splitters[name] = splitter
        self.start_process(
            name,
            *(self.program, "splitter", "--config", self.site / "splitter.toml", *arguments),
            f"--listen={splitter.format_address(Port.SPLITTER)}",
            f"--origin={splitter.format_address(Port.ORIGIN)}",
            f"--admin={splitter.format_address(Port.ADMIN)}",
        )

    def start_audience(self, region: Region, thread_count: int | None) -> None:
        if not self.teams:
            return
        index = region.audience.index(self.address)
        origins = {
            each.name: edges[-1 - index % len(edges)].format_address(Port.ORIGIN)
            for each in self.inventory.regions
            if (edges := each.list_edges())
        }
        config = write_cache_config(
            self.site, self.output, origins.pop(region.name), list(origins.values())
        )
        self.start_process("nginx", "nginx", "-p", self.output, "-c", config, "-e", "stderr")
        for team in self.teams:
            self.start_process(
                team.name,
                *("env", HUGE_PAGE_SETTING),
                *(self.program, "lab", "swarm", self.site / "stream.link"),
                *self.list_team_arguments(team),
                *(f"--group={team.group}", f"--team={team.index}", f"--start-at={self.start_at}"),
                *("--root-key", self.site / "root.key", f"--history={team.name}.history"),
                *([f"--threads={thread_count}"] if thread_count else []),
            )

    def list_team_arguments(self, team: Team) -> list[str]:
        """Gives the team only the faults that reach it, because each one excuses some seconds."""
        faults = ",".join(
            f'{{kind = "splitter_power_loss", at_s = {self.get_fault_second(fault)}}}'
            for fault in team.faults
        )
        return [
            *(str(self.site / "scenario.toml"), f"--config={self.site / 'splitter.toml'}"),
            *(f"--seed={team.seed}", f"--set=faults=[{faults}]"),
        ]

    def get_fault_second(self, fault: Fault) -> int:
        return int(self.scenario["faults"][fault]["at_s"])

    def monitor_run(self, interface: str) -> list[dict[str, Any]]:
        samples = []
        statuses: dict[str, dict[str, Any]] = {}
        for second in range(int(self.scenario["duration_s"]) + SETTLING_TIME_S):
            time.sleep(max(0, self.start_at + second - time.time()))
            for fault in Fault:
                if second == self.get_fault_second(fault):
                    self.stop_servers(fault, self.list_targets(fault, statuses))
            statuses = {
                name: status
                for name, splitter in self.running_splitters.items()
                if (status := fetch_status(splitter.format_address(Port.ADMIN)))
            }
            samples.append(take_sample(interface, statuses))
        return samples

    def list_targets(self, fault: Fault, statuses: dict[str, dict[str, Any]]) -> list[str]:
        match fault:
            case Fault.SEALER:
                return [name for name, status in statuses.items() if status["is_sealer"]]
            case Fault.SPLITTER:
                target = ("active", self.inventory.get_failing_group())
                return [x for x, y in statuses.items() if (y["role"], y["group"]["name"]) == target]
            case Fault.SITE:
                if self.region != self.inventory.get_failing_region():
                    return []
                return [*self.running_splitters, *self.processes.keys() & {"etcd"}]

    def stop_servers(self, fault: Fault, names: list[str]) -> None:
        """As in a power loss, no connection closes."""
        for name in names:
            self.processes[name].send_signal(signal.SIGSTOP)
            self.running_splitters.pop(name, None)
            self.faults.append(fault.name)

    def list_surviving_stores(self) -> list[str]:
        """Returns the store host of this host's region first."""
        failing_region = self.inventory.get_failing_region()
        regions = sorted(self.inventory.regions, key=lambda region: region != self.region)
        return [region.store for region in regions if region != failing_region]

    def serve_ban_list(self) -> None:
        """Reads the ban log once for all teams' checks."""
        directory = self.output / "public"
        directory.mkdir()
        self.start_process(
            "list_bans",
            *(self.program, "lab", "list-bans", "--config", self.site / "splitter.toml"),
            *("--output", directory / BAN_LIST_NAME),
        )
        self.processes["list_bans"].wait()
        self.start_process(
            "file_server",
            *(sys.executable, "-m", "http.server", int(Port.BAN_LIST), "--bind", self.address),
            *("--directory", directory),
        )

    def fetch_ban_list(self) -> None:
        """Without the list after BAN_LIST_TIMEOUT_S, each check reads the store's ban log."""
        deadline = time.monotonic() + BAN_LIST_TIMEOUT_S
        while time.monotonic() < deadline:
            for store in self.list_surviving_stores():
                url = f"http://{store}:{Port.BAN_LIST}/{BAN_LIST_NAME}"
                with contextlib.suppress(OSError, http.client.HTTPException):
                    (self.output / BAN_LIST_NAME).write_bytes(fetch_body(url, BAN_LIST_TIMEOUT_S))
                    return
            time.sleep(1)

    def check_team(self, team: Team) -> dict[str, Any] | None:
        """Returns the team's report, or `None` if its check could not make one."""
        self.processes[team.name].wait()
        report = self.output / f"{team.name}.json"
        self.start_process(
            f"{team.name}.check",
            *(self.program, "lab", "check", *self.list_team_arguments(team)),
            *(f"{team.name}.history", "--report", report),
            *([f"--ban-list={BAN_LIST_NAME}"] if (self.output / BAN_LIST_NAME).exists() else []),
            *(
                f"--fault={index}={self.start_at + self.get_fault_second(fault)}"
                for index, fault in enumerate(team.faults)
            ),
        )
        self.processes[f"{team.name}.check"].wait()
        return json.loads(report.read_text()) if report.exists() else None

    def write_result(self, samples: list[dict[str, Any]], reports: dict[str, Any]) -> None:
        servers = [x for x in self.processes if x.startswith(("splitter", "etcd", "nginx"))]
        result = {
            "address": self.address,
            "faults": self.faults,
            "exited": sorted(name for name in servers if self.processes[name].poll() is not None),
            "samples": samples,
            "reports": reports,
        }
        partial_path = self.output / "result.partial"
        partial_path.write_bytes(gzip.compress(json.dumps(result).encode()))
        partial_path.rename(self.output / "result.json.gz")
