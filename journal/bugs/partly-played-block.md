# A partly played block expired early

Found with `lab faults` seed 10, after other changes had shifted its timing. After two takeovers within 1 s, a viewer missed 3 chunks.
Seeds 485 and 1054 had each missed 2 on commit 06eeb09, and no longer did on 5cc6ed7; their cause is unknown.

**Cause.** A successor cuts its blocks at other positions. The viewer skipped one at the deadline of its first byte, which it had played,
although the bytes that it lacked had about 250 ms left.

**Fix.** The deadline of such a block counts from the seal of the last played block, which adds at most one block's span.

**Test.** Seed 10 of `random_fault_schedules_pass`.
