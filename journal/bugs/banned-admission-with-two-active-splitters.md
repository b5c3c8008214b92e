# One banned admission in a run of 54,000 viewers

**Status:** the check had a false premise, which is fixed. That this premise caused the count is an inference, because the run's histories were not kept.

## What was seen

`lab check` counted one banned admission among about 50,000 bans (9a87c31e, `scenarios/full_size.toml`). After a site's loss at 150 s, that team's group grew from 4,470 to 6,900 viewers.

| Second | The group's first splitter | Its standby | Unconfirmed bans on each |
|---|---|---|---|
| 150 | Active | Standby | 5 and 0 |
| 153 to 156 | Active | **Active**, with 117 admissions | 140 to 420 |
| 157 | Active | Standby | 210 |

Both reported epoch 1801472385. At about 350 bans a second, 400 unconfirmed bans mean about 1 s from a ban to its confirmation, against 15 ms before.

## Cause

A swarm's history has no splitter records. It has the peers' welcomes, the confirmations that reporters got, and the store's time of each ban. The store does not name the process that held a ban first.
The check took a ban to bind, before its confirmation, every welcome in the epoch of the ban, because one process served each epoch. Since edges exist, the epoch is the sealer's, and every active splitter passes it on.
So a forger that one splitter had banned, and that the other welcomed before the ban arrived there, was counted.

## What was excluded

| Guess | Finding |
|---|---|
| A welcome that was read late | A welcome is dated by its join, so a late timer only makes the check more lenient. |
| A process admits an identity whose ban it has | `decide_join` checks the bans first, for resumed and deferred joins too, and `host_member` does so for a moved team. |
| The two actives on the first splitter's host | They belong to different groups. |

Not excluded: a welcome after the confirmation. A confirmation waits for disks and not for every edge, so an edge that lags by more than the confirmation takes can admit the forger, and expels it when the ban arrives.
That needs a lag of about 1 s here, and the two processes' ban counts differed by at most 40 bans, or 0.1 s. The check still counts this case.

## The rule

A welcome names its generation, which each process draws when it becomes active. An unconfirmed ban binds the generation of the latest join before the ban, unless another generation has welcomes both before and after the ban.
Members follow a takeover without a join, so that alone was weaker than the former rule. The ban therefore still binds the welcomes of its epoch, if the history has only one generation in that epoch.
Wherever the former premise holds, the check counts all that it did. With two active splitters, the ban binds both from its confirmation. In `sim` and `net`, the hosts record their own bans, and nothing changes.

A second splitter can hold a ban before its first welcome or after its last, and the check then blames the first. That error is on the strict side.

The report's events list every admission after a ban, counted or not, with the identity, the splitter, and the times of the join, the welcome, the ban and the confirmation.

| Former test | Replacement |
|---|---|
| `unconfirmed_ban_binds_the_welcomes_of_its_own_epoch_only` | `unconfirmed_ban_binds_the_welcomes_of_the_process_that_served_alone`, `unconfirmed_ban_binds_a_successor_without_a_welcome_once_its_epoch_has_begun`, `ban_binds_two_active_splitters_from_its_confirmation` |
