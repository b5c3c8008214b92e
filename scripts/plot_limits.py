#!/usr/bin/env python3
"""Sweeps the splitter's uplink, a downlink and the peer limit in `sim`, and plots each as SVG.

A run whose report is already in the reports directory is not repeated.
"""

import argparse
import json
import math
import subprocess
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent
STREAM_KBPS = 3000
LINK_CLASS_COUNT = 6
# The index of `rural_dsl` in saturated_splitter.toml.
NARROW_CLASS_INDEX = 4
PANEL_WIDTH, PANEL_HEIGHT = 300, 260
PLOT_LEFT, PLOT_RIGHT, PLOT_TOP, PLOT_BOTTOM = 30, 275, 60, 205
# The play deadline. A later chunk counts as missing, and its latency as infinite.
MAX_LATENCY_MS = 2000

Report = dict[str, Any]


@dataclass(frozen=True)
class Panel:
    title: str
    read_value: Callable[[Report], float]
    minimum: float
    maximum: float
    value_format: str


@dataclass(frozen=True)
class Sweep:
    name: str
    scenario: str
    axis_title: str
    values: Sequence[float]
    list_overrides: Callable[[float], list[str]]
    panels: Sequence[Panel]

    def get_report_path(self, directory: Path, value: float) -> Path:
        return directory / f"{self.name}-{value:g}.json"


def read_class_percent(report: Report, metric: str, is_narrow: bool) -> float:
    """Return the lowest `metric` of the narrow link class, or of the other classes."""
    groups = [item for item in report["diagnostics"]["groups"] if item["name"].startswith("class:")]
    selected = (item for item in groups if (item["name"] == "class:rural_dsl") == is_narrow)
    return 100 * float(min(item[metric] for item in selected))


def create_class_panel(title: str, metric: str, is_narrow: bool) -> Panel:
    return Panel(title, lambda report: read_class_percent(report, metric, is_narrow), 0, 100, ".4g")


def create_metric_panel(title: str, metric: str, maximum: float) -> Panel:
    return Panel(title, lambda report: report["metrics"][metric], 0, maximum, ".0f")


ERROR_FREE = Panel(
    "Error-free seconds, %",
    lambda report: 100 * report["metrics"]["error_free_second_ratio"],
    0,
    100,
    ".4g",
)
LATENCY = create_metric_panel("Latency p99, ms", "delivery_latency_p99_ms", MAX_LATENCY_MS)
SWEEPS = [
    Sweep(
        "splitter-uplink",
        "match_night",
        "Splitter uplink for one team, Mb/s",
        [8, 10, 12, 16, 25, 50, 100],
        lambda mbps: [f"deployment.splitter_uplink_kbps={mbps * 1000:.0f}"],
        [
            ERROR_FREE,
            create_metric_panel("Slowest expulsion, ms", "expulsion_latency_max_ms", 5000),
            create_metric_panel("Failover, ms", "failover_latency_max_ms", 3000),
        ],
    ),
    Sweep(
        "downlink",
        "saturated_splitter",
        "Downlink of a tenth of the viewers / stream",
        [1, 1.25, 1.5, 1.75, 2],
        lambda ratio: [
            f"link_classes.{NARROW_CLASS_INDEX}.downlink_kbps={ratio * STREAM_KBPS:.0f}"
        ],
        [
            create_class_panel("Their error-free seconds, %", "error_free_second_ratio", True),
            create_class_panel("Their chunks on time, %", "on_time_ratio", True),
            create_class_panel(
                "Error-free, worst other class, %", "error_free_second_ratio", False
            ),
        ],
    ),
    Sweep(
        "peer-limit",
        "match_night_bounded",
        "Peer limit of every member",
        [8, 12, 16, 24, 32, 64],
        lambda limit: [
            f"link_classes.{index}.max_peer_count={limit:.0f}" for index in range(LINK_CLASS_COUNT)
        ],
        [
            ERROR_FREE,
            LATENCY,
            Panel("Offload", lambda report: report["metrics"]["offload_ratio"], 0.95, 1, ".3f"),
        ],
    ),
]


def run_scenario(arguments: argparse.Namespace, sweep: Sweep, value: float) -> None:
    path = sweep.get_report_path(arguments.reports, value)
    if path.exists() and path.stat().st_size > 0:
        return
    scenario = REPOSITORY / "scenarios" / f"{sweep.scenario}.toml"
    command = [arguments.binary, "lab", "run", scenario, f"--report={path}"]
    command += [f"--max-duration={arguments.duration}"]
    command += [f"--set={override}" for override in sweep.list_overrides(value)]
    # A failed criterion exits with status 1 too, so only the report shows that the run finished.
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if not path.exists() or path.stat().st_size == 0:
        raise ChildProcessError(f"{command} wrote no report: {result.stderr}")


def render_text(x: float, y: float, text: str, size: int = 11) -> str:
    return f'<text x="{x:.1f}" y="{y:.1f}" font-size="{size}">{text}</text>'


def render_panel(sweep: Sweep, panel: Panel, reports: Sequence[Report]) -> str:
    """Return the SVG elements of `panel`, with a logarithmic horizontal axis."""
    first, last = math.log(sweep.values[0]), math.log(sweep.values[-1])
    elements = [
        render_text(PANEL_WIDTH / 2, 36, panel.title, 13),
        render_text(PANEL_WIDTH / 2, PLOT_BOTTOM + 36, sweep.axis_title),
        f'<path d="M{PLOT_LEFT} {PLOT_BOTTOM}H{PLOT_RIGHT}" stroke="#888"/>',
    ]
    points = []
    for index, (value, report) in enumerate(zip(sweep.values, reports, strict=True)):
        result = panel.read_value(report)
        ratio = min(max((result - panel.minimum) / (panel.maximum - panel.minimum), 0), 1)
        x = PLOT_LEFT + (PLOT_RIGHT - PLOT_LEFT) * (math.log(value) - first) / (last - first)
        y = PLOT_BOTTOM - (PLOT_BOTTOM - PLOT_TOP) * ratio
        points.append(f"{x:.1f},{y:.1f}")
        is_off_scale = result > panel.maximum
        label = f"&gt;{panel.maximum:g}" if is_off_scale else format(result, panel.value_format)
        elements += [
            f'<circle cx="{x:.1f}" cy="{y:.1f}" r="3" fill="#1f6fb2"/>',
            render_text(x, y + (15 if index % 2 and ratio > 0.15 else -7), label, 10),
            render_text(x, PLOT_BOTTOM + 16, f"{value:g}"),
        ]
    elements.append(f'<polyline points="{" ".join(points)}" fill="none" stroke="#1f6fb2"/>')
    return "\n".join(elements)


def render_sweep(sweep: Sweep, reports: Sequence[Report]) -> str:
    width = PANEL_WIDTH * len(sweep.panels)
    panels = (
        f'<g transform="translate({index * PANEL_WIDTH})">\n'
        f"{render_panel(sweep, panel, reports)}\n</g>\n"
        for index, panel in enumerate(sweep.panels)
    )
    return (
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {PANEL_HEIGHT}"'
        ' font-family="sans-serif" text-anchor="middle">\n'
        f'<rect width="{width}" height="{PANEL_HEIGHT}" fill="white"/>\n'
        f"{render_text(width / 2, 14, sweep.scenario)}\n{''.join(panels)}</svg>\n"
    )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the `proofcast` program")
    parser.add_argument("--reports", type=Path, default=REPOSITORY / "target/limits")
    parser.add_argument("--output-directory", type=Path, default=REPOSITORY / "journal/images")
    parser.add_argument("--duration", type=int, default=40, help="seconds of each run")
    parser.add_argument("--jobs", type=int, default=1, help="runs in parallel")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    arguments.reports.mkdir(parents=True, exist_ok=True)
    runs = [(sweep, value) for sweep in SWEEPS for value in sweep.values]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        list(executor.map(lambda run: run_scenario(arguments, *run), runs))
    for sweep in SWEEPS:
        paths = [sweep.get_report_path(arguments.reports, value) for value in sweep.values]
        reports = [json.loads(path.read_text()) for path in paths]
        (arguments.output_directory / f"{sweep.name}.svg").write_text(render_sweep(sweep, reports))


if __name__ == "__main__":
    main()
