# A store that hangs delays the exit

Found by a model tester, with a hanging etcd and a standby without a feed. The exit after SIGTERM took 5.5 s, where the manual said 3 s.

**Cause.** Three timeouts follow each other: 3 s for the handover, 2 s for the exit record, and 0.5 s for the report.

**Open**, without an attempt. The exit record can be written only after the handover, and without it the group's next start waits for this host without a limit.
A shorter timeout would cause that on a store that is only slow. The manual now states both times.

**Test.** XF: `tests/known_bugs/groups/hanging_store_delays_exit.py`.
