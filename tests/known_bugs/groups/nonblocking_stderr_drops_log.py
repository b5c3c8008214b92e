"""A full stderr pipe with O_NONBLOCK loses every log line, although the log queue is empty.

Promise: docs/monitoring.md#logs: while stderr is blocked, a service queues 16,384 lines.
Trigger: stderr is a pipe with O_NONBLOCK (any process that shares it can set that), and is full for 0.5 s.
CONTROL=1 leaves the same full pipe in blocking mode.
Expected: the startup lines arrive when the reader resumes.
Got: none arrives, and `dropped N log lines` appears only with the next line, whenever that is logged.
Cause: crates/proofcast/src/logging.rs, LogOutput::write treats ErrorKind::WouldBlock as a failed write.
"""

from harness import *

enter_private_network()
with Broadcast() as broadcast:
    (splitter,) = broadcast.create_splitters([[LOCAL]])
    reader, writer = os.pipe2(os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(writer, b"\n" * 4096)
    os.set_blocking(writer, IS_CONTROL)
    splitter.child = subprocess.Popen(splitter.command, stderr=writer, env={**os.environ, **splitter.environment})
    require_condition(splitter.is_healthy, 20, "/healthz")
    time.sleep(0.5)
    log = bytearray()

    def has_startup_line():
        with contextlib.suppress(BlockingIOError):
            log.extend(os.read(reader, 1 << 20))
        return b"listening on" in log

    exit_with_verdict(wait_until(has_startup_line, 3) is not None, f"line_count={len(log.strip().splitlines())}")
