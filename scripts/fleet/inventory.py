"""The hosts of a run, and the teams and faults of each."""

import ipaddress
import tomllib
from dataclasses import dataclass
from enum import IntEnum
from pathlib import Path
from typing import Any

CORE_GROUP = "core"


class Port(IntEnum):
    STORE = 2379
    STORE_PEER = 2380
    BAN_LIST = 2381
    FEED = 5000
    SPLITTER = 7000
    ORIGIN = 7080
    CACHE = 7180
    ADMIN = 9470


class Fault(IntEnum):
    """The indices of the scenario's faults."""

    SEALER = 0
    SPLITTER = 1
    SITE = 2


@dataclass(frozen=True)
class Splitter:
    """One process. Its index in its group is added to its ports, so that groups can share hosts."""

    group: str
    host: str
    index: int

    def format_address(self, port: Port) -> str:
        # Hosts that share a machine need different loopback addresses.
        host = "127." + self.host.partition(".")[2] if port == Port.ADMIN else self.host
        return f"{host}:{port + self.index}"


@dataclass(frozen=True)
class Region:
    name: str
    core: str
    store: str
    groups: dict[str, list[str]]
    audience: list[str]

    def list_edges(self) -> list[Splitter]:
        return [
            Splitter(group, host, index)
            for group, hosts in self.groups.items()
            for index, host in enumerate(hosts)
        ]

    def list_splitters(self) -> list[Splitter]:
        return [Splitter(CORE_GROUP, self.core, 0), *self.list_edges()]

    def list_hosts(self) -> set[str]:
        return {self.store, *self.audience, *(each.host for each in self.list_splitters())}


@dataclass(frozen=True)
class Team:
    name: str
    group: str
    index: int
    seed: int
    host: str
    faults: list[Fault]


@dataclass(frozen=True)
class Inventory:
    source: str
    teams_per_group: int
    uplink_kbps: int
    first_seed: int
    regions: list[Region]

    def find_region(self, address: str) -> Region | None:
        for region in self.regions:
            if address in region.list_hosts():
                return region
        return None

    def get_failing_group(self) -> str:
        """Returns the group that loses its active splitter."""
        return next(group for region in self.regions if region.audience for group in region.groups)

    def get_failing_region(self) -> Region:
        """Returns the region that loses its servers. Its audience stays."""
        return self.regions[-1]

    def list_teams(self) -> list[Team]:
        teams: list[Team] = []
        for region in self.regions:
            slots = [
                (group, index) for group in region.groups for index in range(self.teams_per_group)
            ]
            for number, (group, index) in enumerate(slots if region.audience else []):
                faults = [Fault.SEALER]
                if group == self.get_failing_group():
                    faults.append(Fault.SPLITTER)
                if region == self.get_failing_region():
                    faults.append(Fault.SITE)
                host = region.audience[number % len(region.audience)]
                seed = self.first_seed + len(teams)
                teams.append(Team(f"{group}.{index}", group, index, seed, host, faults))
        return teams


def load_inventory(path: Path) -> Inventory:
    table = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    try:
        regions = [parse_region(name, **fields) for name, fields in table.pop("regions").items()]
        inventory = Inventory(regions=regions, **table)
    except (KeyError, TypeError) as error:
        raise ValueError(f"{path} has a missing or unknown key: {error}") from error
    if len(regions) < 3:
        raise ValueError(f"{path} has {len(regions)} regions; the store needs 3 to lose one")
    splitters = [(x.host, x.index) for region in regions for x in region.list_splitters()]
    if len(set(splitters)) < len(splitters):
        raise ValueError(f"{path} gives one host two splitter processes of the same index")
    return inventory


def parse_region(
    name: str, core: str, store: str, groups: list[list[str]], audience: list[str]
) -> Region:
    named_groups = {f"{name}{index}": addresses for index, addresses in enumerate(groups)}
    region = Region(name, core, store, named_groups, audience)
    for address in region.list_hosts():
        ipaddress.IPv4Address(address)
    return region


def load_scenario(path: Path) -> dict[str, Any]:
    scenario = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    fault_count = len(scenario.get("faults", []))
    if fault_count != len(Fault):
        raise ValueError(f"{path} has {fault_count} faults, expected {len(Fault)}")
    return scenario
