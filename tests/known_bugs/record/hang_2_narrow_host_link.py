"""B4, D15 (known: HANG-2). Needs a private network and tc.

Trigger: each splitter host has one link of 4.5 Mb/s (10 streams) for its feed and all that it sends, while
limits.uplink_kbps has its default. One team of 8 relaying viewers watches, and 9 --no-peers viewers join.
CONTROL=1 sets limits.uplink_kbps to 3,600.
Expected: the relaying viewers keep 99% of the packets within 2 s, and the excess viewers are refused.
Got: the splitter's traffic displaces its own feed, and every viewer loses a large part of the stream.
Cause: crates/proofcast-splitter/src/shard/egress.rs paces only to the configured rate.
"""

from harness import *

LINK_KBPS, STREAM_BPS = 4500, 450_000
enter_private_network()
subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
with Broadcast(limits=dict(uplink_kbps=3600) if IS_CONTROL else {}) as broadcast:
    commands, rules = ["qdisc add dev lo root handle 1: htb"], []
    for class_id, splitter in enumerate(broadcast.splitters, 1):
        commands += [
            f"class add dev lo parent 1: classid 1:{class_id} htb rate {LINK_KBPS}kbit burst 15k cburst 15k quantum 1514",
            f"qdisc add dev lo parent 1:{class_id} bfifo limit 150000",
        ]
        rules += [
            f"udp dport {splitter.input_port} meta priority set 1:{class_id}",
            f"meta skgid {splitter.group_id} meta l4proto {{ tcp, udp }} th sport != {splitter.http_port} "
            f"meta priority set 1:{class_id}",
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)
    broadcast.firewall.add_rules("classes", rules)
    encoder = start_broadcast(broadcast, 8, rate_bps=STREAM_BPS)
    for _ in range(9):
        broadcast.start_viewer(is_checked=False, watch_options=("--no-peers",))
    first_sequence = len(encoder.send_times)
    time.sleep(30)
    sequences = range(first_sequence, len(encoder.send_times))
    time.sleep(3)
    on_time_ratios = [
        round(
            len(
                {
                    entry
                    for read_time, entry in broadcast.list_played_packets(viewer)
                    if isinstance(entry, tuple)
                    and entry[1] in sequences
                    and read_time - encoder.send_times[entry[1]] <= 2
                }
            )
            / len(sequences),
            3,
        )
        for viewer in broadcast.viewers
    ]
    summary = broadcast.summarize_outputs()
    exit_with_verdict(min(on_time_ratios) >= 0.99, f"on_time_ratios={on_time_ratios} {summary}")
