#!/usr/bin/env python3
"""WRONG-18: `publish-revocation` does not notice a splitter that uses the key but does not reach the store.

Trigger: the only splitter is paused while the command runs without --force. CONTROL=1 does not pause it.
Expected: the command refuses the key. Got: it publishes the revocation, which stops that splitter when it resumes.
Cause: revoke.rs, ensure_key_is_unused cannot tell such a splitter from one that has crashed.
"""

import sqlite3

from harness import *

with Broadcast(rate_bps=300_000) as broadcast:

    def run_command(arguments):
        return subprocess.run([BINARY, *arguments.split()], cwd=broadcast.directory, capture_output=True, text=True)

    (splitter,) = broadcast.create_splitters([[LOCAL]])
    broadcast.start_splitters()
    run_command("revoke splitter.cert --root-key root.key --output old.revocation").check_returncode()
    (broadcast.directory / "splitter.cert").unlink()
    require_condition(lambda: splitter.get_status().get("is_directory_current"), 10, "the group's record")
    if not IS_CONTROL:
        # The splitter must not be paused inside a transaction.
        connections = [sqlite3.connect(broadcast.directory / name) for name in ("store.sqlite", "store.sqlite.groups")]
        for connection in connections:
            connection.execute("BEGIN EXCLUSIVE")
        splitter.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        for connection in connections:
            connection.close()
    message = run_command(f"publish-revocation old.revocation --config {broadcast.config_path}").stderr
    exit_with_verdict("is in use" in message, f"message={message!r}")
