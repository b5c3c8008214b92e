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
          - exp_labels: { severity: critical, instance: stalled }
            exp_annotations: { summary: Splitter stalled has viewers but receives no media. }

  - name: the recorded ratios
    interval: 15s
    input_series:
      - { series: 'proofcast_viewer_seconds_total{group="east"}', values: 0+1920x8 }
      - { series: 'proofcast_errored_viewer_seconds_total{group="east"}', values: 0+480x8 }
      - { series: 'proofcast_stream_bytes_per_second{group="east"}', values: 1000+0x8 }
      - { series: 'proofcast_sent_datagram_bytes_total{group="east"}', values: 0+180000x8 }
      - { series: 'proofcast_sent_control_bytes_total{group="east"}', values: 0+60000x8 }
    promql_expr_test:
      - { eval_time: 2m, expr: "sum(group:error_free_second_ratio:rate1m)", exp_samples: [{ labels: "{}", value: 0.75 }] }
      - { eval_time: 2m, expr: "sum(group:offload_ratio:rate1m)", exp_samples: [{ labels: "{}", value: 0.875 }] }
