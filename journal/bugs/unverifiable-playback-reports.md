# Viewers' seconds cannot be verified (WRONG-10, WRONG-11)

Listed by a model tester from counting-errored-seconds.md. One part is fixed: members whose pings are overdue no longer count in the offload. The rest is open, and was argued, not attempted.

| Case | Why it stays |
|---|---|
| A viewer that exits in an outage, or reaches no splitter, counts nothing. | No message of it arrives. |
| A viewer that starts before any splitter counts its wait. | Neither it nor a restarted splitter can tell that from an outage at kickoff. |
| A report counts at two processes if its acknowledgements are lost. | The viewer cannot know whether the first counted it. An exact count needs every viewer's sequence number in the same write as the figures: 200,000 entries a second. |
| Hostile viewers claim false seconds and bytes. | Only the viewer sees its playback. Accepting less than twice real time would drop the backlog of honest viewers after an outage. |

Expected failures, in that order: `viewer_that_exits_in_an_outage_has_its_errored_seconds_counted`, `wait_for_a_first_splitter_that_starts_with_its_feed_is_no_outage`, `report_without_an_acknowledgement_counts_at_one_process`, `identity_adds_no_more_errored_seconds_than_have_passed`.
