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

Three appended message variants, and one more read in each poll of the store. The command's clock is compared with the splitter's, but only for viewers that were admitted in an outage. One that began within 2 s of the end may still end. So does one that was admitted between matches, if its group learns of the end before the next start. That is open: `viewer_that_a_stale_group_admits_between_matches_plays_the_next` is its expected failure.
