# Every known bug and its outcome

Models found these bugs, and a model that wrote none of the fixes compiled this table from the repository. The models that made later changes updated their own rows.

- A name in `code` in the first column is a model tester's script. Only the scripts of open bugs are kept, in `tests/known_bugs` and `web/test/known_bugs`.
- The numbered ids come from a reading of the journal, the documents and the tests at commit 2dee207. Such a row may link the design note that first described the bug, because it has no file of its own.
- **XF** marks an expected failure: a `should_panic` test, or a script that `tests/known_bugs/run.py` runs. Quoted tests are in `web/test` or `deploy/prometheus`.
- "No attempt" means that the repository records none since commit 2dee207. A row without a journal file rests on a model's report, or on the header of its script.

| Bug | Symptom | Outcome | Test | Journal |
|---|---|---|---|---|
| **Security** | | | | |
| `srt_listener_accepts_caller_without_passphrase` | An SRT caller needed no passphrase | **Fixed**. Unpatched libsrt before 1.5.4 is not covered. | `listener_refuses_a_version_4_caller` | [srt-without-the-passphrase](srt-without-the-passphrase.md) |
| `gateway_injects_picture` | A gateway put its own picture in a tab | **Fixed** | `tab_rejects_a_welcome_with_any_altered_byte` | [gateway-injected-a-picture](gateway-injected-a-picture.md) |
| `switched_standby_feed` | Viewers moved to a standby's other programme | **Fixed** | `standby_feed_that_is_switched_to_another_programme_stops_being_a_copy` | [switched-standby-feed](switched-standby-feed.md) |
| `tab_chooses_its_address` | A WebSocket client named its own address | **Fixed** | `browser_cannot_write_the_introduction` | [tab-chose-its-address](tab-chose-its-address.md) |
| `tab_joins_revoked_splitter` | A tab sent its ticket to a revoked key | **Fixed** | `connections_to_a_revoked_key_are_closed_at_every_gateway` | [tab-joined-a-revoked-key](tab-joined-a-revoked-key.md) |
| `admin_mapped_loopback_skips_host_check` | No `Host` check on mapped loopback | **Fixed** | `listener_on_mapped_loopback_refuses_other_host_names` | [mapped-loopback-address](mapped-loopback-address.md) |
| **Bans, proofs and numbers** | | | | |
| `etcd_auth_restore_hang` | A restored etcd never answered | **Fixed** | `token_from_before_a_restore_is_replaced` | [etcd-token-after-restore](etcd-token-after-restore.md) |
| `shared_spool_other_store_deletes_ban` | Another store took a ban from a shared spool | **Fixed** | `uncommitted_ban_reaches_its_store_after_a_process_of_another_store_has_read_the_spool` | [shared-spool-loses-ban](shared-spool-loses-ban.md) |
| `pardoned_ban_and_proof_not_replicated` | A pardoned ban did not reach a standby | **Fixed** | `pardoned_ban_reaches_a_standby_with_its_proof_and_both_times` | [pardoned-ban-not-replicated](pardoned-ban-not-replicated.md) |
| `restore_rewrites_ban_times` | A restored ban got a new time | **Fixed** | `ban_keeps_its_time_and_proof_when_the_store_is_wiped_while_no_splitter_runs` | [restore-rewrites-ban-times](restore-rewrites-ban-times.md) |
| `sqlite_backup_omits_reports` | A SQLite backup had no reports | **Fixed** | `backup_of_the_main_sqlite_file_has_the_report_of_an_ended_match` | [sqlite-backup-omits-reports](sqlite-backup-omits-reports.md) |
| `etcd_v1_store_bumped_without_pardon` | A version 1 store became version 2 | **Fixed**. The script, which needs a build of 1a85bcc, was not run again. | `first_ban_and_first_named_stream_keep_version_1` | [store-version-raised-without-pardon](store-version-raised-without-pardon.md) |
| `account_not_banned_after_restart` | A proof spared the account | **Fixed** | `ban_covers_the_account_after_every_member_table_is_lost` | [account-not-banned-after-restart](account-not-banned-after-restart.md) |
| `forger_survives_revocation` | A proof under a revoked key protected its forger | **Fixed** | `forger_is_proven_again_after_the_key_of_its_first_proof_is_revoked` | [forger-survives-revocation](forger-survives-revocation.md) |
| `loss_1_ban_lapses_after_reboot` | A ban lapsed while its holder rebooted | **Fixed**. LOSS-1 has the remainder. | `start_waits_without_a_timeout_for_exactly_the_hosts_that_may_hold_a_ban` | [ban-lapses-after-reboot](ban-lapses-after-reboot.md) |
| `loss_2_ban_lost_on_full_disk` | A full disk lost a ban | **Fixed** | `bans_of_processes_that_share_a_full_disk_survive_restarts_until_they_are_released` | [ban-lost-on-full-disk](ban-lost-on-full-disk.md) |
| `loss_3_expulsion_precedes_spool_sync` | A ban was announced before a disk had it | **Fixed** | `slow_spool_delays_the_announcement_without_a_limit_and_the_expulsion_within_one` | [expulsion-precedes-spool-sync](expulsion-precedes-spool-sync.md) |
| `loss_4_ban_unknown_to_successor` | A ban died with a cut-off splitter | **Fixed**. LOSS-4 has the remainder. | `reporter_carries_the_ban_of_a_cut_off_splitter_to_the_standby_before_the_expulsion` | [ban-unknown-to-successor](ban-unknown-to-successor.md) |
| `loss_5_other_group_admits_forger` | Another group admitted a forger in a store outage | **Fixed** | `other_group_gets_an_uncommitted_ban_at_once_or_when_its_link_opens` | [other-group-admits-forger](other-group-admits-forger.md) |
| `loss_6_restore_loses_confirmed_ban` | A restore lost a confirmed ban | **Fixed** | `random_restarts_disk_losses_and_restores_lose_no_ban_time_or_proof` | [restore-loses-confirmed-ban](restore-loses-confirmed-ban.md) |
| `loss_7_restore_drops_proof` | A restore dropped a proof | **Fixed** | `archive_file_repairs_a_wiped_store_after_a_restart` | [restore-drops-proof](restore-drops-proof.md) |
| `wrong_1_epoch_recurs_after_total_loss` | A rebuilt group reused an epoch | **Open**: narrowed, see WRONG-1. The script passes because a collision is now improbable. | XF: `new_site_that_is_rebuilt_at_any_later_second_repeats_no_epoch` | [epoch-recurs-after-total-loss](epoch-recurs-after-total-loss.md) |
| **Takeovers, freezes and rewinds** | | | | |
| `returning_standby_blacks_out_group` | An empty successor deposed the serving splitter | **Fixed** | `random_partitions_spare_unaffected_viewers_and_end_with_all_playing` | [empty-successor-deposes-serving-splitter](empty-successor-deposes-serving-splitter.md) |
| `healed_partition_freezes_viewers` | A heal froze unaffected viewers | **Fixed** | `random_partitions_spare_unaffected_viewers_and_end_with_all_playing` | [empty-successor-deposes-serving-splitter](empty-successor-deposes-serving-splitter.md) |
| `viewers_locked_out_by_dead_epoch` | Viewers of a dead successor never played again | **Fixed** | `random_partitions_spare_unaffected_viewers_and_end_with_all_playing` | [viewers-locked-out-by-dead-epoch](viewers-locked-out-by-dead-epoch.md) |
| `late_takeover_freezes_viewers` | A successor with stale positions froze viewers | **Fixed** | `output_moves_forward_without_a_freeze_and_counts_every_gap` | [stale-positions](stale-positions.md) |
| `unreachable_active_never_replaced` | An unreachable splitter stayed active | **Fixed** | `random_partitions_spare_unaffected_viewers_and_end_with_all_playing` | [unreachable-active-splitter](unreachable-active-splitter.md) |
| `link_failure_before_kickoff` | A cut between splitters caused a takeover | **Fixed**, unless the active splitter's feed is lossy or lags (partition seeds 136 and 688 below). | `random_partitions_spare_unaffected_viewers_and_end_with_all_playing` | [link-cut-before-kickoff](link-cut-before-kickoff.md) |
| `restart_during_link_cut` | A restarted standby became a second active splitter | **Fixed** | `random_partitions_spare_unaffected_viewers_and_end_with_all_playing` | [restart-during-link-cut](restart-during-link-cut.md) |
| `group_restart_replays_media` | A group restart rewound viewers | **Fixed** | `output_moves_forward_without_a_freeze_and_counts_every_gap` | [rewinds-on-lagging-feeds](../rewinds-on-lagging-feeds.md) |
| `drain_rewinds_new_viewer` | A drain rewound a new viewer | **Fixed** | `move_to_a_lagging_feed_loses_and_repeats_nothing` | [rewinds-on-lagging-feeds](../rewinds-on-lagging-feeds.md) |
| `successive_drains_replay_media` | Two drains rewound viewers | **Fixed** | `output_moves_forward_without_a_freeze_and_counts_every_gap` | [rewinds-on-lagging-feeds](../rewinds-on-lagging-feeds.md) |
| `drain_rewinds_looped_feed` | A drain during a loop rewound viewers | **Fixed**. Short loops remain, below. | `output_moves_forward_without_a_freeze_and_counts_every_gap` | [rewinds-on-lagging-feeds](../rewinds-on-lagging-feeds.md) |
| `wrong_2_lossy_feeds_replay` | A takeover between lossy feeds rewound viewers | **Fixed** | `takeover_between_lossy_feeds_never_moves_backward` | [rewinds-on-lagging-feeds](../rewinds-on-lagging-feeds.md) |
| `wrong_3_new_viewer_rewinds` | A new viewer rewound by the successor's lag | **Fixed** | `output_moves_forward_without_a_freeze_and_counts_every_gap` | [rewinds-on-lagging-feeds](../rewinds-on-lagging-feeds.md) |
| `wrong_4_gap_played_late` | Viewers went back into a gap | **Fixed** | `output_moves_forward_without_a_freeze_and_counts_every_gap` | [rewinds-on-lagging-feeds](../rewinds-on-lagging-feeds.md) |
| `loss_11_takeover_loses_held_packets` | A takeover lost held packets | **Fixed** | `takeover_loses_no_packet_that_waited_for_the_cross_check` | [held-packets-at-takeover](held-packets-at-takeover.md) |
| **Reaching a working splitter** | | | | |
| `unreachable_group_keeps_viewers` | Redirects to an unreachable group | **Fixed** | `viewers_leave_an_unreachable_group_which_reports_itself_as_not_ready` | [unreachable-group](unreachable-group.md) |
| `first_group_refusal_hides_other_groups` | One refusal hid the other groups | **Fixed** | `refusal_of_a_group_without_the_store_hides_no_other_group` | [refusal-hid-other-groups](refusal-hid-other-groups.md) |
| `redirect_to_unusable_group` | Redirects to a group that admits nobody | **Fixed** | `no_viewer_is_redirected_to_a_group_that_is_catching_up` | [redirect-to-unusable-group](redirect-to-unusable-group.md) |
| `drain_lost_on_restart` | A restart forgot a drain | **Fixed** | `drain_outlasts_a_restart_of_the_group_until_an_undrain` | [drain-lost-on-restart](drain-lost-on-restart.md) |
| `drain_into_full_group_stops_relaying` | A failed move stopped relaying | **Fixed** | `team_keeps_its_relays_while_a_drain_fails_and_its_members_after_an_undrain` | [failed-move-stopped-relaying](failed-move-stopped-relaying.md) |
| `delayed_join_ends_viewer` | A viewer ended as its own duplicate | **Fixed** | `join_that_timed_out_or_lost_its_connection_may_still_replace_the_session` | [delayed-join](delayed-join.md) |
| `slow_log_disk_stops_video` | A blocked log stopped video | **Fixed** | `splitter_and_viewer_play_expel_and_exit_with_blocked_outputs` | [blocked-log](blocked-log.md) |
| `stalled_shard_blocks_other_teams` | One stalled shard blocked every join | **Fixed** | `viewers_join_and_play_in_the_other_teams_while_a_shard_is_stalled` | [stalled-shard-blocked-joins](stalled-shard-blocked-joins.md) |
| **Viewers without peers, and tabs** | | | | |
| `tunnel_exceeds_message_budget` | Without UDP a viewer skips 70% at 12 Mb/s | **Fixed** | `viewer_without_udp_joins_and_plays_every_stream_without_a_gap` | [tunnel-exceeded-message-budget](tunnel-exceeded-message-budget.md) |
| `tunnel_never_recovers_from_stall` | Without UDP a viewer never recovers from a stall | **Fixed** | `viewer_without_udp_recovers_from_a_stall` | [tunnel-exceeded-message-budget](tunnel-exceeded-message-budget.md) |
| `tab_without_peers_high_rate` | A tab without peers decodes nothing at 12 Mb/s | **Fixed** in the viewer that tabs share | `viewer_without_udp_joins_and_plays_every_stream_without_a_gap` | [tunnel-exceeded-message-budget](tunnel-exceeded-message-budget.md) |
| `direct_team_serves_nobody_without_udp` | A short uplink gives each viewer 40% | **Fixed** | `viewers_are_served_in_full_or_refused_on_a_configured_uplink` | [served-in-full-or-refused](../served-in-full-or-refused.md) |
| `direct_team_collapses_on_small_uplink` | Ten viewers without peers black out a team | **Fixed** | `viewers_are_served_in_full_or_refused_on_a_configured_uplink` | [served-in-full-or-refused](../served-in-full-or-refused.md) |
| `low_rate_fallback_serves_nobody_in_full` | At 400 kb/s the fallback serves nobody in full | **Fixed** | `viewers_are_served_in_full_or_refused_on_a_configured_uplink` | [served-in-full-or-refused](../served-in-full-or-refused.md) |
| `hang_2_narrow_host_link` | A splitter on a narrow link displaces its feed | **Fixed** | `viewers_are_served_in_full_or_refused_on_a_link_below_the_configured_uplink` | [narrow-host-link](../narrow-host-link.md) |
| `slow_cache_block_has_no_fallback` | A block that the cache delayed was skipped | **Fixed** | `viewer_without_udp_asks_the_splitter_for_a_block_that_the_cache_delays` | [faulty-cache-responses](../faulty-cache-responses.md) |
| `gateway_reaches_only_standby` | A tab stayed on a useless gateway | **Fixed** | `only_an_active_splitter_keeps_the_tab_on_its_gateway` | [gateway-reached-only-the-standby](gateway-reached-only-the-standby.md) |
| `ipv6_tab_failover` | A failover took 3.3 s for an IPv6 tab | **Fixed** | `standbys_have_the_address_family_of_the_gateway` | [ipv6-tab-failover](ipv6-tab-failover.md) |
| `ipv6_only_standby` | Tabs never reached an IPv6 standby | **Fixed** | `datagrams_pass_in_both_address_families` | [ipv6-only-standby](ipv6-only-standby.md) |
| `replaced_standby_name` | A gateway missed a moved name | **Fixed** | `moved_name_is_followed_on_demand_and_its_old_address_stays_usable` | [gateway-missed-a-moved-name](gateway-missed-a-moved-name.md) |
| `cache_without_gateways` | A tab with a working cache stopped at a handover | **Fixed** without tickets. Ticketed tabs remain, below. | `member_with_a_silent_splitter_follows_its_cache_and_then_the_takeover` | [cache-without-gateways](cache-without-gateways.md) |
| `gateway_retry_backoff` | 48 s to find the working gateway | **Fixed** | `returning_gateway_is_found_within_a_second_after_any_outage` | [gateway-retry-backoff](gateway-retry-backoff.md) |
| **Inputs, matches and reports** | | | | |
| `rtp_redundant_path_burst_loss` | Redundant RTP was signed out of order | **Fixed** | `redundant_paths_with_burst_losses_keep_the_order` | [rtp-burst-loss](rtp-burst-loss.md) |
| `http_recording_restarts_from_zero` | A recording restarted from its first byte | **Fixed** | `recording_keeps_its_offset_across_failed_requests_and_a_stall` | [http-recording-restart](http-recording-restart.md) |
| `udp_duplicate_datagrams` | Duplicated datagrams were relayed | **Fixed**, except duplicates that equal legal data, below. | `duplicates_are_removed_at_any_delay` | [udp-duplicates](udp-duplicates.md) |
| `http_input_socks_proxy_panic` | A SOCKS proxy caused a panic | **Fixed** | `socks_proxy_is_refused_at_the_start` | [proxy-variables](proxy-variables.md) |
| `multicast_input_not_rejoined` | Multicast did not survive its interface | **Fixed** | `test_multicast_input` | [multicast-rejoin](multicast-rejoin.md) |
| `srt_receive_buffer_overflows` | A long SRT latency stalled the feed | **Fixed** | `latency_may_span_more_packets_than_the_default_buffer_of_libsrt` | [srt-receive-buffer](srt-receive-buffer.md) |
| `nonblocking_pipe_is_fatal` | A non-blocking pipe ended a process | **Fixed** | `splitter_waits_for_a_nonblocking_stdin` | [nonblocking-standard-streams](nonblocking-standard-streams.md) |
| `cache_viewer_misses_end` | A cache viewer played into the next match | **Fixed** | `cache_viewer_ends_whenever_the_splitter_fails_during_the_end` | [cache-viewer-misses-end](cache-viewer-misses-end.md) |
| `ticket_fault_hidden_until_kickoff` | An invalid ticket was told to wait | **Fixed** | `invalid_ticket_is_refused_between_matches` | [ticket-fault-hidden-until-kickoff](ticket-fault-hidden-until-kickoff.md) |
| `account_sessions_exceed_limit` | Four sessions in each group | **Fixed** for groups that reach each other. | `account_has_four_sessions_in_all_groups_and_keeps_them_in_a_move` | [account-sessions-exceed-limit](account-sessions-exceed-limit.md) |
| `demotion_lost_on_account_rejoin` | A new key cleared a demotion | **Fixed** | `further_session_of_a_demoted_account_is_demoted` | [demotion-lost-on-account-rejoin](demotion-lost-on-account-rejoin.md) |
| `report_peak_after_pause` | A peak of 11 for 6 viewers | **Fixed** | `viewers_that_move_during_a_pause_count_once` | [report-figures](report-figures.md) |
| `drained_group_listed_as_stale` | A drained group was listed as dead | **Fixed** | `stopped_group_is_stale_unless_it_was_drained` | [drain-as-a-durable-record](../drain-as-a-durable-record.md) |
| `next_match_join_delay` | A tab missed 10 s of the next match | **Fixed** | "plays the next match within 5 s of its start" | [next-match-join-delay](next-match-join-delay.md) |
| `set_ticket_after_refusal` | `setTicket` did nothing after a refusal | **Fixed** | "reports its status after a refusal" | [set-ticket-after-refusal](set-ticket-after-refusal.md) |
| `fallback_refusal_not_shown` | A lack of uplink looked like a dead feed | **Fixed** | `problem_follows_the_last_pong` | [fallback-refusal-not-shown](fallback-refusal-not-shown.md) |
| `documented_csp_blocks_wasm` | The documented CSP blocked the wasm | **Fixed** | "plays under the documented Content Security Policy" | [documented-csp](documented-csp.md) |
| **Pages** | | | | |
| PAGE-1 | `demo` failed after two web builds | **Fixed** | `package_is_copied_without_the_build_directories_beside_it` | [demo-copied-build-directories](demo-copied-build-directories.md) |
| PAGE-2 | A damaged stream blamed the browser | **Fixed** | "blames a stream with missing packets, not the browser" | [damaged-stream-blamed-the-browser](damaged-stream-blamed-the-browser.md) |
| PAGE-3 | Turning sharing off stopped playback | **Fixed** | "plays on when sharing is turned off while the page's server is down" | [sharing-change-needed-the-server](sharing-change-needed-the-server.md) |
| PAGE-4 | Sharing stayed on in another tab | **Fixed** | "upload nothing in any tab of a user who turns sharing off in one" | [sharing-stayed-on-in-other-tabs](sharing-stayed-on-in-other-tabs.md) |
| PAGE-5 | Wrong rates after a takeover | **Fixed** | "leaves its time as a standby out of the rates" | [dashboard-rates-after-takeover](dashboard-rates-after-takeover.md) |
| PAGE-6 | A reload counted as another viewer | **Fixed** | "counts a reloaded page once" | [reload-sent-no-leave](reload-sent-no-leave.md) |
| PAGE-7 | The page needed `localStorage`, and ignored a new ticket | **Fixed** | "plays without localStorage" | [page-without-storage](page-without-storage.md) |
| PAGE-8 | Five false messages | **Fixed** | "names a rejected token", `problem_names_the_current_cause` | [false-page-messages](false-page-messages.md) |
| `open_gop_never_plays_in_page` | A late joiner never played open GOPs | **Fixed** | "starts without an IDR frame in H.264 with open GOPs" | [page-needed-an-idr-frame](page-needed-an-idr-frame.md) |
| `intra_refresh_never_plays_in_page` | A late joiner never played intra refresh | **Fixed** | "starts without an IDR frame in H.264 with intra refresh" | [page-needed-an-idr-frame](page-needed-an-idr-frame.md) |
| `resolution_change_freezes_picture` | A change of resolution froze the picture for 5 s | **Fixed** | "crosses the hole" | [buffer-hole-froze-the-picture](buffer-hole-froze-the-picture.md) |
| `aac_with_program_config_stops_video` | AAC with a program config element stopped the video | **Fixed**: the video plays, and the audio is named but silent | "plays the video beside" | [rejected-audio-stopped-the-video](rejected-audio-stopped-the-video.md) |
| `default_mono_mp2_stops_video` | Mono MP2 at 384 kb/s stopped the video | **Fixed**: the video plays, and the audio is named but silent | "plays the video beside" | [rejected-audio-stopped-the-video](rejected-audio-stopped-the-video.md) |
| `overlapping_attach_never_plays` | Overlapping `attach` calls left the element black | **Fixed** | "gives an element to the latest attach" | [overlapping-attach](overlapping-attach.md) |
| **Simulator cases at 2dee207, each `proofcast lab run scenarios/FILE.toml OPTIONS`** | | | | |
| `cache_outage --seed 7001` | A class gets 98.87% on time, the worst viewer 84% | **Fixed**: the worst viewer gets 98.9%, and every class 99%. | `symmetric_nats_get_the_stream_when_most_open_members_withhold` | [hostile-suppliers](../hostile-suppliers.md) |
| `independent/long_paths --seed 7001` | The satellite class gets 98.74% | **Narrowed**: the class gets 99.7%. **Open** for single viewers and longer paths. | XF: `every_viewer_gets_the_stream_with_400_ms_of_link_delay` | [long-paths](../long-paths.md) |
| `limits/long_flushed_stall --seed 7001` | 87% on time (MISS-4) | **Open**. The narrowest downlinks cannot carry it, but other viewers lose too. | XF: its file in `scaled_down_copy_of_every_scenario_passes` | [backlog-pacing](../backlog-pacing.md) |
| `independent/single_victim_unsolicited --seed 7001` | Three forgers stay | **Impossible to fix**: see SEC-2. | XF: its file in `scaled_down_copy_of_every_scenario_passes` | [forgery-of-a-number-never-issued](forgery-of-a-number-never-issued.md) |
| `attacks/vdsl_starve_and_lie --seed 2 --set link_classes.4.nat=symmetric` | The worst viewer gets 89%; a regression since 110aa1e | **Open**, and worse at full size: the class gets 96.3%, and 98.8% at c3e6ea7. The cause of the difference is not isolated. | XF: `every_symmetric_nat_gets_the_stream_under_a_request_flood_and_cross_traffic` | [hostile-suppliers](../hostile-suppliers.md), [delivery-regressions](../delivery-regressions.md) |
| `match_night_mixed --seed 2 --set link_classes.5.uplink_kbps=256 --set link_classes.5.downlink_kbps=5000` | The worst viewer gets 88% | **Narrowed**: the worst viewer gets 92.6%. **Open** for phones that need the cache. | `phones_with_slow_uplinks_get_the_stream_under_a_request_flood`; XF: `mostly_phones` | [slow-uplinks](../slow-uplinks.md) |
| `independent/isolated_minority_full_team --seed 7001` | The worst viewer gets 90% | **Open**: narrowed to 94%. | XF: `every_viewer_gets_the_stream_when_a_partition_isolates_a_tenth` | [hostile-suppliers](../hostile-suppliers.md) |
| `independent/partitioned_full_team --seed 7001` | The worst viewer gets 94% | **Fixed** for every class, on four seeds. **Open** for the worst viewer, which gets 96.8%. | `every_refusal_to_a_member_with_udp_is_sent`; XF: `every_viewer_gets_the_stream_when_a_partition_isolates_a_tenth` | [delivery-regressions](../delivery-regressions.md) |
| `independent/flushed_stall --seed 7001` | The worst viewer gets 96% | **Open**. An attempt failed. | XF: `flushed_stall_leaves_every_viewer_99_percent` | [backlog-pacing](../backlog-pacing.md) |
| `independent/isolated_minority --seed 7001` | The worst viewer gets 96% | **Open**: 99.4% on this seed, but 95% on seed 2. | XF: `every_viewer_gets_the_stream_when_a_partition_isolates_a_tenth` | [hostile-suppliers](../hostile-suppliers.md) |
| `independent/only_attackers_reachable --seed 7001` | The worst viewer gets 98% | **Fixed**: 100%, on an intermediate build. | `symmetric_nats_get_the_stream_when_most_open_members_withhold` | [hostile-suppliers](../hostile-suppliers.md) |
| `saturated_splitter --seed 9402` | The worst viewer gets 89% | **Open**: the worst viewer gets 98.5%. | XF: `every_viewer_gets_the_stream_on_a_narrow_downlink` | [backlog-pacing](../backlog-pacing.md), [delivery-regressions](../delivery-regressions.md) |
| **Leads at 2dee207** | | | | |
| Lead | Two forgers left 5.2 and 6.7 s after admission, in a splitter's pause | **Not reproducible** as a broken promise: 89 forgers left within 2.1 s of their detection. | None | [unconfirmed-leads](../unconfirmed-leads.md) |
| Lead | Two takeovers lost about 75 packets with intact feeds | **Not reproducible** in 118 activations. | None | [unconfirmed-leads](../unconfirmed-leads.md) |
| Lead | Blocked UDP at the splitter lost up to 512 packets | **Open**. One cause is fixed, but real processes still lost 505 under load. It does not reproduce in virtual time, so it has no expected failure. | `successor_sends_again_what_was_sealed_while_udp_was_blocked`, `blocked_udp_at_the_active_splitter_costs_no_chunk` | [resume-after-blocked-udp](resume-after-blocked-udp.md) |
| Lead | Two forgers, perhaps alone in their teams, stayed for 15 s | **Not reproducible** with 252 forgers. | None | [unconfirmed-leads](../unconfirmed-leads.md) |
| Lead | One failover of 200,000 load viewers took 4.4 s, and 5 lost their sessions | **Open**, confirmed on load viewers. No attempt, no expected failure: it needs 32 cores. | None | [failover-of-200000-viewers](failover-of-200000-viewers.md) |
| `cache_only_failover_gap` | Cache viewers waited 3 s and lost packets in a pause | **Fixed** | `takeover_without_members_drops_no_media_of_cache_viewers` | [faulty-cache-responses](../faulty-cache-responses.md) |
| Lead | A stored corrupt body lost its block | **Fixed** | `viewer_gets_past_a_stored_corrupt_body` | [faulty-cache-responses](../faulty-cache-responses.md) |
| Lead | A 3.5 s failover for a tab without peers at a round trip of 600 ms | **Not reproducible**: at most 2.9 s in 8 runs. | None | [unconfirmed-leads](../unconfirmed-leads.md) |
| `throttled_udp_never_uses_tls` | With throttled UDP a viewer plays 15% | **Fixed**. The change of path can cost chunks. | `viewer_with_throttled_udp_takes_the_rest_over_tls` | [throttled-udp](throttled-udp.md) |
| `report_incomplete_after_match_end` | A report lacked the last bytes | **Fixed** | `figures_are_final_only_once_the_last_sample_is_stored` | [report-figures](report-figures.md) |
| Lead | Tickets with `crit` or a malformed `aud` were admitted | **Fixed** | `every_configured_claim_is_required_and_checked` | [ticket-checks-that-the-library-skips](ticket-checks-that-the-library-skips.md) |
| Lead | `NO_PROXY` ignored prefixes and subdomains | **Fixed** | `socks_proxy_is_an_error_unless_no_proxy_exempts_the_host` | [proxy-variables](proxy-variables.md) |
| Lead | nginx marked a 416 `immutable` | **Fixed** | `nginx_fetches_each_block_once_and_follows_a_failover` | [faulty-cache-responses](../faulty-cache-responses.md) |
| Lead | A demoted relay keeps 5% of its turns with stripes | **Not reproducible**: it gets none while its demotion lasts. | `demoted_fifth_of_a_team_gets_no_stripes` | [unconfirmed-leads](../unconfirmed-leads.md) |
| Lead | `--version` says 0.1.0, like earlier builds | **Fixed**: it says 0.2.0. | None | None |
| Lead | A second ticket moved a ban to another account | **Fixed**. Old seals remain, below. | `second_ticket_between_the_forgery_and_its_detection_does_not_divert_the_ban` | [second-ticket-diverts-ban](second-ticket-diverts-ban.md) |
| Lead | A gateway could replay an earlier match | **Fixed** | `tab_rejects_the_recorded_welcome_of_an_earlier_join` | [gateway-injected-a-picture](gateway-injected-a-picture.md) |
| Lead | A withholder that claims a round trip over 1.5 s is never demoted | **Fixed** | `member_that_claims_a_long_round_trip_gets_no_stripes_and_cannot_postpone_its_judgment` | [long-claimed-round-trip](long-claimed-round-trip.md) |
| Lead | A large lineage yielded between two rounds of pings | **Fixed** | `larger_lineage_stays_active_between_two_rounds_of_pings` | [synchronized-pings-lose-lineage](synchronized-pings-lose-lineage.md) |
| Lead | A move into a group during its feed outage freezes the viewer | **Open**: it stalls for the 11 s of a group without a feed. | XF: `drain_into_a_group_that_loses_its_feed_stalls_the_moved_viewers_for_at_most_3_s` | [unconfirmed-leads](../unconfirmed-leads.md) |
| Lead | `undrain` left a redirect pending | **Fixed** | `team_keeps_its_relays_while_a_drain_fails_and_its_members_after_an_undrain` | [drain-as-a-durable-record](../drain-as-a-durable-record.md) |
| Lead | A play deadline over 4.5 s outlasted the blocks | **Fixed** | `blocks_are_repaired_throughout_a_long_play_deadline` | [block-retention](block-retention.md) |
| Lead | 2,700 revocations overflowed a join | **Fixed** | `viewer_joins_a_splitter_that_has_loaded_6000_revocations` | [revocations-overflow-a-join](revocations-overflow-a-join.md) |
| Lead | A store outage raised no alert | **Fixed** | "an unreachable store alerts without a pending ban" | [store-outage-without-an-alert](store-outage-without-an-alert.md) |
| **Lost data** | | | | |
| LOSS-1 | A ban lapses while its holders are silent | **Fixed** for a reboot. **Impossible to fix** for an empty disk with a wiped store, whose inputs equal a new site's. | `long_silences_and_restores_lose_no_ban`, XF: `replaced_host_with_a_wiped_store_waits_for_the_host_that_holds_a_ban` | [ban-lapses-after-reboot](ban-lapses-after-reboot.md) |
| LOSS-2 | An announced ban is lost with its spool | **Fixed** for a full disk. **Impossible to fix** once every disk and reporter is gone: no copy exists. That case has no expected failure of its own. | `full_disks_and_clean_stops_lose_no_ban` | [ban-lost-on-full-disk](ban-lost-on-full-disk.md), [ban-lapses-after-reboot](ban-lapses-after-reboot.md) |
| LOSS-3 | A power loss on a slow disk loses a ban | **Fixed**: no refusal says `banned` before a sync. | `slow_spool_delays_the_announcement_without_a_limit_and_the_expulsion_within_one` | [expulsion-precedes-spool-sync](expulsion-precedes-spool-sync.md) |
| LOSS-4 | A ban does not reach the successor | **Fixed** if a reporter reaches the standby. **Impossible to fix** otherwise: the standby gets the same bytes with and without the forgery. | XF: `standby_learns_a_ban_although_the_splitter_and_the_reporters_are_cut_off_from_it` | [ban-unknown-to-successor](ban-unknown-to-successor.md) |
| LOSS-5 | Banned peers are admitted in a store outage | **Fixed** for other groups. **Impossible to fix** for a splitter that reaches nobody: it cannot tell a ban from an outage. | XF: `woken_splitter_admits_nobody_until_it_has_the_bans_of_its_pause` | [other-group-admits-forger](other-group-admits-forger.md), [limits-of-a-cut-off-process](../limits-of-a-cut-off-process.md) |
| LOSS-6 | A restore loses bans and pardons | **Fixed**. **Impossible to fix** for a record that no splitter ever read; that case has no expected failure. | `ban_keeps_its_time_and_proof_when_the_store_is_wiped_while_no_splitter_runs` | [restore-loses-confirmed-ban](restore-loses-confirmed-ban.md) |
| LOSS-7 | A restore drops proofs | **Fixed** | `proof_that_another_process_adds_later_is_archived` | [restore-drops-proof](restore-drops-proof.md) |
| LOSS-8 | Revocations and the match are lost with the store and every disk | **Impossible to fix**: no copy exists. | XF: `revocations_and_the_match_outlast_the_store_and_every_disk` | [records-after-total-loss](records-after-total-loss.md) |
| LOSS-9 | A stray etcd member is used | **Impossible to fix**: its endpoints and keys equal those of a documented recovery. | XF: `stray_member_with_old_data_is_not_selected_while_its_cluster_is_unreachable` | [etcd-cluster-identity](../etcd-cluster-identity.md) |
| LOSS-10 | Reports lose figures | **Fixed** for a store outage and a restore. **Open** for the last second before a crash, which would need a write before each acknowledgement and datagram. No attempt. | `figures_outlast_a_stop_in_a_store_outage_and_a_restore`, XF: `figures_since_the_last_sample_outlast_a_crash` | [report-figures](report-figures.md) |
| LOSS-11 | A takeover lost packets after a loss on each feed | **Fixed** | `takeover_keeps_every_packet_that_the_active_splitter_held_back` | [held-packets-at-takeover](held-packets-at-takeover.md) |
| LOSS-12 | Feed losses pass although a standby has the bytes | **Open**. No attempt. A loss on both feeds in one run of filler has no expected failure. | XF: `single_loss_is_repaired_from_a_standby_that_lags_by_three_seconds`, XF: `first_loss_without_a_sign_is_repaired_or_marked` | [feed-losses-that-pass](feed-losses-that-pass.md) |
| LOSS-13 | A cut at a loop's first seam | **Fixed**: a cut-off candidate keeps its lock. | `cut_at_the_first_seam_of_a_loop_loses_nothing` | [feed-losses-that-pass](feed-losses-that-pass.md) |
| LOSS-14 | A group restart clears ban debts | **Open**. No attempt. | XF: `blocked_address_stays_blocked_after_a_restart_of_the_whole_group` | [records-after-total-loss](records-after-total-loss.md) |
| **Wrong answers** | | | | |
| WRONG-1 | Epochs recur after a total loss | **Open**: two attempts narrowed it to 1 in 2,000,000. A certain fix needs wider numbers. | XF: `new_site_that_is_rebuilt_at_any_later_second_repeats_no_epoch` | [epoch-recurs-after-total-loss](epoch-recurs-after-total-loss.md) |
| WRONG-2 | Replays after takeovers between lossy feeds | **Fixed**. The run across machines was not repeated. | `takeover_between_lossy_feeds_never_moves_backward` | [rewinds-on-lagging-feeds](../rewinds-on-lagging-feeds.md) |
| WRONG-3 | A new viewer rewinds | **Fixed** with timestamps. Streams without them remain, below. | `new_viewer_of_a_stream_without_timestamps_skips_what_preceded_its_join`, `output_moves_forward_without_a_freeze_and_counts_every_gap` | [rewinds-on-lagging-feeds](../rewinds-on-lagging-feeds.md) |
| WRONG-4 | A gap is played late | **Fixed** | `output_moves_forward_without_a_freeze_and_counts_every_gap` | [rewinds-on-lagging-feeds](../rewinds-on-lagging-feeds.md) |
| WRONG-5 | Replays under CPU starvation | **Fixed** | `successor_whose_feed_lags_by_15_s_repeats_nothing`, `move_to_a_feed_that_lags_by_minutes_repeats_nothing_across_the_wraparound` | [forward-only-output](../forward-only-output.md) |
| WRONG-6 | A loss of only padding and PCR packets is not counted | **Open**. No attempt. | XF: `first_loss_without_a_sign_is_repaired_or_marked` | [feed-losses-that-pass](feed-losses-that-pass.md) |
| WRONG-7 | A damaged last packet is signed | **Fixed** at the end of a read. **Impossible to fix** before a pause: a packet has no checksum. | `damaged_packet_at_the_end_of_a_read_or_datagram_is_dropped`, XF: `damaged_packet_before_a_pause_is_dropped` | [damaged-last-packet](damaged-last-packet.md) |
| WRONG-8 | Output starts in mid-GOP | **Fixed** with a startup header, or a loss that a continuity counter shows. **Open** without both: the input equals a stream without tables. | `viewer_without_a_startup_header_awaits_a_keyframe_while_losses_hide_the_tables`, XF: `viewer_without_a_startup_header_awaits_a_keyframe_when_every_pat_is_lost` | [start-without-evidence](start-without-evidence.md) |
| WRONG-9 | An HTTP reconnect repeats frames | **Fixed** for restarted timestamps. **Impossible to fix** in a still picture, whose overlap equals new media. | `origin_that_restarts_its_timestamps_repeats_no_frame`, XF: `still_picture_with_restarted_timestamps_repeats_no_frame` | [http-restarted-timestamps](http-restarted-timestamps.md) |
| WRONG-10 | Errored seconds are miscounted | **Open**: argued, not attempted. | XF: `report_without_an_acknowledgement_counts_at_one_process`, `viewer_that_exits_in_an_outage_has_its_errored_seconds_counted`, `wait_for_a_first_splitter_that_starts_with_its_feed_is_no_outage` | [unverifiable-playback-reports](unverifiable-playback-reports.md) |
| WRONG-11 | Hostile viewers falsify reports | **Open**: only a viewer sees its playback. No attempt. Crashed members no longer count in the offload. | XF: `identity_adds_no_more_errored_seconds_than_have_passed` | [unverifiable-playback-reports](unverifiable-playback-reports.md) |
| WRONG-12 | A dead group raised no alert | **Fixed** | `dashboard_alerts_on_the_faults_of_every_group` | [wrong-group-states](wrong-group-states.md) |
| WRONG-13 | Viewers did not know a ready standby | **Fixed** | `viewers_know_a_ready_standby_whose_name_the_active_splitter_cannot_resolve` | [wrong-group-states](wrong-group-states.md) |
| WRONG-14 | Healthy while refusing every join | **Fixed**: `/healthz` is 503 after 5 s. | `host_that_waits_for_a_crashed_one_is_healthy_only_at_first` | [ban-lapses-after-reboot](ban-lapses-after-reboot.md) |
| WRONG-15 | An absent SQLite file listed no bans | **Fixed** | `absent_file_is_no_existing_store` | [absent-sqlite-file-lists-no-bans](absent-sqlite-file-lists-no-bans.md) |
| WRONG-16 | One forgery has two log entries | **Fixed** for committed bans. **Open** for uncommitted ones; no attempt. | XF: `uncommitted_ban_that_arrives_before_the_first_read_of_the_store_has_one_log_entry` | [peer-listed-twice](peer-listed-twice.md) |
| WRONG-17 | Two programmes under one name | **Impossible to fix**: they look like two encoders of one match. No attempt. | Only after a loss of the sealer's feed, since all groups share one sealer | [two-feeds-under-one-name](two-feeds-under-one-name.md) |
| WRONG-18 | `publish-revocation` misses a cut-off splitter | **Open**: it could be narrowed. No attempt. | XF: `revocation_misses_paused_splitter` | [limits-of-a-cut-off-process](../limits-of-a-cut-off-process.md) |
| WRONG-19 | A 12 s wait with x265 intra refresh | **Impossible to fix**: at first it equals a long GOP. No attempt. | XF: `early_viewer_awaits_no_keyframe_in_video_that_has_only_one` | [start-without-evidence](start-without-evidence.md) |
| WRONG-20 | Looped files play slow | **Fixed** for audio. **Not reproducible** for video: ten loops without a PCR take 80 s within 0.1 s. | `short_last_audio_packet_does_not_slow_a_loop`, `repeated_clip_without_a_pcr_stays_in_real_time` | [looped-audio-plays-slow](looped-audio-plays-slow.md) |
| WRONG-21 | Documents disagreed on block keys and on bans at an address | **Fixed** in docs/cache.md and docs/monitoring.md. The code was right. | `forger_behind_a_carrier_nat_keeps_only_its_own_address_from_relaying_and_nobody_from_watching` | [receive-only-members](../receive-only-members.md) |
| **Crashes and hangs** | | | | |
| HANG-1 | Once, a feed did not resume after its encoder's pause | **Not reproducible** in 177 runs of its test. The cause of the one failure is unknown. | `ban_survives_a_crash_before_the_report_is_read` | [system-tests](../system-tests.md), [unconfirmed-leads](../unconfirmed-leads.md) |
| HANG-2 | A host link below `uplink_kbps` fails its group | **Fixed**. **Open** for the first congestion of a link with a short queue, for a policer or a takeover in a full team, and for a false alarm beside one distant healthy viewer. | `viewers_are_served_in_full_or_refused_on_a_link_below_the_configured_uplink`, `slow_downlinks_cost_a_healthy_viewer_nothing`, `random_loss_on_all_downlinks_refuses_nobody`; XF: `lasting_congestion_of_a_link_with_a_short_queue_spares_the_served_viewers`, XF: `first_congestion_of_a_link_with_a_short_queue_costs_no_chunk`, XF: `slow_downlinks_beside_one_distant_viewer_refuse_nobody` | [narrow-host-link](../narrow-host-link.md) |
| HANG-3 | Collapse under CPU starvation | **Not a correctness bug**: it recurs when a process gets under 4% of a core, which is a lack of capacity. The rewinds are WRONG-5. | None | [unconfirmed-leads](../unconfirmed-leads.md) |
| HANG-4 | The coordinator stalled at 4,000 joins a second | **Open**. No attempt, no expected failure. The symptom went without a known cause. | None | [shards](../shards.md) |
| HANG-5 | Splitter memory grew under overload | **Not reproducible** as growth without a bound: it levels off near 50 MiB in starved runs of up to 5 minutes. | None | [splitter-memory](../splitter-memory.md), [unconfirmed-leads](../unconfirmed-leads.md) |
| HANG-6 | Start time and memory grow with bans | **Not a correctness bug**: a capacity limit. | None | [limits-of-a-cut-off-process](../limits-of-a-cut-off-process.md) |
| HANG-7 | A start waits for the end of a store outage | **Impossible to fix**: serving could repeat an epoch or admit a forger. | XF: `start_waits_for_locked_store` | [limits-of-a-cut-off-process](../limits-of-a-cut-off-process.md) |
| HANG-8 | A crash loop used up the epochs | **Fixed**. A certified key can still announce the last epoch. | `restart_every_second_leaves_epochs_for_ten_years` | [epoch-recurs-after-total-loss](epoch-recurs-after-total-loss.md) |
| HANG-9 | A hanging first HTTP request is retried after 15 s | **Not a correctness bug**: a documented timeout. | XF: `first_request_that_hangs_is_repeated_after_the_idle_timeout` | [http-first-request-hangs](http-first-request-hangs.md) |
| HANG-10 | A store call on a cut-off host takes 10 s | **Not a correctness bug**: neither an expulsion nor a takeover waits for it. | None | [limits-of-a-cut-off-process](../limits-of-a-cut-off-process.md) |
| HANG-11 | `lab search` has no time limit for one candidate | **Fixed** | `job_is_abandoned_only_without_progress` | [search-hang](search-hang.md) |
| HANG-12 | Four members behind 10.6 Mb/s played nothing for 17 s | Not reproducible: `lab run scenarios/independent/flash_join.toml --max-team-size 20 --max-duration 120 --set deployment.splitter_uplink_kbps=10600` has 99.9% to 100% of the chunks on time (seeds 1 to 3). | `small_team_plays_through_a_flash_join_on_under_4_streams_of_uplink` | [comparing-builds](../comparing-builds.md) |
| **Security limits** | | | | |
| SEC-1 | Unsigned garbage, silence and delay expel nobody | **Impossible to fix**: they equal a bad link, so an expulsion would break promise 3. | XF: `sender_of_unsigned_garbage_is_expelled` | [unconfirmed-leads](../unconfirmed-leads.md) |
| SEC-2 | A forgery of a number that a dying splitter never issues | **Impossible to fix** in wire protocol 3: an honest relay can produce the same messages. | XF: its file in `scaled_down_copy_of_every_scenario_passes` | [forgery-of-a-number-never-issued](forgery-of-a-number-never-issued.md) |
| SEC-3 | Forgers that flood joins stay | **Not a correctness bug**: their datagrams fail authentication, and nobody reads them. | `forgery_under_a_replaced_session_is_unread_and_the_next_one_is_proven` | [forgers-that-flood-joins](forgers-that-flood-joins.md) |
| SEC-4 | Beyond 750 checks a second, suspects' content is dropped unread | **Not a correctness bug**: nothing is played or detected. | `forgery_in_a_flood_beyond_the_budget_is_proven_or_unread_and_honest_relays_are_read` | [forgers-that-flood-joins](forgers-that-flood-joins.md) |
| SEC-5 | Proofs against unknown identities are rate-limited | **Not a correctness bug**: the limit ends when that identity relays. | `reports_of_never_admitted_identities_are_limited_by_the_reporters_prefix` | [forgers-that-flood-joins](forgers-that-flood-joins.md) |
| SEC-6 | Without tickets a forger returns under a new key | **Not a correctness bug**: a ban covers an identity, and tickets bind it to an account. | `ticket_is_required_and_a_ban_follows_its_account_to_a_new_key` | [placement-by-prefix](../placement-by-prefix.md) |
| SEC-7 | Attackers concentrate in a group or team | **Not a correctness bug**: it exceeds the 20% of promise 4, and the threat model lists it. | `rejoining_with_new_keys_selects_no_team` | [placement-by-prefix](../placement-by-prefix.md) |
| SEC-8 | Honest viewers become receive-only, or are evicted from a full group | **Not a correctness bug**: nobody is banned without a proof, and the threat model describes both. | `carrier_nat_enters_at_once_and_stays_in_a_full_group` | [receive-only-members](../receive-only-members.md) |
| SEC-9 | A viewer that reaches no honest splitter plays a revoked key or an ended match | **Fixed** for postdated documents. **Impossible to fix** otherwise: its inputs equal those without the revocation or the end. | XF: `revoked_key_cannot_welcome_a_tab_that_reaches_no_honest_splitter`, XF: `cache_cannot_replay_the_last_30_s_to_a_viewer_without_a_splitter` | [cache-replay](cache-replay.md) |
| SEC-10 | A host that missed a revocation accepts a proof under that key | **Open**: it could be narrowed for a starting host. No attempt. | XF: `proof_under_a_key_that_only_the_store_lists_as_revoked_bans_nobody` | [limits-of-a-cut-off-process](../limits-of-a-cut-off-process.md) |
| SEC-11 | Attackers drain uplinks and the fallback | **Fixed** for viewers that the fallback serves. **Impossible** for liars that ask first. **Open** for the draining of neighbors. | `older_members_that_start_to_request_take_nothing_from_a_served_one`; XF: `earlier_liars_from_many_prefixes_leave_room_for_an_honest_member` | [served-in-full-or-refused](../served-in-full-or-refused.md) |
| SEC-12 | Colluders delay a takeover by up to 1.5 s | **Not a correctness bug**: it stays within the 3 s of promise 5. | None | [confirming-a-failure](../confirming-a-failure.md) |
| SEC-13 | A stray UDP sender is relayed in an encoder's stall | **Impossible to fix**: it equals a restarted encoder. | XF: `stray_sender_is_rejected_during_a_stall_of_the_encoder` | [stray-udp-sender](stray-udp-sender.md) |
| SEC-14 | Gateways read tickets and session keys | **Not a correctness bug**: the threat model states that trust. | None | [gateway-injected-a-picture](gateway-injected-a-picture.md) |
| SEC-15 | No authentication on `--http`, no origin rate limit, unencrypted media | **Not a correctness bug**: no document promises these. | None | [blocks-through-cdns](../blocks-through-cdns.md) |
| **Missed promises** | | | | |
| MISS-1 | Promise 4 fails with blocked UDP on a lossy link | **Open**: 98.2% on seed 8101. No expected failure, because a small team did not show it. | `viewer_without_udp_plays_on_a_lossy_link` covers the link alone | [tunnel-exceeded-message-budget](tunnel-exceeded-message-budget.md), [delivery-regressions](../delivery-regressions.md) |
| MISS-2 | Promise 4 fails on a flooded downlink | **Impossible to fix**: the flood leaves less than the stream. | XF: `every_viewer_gets_the_stream_on_a_flooded_downlink` | [hostile-suppliers](../hostile-suppliers.md) |
| MISS-3 | Promise 4 fails after a flushed 5 s stall | **Fixed** | `flushed_stall_leaves_every_viewer_99_percent` | [mesh-changes-to-stripes](../mesh-changes-to-stripes.md) |
| MISS-4 | Promise 4 fails after a flushed 8 s stall | **Open**. The narrowest downlinks cannot carry it, but other viewers lose too. | XF: its file in `scaled_down_copy_of_every_scenario_passes` | [backlog-pacing](../backlog-pacing.md) |
| MISS-5 | Promise 4 fails in small VDSL teams under request floods | **Open** behind symmetric NATs. Without them, six seeds have 100%. | XF: `every_symmetric_nat_gets_the_stream_under_a_request_flood_and_cross_traffic` | [searching-for-attacks](../searching-for-attacks.md), [delivery-regressions](../delivery-regressions.md) |
| MISS-6 | The worst viewer on a narrow downlink gets 92% | **Open** around a failover and in the first seconds of a newcomer. | XF: `every_viewer_gets_the_stream_on_a_narrow_downlink` | [backlog-pacing](../backlog-pacing.md), [delivery-regressions](../delivery-regressions.md) |
| MISS-7 | Promise 4 failed with 30% of a full team cut off | **Fixed** for every class, on four seeds. **Open** for single viewers. | XF: `every_viewer_gets_the_stream_when_a_partition_isolates_a_tenth` | [hostile-suppliers](../hostile-suppliers.md) |
| MISS-8 | Five scenarios are marginal on promise 4 | **Open** for single viewers. Each class kept 99% in its last run. | XF: `every_viewer_gets_the_stream_when_a_partition_isolates_a_tenth` | [hostile-suppliers](../hostile-suppliers.md) |
| MISS-9 | Weak uplinks or symmetric NATs without attackers | **Not reproducible** in three reconstructions. | None | [searching-for-attacks](../searching-for-attacks.md), [delivery-regressions](../delivery-regressions.md) |
| MISS-10 | Promises 2, 4 and 5 need 8 streams of uplink for each team | **Not a correctness bug**: a stated requirement of capacity. | None | [splitter-uplink](../splitter-uplink.md) |
| MISS-11 | Viewers wait for the standby feed's lag | **Impossible to fix**: a successor cannot send what it has not received. | XF: `standby_whose_feed_lags_by_5_s_resumes_within_3_s` | [unconfirmed-leads](../unconfirmed-leads.md) |
| MISS-12 | A move after the loss of a group skips 1.5 s | **Fixed** for a viewer that alone cannot reach its group. **Open** for the skip: no attempt. | `every_viewer_plays_under_random_faults_of_one_group`; XF: `loss_of_a_whole_group_costs_its_viewers_no_chunk` | [moving-between-groups](../moving-between-groups.md), [unconfirmed-leads](../unconfirmed-leads.md) |
| MISS-13 | Failovers miss chunks | **Open** on narrow downlinks, long paths and without UDP. | XF: `failover_misses_no_chunk_on_a_narrow_downlink` | [request-window](../request-window.md), [delivery-regressions](../delivery-regressions.md) |
| MISS-14 | Expulsions in a takeover reached 4.8 s on satellite links | **Not a correctness bug**: within the 5 s. Not measured again. | None | [proofs-and-reports](../proofs-and-reports.md) |
| MISS-15 | A 12 Mb/s downlink missed chunks for 15 s after a takeover at 8 Mb/s | **Not reproducible** in a team of 50: the takeover misses 17 pairs. | None | [acknowledged-expulsions](../acknowledged-expulsions.md), [delivery-regressions](../delivery-regressions.md) |
| MISS-16 | 200,000 relaying viewers are not shown | **Not a correctness bug**: a missing measurement. The failed run is HANG-2. | None | [many-teams-across-machines](../many-teams-across-machines.md) |
| MISS-17 | Skips at a kickoff, and at a join at 20 Mb/s | **Narrowed**. Kickoffs and long paths remain. | XF: `viewer_without_udp_on_a_long_path_joins_a_fast_stream_without_a_gap` | [joins-of-fast-streams](joins-of-fast-streams.md) |
| MISS-18 | Missed targets for startup, CPU and memory | **Not a correctness bug**: speed targets. | None | [viewer-memory](../viewer-memory.md) |
| MISS-19 | Three relays are demoted without an attack | **Not a correctness bug**: no chunk is missed, and without churn one relay is demoted. | None | [attacks-on-our-own-design](../attacks-on-our-own-design.md), [delivery-regressions](../delivery-regressions.md) |
| **Weak tests** | | | | |
| TEST-1 | Three scenario exemptions | **Fixed**: each now must fail. | `scaled_down_copy_of_every_scenario_passes` | [eased-tests](../eased-tests.md) |
| TEST-2 | Scenarios run small, on one seed | **Open** for full teams and further seeds, which exceed CI's time. The known failures have expected failures. | XF: `every_viewer_gets_the_stream_on_a_flooded_downlink`, and others in its file | [eased-tests](../eased-tests.md) |
| TEST-3 | A floor on the scaled uplink | **Fixed** for two files, of which one is an expected failure. | `small_team_plays_through_a_flash_join_on_under_4_streams_of_uplink`; XF: `small_team_plays_through_a_partition_on_under_4_streams_of_uplink` | [eased-tests](../eased-tests.md) |
| TEST-4 | Promise 4 is required for classes, not viewers | **Fixed**, except for the files in `MARGINAL_FILES`. | `scaled_down_copy_of_every_scenario_passes` | [eased-tests](../eased-tests.md) |
| TEST-5 | The checker's exclusions | **Not a correctness bug**: the check found it as strict. | None | [eased-tests](../eased-tests.md) |
| TEST-6 | The checker counts unread forgeries | **Not a correctness bug**: it errs toward a failure. | None | [eased-tests](../eased-tests.md) |
| TEST-7 | Schedules avoided the known failures | **Fixed**. Only outage schedules that last 9 s beyond their faults have a time limit. | `long_silences_and_restores_lose_no_ban`, `full_disks_and_clean_stops_lose_no_ban`, `random_outages_lose_no_record` | [eased-tests](../eased-tests.md) |
| TEST-8 | Fault runs and fuzzing are not in CI | **Not a correctness bug**, and not restored: 1 of 18 runs failed on 2 cores, so they stay out of CI. | None | [eased-tests](../eased-tests.md) |
| TEST-9 | Unexplained failures of soaks | **Not reproducible** in runs of 200 s for the missed packets. The other two were false alarms. | None | [unconfirmed-leads](../unconfirmed-leads.md), [independent-check](../independent-check.md) |
| TEST-10 | The neighbor graph's reach was lowered | **Open**. No promise depends on it. | XF: `two_hops_reach_half_of_500_members_at_any_join_rate` | [eased-tests](../eased-tests.md) |
| TEST-11 | Looped clips have a higher stall limit | **Fixed**, except at the first seam, which is **open**. | XF: `first_seam_of_a_loop_causes_no_stall_beside_a_lagging_standby` | [eased-tests](../eased-tests.md) |
| TEST-12 | Successive takeovers wait for the viewers | **Fixed** | `pauses_right_after_each_takeover_repeat_nothing_and_count_every_gap` | [eased-tests](../eased-tests.md) |
| TEST-13 | Benchmarks skip the warm-up's bytes | **Not a correctness bug**, and not restored: they measure speed. The skips are MISS-17. | None | [eased-tests](../eased-tests.md) |
| TEST-14 | Browser tests leave 4 s unmeasured | **Not a correctness bug**, and not restored: the test's own second browser takes both cores then. | "keeps relaying in a hidden tab" | [eased-tests](../eased-tests.md) |
| TEST-15 | Member messages are no longer mutated | **Fixed** | `mutated_messages_on_a_control_stream_affect_no_other_member` | [eased-tests](../eased-tests.md) |
| TEST-16 | Tests that fail under load | **Not a correctness bug**, except HANG-1: their limits are unchanged. | None | [eased-tests](../eased-tests.md) |
| TEST-17 | The lab is optimistic about CPU and TCP | **Not a correctness bug**: limits of a model. | None | [simulator](../simulator.md) |
| TEST-18 | Untested platforms and deployments | **Not a correctness bug**: missing coverage. | None | [operator-trial](../operator-trial.md) |
| **Limits in the documents of 2dee207** | | | | |
| N1 | A narrow host link fails its group | **Fixed**. **Open** for the first congestion of a link with a short queue, and for a policer or a takeover in a full team. | `viewers_are_served_in_full_or_refused_on_a_link_below_the_configured_uplink`; XF: `first_congestion_of_a_link_with_a_short_queue_costs_no_chunk` | [narrow-host-link](../narrow-host-link.md) |
| N2 | The 200,000 viewers relay nothing | **Not a correctness bug**: MISS-16. | None | [many-teams-across-machines](../many-teams-across-machines.md) |
| N3 | 8 streams of uplink for each team | **Not a correctness bug**: MISS-10. | None | [splitter-uplink](../splitter-uplink.md) |
| N4 | A stolen key signs any stream | **Not a correctness bug**: the threat model trusts these keys. | None | [key-revocation](../key-revocation.md) |
| N5 | A revoked key works where its revocation is unknown | **Impossible to fix** for SEC-9. **Open** for SEC-10 and WRONG-18. | XF: `proof_under_a_key_that_only_the_store_lists_as_revoked_bans_nobody`, XF: `revocation_misses_paused_splitter` | [limits-of-a-cut-off-process](../limits-of-a-cut-off-process.md) |
| N6 | Only a forger that signs is expelled | **Impossible to fix**: SEC-1, with SEC-4. | XF: `sender_of_unsigned_garbage_is_expelled` | [detection-implies-a-proof](../detection-implies-a-proof.md) |
| N7 | Unissued numbers, and forgers that flood joins | **Impossible to fix**: SEC-2, with SEC-3. | XF: its file in `scaled_down_copy_of_every_scenario_passes` | [forgery-of-a-number-never-issued](forgery-of-a-number-never-issued.md) |
| N8 | A forger returns under a new key | **Not a correctness bug**: SEC-5 and SEC-6. | None | [placement-by-prefix](../placement-by-prefix.md) |
| N9 | A ban from a store outage lapses | **Fixed**, with the remainders of LOSS-1, LOSS-2 and LOSS-5. | `long_silences_and_restores_lose_no_ban` | [ban-lapses-after-reboot](ban-lapses-after-reboot.md) |
| N10 | An isolated splitter admits banned peers | **Impossible to fix**: LOSS-4 and LOSS-5. | XF: `woken_splitter_admits_nobody_until_it_has_the_bans_of_its_pause` | [limits-of-a-cut-off-process](../limits-of-a-cut-off-process.md) |
| N11 | A restore loses bans and proofs | **Fixed**: LOSS-6 and LOSS-7. | `random_restarts_disk_losses_and_restores_lose_no_ban_time_or_proof` | [restore-loses-confirmed-ban](restore-loses-confirmed-ban.md) |
| N12 | Sessions end without a proof | **Not a correctness bug**: SEC-8, and a timeout bans nobody. | None | [receive-only-members](../receive-only-members.md) |
| N13 | Four conditions break promise 4 | **Open**: see MISS-1 to MISS-5. | XF: `every_viewer_gets_the_stream_on_a_flooded_downlink`, `flushed_stall_leaves_every_viewer_99_percent`, and `long_flushed_stall` in `scaled_down_copy_of_every_scenario_passes` | [request-window](../request-window.md) |
| N14 | Narrow, satellite and split links | **Open**: see MISS-6 and MISS-8. | XF: `every_viewer_gets_the_stream_with_400_ms_of_link_delay`, `every_viewer_gets_the_stream_when_a_partition_isolates_a_tenth` | [request-window](../request-window.md) |
| N15 | The on-time figure pools viewers and omits failovers | **Fixed** for the pooling: TEST-4. See MISS-13 for failovers. | `scaled_down_copy_of_every_scenario_passes` | [checker-exclusions](../checker-exclusions.md) |
| N16 | Attacks that are not defended | **Not a correctness bug** for SEC-7. See SEC-11 for the rest. | None | [relay-score](../relay-score.md) |
| N17 | A chunk number can recur | **Open**: WRONG-1. | XF: `new_site_that_is_rebuilt_at_any_later_second_repeats_no_epoch` | [epoch-recurs-after-total-loss](epoch-recurs-after-total-loss.md) |
| N18 | A standby lags, or cannot take over | **Impossible to fix** for MISS-11 and HANG-7. An expired certificate and differing address lists are faults of configuration. | XF: `standby_whose_feed_lags_by_5_s_resumes_within_3_s`, `start_waits_for_locked_store` | [limits-of-a-cut-off-process](../limits-of-a-cut-off-process.md) |
| N19 | Feed losses reach viewers | **Fixed** for LOSS-11. **Open** for LOSS-12, WRONG-6 and MISS-12. | XF: `first_loss_without_a_sign_is_repaired_or_marked`, `loss_of_a_whole_group_costs_its_viewers_no_chunk` | [feed-losses-that-pass](feed-losses-that-pass.md) |
| N20 | Repeated or missing output | See WRONG-8 and WRONG-9. The skip at a new epoch is **not a correctness bug**: it is counted, and drops only blocks that may precede played ones. | XF: `still_picture_with_restarted_timestamps_repeats_no_frame` | [http-restarted-timestamps](http-restarted-timestamps.md) |
| N21 | Reports lose or miscount figures | **Open**: LOSS-10, WRONG-10 and WRONG-11. | XF: `report_without_an_acknowledgement_counts_at_one_process` | [unverifiable-playback-reports](unverifiable-playback-reports.md) |
| N22 | The splitter signs whatever it ingests | **Impossible to fix** for plain UDP: SEC-13. SRT with a passphrase authenticates the encoder. | XF: `stray_sender_is_rejected_during_a_stall_of_the_encoder` | [stray-udp-sender](stray-udp-sender.md) |
| N23 | No confidentiality | **Not a correctness bug**: SEC-14 and SEC-15. | None | [blocks-through-cdns](../blocks-through-cdns.md) |
| N24 | An upgrade stops every splitter; untested platforms | **Not a correctness bug**: a documented procedure, and TEST-18. | None | [operator-trial](../operator-trial.md) |
| **Found since 2dee207, and fixed** | | | | |
| `quarantine_drops_proofs` | The quarantine dropped valid proofs | **Fixed** | `quarantined_ban_keeps_its_time_and_an_unaccepted_proof_across_a_restart` | [quarantine-drops-proofs](quarantine-drops-proofs.md) |
| `clean_stop_blocks_next_start` | A start waited for a host that had stopped | **Fixed** | `host_serves_alone_after_a_clean_stop_of_its_group_and_beside_a_new_standby` | [ban-lapses-after-reboot](ban-lapses-after-reboot.md) |
| `added_standby_blocks_restart` | A start waited for a new standby | **Fixed** | `clean_stops_new_disks_and_config_changes_leave_no_absent_host_to_wait_for` | [ban-lapses-after-reboot](ban-lapses-after-reboot.md) |
| `new_disk_lists_absent_host` | A new disk made the group wait | **Fixed** | `new_disk_of_one_host_makes_no_other_host_wait_for_one_that_never_ran` | [ban-lapses-after-reboot](ban-lapses-after-reboot.md) |
| `earlier_stream_row_hides_clean_stop`, `query_overwrites_clean_stop` | A stale row hid a clean stop | **Fixed** | `clean_stop_outranks_a_concurrent_query_and_the_row_of_an_earlier_stream` | [stale-holder-rows](stale-holder-rows.md) |
| `new_stream_name_skips_ban_holders` | A new stream name hid a ban's holder | **Fixed** | `host_waits_for_a_crashed_one_under_a_new_stream_name` | [new-stream-name-skips-ban-holders](new-stream-name-skips-ban-holders.md) |
| `added_group_misses_outage_ban` | An added group missed a ban | **Fixed** | `group_added_during_a_match_exchanges_bans_in_both_directions_without_the_store` | [other-group-admits-forger](other-group-admits-forger.md) |
| `failed_spool_hides_expulsion` | Neighbors missed an expulsion | **Fixed** | `reporter_counts_the_expulsion_of_a_forger_that_it_has_already_dropped` | [expulsion-precedes-spool-sync](expulsion-precedes-spool-sync.md) |
| `damaged_archive_creates_ban` | A flipped bit became a ban | **Fixed** | `flipped_bit_in_any_archived_row_yields_no_false_ban_or_proof` | [damaged-archive-creates-ban](damaged-archive-creates-ban.md) |
| `damaged_store_creates_ban` | A flipped bit in the store became a ban | **Fixed** for the log. A damaged proof is **open**: its checksum needs a new schema. | `flipped_bit_in_any_row_of_the_log_yields_the_whole_log_or_an_error`, XF: `damaged_proof_is_not_returned` | [damaged-store-creates-ban](damaged-store-creates-ban.md) |
| `backup_after_restore_omits_report` | A SQLite backup after a restore had no report | **Fixed** | `main_sqlite_file_regains_the_records_of_every_stream_after_a_restore` | [backup-after-restore-omits-report](backup-after-restore-omits-report.md) |
| `full_store_raises_no_alert` | A full store raised no alert | **Fixed** | "a store that answers only reads alerts once, at the active splitter" | [full-store-without-an-alert](full-store-without-an-alert.md) |
| `hanging_store_delays_exit` | An exit after SIGTERM takes 5.5 s | **Open**. No attempt. | XF: `hanging_store_delays_exit` | [hanging-store-delays-exit](hanging-store-delays-exit.md) |
| Docs | A restore as root left a read-only store, and a reset kept old reports | **Fixed** in the procedures | None | [store-procedures-omitted-steps](store-procedures-omitted-steps.md) |
| `key_rotation_duplicates_bans` | A new key duplicated bans | **Fixed** | `merged_proof_without_an_account_completes_the_stored_ban_and_adds_no_entry` | [peer-listed-twice](peer-listed-twice.md) |
| `restore_fails_on_damaged_sqlite_store` | The documented restore failed | **Fixed** in docs/store.md. No test. | None | [restore-fails-on-damaged-store](restore-fails-on-damaged-store.md) |
| `match_start_undone_after_restore` | A spool undid `match start` | **Fixed** | `later_command_counts_whatever_match_a_restored_store_has_given_it` | [match-start-undone-after-restore](match-start-undone-after-restore.md) |
| `expired_active_keeps_role` | An expired splitter stayed active | **Fixed** | `standby_replaces_an_active_splitter_whose_certificate_has_expired` | [expired-active-splitter](expired-active-splitter.md) |
| Takeover | A standby whose members had gone never took over | **Fixed** | `standby_replaces_a_dead_splitter_whose_members_have_all_gone` | [standby-with-departed-members](standby-with-departed-members.md) |
| Takeover | One stuck tab deposed a splitter | **Fixed** | `expired_member_counts_once_against_the_active_splitter` | [expired-member-counted-twice](expired-member-counted-twice.md) |
| Takeover | A live record delayed a needed takeover | **Fixed** | `live_record_delays_no_takeover_from_a_splitter_without_its_process_or_its_feed` | [link-cut-before-kickoff](link-cut-before-kickoff.md) |
| `minority_site_gets_no_takeover` | A minority site played nothing | **Fixed** | `random_partitions_spare_unaffected_viewers_and_end_with_all_playing` | [minority-site-gets-no-takeover](minority-site-gets-no-takeover.md) |
| `separate_encoder_freezes_new_viewer` | A new viewer waited for another encoder | **Fixed** for viewers with a session. | `new_viewer_does_not_wait_for_a_separate_encoder_with_lower_timestamps` | [separate-encoder-freezes-new-viewer](separate-encoder-freezes-new-viewer.md) |
| `cache_viewer_rewinds_on_group_change` | A change of group rewound a cache viewer | **Fixed** | `output_moves_forward_without_a_freeze_and_counts_every_gap` | [rewinds-on-lagging-feeds](../rewinds-on-lagging-feeds.md) |
| Separate encoders | An audio timestamp repeats at a failover | **As documented**: only at the marked gap | `timestamps_of_a_separate_encoder_step_back_only_at_a_marked_gap` | [timestamps-of-a-separate-encoder](timestamps-of-a-separate-encoder.md) |
| Catalog | A region's viewers never switched up | **Fixed** | `changes_of_the_catalog_between_two_blocks_share_one_description` | [stale-catalog](stale-catalog.md) |
| Takeover | A plain takeover skipped 1 to 5 chunks | **Fixed** | `takeover_inside_a_frame_that_exceeds_a_block_loses_nothing` | [rewinds-on-lagging-feeds](../rewinds-on-lagging-feeds.md) |
| `takeover_during_join_skips_media` | A takeover during a join skipped 1 s | **Fixed** | `viewer_that_began_to_play_during_its_second_join_continues_at_the_first_block_of_the_successor` | [takeover-during-join](takeover-during-join.md) |
| Takeover seed 10 | A partly played block expired early | **Fixed** | `random_fault_schedules_pass` | [partly-played-block](partly-played-block.md) |
| Partition seed 283 | A timeline stayed 10 s behind | **Fixed** | `timeline_is_not_delayed_by_the_length_of_a_cut_from_its_only_feed` | [timeline-delayed-by-a-cut](timeline-delayed-by-a-cut.md) |
| `smaller_mtu_after_takeover_stops_video` | A smaller MTU stopped video | **Fixed** | `members_play_again_after_the_mtu_falls` | [smaller-mtu-stops-video](smaller-mtu-stops-video.md) |
| `suspended_splitter_makes_every_block_late` | A suspension made every block late | **Fixed** | `members_play_again_after_the_clock_of_the_splitter_has_stood_still` | [suspended-splitter-clock](suspended-splitter-clock.md) |
| Teams | Two quick moves cost 2 s of media | **Fixed** | `every_viewer_keeps_playing_during_team_selection` | [viewer-isolated-during-team-selection](viewer-isolated-during-team-selection.md) |
| Drain | A drain before a restart or in a store outage was lost | **Fixed** | `drain_that_only_the_spool_has_outlasts_a_restart` | [drain-as-a-durable-record](../drain-as-a-durable-record.md) |
| Drain | A drained group admitted viewers in a store outage | **Fixed** | `drained_group_keeps_redirecting_in_an_outage_of_the_store` | [drained-group-in-store-outage](drained-group-in-store-outage.md) |
| `cache_viewer_stays_on_drained_group` | A cache viewer stayed on a drained group | **Fixed** | `cache_viewer_leaves_a_group_that_is_drained_or_has_no_feed` | [cache-viewer-on-drained-group](cache-viewer-on-drained-group.md) |
| `sleeping_cache_viewer_misses_end` | A sleeping cache viewer missed the end | **Fixed** | `viewer_without_a_session_that_slept_through_the_end_ends_at_its_next_join` | [cache-viewer-misses-end](cache-viewer-misses-end.md) |
| `stale_group_ends_next_match` | A stale group ended the next match's viewers | **Fixed** | `group_that_missed_an_end_and_a_start_ends_only_the_viewers_of_the_earlier_match` | [stale-group-ends-next-match](stale-group-ends-next-match.md) |
| `report_counts_previous_match` | Figures went to the wrong match | **Fixed** | `members_that_outlast_the_next_start_count_in_their_own_match` | [report-figures](report-figures.md) |
| `corrected_clock_keeps_live_document_stale` | A clock step outdated live documents | **Fixed** | `live_documents_follow_a_forward_step_of_the_clock` | [clock-step-outdates-live-documents](clock-step-outdates-live-documents.md) |
| `cache_with_only_404_is_not_reported` | An empty cache was not reported | **Fixed** | `every_state_without_media_names_its_cause` | [faulty-cache-responses](../faulty-cache-responses.md) |
| Cache | A ticketed viewer discarded its first blocks | **Fixed** | `encrypted_block_waits_for_the_first_keys_until_the_timeout` | [first-fetch-before-block-key](first-fetch-before-block-key.md) |
| Tickets | Another group's refusal ended a session | **Fixed** | `ticket_refusal_of_another_group_does_not_end_a_session` | [ticket-refusal-of-another-group](ticket-refusal-of-another-group.md) |
| Tickets | A waiting pass overrode a valid ticket | **Fixed** | `waiting_pass_stands_in_only_for_a_ticket_that_is_not_valid` | [waiting-pass-overrode-ticket](waiting-pass-overrode-ticket.md) |
| `waiting_pass_expires_between_matches` | A waiting pass expired | **Fixed** | `waiting_pass_stands_in_only_for_a_ticket_that_is_not_valid` | [waiting-pass-expired](waiting-pass-expired.md) |
| `second_ticket_certificate_ignored` | A second ticket certificate was ignored | **Fixed** | `certificates_pkcs1_keys_and_concatenated_keys_are_accepted` | [second-ticket-certificate-ignored](second-ticket-certificate-ignored.md) |
| Files | UTF-16 files were refused | **Fixed** | `each_encoding_with_a_byte_order_mark_reads_like_plain_text` | [utf-16-text-files](utf-16-text-files.md) |
| `etcd_v1_client_certificate_refused` | A version 1 certificate was refused | **Fixed** | `version_1_client_certificate_is_accepted` | [etcd-client-certificate-version](etcd-client-certificate-version.md) |
| `rejected_welcome_counts_as_viewer` | A tab that rejected its welcome was counted | **Fixed** | `tab_that_rejects_a_welcome_is_not_counted` | [rejected-welcome-counted](rejected-welcome-counted.md) |
| `rejected_welcome_hides_its_reason` | That tab showed a wrong reason | **Fixed** | `problem_names_the_current_cause` | [rejected-welcome-hid-its-reason](rejected-welcome-hid-its-reason.md) |
| `tab_forgets_revocation_after_match` | A tab forgot its revocations | **Fixed** | "remembers a revocation after the end of the match" | [tab-forgot-revocations](tab-forgot-revocations.md) |
| `missing_audio_stops_video`, `failover_to_other_pids_freezes_picture` | The picture stopped when tracks changed | **Fixed** | "keeps the picture moving when the encoder changes its PIDs" | [player-kept-its-first-tracks](player-kept-its-first-tracks.md) |
| `mp2_audio_desynchronizes_after_gap`, `mp2_audio_desynchronizes_after_return` | MP2 ran ahead of the picture | **Fixed** | "keeps MP2 audio synchronized across gaps", "MP2 that starts 6 s after the video" | [mp2-drifted-after-gaps](mp2-drifted-after-gaps.md) |
| `rtp_senders_with_same_ssrc_interleave` | Two RTP senders were mixed | **Fixed** | `second_program_with_the_same_ssrc_is_never_passed` | [rtp-senders-with-one-ssrc](rtp-senders-with-one-ssrc.md) |
| `rtp_short_path_change_loses_media` | A short change of address lost media | **Fixed** | `gap_is_awaited_only_if_another_path_holds_its_start` | [rtp-senders-with-one-ssrc](rtp-senders-with-one-ssrc.md) |
| `duplicate_filter_drops_unaligned_filler` | The duplicate filter dropped filler | **Fixed** | `long_filler_with_headers_across_datagrams_passes_unchanged`, `lost_datagram_in_filler_causes_no_further_loss` | [udp-duplicates](udp-duplicates.md) |
| `udp_sender_change_loses_small_datagrams` | A new UDP sender lost datagrams | **Fixed** | `sender_change_at_20_mbps_in_small_datagrams_loses_nothing` | [udp-sender-change](udp-sender-change.md) |
| `srt_close_drops_received_media` | An SRT close dropped buffered media | **Fixed** | `packets_that_are_buffered_at_a_close_precede_those_of_the_next_caller` | [srt-close-drops-media](srt-close-drops-media.md) |
| `looping_pipe_exits_on_empty_writer` | An empty writer ended a looping pipe | **Fixed** | `looping_pipe_outlasts_a_first_writer_without_data` | [looping-pipe-empty-writer](looping-pipe-empty-writer.md) |
| `nonblocking_stderr_drops_log` | A non-blocking stderr lost the log | **Fixed** | `full_nonblocking_log_loses_no_line` | [nonblocking-standard-streams](nonblocking-standard-streams.md) |
| Output | A stalled reader kept `watch` running | **Fixed** | `stalled_consumer_does_not_outlast_the_stream` | [stalled-stdout-at-the-end](stalled-stdout-at-the-end.md) |
| Proxies | An empty `HTTPS_PROXY` hid `https_proxy` | **Fixed** | `empty_variable_does_not_hide_its_lowercase_form` | [proxy-variables](proxy-variables.md) |
| **Found since 2dee207, and open at c3e6ea7 or found later. A partition seed runs as `proofcast lab faults --kind partition --first-seed SEED --count 1`** | | | | |
| Partition seed 71030 | 1,100 invalid chunks after a restart of all hosts | **Fixed** | `viewers_neither_freeze_nor_rewind_on_other_positions` | [small-first-block-rewinds](small-first-block-rewinds.md) |
| Partition seeds 321, 441, 505, 553 | With a lagging active feed, the loss of a standby stalls all viewers for 4 to 6 s | **Impossible to fix**: no reachable process has the media. | XF: `isolated_standby_stalls_no_viewer_with_a_lagging_active_feed` | [lagging-active-feed](lagging-active-feed.md) |
| Partition seeds 448, 504, 688 | With a lagging active feed, a cut between splitters causes a takeover | **Impossible to fix** without a stall of the lag. | XF: `cut_between_splitters_causes_no_takeover_with_a_lagging_feed` | [lagging-active-feed](lagging-active-feed.md) |
| Partition seeds 7, 191, 327 | A drain stalls a viewer without UDP for just over 1 s | **Fixed** | `random_partitions_spare_unaffected_viewers_and_end_with_all_playing` | [drain-stalls-viewers-without-udp](drain-stalls-viewers-without-udp.md) |
| Partition seeds 340, 836 | A one-way cut stalls viewers for up to 3.4 s | **Fixed** | `cut_of_only_the_packets_to_viewers_stalls_them_for_at_most_3_s` | [unreachable-active-splitter](unreachable-active-splitter.md) |
| Partition seeds 136, 480 | A cut with a lossy feed causes a takeover | **Open** | XF: `cut_between_splitters_causes_no_takeover_with_a_lossy_feed`, XF: `cut_between_splitters_causes_no_second_takeover_with_a_lossy_feed` | [link-cut-before-kickoff](link-cut-before-kickoff.md) |
| Partition seed 90 | A stall of 5 s | **Fixed** | `viewers_neither_freeze_nor_rewind_on_other_positions` | [own-lineage-offset-unchecked](own-lineage-offset-unchecked.md) |
| `feedless_active_keeps_viewers_without_udp` | A splitter without a feed keeps viewers without UDP | **Fixed** | `viewers_move_to_the_splitter_that_has_the_feed` | [feedless-splitter-keeps-viewers](feedless-splitter-keeps-viewers.md) |
| `heal_stalls_minority_site` | A heal stalls the smaller site | **Fixed** | `viewers_move_to_the_splitter_that_has_the_feed` | [heal-stalls-minority-site](heal-stalls-minority-site.md) |
| `minority_successor_keeps_viewers` | A successor without a feed keeps its viewers | **Fixed** | `viewers_move_to_the_splitter_that_has_the_feed` | [feedless-splitter-keeps-viewers](feedless-splitter-keeps-viewers.md) |
| `renewed_standby_never_replaces_expired`, `renewal_after_expiry_splits_group` | A renewed standby admits nobody beside an expired splitter | **Fixed** for new viewers. The expired splitter keeps its own until it stops. | `host_of_the_group_without_a_link_is_awaited_until_the_store_has_its_bans` | [renewal-after-expiry](renewal-after-expiry.md) |
| Partition seed 491 | A viewer stalls for 4.2 s, 7 s after a heal | **Fixed**, as is seed 81274 | `every_viewer_plays_7_s_after_the_isolation_of_most_viewers` | [stale-media-connections](stale-media-connections.md) |
| `new_address_stops_viewer_without_udp` | A viewer without UDP played nothing after a change of address | **Fixed** | `viewer_without_udp_plays_again_after_its_address_changes` | [stale-media-connections](stale-media-connections.md) |
| Feed partition seeds 49, 105 | Viewers leave a successor without a feed after up to 3.9 s | **Open** | XF: `every_viewer_leaves_a_successor_without_a_feed_within_3_s` | [feedless-splitter-keeps-viewers](feedless-splitter-keeps-viewers.md) |
| `stepped_down_splitter_activates_again` | A splitter became active again when its feed returned | **Fixed** | `viewers_move_to_the_splitter_that_has_the_feed` | [feedless-splitter-keeps-viewers](feedless-splitter-keeps-viewers.md) |
| `takeover_on_short_uplink_skips_media` | A takeover beside refused viewers costs the served ones media | **Narrowed**: 2 of 100 seeds and 1 of 7 runs still lose part of a second. | `takeover_beside_refused_viewers_costs_the_served_ones_nothing`; XF: `takeover_on_a_nearly_full_uplink_costs_the_served_ones_nothing` | [served-in-full-or-refused](../served-in-full-or-refused.md) |
| Keys | `publish-revocation` missed a splitter while the directory was empty | **Fixed** | `key_that_another_stream_uses_is_revoked_only_after_its_splitter_has_stopped` | [revocation-with-an-empty-directory](revocation-with-an-empty-directory.md) |
| `churn_blocks_takeover` | No takeover while other viewers join an unreachable splitter | **Fixed**, unless only its replies are lost. | `stranded_majority_counts_while_other_viewers_connect` | [churn-blocks-takeover](churn-blocks-takeover.md) |
| `padded_pongs_black_out_team` | Pings filled the uplink | **Fixed** | `pings_of_a_fifth_of_the_members_delay_no_other_member` | [ping-floods](ping-floods.md) |
| `empty_messages_stall_shard` | Empty control messages stalled a shard | **Fixed** | `segment_of_empty_messages_blocks_the_stream_for_as_long_as_they_would_take` | [empty-stream-messages](empty-stream-messages.md) |
| `start_waits_for_host_that_stops_cleanly`, `silence_record_overwrites_clean_stop` | A start waited for a host that had exited | **Fixed** | `clean_stop_after_the_first_read_ends_the_wait`, `earlier_record_of_another_host_does_not_replace_an_exit_record` | [clean-stop-still-awaited](clean-stop-still-awaited.md) |
| `longer_route_stops_relaying` | A longer route stops relaying | **Fixed** | `longer_route_stops_counting_as_a_queue` | [longer-route-stops-relaying](longer-route-stops-relaying.md) |
| `upload_cap_exceeded_in_capped_team` | Capped viewers sent three times their caps | **Fixed** | `low_upload_limit_is_reported_before_any_calibration` | [upload-cap-exceeded](upload-cap-exceeded.md) |
| `http_live_origin_with_length_stalls` | A live origin with a length stalls at a reconnect | **Fixed** | `live_origin_with_a_length_loses_nothing_after_a_repeated_introduction` | [http-recording-restart](http-recording-restart.md) |
| `http_restart_of_looping_clip_stalls` | A restarted loop loses 10 s | **Fixed** | `restarted_timestamps_are_live_output_only_at_the_rate_of_real_time` | [http-restarted-timestamps](http-restarted-timestamps.md) |
| Cache | A member that only its cache could serve stalled 6.6 s when its group died | **Open**: shortened to 4.9 s. | `member_of_a_dead_group_follows_its_cache_to_a_full_one_within_5_5_s`, XF: `member_of_a_dead_group_follows_its_cache_to_a_full_one_within_4_s` | [cache-without-gateways](cache-without-gateways.md) |
| `catching_up_group_shown_as_ready` | A group that admitted nobody was shown as serving | **Fixed** | `group_that_is_catching_up_is_listed_as_such` | [catching-up-group-shown-as-ready](catching-up-group-shown-as-ready.md) |
| `restore_revives_removed_group` | A restore brought back a removed group | **Fixed** | `restored_directory_does_not_revive_a_removed_group` | [restore-revives-removed-group](restore-revives-removed-group.md) |
| `match_commands_refuse_restored_sqlite` | `match` refused a restored SQLite store | **Fixed** | `backup_of_the_main_sqlite_file_has_the_report_of_an_ended_match` | [damaged-groups-file](damaged-groups-file.md) |
| `paused_outputs_add_exit_timeouts` | Two paused outputs delayed the exit by 40 s | **Fixed** | `blocked_stdout_and_a_paused_http_player_share_one_timeout` | [stalled-stdout-at-the-end](stalled-stdout-at-the-end.md) |
| `silent_name_server_delays_start` | A silent name server blocked the start of `watch` | **Fixed** | `silent_name_server_does_not_block_the_start` | [silent-name-server](silent-name-server.md) |
| `unknown_ticket_algorithm_called_malformed` | A ticket with an unknown algorithm was called malformed | **Fixed** | `every_configured_claim_is_required_and_checked` | [ticket-checks-that-the-library-skips](ticket-checks-that-the-library-skips.md) |
| Matches | A viewer that a stale group admits between matches exits | **Fixed** | `viewer_that_a_stale_group_admits_between_matches_plays_the_next` | [stale-group-ends-next-match](stale-group-ends-next-match.md) |
| Matches | A viewer that starts within 2 s of an end, in a store outage, may end | **Open**: a fix would make every end depend on two clocks. An attempt failed. | XF: `viewer_that_starts_just_after_an_end_and_the_loss_of_the_store_waits` | [stale-group-ends-next-match](stale-group-ends-next-match.md) |
| Matches | A member that wakes before its removal plays a block from after the end | **Open**. No attempt. | XF: `member_that_slept_through_the_announcement_plays_nothing_after_the_end` | [stale-group-ends-next-match](stale-group-ends-next-match.md) |
| `http_remuxed_overlap_with_moved_pcr_repeats` | A moved PCR hides an overlap | **Open**. An attempt is unfinished. | XF: `http_remuxed_overlap_with_moved_pcr_repeats` | [http-restarted-timestamps](http-restarted-timestamps.md) |
| `http_remuxed_overlap_drops_silent_audio` | Silent audio is dropped after an overlap | **Open**. An attempt is unfinished. | XF: `http_remuxed_overlap_drops_silent_audio` | [http-restarted-timestamps](http-restarted-timestamps.md) |
| `repeated_match_end_ends_later_viewer` | A repeated `match end` ends a later viewer | **Open**. An attempt is unfinished. | XF: `repeated_match_end_ends_later_viewer` | [stale-group-ends-next-match](stale-group-ends-next-match.md) |
| `waiting_device_keeps_session_after_second_fault` | A waiting device keeps a session at a second fault | **Open**. An attempt is unfinished. | XF: `waiting_device_keeps_session_after_second_fault` | [waiting-device-takes-a-session](waiting-device-takes-a-session.md) |
| Drain | An undrain on an earlier build is undone by the upgrade | **Fixed** | `upgrade_keeps_the_drain_state_of_an_earlier_build` | [drain-as-a-durable-record](../drain-as-a-durable-record.md) |
| Groups | A dead feed costs its group's viewers 11 s, or all media if the store is down too | **Open**. A shorter wait moved viewers needlessly between feeds with a skew. | XF: `viewers_leave_a_group_without_a_feed_within_the_time_of_a_failover` | [drain-lost-on-restart](drain-lost-on-restart.md) |
| Groups | A viewer of an earlier build with an expired ticket exits on that move | **Impossible to fix** in this build, because the earlier one decides to exit. No expected failure. | None | [drain-lost-on-restart](drain-lost-on-restart.md) |
| Bans | An old or missing seal bans the wrong account, or none | **Impossible to fix** without a new proof format. No expected failure. | None | [second-ticket-diverts-ban](second-ticket-diverts-ban.md) |
| Bans | A restored backup in which a host had stopped hides its later bans | **Impossible to fix**: the inputs are those of a start after a clean stop. | XF: `host_that_ran_after_a_restored_backup_is_awaited` | [ban-lapses-after-reboot](ban-lapses-after-reboot.md) |
| Rewinds | A move repeats media in a short loop, or without timestamps | **Narrowed** without timestamps: seeds 228, 265 and 297 of 300 still rewind, and have no expected failure. **Open** for short loops, where no sound rule exists. | `takeover_right_after_a_gap_repeats_nothing`, XF: `move_to_a_feed_that_lags_by_most_of_a_short_loop_repeats_nothing` | [rewinds-on-lagging-feeds](../rewinds-on-lagging-feeds.md) |
| Cache | A new cache viewer waits up to 10 s for another encoder | **Fixed** | `new_viewer_plays_a_separate_encoder_within_half_a_second` | [forward-only-output](../forward-only-output.md) |
| Cache | A ticketed tab cannot follow a takeover without a gateway | **Open**: only a splitter has the next epoch's block keys. Argued, not attempted. | XF: `ticketed_tab_misses_takeover_without_gateways` | [ticketed-tab-without-gateways](ticketed-tab-without-gateways.md) |
| Clocks | After a suspension, a cache viewer or a standby's feed report keeps a wrong offset | **Fixed** for the viewer. **Open** and unconfirmed for the feed report: no attempt, no expected failure. | `cache_viewer_plays_again_after_the_clock_of_the_splitter_has_stood_still` | [suspended-splitter-clock](suspended-splitter-clock.md) |
| MTU | One member with a smaller MTU loses its turns and repairs | **Open**. No attempt. | XF: `only_member_whose_mtu_has_fallen_keeps_its_turns` | [smaller-mtu-stops-video](smaller-mtu-stops-video.md) |
| RTP | A short change of address loses media if its first datagram is lost; a foreign sender can fill a gap | **Fixed**, except for a foreign sender with the timestamps of the gap too: that is **impossible to fix**. | `change_of_address_loses_only_the_datagrams_that_never_arrive`, XF: `second_sender_with_the_same_timestamps_fills_no_gap` | [rtp-senders-with-one-ssrc](rtp-senders-with-one-ssrc.md) |
| UDP | A duplicate that equals legal data passes | **Impossible to fix**: nothing tells it from a legal one. | XF: `duplicate_of_a_datagram_with_one_packet_is_removed` | [udp-duplicates](udp-duplicates.md) |
| HTTP | An origin that regroups its audio frames repeats them | **Open**. An attempt muted the audio, and was reverted. | XF: `origin_that_regroups_its_audio_repeats_no_video_frame` | [http-restarted-timestamps](http-restarted-timestamps.md) |
| `compound_faults.py stale_standby` | A standby that woke from a long pause and took over rewound every viewer | **Fixed** | `standby_that_wakes_with_a_full_input_buffer_and_takes_over_repeats_nothing` | [woken-splitter-signs-its-backlog](woken-splitter-signs-its-backlog.md) |
| Lab | The viewer fault `clock_step` has no effect, and the run can still pass | **Fixed** | `clock_step_makes_a_viewer_without_a_splitter_reject_its_cache` | [lab-clock-step](lab-clock-step.md) |
| Lead | Blocking UDP in mid-session stalls a viewer for 5 s | **Narrowed** to under 2 s on ordinary paths | XF: `udp_that_is_blocked_on_a_long_path_costs_no_chunk` | [throttled-udp](throttled-udp.md) |
| Lead | An SRT caller freezes for 2.6 s after an encoder restart | **Fixed** | `caller_reconnects_while_it_drains_the_previous_connection` | [srt-close-drops-media](srt-close-drops-media.md) |
| Lead | A damaged `PATH.groups` breaks `match end` | **Fixed** | `damaged_groups_and_reports_files_are_replaced` | [damaged-groups-file](damaged-groups-file.md) |
| Lead | A small `block_chunk_count` exceeds the message limit | **Fixed** | `viewer_without_udp_joins_and_plays_every_stream_without_a_gap` | [tunnel-exceeded-message-budget](tunnel-exceeded-message-budget.md) |
| Lead | A paused tab plays by itself at the next match | **Fixed** | "plays the next match within 5 s of its start unless it is paused" | [paused-tab-played-next-match](paused-tab-played-next-match.md) |
| Lead | A waiting fifth device takes a playing device's session | **Fixed** | `waiting_device_takes_no_session_of_a_playing_one` | [waiting-device-takes-a-session](waiting-device-takes-a-session.md) |
| `start_skips_ban_holder_of_other_group` | A starting group admits a forger whose ban is only on another group's crashed host | **Open**. No attempt. | XF: `start_skips_ban_holder_of_other_group` | [ban-holder-of-another-group](ban-holder-of-another-group.md) |
| `replaced_active_host_blocks_joins` | An active splitter whose name has moved locks out new viewers | **Open**. No attempt. | XF: `replaced_active_host_blocks_joins` | [replaced-active-host](replaced-active-host.md) |
| `short_udp_outage_isolates_bounded_viewers` | A UDP outage of 3 s leaves viewers with `--max-peers 8` without neighbors | **Open**. No attempt. | XF: `short_udp_outage_isolates_bounded_viewers` | [udp-outage-isolates-bounded-viewers](udp-outage-isolates-bounded-viewers.md) |
| `udp_return_is_noticed_late` | Viewers notice the end of a UDP outage 8 s late | Fixed | `members_play_again_within_3_s_of_an_outage_of_udp` | [udp-return-noticed-late](udp-return-noticed-late.md) |
| `longer_route_with_jitter_stops_relaying` | A longer route with jitter stops relaying | **Not reproducible** on an idle machine | None | [longer-route-with-jitter](longer-route-with-jitter.md) |
| `invalid_proxy_is_bypassed_by_viewer` | A viewer bypasses a proxy variable that it cannot parse | **Fixed** | `unusable_proxy_is_an_error_unless_the_host_is_exempt` | [invalid-proxy-bypassed](invalid-proxy-bypassed.md) |
| `play_fails_after_match_without_media` | `watch --play` exits 1 after a match without media | **Fixed** | `failure_of_the_player_is_an_error_only_before_the_end_of_the_match` | [player-fails-on-an-empty-match](player-fails-on-an-empty-match.md) |
| `shared_spool_host_is_awaited` | A start waited for a crashed host with the same spool | **Fixed** | `crashed_host_with_the_same_spool_is_not_awaited_after_another_has_listed_it` | [shared-spool-host-awaited](shared-spool-host-awaited.md) |
| `stop_during_wait_is_awaited` | A start waited for a host that had stopped during its wait | **Fixed** | `host_that_stops_during_the_wait_of_a_new_disk_is_not_awaited` | [host-stopped-during-its-wait](host-stopped-during-its-wait.md) |
| Kickoff | Viewers without UDP stayed with a splitter whose feed never ran | **Fixed**, with a wait of up to 11 s | `viewers_leave_a_splitter_whose_feed_has_never_run` | [feedless-splitter-keeps-viewers](feedless-splitter-keeps-viewers.md) |
| Partition seed 290 | A successor that crashes before a heal causes two more takeovers, and a stall of 1.1 s | **Open**. No attempt, no expected failure. | None | None |
| `udp_block_without_standby_repeats_joins` | A viewer that has heard no standby joins in a loop when its UDP is blocked | **Open**. No attempt. | XF: `udp_block_without_standby_repeats_joins` | [udp-block-repeats-joins](udp-block-repeats-joins.md) |
| Run of 53,400 | The check counted an admission by a second active splitter | **Fixed** in the check | `ban_binds_two_active_splitters_from_its_confirmation` | [banned-admission-with-two-active-splitters](banned-admission-with-two-active-splitters.md) |
| Outside check of 0.3.0 | A ticketed newcomer that was once refused never joined | **Fixed** | `probe_redirect_to_the_source_of_a_join_redirect_starts_a_connection` | [probe-redirect-loop](probe-redirect-loop.md) |
