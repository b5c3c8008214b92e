# State that no disk holds

Both were found by reading, and stay open.

**LOSS-8.** With the store and every spool lost, no copy of the revocations or the match state exists. The inputs are those of a new site. The operator's revocation files can be published again.
`one_surviving_disk_restores_the_revocations_and_the_match` passes, and `revocations_and_the_match_outlast_the_store_and_every_disk` is expected to fail.

**LOSS-14.** Ban debts limit the rate at which an address prefix earns bans. They are replicated within a group, but a restart of all its processes clears them, and each prefix gets one more burst of about 256 bans.
No ban is lost, and an attacker cannot cause the restart. A fix is possible and was not attempted: it would put viewers' addresses on disk, in a record kind that expires, while all others only grow.
`blocked_address_stays_blocked_after_a_restart_of_the_whole_group` is expected to fail.
