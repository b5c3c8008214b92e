#!/usr/bin/env python3
"""Measures three core nodes that serve many groups of two edges, on loopback and without viewers.

Run it through scripts/isolate.sh, because it uses fixed ports. It needs etcd and ss.
"""

import argparse
import asyncio
import contextlib
import json
import os
import re
import signal
import socket
import subprocess
import tempfile
import threading
import time
import urllib.request
from pathlib import Path
from typing import Any

CORE_PORTS = [7000, 7001, 7002]
FIRST_EDGE_PORT = 8000
ADMIN_PORT_OFFSET = 10_000
FEED_PORT_OFFSET = -2_000
ETCD_PORT = 2379
PROXY_PORT = 2400
DATAGRAMS_PER_SECOND = 285
SAMPLE_SECONDS = 15


def send_feed() -> None:
    sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    started_at, count = time.monotonic(), 0
    while True:
        counters = ((count * 7 + index) % 16 for index in range(7))
        datagram = b"".join(
            bytes([0x47, 1, 0, 0x10 | counter]) + os.urandom(184) for counter in counters
        )
        for port in CORE_PORTS:
            sender.sendto(datagram, ("127.0.0.1", port + FEED_PORT_OFFSET))
        count += 1
        time.sleep(max(0, started_at + count / DATAGRAMS_PER_SECOND - time.monotonic()))


async def forward_bytes(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_s: float
) -> None:
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 20):
            loop.call_later(delay_s, writer.write, data)
    loop.call_later(delay_s, writer.close)


async def delay_store(round_trip_s: float) -> None:
    async def handle_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        store_reader, store_writer = await asyncio.open_connection("127.0.0.1", ETCD_PORT)
        await asyncio.gather(
            forward_bytes(reader, store_writer, round_trip_s),
            forward_bytes(store_reader, writer, 0),
        )

    await (await asyncio.start_server(handle_client, "127.0.0.1", PROXY_PORT)).serve_forever()


def fetch_status(port: int) -> Any:
    with urllib.request.urlopen(
        f"http://127.0.0.1:{port + ADMIN_PORT_OFFSET}/api/status", timeout=5
    ) as response:
        return json.load(response)


def read_counters(pid: int) -> list[float]:
    """Returns the open links' sent and received segments and sent MB, and the main thread's CPU."""
    sockets = subprocess.run(["ss", "-tinpHO"], capture_output=True, text=True, check=True).stdout
    lines = "\n".join(line for line in sockets.splitlines() if f"pid={pid}," in line)
    sent, received, size = (
        sum(map(int, re.findall(rf" {name}:(\d+)", lines)))
        for name in ["segs_out", "segs_in", "bytes_sent"]
    )
    return [
        sent,
        received,
        size / 1e6,
        int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e7,
    ]


def write_config(binary: str, directory: Path, group_count: int) -> None:
    command = [binary, "init", str(directory), "--store", f"etcd://127.0.0.1:{PROXY_PORT}"]
    subprocess.run(
        command + [f"--splitter=127.0.0.1:{port}" for port in CORE_PORTS],
        check=True,
        capture_output=True,
    )
    ports = range(FIRST_EDGE_PORT, FIRST_EDGE_PORT + 2 * group_count, 2)
    groups = "".join(
        f'edge{port} = ["127.0.0.1:{port}", "127.0.0.1:{port + 1}"]\n' for port in ports
    )
    path = directory / "splitter.toml"
    text = (
        path.read_text()
        .replace("# core_groups", "core_groups")
        .replace("\n[groups]\n", f"\n[groups]\n{groups}")
    )
    path.write_text(text.replace("[limits]", "[limits]\nshard_count = 1"))


def measure_site(
    arguments: argparse.Namespace, directory: Path, stack: contextlib.ExitStack
) -> None:
    def start_process(command: list[str]) -> subprocess.Popen[bytes]:
        process = stack.enter_context(
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        )
        stack.callback(process.kill)
        return process

    write_config(arguments.binary, directory, arguments.groups)
    start_process(["etcd", "--data-dir", str(directory / "etcd")])
    threading.Thread(
        target=asyncio.run, args=[delay_store(arguments.store_ms / 1000)], daemon=True
    ).start()
    threading.Thread(target=send_feed, daemon=True).start()
    time.sleep(2)
    pids = {}
    for port in [*CORE_PORTS, *range(FIRST_EDGE_PORT, FIRST_EDGE_PORT + 2 * arguments.groups)]:
        command = [
            arguments.binary,
            "splitter",
            f"--config={directory}/splitter.toml",
            f"--listen=127.0.0.1:{port}",
        ]
        command.append(f"--admin=127.0.0.1:{port + ADMIN_PORT_OFFSET}")
        command += (
            [f"--input=udp://127.0.0.1:{port + FEED_PORT_OFFSET}"] if port in CORE_PORTS else []
        )
        pids[port] = start_process(command).pid
        time.sleep(0.3 if port in CORE_PORTS else 0.02)
    time.sleep(6)
    core_ports = CORE_PORTS[arguments.lost_cores :]
    for port in CORE_PORTS[: arguments.lost_cores]:
        os.kill(pids[port], signal.SIGSTOP)
        time.sleep(2)
    if arguments.ban_rate:
        addresses = [f"127.0.0.1:{port}" for port in core_ports]
        load = start_process(
            [arguments.ban_load, str(directory), str(arguments.ban_rate), "20", *addresses]
        )
        assert load.stdout and load.stdout.readline()
    first_epoch = fetch_status(core_ports[0])["epoch"]
    samples = {
        port: (time.monotonic(), read_counters(pids[port]))
        for port in [*core_ports, FIRST_EDGE_PORT]
    }
    time.sleep(SAMPLE_SECONDS)
    for port, (sampled_at, first_counters) in samples.items():
        duration, counters, status = (
            time.monotonic() - sampled_at,
            read_counters(pids[port]),
            fetch_status(port),
        )
        rates = [
            (last - first) / duration for first, last in zip(first_counters, counters, strict=True)
        ]
        print(
            "{}: packets/s {:.0f} out, {:.0f} in; {:.1f} MB/s out; main thread {:.0f}%;".format(
                port, *rates
            ),
            f"{status['subscription']['subscriber_count']} subscribers;",
            f"{status['group']['ban_count']} bans, {status['group']['pending_ban_count']} pending;",
            "same epoch" if status["epoch"] == first_epoch else "THE EPOCH HAS CHANGED",
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/debug/proofcast")
    parser.add_argument(
        "--ban-load", default="target/debug/examples/ban_load", help="the built example"
    )
    parser.add_argument("--groups", type=int, default=40)
    parser.add_argument("--ban-rate", type=int, default=0, help="bans a second")
    parser.add_argument("--lost-cores", type=int, default=0, choices=range(3), help="stopped first")
    parser.add_argument("--store-ms", type=float, default=150, help="the round trip to etcd")
    # All processes would otherwise share one disk's syncs.
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory, contextlib.ExitStack() as stack:
        measure_site(parser.parse_args(), Path(directory), stack)


if __name__ == "__main__":
    main()
