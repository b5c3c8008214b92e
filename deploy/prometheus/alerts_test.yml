# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a failover raises no critical alert, but the loss of the whole group does
    interval: 1m
    input_series:
      - { series: 'up{job="proofcast",group="east",instance="a"}', values: 1 0 0 0 0 }
      - { series: 'up{job="proofcast",group="east",instance="b"}', values: 1 1 1 0 0 }
      - { series: 'proofcast_active{job="proofcast",group="east",instance="a"}', values: 1 stale }
      - { series: 'proofcast_active{job="proofcast",group="east",instance="b"}', values: 0 1 1 stale }
    alert_rule_test:
      - { eval_time: 2m, alertname: ProofcastNoActiveSplitter, exp_alerts: [] }
      - eval_time: 4m
        alertname: ProofcastNoActiveSplitter
        exp_alerts:
          - exp_labels: { severity: critical, job: proofcast, group: east }
            exp_annotations: { summary: Group east has no active splitter. }

  - name: a feed that never started alerts only where viewers wait for it
    interval: 1m
    input_series:
      - { series: 'proofcast_viewers{instance="healthy"}', values: 9 9 }
      - { series: 'proofcast_feed_idle_seconds{instance="healthy"}', values: 0 0 }
      - { series: 'proofcast_viewers{instance="idle"}', values: 0 0 }
      - { series: 'proofcast_viewers{instance="stalled"}', values: 9 9 }
    alert_rule_test:
      - eval_time: 1m
        alertname: ProofcastFeedStalled
        exp_alerts:
          - exp_labels: { severity: warning, instance: stalled }
            exp_annotations: { summary: The feed of splitter stalled delivers no media. }

  - name: a dead feed is critical only where the group's stream stops too
    interval: 1m
    input_series:
      - { series: 'proofcast_active{group="east"}', values: 1 1 }
      - { series: 'proofcast_viewers{group="east"}', values: 9 9 }
      - { series: 'proofcast_feed_idle_seconds{group="east"}', values: 5 65 }
      - { series: 'proofcast_stream_idle_seconds{group="east"}', values: 0 0 }
      - { series: 'proofcast_active{group="west"}', values: 1 1 }
      - { series: 'proofcast_viewers{group="west"}', values: 9 9 }
      - { series: 'proofcast_stream_idle_seconds{group="west"}', values: 5 65 }
    alert_rule_test:
      - eval_time: 1m
        alertname: ProofcastStreamStalled
        exp_alerts:
          - exp_labels: { severity: critical, group: west }
            exp_annotations: { summary: Group west has viewers but sends them no media. }

  - name: a missing match start alerts only while viewers wait and a feed runs
    interval: 5s
    input_series:
      - { series: 'proofcast_refusals_by_reason_total{group="east",reason="no_match"}', values: 0+9x24 }
      - { series: 'proofcast_stream_idle_seconds{group="east"}', values: 0+0x24 }
      - { series: 'proofcast_refusals_by_reason_total{group="no feed",reason="no_match"}', values: 0+9x24 }
      - { series: 'proofcast_stream_idle_seconds{group="no feed"}', values: 60+5x24 }
      - { series: 'proofcast_refusals_by_reason_total{group="started",reason="no_match"}', values: 90+0x24 }
      - { series: 'proofcast_stream_idle_seconds{group="started"}', values: 0+0x24 }
    alert_rule_test:
      - eval_time: 90s
        alertname: ProofcastMatchNotStarted
        exp_alerts:
          - exp_labels: { severity: critical, group: east, reason: no_match }
            exp_annotations: { summary: "Group east has a feed and waiting viewers, but no match has started." }

  - name: only the active splitter reports a missing standby
    interval: 1m
    input_series:
      - { series: 'proofcast_active{group="east"}', values: 1 1 }
      - { series: 'proofcast_standbys{group="east"}', values: 0 0 }
      - { series: 'proofcast_active{group="west"}', values: 0 0 }
      - { series: 'proofcast_standbys{group="west"}', values: 0 0 }
    alert_rule_test:
      - eval_time: 1m
        alertname: ProofcastNoStandby
        exp_alerts:
          - exp_labels: { severity: warning, group: east }
            exp_annotations: { summary: Group east has no standby that could take over. }

  - name: a feed above the limit
    interval: 15s
    input_series:
      - { series: 'proofcast_feed_above_limit{instance="a"}', values: 1+0x4 }
      - { series: 'proofcast_dropped_feed_bytes_total{instance="a"}', values: 0+9000x4 }
      - { series: 'proofcast_rendition_stopped{instance="a",rendition="720p"}', values: 1+0x4 }
      - { series: 'proofcast_rendition_misaligned{instance="a",rendition="540p"}', values: 1+0x4 }
    alert_rule_test:
      - eval_time: 1m
        alertname: ProofcastRenditionStopped
        exp_alerts:
          - exp_labels: { severity: critical, rendition: 720p }
            exp_annotations: { summary: The feed of rendition 720p has stopped. }
      - eval_time: 1m
        alertname: ProofcastRenditionMisaligned
        exp_alerts:
          - exp_labels: { severity: warning, rendition: 540p }
            exp_annotations: { summary: The keyframes or timestamps of rendition 540p are not aligned. }
      - eval_time: 1m
        alertname: ProofcastFeedAboveLimit
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: The feed of splitter a exceeds the 20 Mb/s limit. }
      - eval_time: 1m
        alertname: ProofcastFeedDropped
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: Splitter a drops part of the feed. }

  - name: certificates with 20 and 400 days left, and then an expired one
    interval: 1m
    input_series:
      - { series: 'proofcast_certificate_remaining_seconds{instance="a"}', values: 1728000 -1 }
      - { series: 'proofcast_certificate_remaining_seconds{instance="b"}', values: 34560000 34560000 }
    alert_rule_test:
      - eval_time: 0m
        alertname: ProofcastCertificateRenewalDue
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: The certificate of splitter a has less than 30 days left. }
      - { eval_time: 0m, alertname: ProofcastCertificateExpiring, exp_alerts: [] }
      - eval_time: 1m
        alertname: ProofcastCertificateExpiring
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: The certificate of splitter a has less than 7 days left. }

  - name: a cache that supplies no viewer and stores nothing, and a group without an origin
    interval: 15s
    input_series:
      - { series: 'proofcast_viewer_cache_bytes_total{group="east"}', values: 0x16 }
      - { series: 'proofcast_admissions_total{group="east"}', values: 0+10x16 }
      - { series: 'proofcast_viewer_seconds_total{group="east"}', values: 0+100x16 }
      - { series: 'proofcast_origin_sent_bytes_total{group="east"}', values: 0+60000x16 }
      - { series: 'proofcast_stream_bytes_per_second{group="east"}', values: 100x16 }
      - { series: 'proofcast_viewer_cache_bytes_total{group="west"}', values: 0x16 }
      - { series: 'proofcast_admissions_total{group="west"}', values: 0+10x16 }
      - { series: 'proofcast_viewer_seconds_total{group="west"}', values: 0+100x16 }
    alert_rule_test:
      - eval_time: 4m
        alertname: ProofcastCacheUnused
        exp_alerts:
          - exp_labels: { severity: warning, group: east }
            exp_annotations: { summary: New viewers of group east get nothing from the HTTP cache. }
      - eval_time: 4m
        alertname: ProofcastCacheBypassed
        exp_alerts:
          - exp_labels: { severity: warning, group: east }
            exp_annotations: { summary: The origin of group east sends each block more than 30 times. }

  - name: the recorded ratios
    interval: 15s
    input_series:
      - { series: 'proofcast_viewer_seconds_total{group="east"}', values: 0+1920x8 }
      - { series: 'proofcast_errored_viewer_seconds_total{group="east"}', values: 0+480x8 }
      - { series: 'proofcast_due_media_bytes_total{group="east"}', values: 0+1920000x8 }
      - { series: 'proofcast_sent_datagram_bytes_total{group="east"}', values: 0+120000x8 }
      - { series: 'proofcast_viewer_cache_bytes_total{group="east"}', values: 0+60000x8 }
      - { series: 'proofcast_sent_control_bytes_total{group="east"}', values: 0+60000x8 }
    promql_expr_test:
      - { eval_time: 2m, expr: "sum(group:error_free_second_ratio:rate1m)", exp_samples: [{ labels: "{}", value: 0.75 }] }
      - { eval_time: 2m, expr: "sum(group:offload_ratio:rate1m)", exp_samples: [{ labels: "{}", value: 0.875 }] }

  - name: an unreachable store alerts without a pending ban
    interval: 1m
    input_series:
      - { series: 'proofcast_store_idle_seconds{instance="healthy"}', values: 0 0 }
      - { series: 'proofcast_store_idle_seconds{instance="isolated"}', values: 0 60 }
    alert_rule_test:
      - eval_time: 1m
        alertname: ProofcastStoreUnreachable
        exp_alerts:
          - exp_labels: { severity: warning, instance: isolated }
            exp_annotations: { summary: Splitter isolated cannot read the store. }

  - name: a store that answers only reads alerts once, at the active splitter
    interval: 1m
    input_series:
      - { series: 'proofcast_active{instance="healthy"}', values: 1 1 1 }
      - { series: 'proofcast_directory_current{instance="healthy"}', values: 1 1 1 }
      - { series: 'proofcast_active{instance="full"}', values: 1 1 1 }
      - { series: 'proofcast_directory_current{instance="full"}', values: 1 0 0 }
      - { series: 'proofcast_store_idle_seconds{instance="full"}', values: 0 0 0 }
      - { series: 'proofcast_active{instance="standby"}', values: 0 0 0 }
      - { series: 'proofcast_directory_current{instance="standby"}', values: 1 0 0 }
      - { series: 'proofcast_active{instance="isolated"}', values: 1 1 1 }
      - { series: 'proofcast_directory_current{instance="isolated"}', values: 1 0 0 }
      - { series: 'proofcast_store_idle_seconds{instance="isolated"}', values: 0 60 120 }
    alert_rule_test:
      - eval_time: 2m
        alertname: ProofcastStoreNotWritable
        exp_alerts:
          - exp_labels: { severity: warning, instance: full }
            exp_annotations: { summary: "Splitter full cannot write to the store, which may be full." }

  - name: an edge alerts when it loses the core, and never about a feed or the store
    interval: 1m
    input_series:
      - { series: 'proofcast_core{instance="edge"}', values: 0 0 0 }
      - { series: 'proofcast_active{instance="edge"}', values: 1 1 1 }
      - { series: 'proofcast_viewers{instance="edge"}', values: 9 9 9 }
      - { series: 'proofcast_directory_current{instance="edge"}', values: 0 0 0 }
      - { series: 'proofcast_store_idle_seconds{instance="edge"}', values: 0 0 60 }
    alert_rule_test:
      - { eval_time: 90s, alertname: ProofcastStoreNotWritable, exp_alerts: [] }
      - { eval_time: 2m, alertname: ProofcastFeedStalled, exp_alerts: [] }
      - { eval_time: 2m, alertname: ProofcastStoreUnreachable, exp_alerts: [] }
      - eval_time: 2m
        alertname: ProofcastEdgeIsolated
        exp_alerts:
          - exp_labels: { severity: critical, instance: edge }
            exp_annotations: { summary: Edge edge reaches no core node. }

  - name: takeovers in a group and changes of the sealer are separate alerts
    interval: 1m
    input_series:
      - { series: 'proofcast_active{group="east"}', values: 1 0 1 0 1 0 }
      - { series: 'proofcast_active{group="west"}', values: 1x5 }
      - { series: 'proofcast_epoch{group="west"}', values: 1+1x5 }
      - { series: 'proofcast_sealer{group="east"}', values: 1x5 }
      - { series: 'proofcast_sealer{group="west"}', values: 1x5 }
    alert_rule_test:
      - eval_time: 5m
        alertname: ProofcastRepeatedFailovers
        exp_alerts:
          - exp_labels: { severity: warning, group: east }
            exp_annotations: { summary: Group east changed its active splitter more than 4 times in 10 minutes. }
      - eval_time: 5m
        alertname: ProofcastRepeatedSealerChanges
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: The stream changed its epoch more than 4 times in 10 minutes. }
      - eval_time: 5m
        alertname: ProofcastMultipleSealers
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: More than one core node seals the stream. }

  - name: an outage counts in the group that had it, and in its rendition
    interval: 15s
    input_series:
      - { series: 'proofcast_active{group="west"}', values: 1x16 }
      - { series: 'proofcast_viewer_seconds_total{group="west"}', values: 0+1920x16 }
      - { series: 'proofcast_errored_viewer_seconds_total{group="west"}', values: 0x16 }
      - { series: 'proofcast_viewer_seconds_total{group="west",former_group="east"}', values: 0+960x16 }
      - { series: 'proofcast_errored_viewer_seconds_total{group="west",former_group="east"}', values: 0+480x16 }
      - { series: 'proofcast_rendition_viewers{group="west",rendition="low"}', values: 5x16 }
      - { series: 'proofcast_rendition_viewers{group="west",rendition="high"}', values: 5x16 }
      - { series: 'proofcast_rendition_viewer_seconds_total{group="west",rendition="high"}', values: 0+960x16 }
      - { series: 'proofcast_rendition_errored_viewer_seconds_total{group="west",rendition="high"}', values: 0+480x16 }
    alert_rule_test:
      - eval_time: 4m
        alertname: ProofcastPlaybackErrors
        exp_alerts:
          - exp_labels: { severity: warning, group: east }
            exp_annotations: { summary: Viewers of group east report errors in more than 1% of seconds. }
      - eval_time: 4m
        alertname: ProofcastRenditionErrors
        exp_alerts:
          - exp_labels: { severity: warning, rendition: high }
            exp_annotations: { summary: Viewers of rendition high report errors in more than 1% of seconds. }
