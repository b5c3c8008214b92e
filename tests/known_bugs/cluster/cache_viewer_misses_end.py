"""docs/matches.md: "A standby that takes over completes the end", and each viewer exits 0.

The group is at capacity, so a third viewer plays from the cache. The active splitter crashes 1 s after `match end`.
Usage: cache_viewer_misses_end.py [no_failover]. `no_failover` is the control.

Expected: the cache viewer exits 0, like the admitted ones.
Got: the successor publishes no end position. The viewer gets no end of stream, and later plays the next match.
"""

import sys
import time

from harness import BINARY, Broadcast, exit_with_verdict, has_media, require_condition, start_broadcast, wait_until

with Broadcast(has_cache=True) as broadcast:
    config = broadcast.config_path.read_text()
    broadcast.config_path.write_text(
        config.replace("\n[limits]\n", "\n[limits]\nteam_capacity = 2\nmax_team_count = 1\n")
    )
    start_broadcast(broadcast, 2)
    viewer = broadcast.start_viewer()
    require_condition(lambda: has_media(viewer) and "capacity" in viewer.read_log(), 10, "media from the cache")
    time.sleep(2)
    command = broadcast.create_process("end", [BINARY, "match", "end", "--config", broadcast.config_path]).start_child()
    require_condition(lambda: "has ended" in command.read_log(), 10, "the output of `match end`")
    time.sleep(1)
    if sys.argv[1:] != ["no_failover"]:
        broadcast.splitters[0].kill_child()
    wait_until(lambda: not any(process.is_running() for process in broadcast.viewers), 18)
    exit_codes, read_count = [process.child.poll() for process in broadcast.viewers], len(viewer.reads)
    broadcast.run_command("match", "start")
    plays_next_match = viewer.is_running() and wait_until(lambda: len(viewer.reads) > read_count, 8) is not None
    exit_with_verdict(set(exit_codes) == {0}, f"viewer_exit_codes={exit_codes} plays_next_match={plays_next_match}")
