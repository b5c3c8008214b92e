# Tests that the redesign replaced

A replaced fault test must be as strict as before, by the judgment of someone who did not write the change. This compares every test function, test helper, campaign
and scenario of `bdec686` with the redesign. Ports to a new API, new cases, and expected failures that now pass are left out. No scenario's criterion has changed.
The check ends at `515dd81`. One expected failure has other seeds, `cache_outage_spares_the_viewers_that_do_not_use_the_cache`, and its old seed is kept under `cache_outage_at_most_doubles_the_packets_of_the_viewers`.

## Not as strict when first checked
| Test | Change | Outcome |
|---|---|---|
| `status::heavy_loss_*` | The upper limit on errored seconds grew by a block at each edge of a gap | The old limit is the expected failure `four_gaps_are_reported_to_within_one_second`. |
| `failure_detector`: `silent_majority_only_delays_a_takeover`, `nearby_liars_cause_no_takeover_and_delay_no_needed_one`, `queue_on_the_uplink_causes_no_takeover_and_delays_no_needed_one`; `standby_replaces_a_live_leader_whose_key_is_revoked` | Deleted. `protocol/offers.rs` had liars, but no distance, queue, silent majority or revocation. | Ported. No needless takeover, as before. A needed one is slower: 1.2 s with a silent majority, from 0.75, and 1.7 s behind 300 to 500 ms, from 1.05 to 1.45. |
| `slow_feed_is_replaced_by_another_copy_or_after_a_cut_by_a_takeover` | Its cut cases gained timestamps | It runs with and without. The one case that fails is the expected failure `slow_feed_without_timestamps_is_replaced_after_a_cut`, a regression. |
| `viewers_leave_a_group_that_falls_behind_another_and_none_is_sent_there` | Its replacement lacked the constant lags and two slow feeds, and did not check the lag | Restored, with every byte and the lag checked. |
| `any_team_gets_a_valid_plan` | A relay's weight lost its lower bound | It has one again, in proportion to the uplink. |
| `viewers_are_served_in_full_or_refused_on_a_link_below_the_configured_uplink` | Seed 3 fails since `ec619fa`: a served viewer without UDP plays 17% | That seed is the expected failure `lasting_congestion_of_a_link_with_a_short_queue_spares_the_served_viewers`. Leaving that commit's one new byte out of the sealer's report makes it pass, so it exposes HANG-2. Seeds 8 to 31 pass. This row is by the author of the change. |
| `monitors_spread_viewers_leave_a_dead_group_and_the_end_survives_a_failover` | No longer expects errored seconds in the report | The move of teams has removed them. Only `report/tests.rs` now checks that errored seconds reach a report; no test on real processes does. |

## Weaker, because the behavior has changed on purpose
| Before | Now | What is no longer guaranteed |
|---|---|---|
| `live_record_delays_no_takeover_from_a_splitter_without_its_process_or_its_feed`, `new_standby_without_members_takes_over_only_after_the_discovery_timeout`, `standby_that_reaches_no_viewer_does_not_take_over`, `starting_process_does_not_wait_for_an_expired_splitter_whose_links_it_refuses`, and the partition campaign's limit on activations | `standby_without_members_takes_over_at_a_closed_port_or_after_an_unanswered_offer`, `viewers_move_to_the_side_of_a_cut_that_has_the_feed`, `starting_process_serves_once_it_has_ruled_out_an_active_one`. The campaign's limit applies only with viewers. | A standby that is cut off and has no members becomes active beside a live splitter. The store no longer prevents that. |
| The reproduction `link_failure_before_kickoff`, which still fails | `cut_before_the_first_join_costs_no_viewer_its_splitter_its_session_or_a_chunk` | One activation, for the same reason. The test is as strict on sessions and stricter on output. It lacks the variant with `--no-peers` viewers. The count of activations is an expected failure in `system/partitions.rs`. |
| `token_of_a_former_member_takes_no_slot_from_its_successor_and_expires` | The same | A former member with a valid token can get a team of its own at a second host. |
| `team_skips_a_host_that_is_lost_with_its_group_or_has_no_room` | Its full host has two slots | A host at `max_team_count` now takes a team that fits its vacancies. |
| `takeover_needs_a_certified_later_generation_and_is_never_undone`, `earlier_generation_gets_no_viewer_back_unless_its_successor_is_revoked` | `takeover_needs_a_certificate_and_a_silent_or_consenting_splitter`, `replayed_takeover_opens_no_stream_again`, `welcome_of_an_earlier_epoch_is_answered_with_the_later_one` | Generations have no order. Epochs still have. |
| `check_epochs` in `tests/independent`: each activation has a higher epoch | No lower one | That check no longer implies unique chunk numbers. Only the lab's `reused_chunk_number_count` tests them. |
| `larger_lineage_wins_although_it_is_between_two_rounds_of_pings` | `larger_audience_wins_...` | The merge takes up to 600 ms, from 100. The winner is still chosen without pings. |
| `standby_without_a_feed_is_unhealthy_and_gets_no_handover` | `..._and_gets_the_sessions_after_a_warning` | Another core group may seal for it, so it gets the handover. |
| `other_group_gets_an_uncommitted_ban_at_once_or_when_its_link_opens` | The same on linked groups | A ban follows a healed link within 150 ms, at the next heartbeat. The expulsion of a member in the other group is now in `system/edge_bans.rs`. |
| `ban_commit`'s tests with one core node | The same with a second that is down, and a new test for one | The only core spool of a site confirms a ban. |
| `removal_of_a_host_from_the_config_ends_the_wait_and_another_group_does_not` | Its first half, and `edge_ends_no_wait_of_a_starting_node` | A core node of another group ends the wait. |

## As strict or stricter
| Before | Now |
|---|---|
| `viewers_leave_a_group_without_a_feed_within_the_time_of_a_failover` (an expected failure) | `core_group_without_a_feed_sends_its_viewers_away_once_it_is_cut_off`: 1.5 s, from 4 |
| `cache_viewer_leaves_a_group_that_is_drained_or_has_no_feed` | `cache_viewer_plays_on_when_a_group_is_drained_or_has_no_feed`: no errored second, from up to 13 s |
| `no_viewer_is_redirected_to_a_group_with_another_programme` (an expected failure) | `viewers_of_a_group_with_another_programme_play_that_of_the_sealer` |
| The two tests of a group that is catching up | `group_that_is_catching_up_is_listed_as_such_and_gets_no_redirect` |
| `group_whose_record_stops_changing_stays_listed_and_differs_from_a_store_outage` | `group_that_stops_reporting_stays_listed_and_differs_from_the_loss_of_the_core` |
| `higher_epoch_supersedes_the_active_splitter_only_until_its_certificate_expires` | `shown_epoch_is_exceeded_only_until_its_certificate_expires` |
| The other tests of the splitter's `cluster/tests.rs` and `reachability.rs` | `protocol/offers.rs` and `protocol/election.rs`, which also check every byte at every viewer, and `acceptances.rs` |
| `successor_sends_again_what_was_sealed_while_udp_was_blocked` checked a position | It checks every viewer's output |
| `viewer_returns_from_the_highest_epoch_of_a_revoked_key_and_never_follows_it_again` | The thief first silences the splitter, and the test asserts that the theft succeeds |
| `forgery_in_a_flood_...` | A forgery may be held for its manifest, and must then be proven too |
| `heavy_loss_is_reported_once_across_a_failover_that_follows_an_acknowledgement` lost no pong for 300 ms | For 1 s. 300 ms did not ensure the acknowledgement, and the case without one has its own test. |
| `narrow_transit_link_starves_only_the_region_behind_it` | Both hosts are in one region. It tests the link model. |
| `carrier_nat_enters_at_once_and_stays_in_a_full_group` | Admits all 3,200 without fairness too |
| `start_skips_ban_holder_of_other_group.py` (a known bug) | `starting_group_waits_for_the_ban_on_a_crashed_host_of_another_group` |
| `successor_waits_for_inherited_payloads_although_another_feed_is_ahead` | `successor_with_a_lagging_feed_continues_after_the_newest_block`, on the same feeds |
| `inherited_packets_are_sealed_when_...`, `landmark_gives_the_offset_...`, `last_stripe_ends_with_the_block`, `each_neighbor_gets_a_whole_stripe_before_the_next` | Their code is gone |
| `ladder_is_reported_as_unsupported` | `each_link_class_plays_its_rendition_through_a_failover`. This row is by the author of the change. |

## Bans through edges, on real processes
`system/edge_bans.rs` lets a forger try an edge that has missed its ban: paused, restarted without the core, and after a store outage with a crash of every node and the loss of the edges' spools.
It also has an earlier session of the same identity at a paused edge, which resumes or is lost. None admitted the forger.
Not tried on real processes: a ban that only an edge's spool holds. That needs a link which carries the stream and no records.
