# An active splitter whose name has moved locks out new viewers

**Found by** a model tester. The tester followed the runbook's procedure for a new host while the old one was active. Every new viewer was refused until the old process stopped, and the health checks of that process and the standby passed.

**Cause.** The old process keeps its members, so the standby sees no failure, and redirects joins to the name's new address.

**Open, without an attempt.** A process cannot tell a replacement from a change of its own address, and it hands over only when it exits. The runbook now stops the old process first, which avoids the bug and does not fix it.

**Test.** `replaced_active_host_blocks_joins` is expected to fail.
