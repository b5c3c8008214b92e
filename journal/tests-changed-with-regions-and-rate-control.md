# Tests that changed with regions and rate control

A wrong test may be replaced only by one that is as strict. This page judges every change to an existing test, scenario, checker or expected failure from `434058d` to `198abe31`.
Ports to a new API and added assertions are left out. No existing scenario file or campaign limit has changed.

The judgments are model-labelled, from the diffs, in a review that was separate from the changes.
Figures marked "rerun" are single `lab run` results of the old test's exact case, on builds of `434058d` and `96a0dee5`. No test suite was run for this page.

## Weaker
| Test | Change | How it is weaker |
|---|---|---|
| `every_viewer_gets_the_stream_with_400_ms_of_link_delay` | Replaced by `viewers_get_nearly_all_of_the_stream_with_400_ms_of_link_delay` | It passed, and was replaced when it failed. The worst viewer's limit fell from 99% on seed 1 to a mean of 96% over eight seeds. Rerun: 99.15% before and 93.4% after, where the scenario's verdict is now a failure. By [its author's count](mesh-changes-to-stripes.md#tests-replaced), the old limit held on 7 of 14 seeds before and on 4 after. |
| `fast_class_outage_passes`, an expected failure | Replaced by `outage_of_the_fast_classes_costs_the_others_few_chunks` | It required the scenario's verdict: 99% for each link class and for the victims, and promises 1, 2, 3 and 5. The replacement requires only a mean of 99.4% over all viewers, which `434058d` also met. The bug is still open, and no expected failure shows it. Rerun: the old case fails before and passes after. |
| `cache_outage_spares_the_viewers_that_do_not_use_the_cache` | Now an expected failure, on four run seeds of schedule 3118. `cache_outage_costs_..._few_seconds` is the normal test. | It passed, and required the verdict of schedules 3046 and 3118. The replacement accepts means of 97.3% and 92.9% error-free seconds over 12 run seeds, and one other failed criterion. By its author's count, `434058d` also failed on most other run seeds, and has those means. |
| `empty_host_that_starts_first_admits_no_banned_forger` | It checks the promises instead of the verdict. A new test runs schedule 567 on 40 run seeds. | That schedule's limit on stalls was required, and may now fail on 8 of 40. By its author's count it fails on 9% of run seeds before and 11% after, so the bound accepts twice the rate. |
| `every_viewer_keeps_playing_during_team_selection` | 23 seeds, from 5 | One seed, which can be one of the old five, may now have a viewer at 98% instead of 99%. The 18 further seeds make it stricter otherwise. |
| `documented_ladder_plays_each_rendition_and_survives_a_stopped_feed` | It waits for each viewer to rise to its limit, and repeats `ffprobe` until it succeeds | The wait follows a change on purpose: a viewer starts low. The repetition also accepts an `ffprobe` that fails or lacks a language, which one attempt did not. |
| The checker's `trace_progress`, for `failover_latency_max_ms` | A chunk that a departed viewer missed counts as reached when that viewer verifies a chunk in another team | Slightly. It corrects a team that had emptied, but also applies to one whose other members still wait. Only chunks that were due before the departure are affected. |
| `refusal_stays_one_at_both_limits_of_its_time` | Replaced by `longest_reply_fits_the_size_of_a_request_and_a_short_request_is_ignored` | Slightly. The limit on amplification is as strict. A retry time of zero or beyond the maximum, and a truncated reply, are no longer cases. |
| `probe_precedes_the_first_connection_until_its_reply_or_its_timeout` | Replaced by `..._until_its_verdict_or_its_timeout`, with the same times and a redirect | It checked that a reply with a wrong nonce is ignored. That check has moved to `join_prober.rs`, and no test covers it. |
| `freed_pages_between_live_allocations_are_released` | Moved to `runtime/allocator.rs`, and allocates while it waits | Slightly, on purpose. Sizes and limits are equal, but an idle process no longer has to release its pages. The soak test has not run with [mimalloc](allocator.md). |

## As strict, with a reservation
| Test | Change | Reservation |
|---|---|---|
| `congested_link_between_core_groups_rarely_changes_the_epoch` | Its link fell from 8,000 to 3,000 kb/s in `68920847`, where it remained an expected failure. It is now a normal test. | The workload changed, and no journal entry says so. Rerun, against the limit of 6 epochs: 29 before and 2 after at 8,000 kb/s; 6 before and 3 after at 3,000. So the old case passes too, but the new one does not catch the bug of `434058d`. |
| `forger_is_expelled_within_5_s_while_servers_and_the_store_fail_in_turn` | A normal test, with the same seed and limits | The lab's forger changed, not the product: it now signs under its turn's epoch. An invalid signature proves nothing, so that is right. |
| `lasting_congestion_of_a_link_with_a_short_queue_spares_the_served_viewers` | A normal test, with the same seed and limits | Its outcome depends on timing, so the pass shows no fix. |
| `check_reports_across_a_failover` in `protocol/status.rs` | The failover waits until the pings are answered. The normal test runs at four times instead of one. | The fault's timing changed. It matches that test's name, and the failover without an acknowledgement remains an expected failure. |
| The join in `web/test/gateway-client.js` | 32 zero bytes follow its fields, from 7 | No assertion changed. It no longer notices a new field of the join. |

## As strict or stricter
| Test | Change |
|---|---|
| `viewers_resume_within_800_ms_from_distant_splitters` | Still an expected failure, now of ten seeds, with the same limit. The new `election_lets_viewers_resume_...` needs only one of the ten to pass, so it shows little. |
| `takeover_among_other_server_faults_misses_no_chunk` | A normal test, with its seed and five more |
| `viewers_resume_within_800_ms_from_two_failures`, `flushed_stall_leaves_every_viewer_99_percent`, `newcomers_start_within_1500_ms_when_a_bounded_team_fills_in_3_s`, `successor_with_a_lagging_feed_repeats_nothing_after_a_confirmed_position`, `thief_that_has_seen_an_unbound_ticket_gets_no_account_banned`, `cut_between_splitters_causes_no_takeover_with_a_lagging_feed`, `limits/short_splitter_uplink.toml` | No longer expected failures, with the same seeds and limits |
| The tests of bans at edges | An edge shows a pass instead of a ticket. The thief also tries the victim's ticket and two passes. |
| The ladder test's relay | A receive buffer of 4 MiB removes a loss in the test's own socket, which was not one of its faults. |
| The demo's output check | It accepts a packet of any rendition, and counts a switch as a discontinuity. With one feed it is unchanged. |
| The expulsion queue's delay; the default shard count | The same 600 ms from a shared function; 32 shards on 64 cores, from 16, on purpose |
| HLS part URLs | They name the segment. The client now also checks that a part arrives in the segment and period of its hint. |
| `dashboard_alerts_on_the_faults_of_every_group` | One alert names both groups. The text is still compared exactly. |
| The stall model in `web/test/delay-controller.test.js` | A held playhead also counts as a stall. The limits are unchanged. |

## The unchecked rows of [the redesign's list](tests-replaced-by-the-redesign.md)
That check ended at `515dd81`. These are the rows by their authors, and the changes from there to `434058d`.

| Test | Judgment |
|---|---|
| `viewers_are_served_in_full_or_refused_on_a_link_below_the_configured_uplink` | Weaker while seed 3 was an expected failure. All eight seeds are required again. |
| `ladder_is_reported_as_unsupported` | Stricter. It checked that the lab ignored a ladder. Its replacement requires the full bitrate, and no missed chunk in a failover. |
| `regression_schedules_pass_with_fast_expulsions` | **Weaker, and not listed there.** The limit of 1 s for seed 15 became the expected failure `unconfirmed_expulsion_reaches_every_member_within_1_s`, which it still is. The seed's verdict is still required. |
| `fast_class_outage_passes`, `limits/short_splitter_uplink.toml` | **Weaker, and not listed there:** both became expected failures. The second is required again, and the first is above. |

## Seeded tests at their limits
Changes of a few bytes in a message have flipped over a dozen seeded tests, in both directions. Their authors counted failures on other run seeds, before and after:
10 and 8 of 20 for overload seed 3046, 2 and 2 of 20 for schedule 381, 3 and 4 of 20 for schedule 18, and 28 and 31 of 42 for the scaled `saturated_splitter`. A pass of such a test does not show that its bug is fixed.

## After this check
These changes were not checked a second time.

- `fast_class_outage_passes` is back, beside its replacement. The congested link is tested at 8,000 and 3,000 kb/s. Seed 15 has its limit of 1 s again, and meets it on 24 run seeds.
- `every_viewer_gets_the_stream_with_400_ms_of_link_delay` is back with its limit, as an expected failure. It passed at 434058d.
- The two scripts about viewers on TLS passed once subscribers' traffic left the fallback's pacer. A unit test replaces them.
- `documented_ladder_plays_…` failed once, because the viewer had switched before the splitter's status showed the stopped feed. It now waits for that status, so it no longer checks their order.
