# The quarantine dropped valid proofs

Found by a model tester. A host with its own key restarted while the store was wiped. It wrote back two bans without their proofs:
one of another stream, and one under a key that had since been revoked.

The quarantine held only a ban's key. It kept the proof only if that passed the check for new reports, which rejects both kinds.

Invariant: the quarantine delays a record and drops no part of it. It now holds each proof that it does not accept at once,
which costs up to 2 kB for each such ban in the quarantine file.

Test: `quarantined_ban_keeps_its_time_and_an_unaccepted_proof_across_a_restart`.
