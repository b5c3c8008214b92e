# A group without the store ended the viewers of the next match

Found by a model tester (`stale_group_ends_next_match`). A group missed `match end` and `match start`. When its store returned, it ended the viewers that had joined or moved to it in match 2.

## Cause

A splitter gave every member its own match number, however old that was. The invariant: a viewer ends exactly when the match that it plays has ended.

## Fix

1. Groups send each other the match state, over the links that carry bans.
2. A splitter lists a member under the later of its own match and the one in the join.
3. `match end` stores its time. A splitter that has not read the store for 1 s gives a new viewer its wall time. When the viewer later learns that its match had ended before that time, it takes the running match's number and resumes its session.

The first alone passes the script, but not a single group, or one that is cut off from the others too.

Rejected: sending the age of the end, which the viewer compares with its own uptime. It needs no wall clocks, but a monotonic clock stops in a suspend, so a laptop would join next week's match. Also rejected: renumbering at the splitter, which loses the viewer that moves on to another group.

Seed 294 of the schedules then failed. We first blamed the open case below. The viewer was in fact still holding its cache's media, and so had no number to correct. It now discards that media.

## Tests

`cache_viewer_discards_held_media_that_has_the_number_of_an_ended_match`, `group_that_missed_an_end_and_a_start_ends_only_the_viewers_of_the_earlier_match`, `viewer_keeps_its_match_in_a_group_that_missed_the_start`, `every_viewer_ends_with_its_match_under_random_faults`

## Cost

Three appended message variants, and one more read in each poll of the store. The command's clock is compared with the splitter's, but only for viewers that were admitted in an outage. One that began within 2 s of the end may still end: the splitter takes 1 s to notice the outage.
Comparing the clocks for every viewer would close that, but an operator's clock that is behind would then keep viewers running after every ordinary end. `viewer_that_starts_just_after_an_end_and_the_loss_of_the_store_waits` is expected to fail.

## A viewer that was admitted between matches

It exited if its group learned of the end before the next start, because the splitter sent the end's time only while a later match ran. It now always does.
The viewer takes the next match's number, ignores the end and its removal, and is then refused with `NoMatch`. It then discards the seconds that it has counted, so that its wait is no outage.
A `MatchEnd` that was sent before its corrected join can arrive after it, so the preceding `MatchTimes` decides which match that notice ends.

A first version had the splitter spare every member with a later number. A model tester broke it (`viewer_misses_end_after_store_loss`): after the loss of the store and the spools, a playing viewer has such a number, and played the next match. Only a viewer with a corrected number now ignores an end.

Open, from the same tester: repeating `match end` dates the end anew, so such a viewer exits after all (`repeated_match_end_ends_later_viewer`, an expected failure). No fix was attempted.

Resetting the whole viewer was rejected on paper: a new start point could repeat a GOP.

Tests: `viewer_that_a_stale_group_admits_between_matches_plays_the_next`, and the random schedules, which no longer exempt the case. No message was added.

## Open: a member that sleeps through the announcement

Of seeds 0 to 399 of the schedules, 385 fails, and did before these fixes. A member wakes 4.5 s after the end, before its removal. Its team still relays the feed, and it plays a block of that before the lost `MatchEnd` is sent again. It then ends.
No fix was attempted. Blocks do not name their match, so the splitter would have to stop relaying to the team at the end position. `member_that_slept_through_the_announcement_plays_nothing_after_the_end` was expected to fail. Its schedule passes since the redesign of the servers, which did not remove the cause.

## Unfinished attempts

Sending the admission time to members whose match no read of the store had confirmed did not keep a viewer that starts just after an end from exiting.
Storing a repeated `match end` under the previous match number was written, but never tested. Neither is in the product.
