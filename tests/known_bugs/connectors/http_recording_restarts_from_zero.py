"""I9 (an interrupted Content-Length response is continued by range) and I10 (each frame is relayed once).

Trigger: the input is a 70 MB recording on nginx, which accepts ranges. After 36 MB, nginx is restarted (down 1 s).
Expected: the input continues at the interrupted byte.
Got: it requests the file from byte 0, and viewers watch the recording again from its first frame.
Cause: crates/proofcast-node/src/input/http/transfer.rs, read_resource. The range request is tried once, at once,
and the offset is lost if that attempt fails. Downloader::send_request then starts at byte 0, and OverlapFilter
gives up after 32 MiB. Since the input reads up to 47 MiB ahead, a real match is beyond that from its first seconds.
CONTROL=1: only nginx's worker is killed, so the port stays open and the single range request succeeds.
"""

from harness import *

with Broadcast() as broadcast:
    recording = b"".join(generate_frames(70, 8000))
    (broadcast.directory / "match.ts").write_bytes(recording)
    port = allocate_port()
    config = (
        "log_format ranges '$status $http_range'; access_log access.log ranges;"
        f"server {{ listen 127.0.0.1:{port}; root {broadcast.directory}; limit_rate_after 35m; limit_rate 100k; }}"
    )
    broadcast.start_splitter(input_url=f"http://127.0.0.1:{port}/match.ts")
    viewer = Viewer(broadcast).wait_for_join()
    nginx = broadcast.start_nginx(config, port)
    assert viewer.wait_for_media(), broadcast.read_log()
    time.sleep(8)
    if IS_CONTROL:
        os.kill(int(run_shell(f"ps -o pid= --ppid {nginx.pid}").split()[0]), signal.SIGKILL)
    else:
        nginx.terminate()
        nginx.wait()
        time.sleep(1)
        broadcast.start_nginx(config, port)
    time.sleep(40)
    result, indices = check_output(viewer.data), list_indices(viewer.data)
    print(broadcast.read_log()[-900:], broadcast.read_log("access"))
assert len(viewer.data) > 39e6, len(viewer.data)
jumps = [(earlier, later) for earlier, later in zip(indices, indices[1:]) if later <= earlier]
exit_with_figures(not jumps, f"{result} backward_jumps={jumps[:3]}")
