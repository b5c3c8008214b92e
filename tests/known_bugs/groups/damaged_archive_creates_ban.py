#!/usr/bin/env python3
"""P1, S10: one flipped bit in a splitter's archive adds a false ban to a healthy store. New with the archive (2389da2).

Trigger: while the splitter is stopped, one bit of a banned peer ID flips in archive1.sqlite. CONTROL=1 flips none.
Expected: a damaged archive "is filled again from the store" (docs/store.md#the-spool), and `bans list` does not change.
Got: the store permanently gains a ban of a peer ID that never forged, and the log reports that the store has lost records.
Cause: archive.rs, read_bans trusts every row. Unlike a spool line, a row has no checksum, and the write-back does not check its proof.
"""

from harness import *

with Broadcast(rate_bps=300_000) as broadcast:
    (splitter,) = broadcast.create_splitters([[LOCAL]])
    broadcast.start_splitters()
    for _ in range(3):
        broadcast.start_viewer()
    broadcast.wait_for_playback()
    forger = broadcast.start_attacker("forge", "forger")
    require_condition(lambda: not forger.is_running() and broadcast.list_bans(), 15, "the ban")
    time.sleep(1.5)
    expected_bans = broadcast.list_bans()
    peer_id = bytes.fromhex(re.search(r"[0-9a-f]{64}", expected_bans[0])[0])
    splitter.kill_child()
    for path in list(broadcast.directory.rglob("archive1.sqlite")):
        content = path.read_bytes()
        # The peer ID is in several tables and indexes. Each start gets the original file with one of them damaged.
        for match in re.finditer(re.escape(peer_id), content):
            damaged_content = bytearray(content)
            damaged_content[match.start() + 16] ^= not IS_CONTROL
            path.write_bytes(damaged_content)
            require_condition(splitter.start_child().is_healthy, 20, "/healthz after the restart")
            time.sleep(1)
            splitter.kill_child()
    bans = broadcast.list_bans()
    exit_with_verdict(bans == expected_bans, f"bans={bans}")
