"""I2 (stdin ends only when its source does) and V14 (a stalled player delays neither other outputs nor relaying).

Trigger: the pipe on the splitter's stdin, and the one on the stdout of `watch --output -`, have O_NONBLOCK set, as
when an event-loop parent or sibling shares them. The encoder and the player are merely not ready for a moment.
Expected: both processes wait.
Got: both exit 1 with "Resource temporarily unavailable".
Cause: crates/proofcast-node/src/input/paced.rs, forward_stream, and output/writer.rs, write_stdout, treat
ErrorKind::WouldBlock as fatal.
CONTROL=1: the pipes are blocking.
"""

from harness import *

with Broadcast() as broadcast:
    read_end, write_end = os.pipe()
    os.set_blocking(read_end, IS_CONTROL)
    os.write(write_end, next(generate_frames(1)))
    splitter = broadcast.start_splitter(0, "-", expects_start=False, stdin=read_end)
    wait_until(lambda: splitter.poll() is not None, 6)
    splitter_status = splitter.poll()
with Broadcast() as broadcast:
    broadcast.start_splitter()
    UdpFeed(broadcast.feed_ports)
    read_end, write_end = os.pipe()
    os.set_blocking(write_end, IS_CONTROL)
    command = [BINARY, "watch", broadcast.link, "--output", "-", "--http", f"127.0.0.1:{allocate_port()}"]
    viewer = broadcast.start_process("viewer", command, stdout=write_end)
    wait_until(lambda: viewer.poll() is not None, 6)
    viewer_status = viewer.poll()
exit_with_figures(
    splitter_status is None and viewer_status is None, f"splitter_exit={splitter_status} viewer_exit={viewer_status}"
)
