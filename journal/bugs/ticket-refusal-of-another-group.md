# Another group's ticket refusal ended a live session

Found by a model tester. With two groups, a viewer's own outage of 3.4 to 5 s made it exit with "the ticket has expired", although its group still held its session.

## Cause

After 3 s the search reaches other groups. They need a valid ticket, and their refusal was permanent. A drain had the same effect.

## Fix

For the 30 s for which its own group may hold the session, the viewer passes over another group's ticket refusal and continues its round.

## Tests

`ticket_refusal_of_another_group_does_not_end_a_session`

## Cost

A viewer with an expired ticket whose group is gone exits 30 s later. Such a viewer stays in a drained group, so that group's `viewer_count` need not reach 0.
