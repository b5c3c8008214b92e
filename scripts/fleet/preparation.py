"""Writes the directory that every host needs: keys, configs, the inventory and the scenario."""

import json
import math
import shutil
import subprocess
from pathlib import Path

from inventory import CORE_GROUP, Inventory, Port, load_inventory, load_scenario

NGINX_CONFIG = Path(__file__).resolve().parents[2] / "deploy/nginx/proofcast.conf"

# A group opens another team, and moves members into it, when its teams are 92% full.
TEAM_FILL_RATIO = 0.88


def prepare_site(program: Path, inventory_path: Path, scenario_path: Path, site: Path) -> None:
    inventory, scenario = load_inventory(inventory_path), load_scenario(scenario_path)
    site.mkdir()
    shutil.copy(inventory_path, site / "inventory.toml")
    shutil.copy(scenario_path, site / "scenario.toml")
    shutil.copy(NGINX_CONFIG, site)
    first_splitter = f"{inventory.regions[0].core}:{Port.SPLITTER}"
    subprocess.run(
        [program, "init", site, "--splitter", first_splitter], check=True, capture_output=True
    )
    config = site / "splitter.toml"
    keys = config.read_text().partition("\n[groups]")[0]
    capacity = math.ceil(scenario["deployment"]["team_capacity"] / TEAM_FILL_RATIO)
    config.write_text(keys + format_deployment(inventory, capacity))
    (site / "stream.link").write_bytes(
        subprocess.check_output([program, "link", "--config", config])
    )


def format_deployment(inventory: Inventory, team_capacity: int) -> str:
    groups: dict[str, list[str]] = {}
    lines = [
        "",
        f'cdn_url = "http://127.0.0.1:{Port.CACHE}"',
        f'core_groups = ["{CORE_GROUP}"]',
        "[store]",
        f'url = "etcd://{",".join(f"{each.store}:{Port.STORE}" for each in inventory.regions)}"',
        "[limits]",
        "prefix_fairness = false",
        f"uplink_kbps = {inventory.uplink_kbps}",
        f"team_capacity = {team_capacity}",
        f"min_team_count = {inventory.teams_per_group}",
    ]
    for region in inventory.regions:
        for splitter in region.list_splitters():
            groups.setdefault(splitter.group, []).append(splitter.format_address(Port.SPLITTER))
        lines += [
            f"[regions.{json.dumps(region.name)}]",
            f"groups = {json.dumps(list(region.groups))}",
            f"networks = {json.dumps(sorted({f'{address}/32' for address in region.audience}))}",
        ]
    lines.append("[groups]")
    lines += [f"{json.dumps(name)} = {json.dumps(addresses)}" for name, addresses in groups.items()]
    return "\n".join(lines) + "\n"


def write_cache_config(site: Path, directory: Path, origin: str, backups: list[str]) -> Path:
    """Completes the shipped nginx config in `directory`, and returns the main file."""
    shutil.copy(site / NGINX_CONFIG.name, directory)
    (directory / "proofcast").mkdir()
    origins = [f"server {origin};"]
    origins += [f"server {address} backup;" for address in backups]
    temporary_paths = "".join(
        f"{kind}_temp_path {kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    files = {
        "proofcast/origins.conf": "\n".join(origins),
        "proofcast/listen.conf": f"listen 127.0.0.1:{Port.CACHE} backlog=4096;",
        "proofcast/storage.conf": "proxy_cache_path bodies keys_zone=proofcast_bodies:4m"
        " inactive=20s max_size=256m use_temp_path=off;",
        "nginx.conf": "daemon off; master_process off; pid nginx.pid; user root;"
        " events { worker_connections 16384; }"
        f" http {{ sendfile on; {temporary_paths} include {NGINX_CONFIG.name}; }}",
    }
    for name, text in files.items():
        (directory / name).write_text(text + "\n")
    return directory / "nginx.conf"
