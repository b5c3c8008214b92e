"""Backup and restore of a broadcast's store, by the procedure in docs/store.md."""

import shutil
import sqlite3
import subprocess
import tomllib
from contextlib import closing
from pathlib import Path
from signal import SIGKILL

from broadcast import Broadcast
from support import wait_until

# The options that `etcdctl snapshot restore` shares with `etcd`.
RESTORE_OPTIONS = ("--name=", "--data-dir=", "--initial-")


def save_backup(broadcast: Broadcast, path: Path) -> None:
    if members := broadcast.store_members:
        run_snapshot_command("save", str(path), f"--endpoints={members[0].http_address}")
    else:
        copy_database(get_database_path(broadcast), path)


def restore_backup(broadcast: Broadcast, path: Path) -> None:
    members = broadcast.store_members
    if not members:
        copy_database(path, get_database_path(broadcast))
        return
    for member in members:
        broadcast.supervisor.send_signal(member, SIGKILL)
    for index, member in enumerate(members):
        member.child.wait(timeout=30)
        shutil.rmtree(broadcast.directory / f"etcd{index}")
        options = (option for option in member.command if option.startswith(RESTORE_OPTIONS))
        run_snapshot_command("restore", str(path), *options)
    broadcast.restore_servers(members, dict.fromkeys(range(len(members)), SIGKILL))
    wait_until(broadcast.is_store_healthy, "a healthy restored store")


def run_snapshot_command(*arguments: str) -> None:
    subprocess.run(["etcdctl", "snapshot", *arguments], check=True, capture_output=True, timeout=60)


def get_database_path(broadcast: Broadcast) -> Path:
    config_directory = broadcast.directory / "config"
    url: str = tomllib.loads((config_directory / "splitter.toml").read_text())["store"]["url"]
    return (config_directory / url.removeprefix("sqlite://")).resolve(strict=True)


def copy_database(source_path: Path, target_path: Path) -> None:
    with (
        closing(sqlite3.connect(source_path)) as source,
        closing(sqlite3.connect(target_path)) as target,
    ):
        source.backup(target)
