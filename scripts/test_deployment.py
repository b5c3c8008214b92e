"""Runs the commands of docs/deployment.md, each on the hosts that its first line names.

A host is a set of network, mount and PID namespaces. The assertions wait for a state and bound no
delay, so they hold on a busy machine too.
"""

import json
import os
import re
import shutil
import subprocess
import tempfile
import time
import unittest
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[1]
BINARY = Path(os.environ.get("PROOFCAST_BINARY", REPOSITORY / "target/debug/proofcast")).resolve()
TIMEOUT_S = 120

# The public address of each host, and any private one.
ADDRESSES = {
    "offline": [],
    "encoder": ["192.0.2.10", "10.0.0.10"],
    "core1": ["192.0.2.1", "10.0.0.1"],
    "core2": ["192.0.2.2", "10.0.0.2"],
    "core3": ["192.0.2.3", "10.0.0.3"],
    "eu1": ["192.0.2.11"],
    "eu2": ["192.0.2.12"],
    "us1": ["192.0.2.21"],
    "us2": ["192.0.2.22"],
    "cdn": ["192.0.2.20", "10.0.0.20"],
    "laptop": ["198.51.100.1"],
    "phone": ["203.0.113.1"],
}
CORE_HOSTS = ["core1", "core2", "core3"]
EDGE_HOSTS = ["eu1", "eu2", "us1", "us2"]

# Gives a host its own /etc, and empty directories for etcd and nginx.
MOUNT_DIRECTORIES = """
mkdir system && mount -t tmpfs tmpfs system && cp -a /etc system && mount --bind system/etc /etc
for directory in /run /var/lib /var/log; do mount -t tmpfs tmpfs $directory; done
mkdir /var/lib/nginx /var/log/nginx
cp --remove-destination ../hosts /etc/hosts
ip link set lo up
"""

# nginx starts a worker with 65,536 connections on each core that is online.
PREPARE_CACHE = """
echo 0-1 > system/online && mount --bind system/online /sys/devices/system/cpu/online
mkdir -p /etc/ssl/private
openssl req -x509 -newkey ed25519 -nodes -subj /CN=cdn.example.com \
  -addext subjectAltName=DNS:cdn.example.com -addext basicConstraints=critical,CA:FALSE \
  -keyout /etc/ssl/private/cdn.example.com.key -out ../roots.pem
cp ../roots.pem /etc/ssl/certs/cdn.example.com.pem
"""

# A low frame rate keeps the three encoders cheap.
CREATE_MATCH = """
ffmpeg -v error -f lavfi -i testsrc2=size=160x90:rate=5 -f lavfi -i sine=sample_rate=16000 \
  -map 0 -map 1 -map 1 -metadata:s:a:0 language=eng -metadata:s:a:1 language=deu \
  -t 600 -c:v libx264 -preset ultrafast -c:a mp2 -b:a 32k match.ts
"""


def wait_until(description: str, predicate: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not predicate():
        if time.monotonic() > deadline:
            raise AssertionError(f"{TIMEOUT_S} s passed before {description}")
        time.sleep(0.5)


class Host:
    """Namespaces whose processes all end with the stdin of their first process."""

    def __init__(self, directory: Path, stack: ExitStack) -> None:
        self.directory = directory
        directory.mkdir()
        for name in ("crates", "deploy", "include"):
            (directory / name).symlink_to(REPOSITORY / name)
        self.log = stack.enter_context((directory / "log").open("a"))
        namespaces = ["--net", "--mount", "--pid", "--fork"]
        script = f"{MOUNT_DIRECTORIES}\necho ready; exec cat"
        self.holder = stack.enter_context(
            subprocess.Popen(
                ["unshare", *namespaces, "sh", "-ec", script],
                cwd=directory,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            )
        )
        assert self.holder.stdout and self.holder.stdout.readline() == b"ready\n"

    def create_command(self, script: str) -> list[str]:
        name, namespaces = self.directory.name, f"/proc/{self.holder.pid}/ns"
        return [
            "nsenter",
            f"--net={namespaces}/net",
            f"--mount={namespaces}/mnt",
            f"--pid={namespaces}/pid_for_children",
            "env",
            "--ignore-environment",
            f"--chdir={self.directory}",
            f"PATH={self.directory.parent}:/usr/sbin:/usr/bin",
            f"SSL_CERT_FILE={self.directory.parent}/roots.pem",
            f"HOST={name}",
            f"PRIVATE={''.join(ADDRESSES.get(name, [])[1:])}",
            *("bash", "-ec", script),
        ]

    def run_script(self, script: str) -> None:
        command = self.create_command(script)
        subprocess.run(command, stdout=self.log, stderr=self.log, timeout=TIMEOUT_S, check=True)

    def read_output(self, script: str) -> str:
        """Returns the stdout of `script`, or "" if it fails."""
        command = self.create_command(script)
        result = subprocess.run(
            command, stdout=subprocess.PIPE, stderr=self.log, text=True, check=False
        )
        return "" if result.returncode else result.stdout

    def fetch_json(self, url: str) -> dict[str, Any]:
        """Returns an empty object if the request fails."""
        return dict(json.loads(self.read_output(f"curl -sf --max-time 10 {url}") or "{}"))


@unittest.skipUnless(os.geteuid() == 0, "namespaces need root")
class DeploymentTest(unittest.TestCase):
    def setUp(self) -> None:
        page = (REPOSITORY / "docs/deployment.md").read_text()
        self.blocks = re.findall(r"^```sh\n# On (.*?)\n(.*?)^```", page, re.DOTALL | re.MULTILINE)
        self.stack = self.enterContext(ExitStack())
        self.directory = Path(self.stack.enter_context(tempfile.TemporaryDirectory()))
        (self.directory / "proofcast").symlink_to(BINARY)
        names = [f"{own[0]} {name}.example.com\n" for name, own in ADDRESSES.items() if own]
        (self.directory / "hosts").write_text("127.0.0.1 localhost\n" + "".join(names))
        switch = Host(self.directory / "switch", self.stack)
        switch.run_script("for index in 0 1; do ip link add br$index up type bridge; done")
        self.hosts = {name: Host(self.directory / name, self.stack) for name in ADDRESSES}
        for name, host in self.hosts.items():
            for index, address in enumerate(ADDRESSES[name]):
                port = f"{name}-{index}"
                subprocess.run(
                    f"ip link add {port} netns {switch.holder.pid} type veth"
                    f" peer name eth{index} netns {host.holder.pid}".split(),
                    check=True,
                )
                switch.run_script(f"ip link set {port} master br{index} up")
                host.run_script(f"ip address add {address}/24 dev eth{index}")
                host.run_script(f"ip link set eth{index} up")
            if ADDRESSES[name]:
                host.run_script("ip route add default dev eth0")

    def test_documented_commands_reach_hls_players_in_both_regions(self) -> None:
        try:
            self.start_servers()
            self.watch_match()
        except BaseException:
            for name, host in self.hosts.items():
                lines = (host.directory / "log").read_text(errors="replace").splitlines()
                print(f"--- {name}", *lines[-25:], sep="\n")
            raise
        self.assertEqual(self.blocks, [])

    def start_servers(self) -> None:
        self.run_block(["offline"])
        for name in [*CORE_HOSTS, *EDGE_HOSTS, "encoder"]:
            group = name.rstrip("123")
            self.hosts[name].run_script(f"cp -r ../offline/site/{group} /etc/proofcast")
        self.hosts["cdn"].run_script(PREPARE_CACHE)
        self.hosts["encoder"].run_script(CREATE_MATCH)
        for names in (CORE_HOSTS, EDGE_HOSTS, ["cdn"], ["encoder"]):
            self.run_block(names)
        for name in CORE_HOSTS + EDGE_HOSTS:
            self.wait_for_ladder(name)

    def watch_match(self) -> None:
        self.run_block(["offline"])
        laptop, phone = self.hosts["laptop"], self.hosts["phone"]
        for host in (laptop, phone):
            for name in ("stream.link", "ticket.jwt"):
                shutil.copy(self.directory / "offline/site" / name, host.directory)
        self.run_block(["laptop"])
        (phone.directory / "target").mkdir()
        (phone.directory / "target/release").symlink_to(BINARY.parent / "deps")
        example = subprocess.Popen(
            phone.create_command(self.take_block(["phone"])),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=phone.log,
            text=True,
        )
        self.stack.enter_context(example)
        assert example.stdout
        self.assert_playback(laptop, "http://127.0.0.1:8470/live.m3u8", "europe")
        self.assert_playback(phone, example.stdout.readline().strip(), "america")

        laptop.run_script(
            "proofcast watch stream.link --ticket-file ticket.jwt --no-peers --http 127.0.0.1:81 &"
        )
        wait_until(
            "a viewer fetched from the cache",
            lambda: laptop.fetch_json("http://127.0.0.1:81/api/status").get("fetched_chunk_count"),
        )

        # `match end` has a timeout, and may be repeated.
        script = self.take_block(["core1"])
        wait_until("the match ended", lambda: self.hosts["core1"].read_output(f"{script}echo done"))
        report = json.loads((self.directory / "core1/report.json").read_text())
        self.assertTrue(report["has_ended"])

    def take_block(self, expected_names: list[str]) -> str:
        names, script = self.blocks.pop(0)
        self.assertEqual(names.split(", "), expected_names)
        return str(script)

    def run_block(self, names: list[str]) -> None:
        script = self.take_block(names)
        for name in names:
            self.hosts[name].run_script(script)

    def wait_for_ladder(self, name: str) -> None:
        def has_ladder() -> bool:
            status = self.hosts[name].fetch_json("http://127.0.0.1:9470/api/status")
            bitrates = [entry["bitrate_kbps"] for entry in status.get("renditions", [])]
            return len(bitrates) == 3 and all(bitrates) and status["is_ready"]

        wait_until(f"{name} was ready with three renditions", has_ladder)

    def assert_playback(self, host: Host, url: str, expected_region: str) -> None:
        self.assertTrue(url.endswith("/live.m3u8"), url)
        status_url = url.replace("live.m3u8", "api/status")

        def has_decoded_all_tracks() -> bool:
            script = f"timeout 30 ffmpeg -nostdin -v error -i {url} -map 0 -t 2 -f framecrc -"
            return len(set(re.findall(r"^(\d+),", host.read_output(script), re.MULTILINE))) == 3

        wait_until(f"{url} played a video and two audio tracks", has_decoded_all_tracks)
        wait_until(
            f"the viewer was in {expected_region}",
            lambda: host.fetch_json(status_url).get("region") == expected_region,
        )
