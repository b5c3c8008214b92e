# Tests that were changed or eased

A model that wrote none of these tests checked them at commit c3e6ea7. It read every removed or altered test line in `git diff 2dee207 c3e6ea7`, and the later edits of the Rust tests that were added in between.
It ran the partition seeds below on that commit's binary, and no other test. No test of 2dee207 has been deleted.

## Weaker from 2dee207 to c3e6ea7, worst first

| Test | Change | What restores it |
|---|---|---|
| Partition schedules with a lagging active feed (0ebcaf3) | The stall limit for unaffected viewers rose from 1 s by the lag, up to 8.5 s. A cut between splitters may cause a takeover. | Delete `active_lag_s` in `campaign/partition.rs`. Fix the failures below, or mark seeds 441 and 688 as expected failures. |
| Seed lists in `system/partitions.rs` (c3e6ea7) | Seeds 480 (two activations) and 836 (3,260 ms) were dropped and still fail. Seed 35 was dropped and passes. Seed 7 moved to an expected failure, which stops at it, so 191 (1,043 ms) and 327 (1,018 ms) never run. | Assert the failure of each seed separately. Add 35 to the passing list, and 7 once it is fixed. Add 90 (4,969 ms) and 71030 (1,100 invalid chunks), which have no test. |
| `every_viewer_ends_with_its_match_under_random_faults` (210f0e1) | In half of the seeds, a viewer that starts between matches may exit, even if both splitters have the store or it has only a cache. The exemption was added for seed 294, whose cause was another bug (8e4eb33). | Restored, with seed 294. |
| `playout/schedule_tests.rs` (1e103d1) | The default count of seeds fell from 100 to 60. The commit gives no reason. | Set it to 100. |
| `takeover_needs_a_certified_later_epoch_and_is_never_undone` | It expected exactly a disconnect. It now accepts any control message, and then the disconnect. | Decode the message as a tunneled `Signal::Superseded`, and assert epoch 2. |
| `larger_lineage_wins_although_it_is_between_two_rounds_of_pings` (1983dbc) | It failed with its fix, and became a unit test that sets `follower_count` itself. That test does not show that shards count followers between two pings. | Restore it, with the viewers added after the 5 s wait of a start. |
| `every_viewer_plays_under_random_faults_of_one_group` (67fc5a3) | A dead feed has 13 s to recover, where it had 10 s. That is the cost of [another fix](bugs/drain-lost-on-restart.md). | Use `RECOVERY_TIMEOUT_MS` for every fault, with a dead feed as an expected failure. |
| `caller_refuses_a_listener_that_confirms_no_key`, `caller_refuses_a_listener_that_only_echoes_its_key` (79c455c) | Removed because they passed without the fix. Their replacement covers only a version 4 listener. | Restored. |

The lagging-feed limits apply to 33 of seeds 1 to 800, none of which CI runs. 13 of them fail the original limits:

| Fault | Seeds | Result |
|---|---|---|
| A standby is isolated | 321, 441, 505, 553 | Viewers of the healthy splitter stall for 4.1 to 6.2 s. |
| Only the link between the splitters is cut | 448, 504, 688 | A takeover, which docs/operator.md rules out. The stall is up to 2.2 s. |
| A standby or a minority site is isolated | 146, 194, 257, 434, 513, 522 | Viewers of the healthy splitter stall for 1.02 to 1.54 s. |

```sh
proofcast lab faults --kind partition --print-scenario 441 > 441.toml
proofcast lab run 441.toml    # passes, with playback_stall_max_ms = 6150
```

**Restored since.** The playout schedules have 100 seeds, the takeover test decodes its notice, and the lineage test is back. `member_floods.rs` mutates all three kinds of member message (TEST-15).
Seeds 35, 90, 836 and 71030 pass in CI. Seed 480, and seeds 441 and 688 with their original limits, are [expected failures](bugs/lagging-active-feed.md).

## As strict from 2dee207 to c3e6ea7

| Test | Why |
|---|---|
| `durable/holder_tests.rs`, rewritten in 06b72ea | It keeps all nine rows of the old table and the other three tests. It adds a crash and a clean stop to each row, and 300 seeded histories. |
| `slow_store_delays_the_confirmation_but_not_the_expulsion` | It asserts exactly 200 ms with a synced spool and 800 ms without. The 600 ms are the [recorded cost](bugs/expulsion-precedes-spool-sync.md) of a fix. |
| `restart_every_second_leaves_epochs_for_ten_years` | The limit is unchanged. It measures 10,000 starts, where it extrapolated from two. |
| The expected failure of WRONG-16 (3750ecb) | It narrowed to uncommitted bans, and the committed case has a passing test. |
| The playout schedules' first block, and `[NoFeed, Drain]` | Both were eased, and have their first limits again. |
| `ticketed_stream_is_ciphertext_in_nginx_and_only_members_play_it` | Its workload is that of 2dee207 again. |
| `certificates_pkcs1_keys_and_concatenated_keys_are_accepted` | Its chain is now a real one, and it has a second case. |
| `version_2_store_and_spool_open_whole_and_fill_the_archive` (40cfcd1) | The expected `has_proof` of a pardon changed with its definition, and is still exact. |
| The phases of `Publisher` and of a match's end, the sizes of rosters, the report tests | They follow new interfaces, with exact values and the same limits. |
| `lost_record_count`, the long outage seeds, the ticket refusal of another group | Each checks more than before. |

All other changed lines add a field, an argument or a helper.

## From c3e6ea7 to d202635

A second model, which wrote none of these tests, read every removed or altered test line of each of the 28 commits. That includes later edits of the tests that they added.

| Test | Verdict | Reason, and what was done |
|---|---|---|
| `short_uplink.rs`: served viewers may lose packets until a short queue is noticed | Weaker, and paired | `first_congestion_of_a_link_with_a_short_queue_costs_no_chunk` is its expected failure. |
| `short_uplink.rs`: 6 s after a takeover, where promise 5 allows 3 s | Weaker | Seed 5 was its expected failure, and passes without the allowance since b3d555a. That left only an intermittent script. [The bug's file](served-in-full-or-refused.md) has its present state. It has since been removed. |
| `short_uplink.rs`: seed 4 left the passing seeds (b3d555a) | Weaker, and paired | It was a regression, and became an expected failure with the stricter limit. |
| The cache member's 5.5 s | Weaker, and paired | Both tests came in 2bff104, and the one with 4 s is the expected failure. |
| The exemption of `limits/mostly_phones` | As strict | The file is new, and must fail. Every other metric is still required of it. |
| The shaped link and the chunk rate in `network.rs` | As strict | Without a link every message takes its old path, and 50 chunks a second are written at the same instants. |
| `system/partitions.rs` | Stricter, with one new expected failure | Seeds 7, 191, 327 and 340 moved from expected failures to passing tests, and no seed or limit was removed. Seed 491 is a regression that became an expected failure. |
| The limits for a lagging active feed, at small lags | Weaker; **restored** | The allowance applied to any lag, but [its argument](bugs/lagging-active-feed.md) only above the play deadline. In seeds 1 to 4,999, the 44 cuts and isolations of a standby with a lag under 2 s stall for at most 0.67 s, and no cut causes a takeover. The first takeover has 2.46 s. The allowance now starts at 2 s, and CI runs three such seeds. |
| `viewer_limits.rs`: the expected failure of MISS-17 moved from seed 7 to 16 (189e280) | As strict | The seed only selects a join that still shows the bug. |
| `origin_that_regroups_its_audio_has_exact_video_and_an_error_under_one_audio_packet` (4a64f56) | Removed with its fix | The fix was reverted, and an expected failure took the test's place. |
| `version_1_client_certificate_is_named_in_the_error` (d663be0) | As strict | Such a certificate is now accepted, which a test with a real etcd checks. |
| `holder_tests.rs`, `match_schedules.rs`, `restore.rs`, `session/tests.rs`, `schedule_tests.rs`, `srt_passphrase.rs`, `pages.test.js` | Stricter | They gained cases or assertions, or lost an exemption. |
| `INTERMITTENT_NAMES` | Weaker | Three names left with their fixed bugs, and four new ones may pass or fail. Requiring a failure would make CI itself intermittent. It has since been removed. |
| The 15 deleted scripts of known bugs | As strict | Each has a fix and a regression test in [the table](bugs/README.md). |

## After d202635

That model also read the other developers' test changes before they were merged, so it missed any later edit. None was weaker. Nobody else has checked its own changes, under [What was restored](#what-was-restored).

| Test | Verdict |
|---|---|
| `heavy_loss_of_media_and_pongs_is_reported_once_across_a_failover`: no new connections during the loss | The same durations and limits, but narrower, by a model tester's check: it no longer compares the counts of viewers that switch to a tunnel. |
| `short_uplink.rs` without the allowance of 6 s, and with seed 4 | Stricter. Seed 35 takes its place in the expected failure. |
| `hostile_fifth_neither_fakes_nor_hides_a_congestion` | As strict. It keeps both cases with their limits, and adds two. |

## Older changes

| Id | Verdict | Reason, or what restores it |
|---|---|---|
| TEST-1: three exemptions in the scaled scenarios | As strict | Each must now fail, so they are expected failures. |
| TEST-2: 20 members and one seed for each scenario | Weaker | CI passes files that break promise 4 at full size. Add an expected failure for each at a size and seed that shows it. |
| TEST-3: a floor of 8 streams on the scaled uplink | Weaker | It was added after five files failed. It equals the README's requirement, but 20 viewers with 8 streams depend far less on relays than 500. Also run those files at 10 to 14 Mb/s. |
| TEST-4: exclusions, and promise 4 by class | Weaker | The excluded windows belong to the scenario format. But only 3 of 68 files require `viewer_on_time_ratio_min`. Require 0.99 in every file inside the envelope. |
| TEST-5: what the checker excuses | As strict | [Each rule](checker-exclusions.md) covers a case that no process could decide, or that the run cannot judge. None has widened since 2dee207. |
| TEST-6: unread forgeries count as missed expulsions | As strict | It can only fail a correct run. |
| TEST-7: schedules avoid known failures | Weaker in part | Silences of up to 14 s, restores and full disks are now drawn. Outage schedules still have no time limit: require that all viewers play 7 s after the last fault. |
| TEST-8: fault runs and fuzzing are not in CI | Weaker | Add a short `fault_run.py` and `compound_faults.py` to `scripts/test.sh`. In CI, make a test that needs root fail without it, instead of skipping. |
| TEST-9: failed soak checks | As strict | The checks were not changed. Their failures on seeds 71933, 90418 and 8030 are unexplained or unconfirmed. |
| TEST-10: reach of the neighbor graph | Weaker | It asserts 200 of 500 within three hops, and the worst member has 242. Add the first expectation, 250 within two hops, as an expected failure. No promise depends on it. |
| TEST-11: stalls at a loop's seam | Weaker | The limit for looped clips is 1.2 to 2.7 s in place of 1 s, at every moment of the run. Apply it only to the first seam, and add 1 s there as an expected failure. |
| TEST-12: successive takeovers | Weaker | Viewers catch up between takeovers. Restore the pauses 60 to 100 ms after each takeover, and assert rising epochs, no repeat, and a count for every gap. |
| TEST-13: the benchmarks' warm-up | Weaker | Compare the output from its first byte, and test a kickoff of 500 viewers (MISS-17). |
| TEST-14: browser tests | Weaker in part | The hidden video and the slower polling change no assertion. Measure the 4 s after the second browser's start again, or start that browser before the broadcast. |
| TEST-15: mutated messages of members | Weaker | Neither `robustness.rs` nor the `member_messages` fuzz target sends a mutated `RosterState`, `Signalling` or account seal on a member's control stream. Add a hook for raw bytes, and mutate all three. |
| TEST-15: `--force`, and the quota's bound of 111 | As strict | `rotation.rs` asserts the refusal without `--force`. The bound follows from the quota, and now has a lower side. |
| TEST-15: 40 test names of 110aa1e that are gone | Compared by name only | Most have a renamed successor, or tested removed code. That includes the three that [an earlier check](one-delivery-mechanism.md#left) found missing. |
| TEST-16: tests that fail under load | As strict | Their limits and workloads are those of 2dee207. |

### What was restored

| Id | State |
|---|---|
| TEST-2 | Narrowed. The files that break promise 4 have expected failures in `sim/tests.rs`, at a size and seed that shows it. Full teams and further seeds still exceed CI's time. With seed 2, one more scaled file failed a criterion: `saturated_splitter` had 99.5% error-free seconds. |
| TEST-3 | Restored for two files at 10.6 Mb/s. `flash_join` must pass, and `partitioned_full_team` is an expected failure. At 12 Mb/s, 4 of the 41 files with 25 Mb/s fail only there, all with a partition or a flush. |
| TEST-4 | Restored: the worst viewer of each scaled file must get 99%, except in `MARGINAL_FILES`. Those had under 99.8% on one of two seeds, or have a partition that fails at another size, so any change of timing can move them across the limit. |
| TEST-7 | Restored: viewers must play 7 s after the last fault of an outage schedule, if the run gets that far with a match and all hosts. Of seeds 1 to 400, only 200 failed. Its revoked host never returns, and a restore removes the record of its stop, so the [documented wait](../docs/store.md#catching-up) has no end. Such schedules now count as lacking a host. |
| TEST-8 | Not restored. On 2 pinned cores, `fault_run.py --duration 30` passed 6 of 6 runs, in 60 s each. Side by side with both cases of `compound_faults.py`, 1 of 18 runs failed: both splitters were briefly active, and `check_epochs` saw the later epoch first. That is too often for CI. The first runs found [a rewind](bugs/woken-splitter-signs-its-backlog.md), which now has a deterministic test. Tests that need root are still skipped without it. |
| TEST-10 | The first expectation is the expected failure `two_hops_reach_half_of_500_members_at_any_join_rate`. |
| TEST-11 | Restored: the higher limit applies only within 0.5 s of the first seam. `first_seam_of_a_loop_causes_no_stall_beside_a_lagging_standby` is the expected failure. |
| TEST-12 | Restored in virtual time, as `pauses_right_after_each_takeover_repeat_nothing_and_count_every_gap`. |
| TEST-13 | Not restored. The benchmarks measure speed and are not in CI. The skips that their warm-up hides are MISS-17. |
| TEST-14 | Not restored. On 2 cores, those 4 s measure the start of a second browser, and not the relay. |
| TEST-15 | Restored by `member_floods.rs`. |

The viewer fault `clock_step` [had no effect](bugs/lab-clock-step.md) until then.

`heavy_loss_of_media_and_pongs_is_reported_once_across_a_failover` needs 8 errored seconds for each viewer, and got 6 once viewers escaped the loss through their tunnels. A longer loss did not restore them.
It has its first durations and limits, and now blocks new connections during the loss, which gives 12.
