"""S13, S9, B3: a process that starts during a restore discards valid proofs of other streams and of revoked keys.

Promise: "A process that starts during the restore gets the records from its group, and writes those back too", and a
proof stays checkable in every stream and after a revocation (P2).
Trigger: the hosts have their own keys. One ban was made on an earlier named stream, and one under a key that has since
been replaced and revoked. etcd loses its data, the standby restarts meanwhile, and the active splitter stops before
etcd returns. CONTROL=1 has the same outage, with one stream and no revocation.
Expected: both bans are written back with their proofs.
Got: both are written back without a proof, and `bans proof` fails permanently.
Cause: Quarantine::hold_record (crates/proofcast-splitter/src/durable/quarantine.rs) holds only a ban's key, and keeps
the proof only if TrustPolicy::verify_proof passes. That is the check for new reports, which refuses other streams and
revoked or expired keys.
"""

from harness import *

with Broadcast(etcd_count=1) as broadcast:
    (first, second), (member,) = broadcast.splitters, broadcast.etcd_members
    broadcast.wait_for_etcd([member.start_child()])
    broadcast.start_encoder()
    peer_ids = {}
    for case, stream_name in (("other_stream", "final" if IS_CONTROL else "semifinal"), ("revoked_key", "final")):
        for process in (*broadcast.viewers, first, second):
            process.kill_child()
            process.environment["PROOFCAST_STREAM"] = stream_name
        broadcast.link_path.write_text(broadcast.run_command("link", "--stream", stream_name).stdout)
        broadcast.assign_splitter_key(0, case)
        broadcast.start_servers()
        broadcast.start_viewers(3)
        peer_ids[case], _ = broadcast.ban_forger(f"forger_{case}", timeout_s=20)
        require_condition(lambda: broadcast.verify_proof(peer_ids[case]), 10, f"the stored proof of {case}")
    stop_process(first)
    broadcast.assign_splitter_key(0, "renewed")
    broadcast.start_servers()
    if not IS_CONTROL:
        broadcast.revoke_key("revoked_key")
    time.sleep(1)

    member.kill_child()
    shutil.rmtree(member.data_directory)
    stop_process(first)
    first.start_child()
    time.sleep(3)
    second.kill_child()
    broadcast.wait_for_etcd([member.start_child()])
    require_condition(lambda: set(peer_ids.values()) <= set(broadcast.list_stored_bans() or []), 20, "the write-back")
    wait_until(lambda: all(map(broadcast.verify_proof, peer_ids.values())), 4, 0.5)
    has_proof = {case: broadcast.verify_proof(peer_id) for case, peer_id in peer_ids.items()}
    exit_with_verdict(all(has_proof.values()), f"has_proof={has_proof}")
