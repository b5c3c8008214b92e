# A starting group admits a forger whose ban is only on another group's crashed host

**Found by** a model tester. One group banned a forger during a store outage and crashed. Another group, which had been stopped, started after the outage and admitted the forger once the reporter had left.

**Cause.** A start considers only the hosts of its own group.

**Open, without an attempt.** Waiting for the crashed hosts of every group would close the gap, but then one dead group would keep every other from starting. The forger is expelled when the holder returns, or when it forges again.

**Fixed later,** when [records began to go through the core](../records-through-the-core.md). The script `start_skips_ban_holder_of_other_group` passed, and became the system test
`records::starting_group_waits_for_the_ban_on_a_crashed_host_of_another_group`.
