"""docs/matches.md: peak_viewer_count is the highest mean audience over 10 s. Needs etcd.

There are two groups and 6 viewers. The splitter that has them is paused for about 20 s, and they move to the other.

Expected: peak_viewer_count is 6.
Got: 10 to 12. The resumed splitter credits its stale audience for the whole pause to one interval.
"""

import re
import signal
import time

from harness import HOST, Broadcast, exit_with_verdict, require_condition, wait_for_role

with Broadcast(etcd_count=1) as broadcast:
    main_splitter, east_splitter = broadcast.splitters
    groups = 'main = ["{0}:{1}"]\neast = ["{0}:{2}"]'.format(HOST, *broadcast.listen_ports)
    broadcast.config_path.write_text(re.sub(r"(?m)^main = .*", groups, broadcast.config_path.read_text()))
    broadcast.wait_for_etcd([broadcast.etcd_members[0].start_child()])
    wait_for_role(main_splitter.start_child(), "active")
    broadcast.start_encoder()
    broadcast.start_viewers(6)
    wait_for_role(east_splitter.start_child(), "active")
    time.sleep(6)
    viewer_count = len(broadcast.viewers)
    main_splitter.send_signal(signal.SIGSTOP)
    require_condition(lambda: east_splitter.get_status().get("viewer_count") == viewer_count, 15, "the viewers' move")
    # Resume 5 s into a 10 s interval of the report.
    time.sleep(12 + (5 - time.time() - 12) % 10)
    main_splitter.send_signal(signal.SIGCONT)
    time.sleep(8)
    report = broadcast.get_report()
    peak_viewer_count = report["totals"]["peak_viewer_count"]
    exit_with_verdict(
        peak_viewer_count <= viewer_count + 1,
        f"viewer_count={viewer_count} peak_viewer_count={peak_viewer_count} "
        f"timeline={[entry['peak_viewer_count'] for entry in report['timeline']]}",
    )
