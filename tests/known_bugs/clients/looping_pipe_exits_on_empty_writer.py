"""A named pipe with `?loop` ends the splitter if its first writer closes it without data.

Promise: I2 (a named pipe with `?loop` continues when the source stops).
Trigger: the first writer opens and closes the pipe, as `ffmpeg ... > pipe` does if ffmpeg fails to
    start. CONTROL=1 omits that writer.
Expected: the splitter waits for the next writer, as it does for any later empty writer.
Got: it exits 1 with "the input is empty".
Cause: forward_stream in input/paced.rs returns FormatError::Empty, and forward_pipe propagates it.
"""

from harness import *

with Broadcast() as broadcast:
    path = broadcast.directory / "feed"
    os.mkfifo(path)
    splitter = broadcast.start_splitter(0, f"{path}?loop")
    viewer = Viewer(broadcast).wait_for_join()
    if not IS_CONTROL:
        path.write_bytes(b"")
        time.sleep(1)
    start_thread(path.write_bytes, b"".join(generate_frames(1, 300)))
    exit_with_figures(viewer.wait_for_media(4), f"splitter_exit_status={splitter.poll()}")
