#!/usr/bin/env python3
"""D13, B4: an active splitter whose DNS name moves to another host locks out every new viewer until it is stopped.

Trigger: the name of the running active splitter moves to a new host, and a splitter starts there.
CONTROL=1 replaces the running standby in the same way.
Expected: a new viewer plays. Got: both addresses of the link refuse it as `not_active` until the old process is
stopped, while the old active splitter and the standby answer 200 on /healthz.
Cause: a process that has lost its own name stays active (admission/mod.rs only replaces the addresses on
`ServerResolved`). Its members still ping it, so the standby sees no failure, and redirects joins to the name's new
address. The process there has the same index as the active one, so it gets no heartbeat from it and stays `starting`.
"""

from harness import *

ADDRESSES = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]

enter_private_network()
with Broadcast(rate_bps=300_000) as broadcast:
    hosts_path, port = broadcast.directory / "hosts", allocate_port()

    def write_hosts(first_address, second_address):
        """Overwrite the file in place, because it is bind-mounted. Every version has the same length."""
        hosts_path.touch()
        with open(hosts_path, "r+") as hosts_file:
            hosts_file.write(f"127.0.0.1 localhost\n{first_address} first.test\n{second_address} second.test\n")

    active, standby, replacement = broadcast.create_splitters([[LOCAL] * 3])
    group_line = f'group0 = ["first.test:{port}", "second.test:{port}"]'
    broadcast.config_path.write_text(re.sub(r"(?m)^group0 = .*$", group_line, broadcast.config_path.read_text()))
    broadcast.link_path.write_text(broadcast.run_command("link").stdout)
    for splitter, address in zip(broadcast.splitters, ADDRESSES):
        splitter.command[splitter.command.index("--listen") + 1] = f"{address}:{port}"
    write_hosts(ADDRESSES[0], ADDRESSES[1])
    LOCAL.prefix = ["unshare", "--mount", "sh", "-ec", f'mount --bind {hosts_path} /etc/hosts; exec "$@"', "sh"]
    broadcast.splitters.remove(replacement)
    broadcast.start_splitters()
    broadcast.encoder.feeds.append(replacement.feed)
    for _ in range(4):
        broadcast.start_viewer()
    broadcast.wait_for_playback()

    write_hosts(*((ADDRESSES[0], ADDRESSES[2]) if IS_CONTROL else (ADDRESSES[2], ADDRESSES[1])))
    require_condition(
        lambda: all("now resolves" in splitter.read_log() for splitter in (active, standby)), 10, "the new address"
    )
    require_condition(replacement.start_child().get_status, 10, "the replacement's status")
    viewer = broadcast.start_viewer()
    delay_s = wait_until(viewer.output.is_playing, 15)
    health = [splitter.send_request("/healthz")[0] for splitter in (active, standby, replacement)]
    exit_with_verdict(delay_s is not None, f"delay_s={delay_s} healthz={health} log={get_last_log_line(viewer)!r}")
