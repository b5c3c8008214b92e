"""M1, M5, S2: `match start` reports success after a restore, and the splitter's spool then ends that match.

Promise: `match start` needs only the store, and a waiting viewer joins within 5 s of it.
Trigger: between matches, with the stream's splitters stopped, the store is restored from a backup that is one match
old. The operator runs `match start` and then starts the splitter. CONTROL=1 omits the restore.
Expected: a viewer is admitted, or the command fails.
Got: "match 2 has started" with exit status 0, but no viewer is admitted until the command is repeated.
Cause: start_match (crates/proofcast/src/matches.rs) numbers the match from the restored store and, unlike end_match,
asks no group for confirmation. The spool holds "match 2 has ended", which is higher and is written back.
"""

from harness import *

with Broadcast(splitter_count=1) as broadcast:
    (splitter,), backup_path = broadcast.splitters, broadcast.directory / "backup.sqlite"
    broadcast.start_servers()
    broadcast.start_encoder()
    require_condition(lambda: broadcast.run_command("match", "end").returncode == 0, 10, "the end of match 1")
    copy_database(broadcast.store_path, backup_path)
    for command in ("start", "end"):
        broadcast.run_command("match", command).check_returncode()
    stop_process(splitter)
    if not IS_CONTROL:
        copy_database(backup_path, broadcast.store_path)
    result = broadcast.run_command("match", "start")
    broadcast.start_servers()
    admission = broadcast.probe_admission("viewer", timeout_s=7)
    exit_with_verdict(
        result.returncode != 0 or admission == "admitted",
        f"exit_status={result.returncode} output={result.stdout.strip()!r} admission={admission}",
    )
