"""M7, M8: the report of a match that nobody watched has the audience and seconds of the previous match.

Promise: a report has the figures of one match, and a group cut off from the store ends the match when it reaches it.
Trigger: a group is cut off from etcd while `match end` and `match start` run. CONTROL=1 omits the outage.
Expected: match 2, which no viewer has joined, has peak_viewer_count 0 and viewer_second_count 0.
Got: match 2 has the whole audience of match 1 as its peak, and their last seconds, which match 1 lacks.
Cause: Recorder::record_status (crates/proofcast-node/src/report/recorder.rs) files all counts under the latest
match_state.number, also while the members of the previous match play out its end.
"""

from harness import *

with Broadcast(splitter_count=1, etcd_count=1) as broadcast:
    proxy, config_path = DelayProxy(broadcast.etcd_members[0].http_port), broadcast.directory / "proxied.toml"
    config_path.write_text(broadcast.config_path.read_text().replace(f":{proxy.target_port}", f":{proxy.port}"))
    broadcast.splitters[0].command[3] = str(config_path)
    start_broadcast(broadcast, 3)
    # The delay exceeds the request timeout of 2 s, so no request succeeds.
    proxy.delay_s = 0 if IS_CONTROL else 3
    for command in ("end", "start"):
        broadcast.run_command("match", command).check_returncode()
    proxy.delay_s = 0
    require_condition(lambda: all(viewer.child.poll() == 0 for viewer in broadcast.viewers), 30, "the viewers' exits")
    time.sleep(2)
    totals = (broadcast.get_report("--match", 2) or {}).get("totals", {})
    figures = {name: totals.get(name) for name in ("peak_viewer_count", "viewer_second_count")}
    exit_with_verdict(not any(figures.values()), f"match 2: {figures}")
