# One viewer behind a broken gateway deposed a splitter that served another

**Found by** the script `gateway_reaches_only_standby`, after the fix for [an unreachable splitter](unreachable-active-splitter.md).

**Cause.** The standby subtracts the members that join it from the active splitter's members. It remembers a join for 6 s, so once
the stuck tab's session had expired, that tab was missing from the member count and was subtracted too. It also counted again as a new viewer.

**Invariant.** Each viewer counts once.

**Fix.** A member's join is keyed by its session, and is dropped with it.

**Test.** `expired_member_counts_once_against_the_active_splitter`.

**Cost.** One lookup for each remembered join when the member count changes.
