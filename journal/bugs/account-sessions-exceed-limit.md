# An account got four sessions in each group

**Found by** a model tester (`account_sessions_exceed_limit`). The account's group was full, so further devices entered another.

**Cause.** The limit relied on the account's hash selecting one group. A full or drained group, or a store outage, breaks that.

**Invariant.** An account has at most four identities in all groups that reach each other.

**Fix.** A group admits the viewer, and asks the others over the links that carry bans. If their answers exceed the limit, it ends the new session,
and refuses the account for as long as further answers say so. It compares identities, so a device that moves counts once.

**Rejected.**
- Counting before the redirect: a viewer can start at the other group.
- Listing accounts in the directory: up to 200,000 entries a second after the loss of a group.
- Waiting for the answers: a dead group would delay every join.

**Test.** `account_has_four_sessions_in_all_groups_and_keeps_them_in_a_move`.

**Cost.** About 43 bytes for each ticketed join and process of another group. A fifth session lasts one round trip between the groups.
Groups that cannot reach each other count alone, because refusing viewers would be worse.
