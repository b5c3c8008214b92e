"""After a second fault within 30 s, a waiting fifth device keeps the session of a playing one.

Promise: docs/monitoring.md: "A device that has played in the last 30 s gets its session back from one that was
    waiting."
Trigger: four devices of an account play, and a fifth waits. The splitter restarts twice. Each time, one playing
    device is paused until the fifth has joined, which makes the order of the joins repeatable. CONTROL=1
    restarts once.
Expected: that device gets its session back each time.
Got: after the second restart it is refused for good, and the fifth device plays.
Cause: the fifth device plays for a moment after the first restart. `Newcomers::record_admission` then takes it
    for a playing one for 30 s, although it has been waiting since it was displaced.
"""

from harness import *

enter_network_namespace()
with Broadcast(has_tickets=True) as broadcast:
    UdpFeed(broadcast.feed_ports)
    splitter = broadcast.start_splitter()
    ticket = create_ticket({"sub": "account", "exp": int(time.time()) + 3600})
    viewers = [Viewer(broadcast, "--ticket", ticket).wait_for_join() for _ in range(4)]
    assert all(viewer.wait_for_media() for viewer in viewers)
    waiting_viewer, results = Viewer(broadcast, "--ticket", ticket), []
    assert wait_until(lambda: "not admitted" in waiting_viewer.read_log(), 10), waiting_viewer.read_log()
    for _ in range(1 if IS_CONTROL else 2):
        viewers[0].process.send_signal(signal.SIGSTOP)
        broadcast.kill_process(splitter)
        splitter = broadcast.start_splitter()
        assert waiting_viewer.wait_for_media(15), waiting_viewer.read_log()
        viewers[0].process.send_signal(signal.SIGCONT)
        time.sleep(2)
        results.append(viewers[0].wait_for_media(8))
        time.sleep(2)
    exit_with_figures(all(results), f"plays_after_each_restart={results}")
