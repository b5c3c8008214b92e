"""Samples a host's CPU, traffic and splitters once a second."""

import contextlib
import json
import time
import urllib.request
from pathlib import Path
from typing import Any

# The columns of /proc/stat that make up each state.
CPU_COLUMNS = {"user": (0, 1), "kernel": (2, 5, 6), "idle": (3,), "disk": (4,), "stolen": (7,)}

# The columns of /proc/net/dev.
TRAFFIC_COLUMNS = {"bytes_in": 0, "packets_in": 1, "bytes_out": 8, "packets_out": 9}

STATUS_TIMEOUT_S = 0.5


def take_sample(interface: str, statuses: dict[str, dict[str, Any]]) -> dict[str, Any]:
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    lines = Path("/proc/net/dev").read_text().splitlines()
    devices = {name.strip(): rest.split() for name, _, rest in (x.partition(":") for x in lines)}
    sample: dict[str, Any] = {"at": time.time()}
    sample |= {name: sum(ticks[index] for index in row) for name, row in CPU_COLUMNS.items()}
    sample |= {name: int(devices[interface][index]) for name, index in TRAFFIC_COLUMNS.items()}
    sample["splitters"] = {name: select_fields(status) for name, status in statuses.items()}
    return sample


def select_fields(status: dict[str, Any]) -> dict[str, Any]:
    fields = {key: status[key] for key in ("role", "is_sealer", "epoch", "viewer_count")}
    fields["group"] = {
        key: value
        for key, value in (status["group"] | status["group"]["counters"]).items()
        if key.endswith("_count")
    }
    return fields


def fetch_status(address: str) -> dict[str, Any] | None:
    """Returns `None` if the splitter does not answer in time."""
    with contextlib.suppress(OSError):
        body = fetch_body(f"http://{address}/api/status", STATUS_TIMEOUT_S)
        status: dict[str, Any] = json.loads(body)
        return status
    return None


def fetch_body(url: str, timeout_s: float) -> bytes:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, timeout=timeout_s) as response:
        body: bytes = response.read()
        return body
