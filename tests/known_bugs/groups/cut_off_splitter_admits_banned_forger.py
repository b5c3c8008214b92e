#!/usr/bin/env python3
"""A core node that is cut off from the other servers admits a forger that another group has banned meanwhile.

Promise: an expelled forger stays banned (README.md, promise 2).
Trigger: a core node reaches neither the other one nor the store, and the other bans a forger. A lock on the
SQLite store stands for the cut from etcd. CONTROL=1 keeps the link between the nodes.
Expected: the node does not admit that identity. Got: it does, and expels it only once the link is back.
Cause: a splitter that reaches neither the core nor the store keeps admitting viewers (docs/store.md#outages).
"""

import sqlite3

from harness import *

enter_private_network()
with Broadcast(rate_bps=300_000) as broadcast:

    def write_link(splitter):
        address = f"{splitter.namespace.address}:{splitter.port}"
        broadcast.link_path.write_text(re.sub(r"//[^/]+", f"//{address}", broadcast.link_path.read_text()))

    first, second = broadcast.create_splitters([[broadcast.create_namespace()], [broadcast.create_namespace()]])
    LOCAL.run_shell("echo 1 > /proc/sys/net/ipv4/ip_forward")
    broadcast.start_splitters()
    wait_for_directory(first, second)
    # A drain selects the group of each join.
    set_draining(second, True, first)
    write_link(first)
    for _ in range(4):
        broadcast.start_viewer()
    broadcast.wait_for_playback()
    set_draining(second, False, first)
    connections = [sqlite3.connect(broadcast.directory / name, 60) for name in ("store.sqlite", "store.sqlite.groups")]
    for connection in connections:
        connection.execute("BEGIN EXCLUSIVE")
    if not IS_CONTROL:
        LOCAL.run_shell("echo 0 > /proc/sys/net/ipv4/ip_forward")
        require_condition(lambda: second.get_status().get("stale_groups"), 30, "the loss of the first group")

    # A forger can land in the group without viewers, where nobody detects it.
    for index in range(20):
        forger = broadcast.start_attacker("forge", f"forger{index}")
        if wait_until(lambda: "is banned" in forger.read_log(), 5) is not None:
            break
        forger.kill_child()
    require_condition(lambda: "is banned" in forger.read_log(), 1, "a forger's ban")
    time.sleep(3)
    write_link(second)
    viewer = broadcast.start_viewer("--identity", broadcast.directory / f"forger{index}.key")
    require_condition(lambda: has_joined(viewer) or "is banned" in viewer.read_log(), 30, "an answer to the join")
    exit_with_verdict(not has_joined(viewer), f"joined_ports={list_joined_ports(viewer)} second_port={second.port}")
