"""A repeated `match end` makes a viewer exit that started between the matches at a group without the store.

Promise: M5, and docs/matches.md: "Repeating one does no harm", and "The viewers that began more than 2 s after
    the end then play the next match, or wait for it."
Trigger: the group loses the store, and `match end` runs. A viewer starts over 4 s later, and the group admits it.
    The operator repeats `match end`, and the group reaches the store again. CONTROL=1 does not repeat it.
Expected: the viewer waits, and plays the next match.
Got: it exits with "the match has ended".
Cause: `end_match` writes a new dated command each time, and CommandLog keeps only the later one. So
    `find_match_time` returns the time of the repeat, which is after the viewer's start.
"""

from harness import *


def run_match_command(broadcast, command):
    return subprocess.run([BINARY, "match", command, "--config", operator_config], capture_output=True, text=True)


enter_network_namespace()
with Broadcast() as broadcast:
    store_directory, store_link = broadcast.directory / "store", broadcast.directory / "store-link"
    store_directory.mkdir()
    store_link.symlink_to(store_directory)
    config_text, operator_config = broadcast.config.read_text(), broadcast.directory / "operator.toml"
    operator_config.write_text(config_text.replace("sqlite://store.sqlite", "sqlite://store/store.sqlite"))
    broadcast.config.write_text(config_text.replace("sqlite://store.sqlite", "sqlite://store-link/store.sqlite"))
    UdpFeed(broadcast.feed_ports)
    broadcast.start_splitter()
    time.sleep(2)
    store_link.unlink()
    time.sleep(1.5)
    end_time = time.monotonic()
    assert "has ended" in run_match_command(broadcast, "end").stdout
    sleep_until(end_time + 4)
    viewer = Viewer(broadcast).wait_for_join()
    assert viewer.wait_for_media(), viewer.read_log()
    if not IS_CONTROL:
        assert "has ended" in run_match_command(broadcast, "end").stdout
    store_link.symlink_to(store_directory)
    time.sleep(7)
    run_match_command(broadcast, "start").check_returncode()
    plays_next_match = viewer.process.poll() is None and viewer.wait_for_media(7)
    exit_with_figures(plays_next_match, f"exit_status={viewer.process.poll()} plays_next_match={plays_next_match}")
