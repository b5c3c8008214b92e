# The documented renewal blocked once the shared certificate had expired

**Found by** a model tester (`renewed_standby_never_replaces_expired`). The renewed standby stayed `starting`, and no viewer could join.

**Cause.** A regression of [restart-during-link-cut.md](restart-during-link-cut.md). The new process refuses links with the expired one,
saw its record change in the store, and waited for it.

**Invariant.** A process waits only for a splitter that viewers can join.

**Fix.** The record has its writer's readiness. A starting process with a valid certificate ignores a record that says `certificate_expired`.

**Rejected.** Accepting the expired splitter's link for a handover. Expiry is what ends a stolen key's access to sessions.

**Test.** `starting_process_does_not_wait_for_an_expired_splitter_whose_links_it_refuses`.

**Cost.** Two splitters are active until the operator stops the expired one, and its viewers then move with a gap.

**Second cause.** The process then became active, but waited for the expired splitter's bans, which it cannot fetch.
After 1.5 s without a snapshot it now asks through the store, as it does a host of another stream, and the host answers once the store has its bans. That also ends the wait across a cut link.
It does not ask after a sign of a lost disk or a restore, because the host may still be writing bans back. The test is `host_of_the_group_without_a_link_is_awaited_until_the_store_has_its_bans`.
