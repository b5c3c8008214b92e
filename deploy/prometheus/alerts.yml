# Scrape every splitter process, standbys included, in a job named "proofcast", and give each
# target a "group" label with its name in [groups]. docs/monitoring.md has an example.
groups:
  - name: proofcast
    rules:
      # A viewer reports an outage to the group that it has moved to, under the label former_group.
      - record: group:error_free_second_ratio:rate1m
        expr: >
          1 - sum by (job, group) (label_replace(
              rate(proofcast_errored_viewer_seconds_total[1m]), "group", "$1", "former_group", "(.+)"))
            / (sum by (job, group) (label_replace(
              rate(proofcast_viewer_seconds_total[1m]), "group", "$1", "former_group", "(.+)")) > 0)

      - record: group:offload_ratio:rate1m
        expr: >
          1 - sum by (job, group) (
              rate(proofcast_sent_datagram_bytes_total[1m]) + rate(proofcast_sent_control_bytes_total[1m])
              + rate(proofcast_viewer_cache_bytes_total[1m]))
            / (sum by (job, group) (rate(proofcast_due_media_bytes_total[1m])) > 0)

      - record: rendition:viewers:sum
        expr: sum by (job, rendition) (proofcast_rendition_viewers and ignoring (rendition) proofcast_active == 1)

      - record: rendition:error_free_second_ratio:rate1m
        expr: >
          1 - sum by (job, rendition) (rate(proofcast_rendition_errored_viewer_seconds_total[1m]))
            / (sum by (job, rendition) (rate(proofcast_rendition_viewer_seconds_total[1m])) > 0)

      - record: rendition:offload_ratio:rate1m
        expr: >
          1 - sum by (job, rendition) (
              rate(proofcast_rendition_sent_bytes_total[1m]) + rate(proofcast_rendition_viewer_cache_bytes_total[1m]))
            / (sum by (job, rendition) (rate(proofcast_rendition_due_media_bytes_total[1m])) > 0)

      - record: region:viewers:sum
        expr: sum by (job, region) (proofcast_region_viewers and ignoring (region) proofcast_active == 1)

      - record: region:error_free_second_ratio:rate1m
        expr: >
          1 - sum by (job, region) (rate(proofcast_region_errored_viewer_seconds_total[1m]))
            / (sum by (job, region) (rate(proofcast_region_viewer_seconds_total[1m])) > 0)

      - record: region:offload_ratio:rate1m
        expr: >
          1 - sum by (job, region) (
              rate(proofcast_region_sent_bytes_total[1m]) + rate(proofcast_region_viewer_cache_bytes_total[1m]))
            / (sum by (job, region) (rate(proofcast_region_due_media_bytes_total[1m])) > 0)

      - alert: ProofcastNoActiveSplitter
        expr: count by (job, group) (up{job="proofcast"}) unless on (job, group) proofcast_active == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "Group {{ $labels.group }} has no active splitter."

      - alert: ProofcastMultipleActiveSplitters
        expr: sum by (job, group) (proofcast_active) > 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Group {{ $labels.group }} has more than one active splitter."

      - alert: ProofcastSplitterUnavailable
        expr: up{job="proofcast"} == 0 or proofcast_ready == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Splitter {{ $labels.instance }} is down or not ready."

      - alert: ProofcastNoStandby
        expr: proofcast_standbys == 0 and proofcast_active == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "Group {{ $labels.group }} has no standby that could take over."

      - alert: ProofcastRepeatedFailovers
        expr: max by (job, group) (changes(proofcast_active[10m])) > 4
        labels: { severity: warning }
        annotations:
          summary: "Group {{ $labels.group }} changed its active splitter more than 4 times in 10 minutes."

      - alert: ProofcastRepeatedSealerChanges
        expr: max by (job) (changes(proofcast_epoch[10m])) > 4
        labels: { severity: warning }
        annotations:
          summary: "The stream changed its epoch more than 4 times in 10 minutes."

      - alert: ProofcastMultipleSealers
        expr: sum by (job) (proofcast_sealer) > 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "More than one core node seals the stream."

      - alert: ProofcastEdgeIsolated
        expr: proofcast_directory_current == 0 and proofcast_core == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "Edge {{ $labels.instance }} reaches no core node."

      - alert: ProofcastStreamStalled
        expr: (proofcast_viewers > 0 and proofcast_active == 1) unless proofcast_stream_idle_seconds < 2
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "Group {{ $labels.group }} has viewers but sends them no media."

      - alert: ProofcastMatchNotStarted
        expr: >
          rate(proofcast_refusals_by_reason_total{reason="no_match"}[30s]) > 0
            and ignoring (reason) proofcast_stream_idle_seconds < 2
        for: 45s
        labels: { severity: critical }
        annotations:
          summary: "Group {{ $labels.group }} has a feed and waiting viewers, but no match has started."

      - alert: ProofcastFeedStalled
        expr: >
          (proofcast_viewers > 0 or proofcast_stream_idle_seconds < 2)
            unless (proofcast_feed_idle_seconds < 2 or proofcast_core == 0)
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "The feed of splitter {{ $labels.instance }} delivers no media."

      - alert: ProofcastFeedAboveLimit
        expr: proofcast_feed_above_limit == 1
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "The feed of splitter {{ $labels.instance }} exceeds the 20 Mb/s limit."

      - alert: ProofcastRenditionStopped
        expr: max by (job, rendition) (proofcast_rendition_stopped) == 1
        labels: { severity: critical }
        annotations:
          summary: "The feed of rendition {{ $labels.rendition }} has stopped."

      - alert: ProofcastRenditionMisaligned
        expr: max by (job, rendition) (proofcast_rendition_misaligned) == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "The keyframes or timestamps of rendition {{ $labels.rendition }} are not aligned."

      - alert: ProofcastFeedDropped
        expr: rate(proofcast_dropped_feed_bytes_total[1m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "Splitter {{ $labels.instance }} drops part of the feed."

      - alert: ProofcastPlaybackErrors
        expr: group:error_free_second_ratio:rate1m < 0.99
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Viewers of group {{ $labels.group }} report errors in more than 1% of seconds."

      - alert: ProofcastRenditionErrors
        expr: rendition:error_free_second_ratio:rate1m < 0.99 and on (job) count by (job) (rendition:viewers:sum) > 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Viewers of rendition {{ $labels.rendition }} report errors in more than 1% of seconds."

      - alert: ProofcastLowOffload
        expr: group:offload_ratio:rate1m < 0.9 and on (job, group) proofcast_viewers > 500
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The splitter and the cache send more than 10% of the media of group {{ $labels.group }}."

      - alert: ProofcastCacheUnused
        expr: >
          rate(proofcast_viewer_cache_bytes_total[1m]) == 0 and proofcast_origin_sent_bytes_total
            and rate(proofcast_admissions_total[1m]) > 0 and rate(proofcast_viewer_seconds_total[1m]) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "New viewers of group {{ $labels.group }} get nothing from the HTTP cache."

      - alert: ProofcastCacheBypassed
        expr: rate(proofcast_origin_sent_bytes_total[1m]) > 30 * (max_over_time(proofcast_stream_bytes_per_second[1m]) > 0)
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The origin of group {{ $labels.group }} sends each block more than 30 times."

      - alert: ProofcastCapacityShortfall
        expr: proofcast_short_teams > 0 and proofcast_active == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Group {{ $labels.group }} has teams whose uplinks cannot carry the stream."

      - alert: ProofcastFallbackExhausted
        expr: rate(proofcast_dropped_fallback_chunks_total[1m]) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Group {{ $labels.group }} has no uplink left for its viewers' requests."

      - alert: ProofcastGroupNearCapacity
        expr: proofcast_viewers / proofcast_viewer_capacity > 0.9 and proofcast_active == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Group {{ $labels.group }} is above 90% of its viewer capacity."

      - alert: ProofcastStoreUnreachable
        expr: proofcast_store_idle_seconds > 30 unless proofcast_core == 0
        labels: { severity: warning }
        annotations:
          summary: "Splitter {{ $labels.instance }} cannot read the store."

      - alert: ProofcastStoreNotWritable
        expr: >
          (proofcast_directory_current == 0 and proofcast_active == 1)
            unless (proofcast_store_idle_seconds > 30 or proofcast_core == 0)
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Splitter {{ $labels.instance }} cannot write to the store, which may be full."

      - alert: ProofcastBansNotDurable
        expr: proofcast_pending_bans > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Splitter {{ $labels.instance }} has bans that are not durable."

      - alert: ProofcastCertificateRenewalDue
        expr: proofcast_certificate_remaining_seconds < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of splitter {{ $labels.instance }} has less than 30 days left."

      - alert: ProofcastCertificateExpiring
        expr: proofcast_certificate_remaining_seconds < 7 * 86400
        labels: { severity: critical }
        annotations:
          summary: "The certificate of splitter {{ $labels.instance }} has less than 7 days left."

      - alert: ProofcastUnmonitoredTeams
        expr: proofcast_unmonitored_teams > 0 and proofcast_active == 1
        for: 10m
        labels: { severity: info }
        annotations:
          summary: "Group {{ $labels.group }} has teams without a monitor."
