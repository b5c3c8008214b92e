//! The Prometheus text exposition of one process. The number of series is bounded.

use std::collections::BTreeMap;

use proofcast_media::RenditionFault;
use proofcast_proto::wire::DatagramCounts;
use proofcast_splitter::{
    AudienceFigures, Breakdown, ProcessState, Readiness, RenditionStatus, SplitterCounters,
    SplitterRole, SplitterStatus, TeamStatus,
};

use crate::origin::OriginCounters;

pub(super) const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

const READINESS_STATES: [(&str, Readiness); 10] = [
    ("ready", Readiness::Ready),
    ("loading_bans", Readiness::LoadingBans),
    ("starting", Readiness::Starting),
    ("no_epoch", Readiness::NoEpoch),
    ("no_members", Readiness::NoMembers),
    ("no_feed", Readiness::NoFeed),
    ("aligning_feed", Readiness::AligningFeed),
    ("shutting_down", Readiness::ShuttingDown),
    ("certificate_expired", Readiness::CertificateExpired),
    ("catching_up", Readiness::CatchingUp),
];

/// The name without its `proofcast_` prefix, the value, and the help text.
type Metric = (&'static str, f64, &'static str);

type AudienceField = fn(&AudienceFigures) -> u64;

pub(super) fn render_metrics(status: &SplitterStatus) -> String {
    let counters = &status.group.counters;
    let mut text = String::new();
    for (kind, metrics) in [
        ("gauge", list_gauges(status)),
        ("counter", list_counters(counters)),
    ] {
        for (name, value, help) in metrics {
            text += &format_metadata(name, kind, help);
            text += &format!("proofcast_{name} {value}\n");
        }
    }
    text += &format_metadata(
        "received_datagrams_total",
        "counter",
        "Received datagrams by outcome.",
    );
    for (outcome, count) in list_datagram_counts(&counters.datagrams) {
        text += &format!("proofcast_received_datagrams_total{{outcome=\"{outcome}\"}} {count}\n");
    }
    text += &format_metadata(
        "refusals_by_reason_total",
        "counter",
        "Viewers refused, by reason.",
    );
    for (reason, count) in &counters.refusal_counts {
        text += &format!("proofcast_refusals_by_reason_total{{reason=\"{reason}\"}} {count}\n");
    }
    text += &format_metadata(
        "viewer_seconds_by_path_total",
        "counter",
        "Viewer-seconds by media path. Its rate is the audience on that path.",
    );
    for (path, count) in &counters.viewer_seconds_by_path {
        text += &format!("proofcast_viewer_seconds_by_path_total{{path=\"{path}\"}} {count}\n");
    }
    text += &format_metadata(
        "readiness",
        "gauge",
        "1 for the current readiness state of this process.",
    );
    for (state, readiness) in READINESS_STATES {
        let value = u8::from(status.readiness == readiness);
        text += &format!("proofcast_readiness{{state=\"{state}\"}} {value}\n");
    }
    text += &render_rendition_metrics(status);
    let breakdown = status.group.breakdown.clone().unwrap_or_default();
    text += &render_second_metrics(status, &breakdown);
    text += &render_audience_metrics("rendition", &breakdown.renditions);
    text += &render_audience_metrics("region", &breakdown.regions);
    let ProcessState { key, version, .. } = status.get_own_state();
    text += &format_metadata(
        "splitter_info",
        "gauge",
        "Always 1. The labels are the public key and the release of this process.",
    );
    text + &format!("proofcast_splitter_info{{key=\"{key}\",version=\"{version}\"}} 1\n")
}

pub(super) fn render_origin_metrics(counters: &OriginCounters) -> String {
    let mut text = format_metadata(
        "origin_requests_total",
        "counter",
        "Requests to the HTTP origin, by status code.",
    );
    for (code, count) in counters.list_response_counts() {
        text += &format!("proofcast_origin_requests_total{{code=\"{code}\"}} {count}\n");
    }
    text += &format_metadata(
        "origin_sent_bytes_total",
        "counter",
        "Body bytes that the HTTP origin has sent.",
    );
    text + &format!(
        "proofcast_origin_sent_bytes_total {}\n",
        counters.body_byte_count()
    )
}

#[rustfmt::skip]
fn render_rendition_metrics(status: &SplitterStatus) -> String {
    type Field = fn(&RenditionStatus) -> u64;
    let metrics: [(&str, &str, Field, &str); 4] = [
        ("teams", "gauge", |entry| entry.team_count as u64, "Teams with viewers, by rendition."),
        ("bytes_per_second", "gauge", |entry| u64::from(entry.bitrate_kbps) * 125, "The bitrate in the catalog of a ladder."),
        ("stopped", "gauge", |entry| (entry.fault == Some(RenditionFault::FeedStopped)).into(), "1 while the rendition has no feed, and another has."),
        ("misaligned", "gauge", |entry| entry.fault.is_some_and(|fault| fault != RenditionFault::FeedStopped).into(), "1 while its keyframes or timestamps differ from the lowest rendition's."),
    ];
    let mut text = String::new();
    for (name, kind, get_value, help) in metrics {
        text += &format_metadata(&format!("rendition_{name}"), kind, help);
        for entry in &status.renditions {
            // No character of a name needs escaping.
            text += &format!("proofcast_rendition_{name}{{rendition=\"{}\"}} {}\n", entry.name, get_value(entry));
        }
    }
    text
}

/// The series without a label has the seconds of this group. Each other group has one from the start,
/// because `rate` misses the increase with which a series appears.
fn render_second_metrics(status: &SplitterStatus, breakdown: &Breakdown) -> String {
    let mut former_groups = breakdown.former_groups.clone();
    for group in &status.other_groups {
        former_groups.entry(group.name.clone()).or_default();
    }
    let counters = &status.group.counters;
    let metrics: [(&str, u64, AudienceField, &str); 2] = [
        (
            "viewer_seconds_total",
            counters.viewer_millisecond_count / 1_000,
            |figures| figures.viewer_second_count,
            "Seconds of the live stream, as viewers report them. Those with former_group were spent in that group.",
        ),
        (
            "errored_viewer_seconds_total",
            counters.errored_viewer_second_count,
            |figures| figures.errored_second_count,
            "Viewer-seconds with missing media, with the same label.",
        ),
    ];
    let mut text = String::new();
    for (name, total, get_value, help) in metrics {
        let own_count = total - former_groups.values().map(get_value).sum::<u64>();
        text += &format_metadata(name, "counter", help);
        text += &format!("proofcast_{name} {own_count}\n");
        text += &format_series(name, "former_group", &former_groups, get_value);
    }
    text
}

#[rustfmt::skip]
fn render_audience_metrics(label: &str, parts: &BTreeMap<String, AudienceFigures>) -> String {
    let metrics: [(&str, &str, AudienceField, &str); 7] = [
        ("viewers", "gauge", |figures| figures.viewer_count, "Viewers of the group"),
        ("viewer_seconds_total", "counter", |figures| figures.viewer_second_count, "Viewer-seconds, as viewers report them"),
        ("errored_viewer_seconds_total", "counter", |figures| figures.errored_second_count, "Viewer-seconds with missing media"),
        ("viewer_peer_bytes_total", "counter", |figures| figures.peer_byte_count, "Bytes that viewers received from teammates"),
        ("viewer_cache_bytes_total", "counter", |figures| figures.cache_byte_count, "Bytes that viewers received from the HTTP cache"),
        ("sent_bytes_total", "counter", |figures| figures.sent_byte_count, "Bytes sent to members"),
        ("due_media_bytes_total", "counter", |figures| figures.due_byte_count, "Sealed media bytes times the viewer count"),
    ];
    String::from_iter(metrics.map(|(name, kind, get_value, help)| {
        let name = format!("{label}_{name}");
        format_metadata(&name, kind, &format!("{help}, by {label}.")) + &format_series(&name, label, parts, get_value)
    }))
}

fn format_series(
    name: &str,
    label: &str,
    parts: &BTreeMap<String, AudienceFigures>,
    get_value: AudienceField,
) -> String {
    String::from_iter(parts.iter().map(|(value, figures)| {
        let value = value
            .replace('\\', "\\\\")
            .replace('"', "\\\"")
            .replace('\n', "\\n");
        format!(
            "proofcast_{name}{{{label}=\"{value}\"}} {}\n",
            get_value(figures)
        )
    }))
}

fn format_metadata(name: &str, kind: &str, help: &str) -> String {
    format!("# HELP proofcast_{name} {help}\n# TYPE proofcast_{name} {kind}\n")
}

#[rustfmt::skip]
fn list_gauges(status: &SplitterStatus) -> Vec<Metric> {
    let SplitterStatus { group, teams, .. } = status;
    let compute_sum = |field: fn(&TeamStatus) -> usize| teams.iter().map(field).sum::<usize>() as f64;
    let compute_max = |field: fn(&TeamStatus) -> f64| teams.iter().map(field).fold(0.0, f64::max);
    let mut gauges = vec![
        ("active", f64::from(status.role == SplitterRole::Active), "1 on the active splitter, 0 on a standby."),
        ("core", f64::from(status.is_core), "1 on a core node, 0 on an edge."),
        ("sealer", f64::from(status.is_sealer), "1 on the core node that seals the stream."),
        ("ready", f64::from(status.is_ready), "1 once the process has caught up on the bans and the role is decided."),
        ("catching_up", f64::from(status.is_catching_up), "1 while a process that has started waits for the bans of the store and of its group."),
        ("draining", f64::from(group.is_draining), "1 while the group moves its viewers to other groups."),
        ("epoch", f64::from(status.epoch.0), "The sealer's epoch."),
        ("standbys", group.standby_count as f64, "Other processes of the group that could take over."),
        ("unreachable_splitters", group.splitters.iter().filter(|splitter| splitter.state.is_none()).count() as f64, "Other processes of the group whose heartbeats do not arrive."),
        ("directory_current", f64::from(status.is_directory_current && status.store_error.is_none()), "1 while a core node's requests to the store succeed, or an edge reaches a core node."),
        ("other_groups", status.other_groups.len() as f64, "Other live groups in the directory."),
        ("viewers", status.viewer_count as f64, "Viewers of the group."),
        ("viewer_capacity", group.viewer_capacity as f64, "The most viewers that the group admits."),
        ("relay_viewers", compute_sum(|team| team.relay_count), "Viewers with relay turns."),
        ("demoted_viewers", compute_sum(|team| team.demoted_count), "Viewers demoted from relaying."),
        ("direct_viewers", compute_sum(|team| team.direct_count), "Viewers that the splitter feeds itself."),
        ("teams", group.team_count as f64, "Teams of the group."),
        ("short_teams", group.short_team_count as f64, "Teams whose uplinks cannot carry the stream."),
        ("unmonitored_teams", compute_sum(|team| usize::from(team.viewer_count > 0 && team.monitor_count == 0)), "Teams with viewers but no monitor."),
        ("max_parity_ratio", compute_max(|team| team.parity_ratio), "The highest parity ratio of any team."),
        ("max_shortfall_ratio", compute_max(|team| team.shortfall_ratio), "The highest share of relay turns for which a team has no uplink."),
        ("revoked_keys", status.get_own_state().revoked_key_count as f64, "Revoked keys that this process knows."),
        ("bans", group.ban_count as f64, "Banned identities."),
        ("pending_bans", group.pending_ban_count as f64, "Bans in force that are not confirmed as durable."),
        ("stream_bytes_per_second", f64::from(group.stream_kbps) * 1e3 / 8.0, "The rate at which sealed media reaches the group's active splitter."),
        ("feed_bytes_per_second", f64::from(status.feed_kbps) * 1e3 / 8.0, "The rate of this process's own feed."),
        ("feed_above_limit", f64::from(status.is_feed_above_limit()), "1 while this process's own feed exceeds the highest supported rate."),
    ];
    if let Some(idle_ms) = status.feed_idle_ms {
        gauges.push(("feed_idle_seconds", idle_ms as f64 / 1e3, "Time since this process's own feed last delivered."));
    }
    if let Some(idle_ms) = status.store_idle_ms {
        gauges.push(("store_idle_seconds", idle_ms as f64 / 1e3, "Time since this core node, or for an edge any core node, last read the store."));
    }
    if let Some(idle_ms) = group.stream_idle_ms {
        gauges.push(("stream_idle_seconds", idle_ms as f64 / 1e3, "Time since sealed media last reached the group's active splitter."));
    }
    if let Some(remaining_s) = status.get_own_state().certificate_remaining_s {
        gauges.push(("certificate_remaining_seconds", remaining_s as f64, "Time until this process's certificate expires."));
    }
    gauges
}

#[rustfmt::skip]
fn list_counters(counters: &SplitterCounters) -> Vec<Metric> {
    vec![
        ("admissions_total", counters.admission_count as f64, "Viewers admitted."),
        ("refusals_total", counters.refusal_count as f64, "Viewers refused."),
        ("demotions_total", counters.demotion_count as f64, "Relays demoted."),
        ("expulsions_total", counters.expulsion_count as f64, "Members expelled on a proof."),
        ("rejected_reports_total", counters.rejected_report_count as f64, "Accusations without a valid proof."),
        ("takeovers_total", counters.takeover_count as f64, "Takeovers by this process."),
        ("sealed_blocks_total", counters.sealed_block_count as f64, "Sealed blocks served."),
        ("redispatched_chunks_total", counters.redispatched_chunk_count as f64, "Chunks sent again through other relays."),
        ("repair_chunks_total", counters.repair_chunk_count as f64, "Chunks sent in reply to repair requests."),
        ("fallback_chunks_total", counters.fallback_chunk_count as f64, "Chunks sent in place of relays, to teams that the splitter feeds itself."),
        ("dropped_fallback_chunks_total", counters.dropped_fallback_chunk_count as f64, "Requested chunks that the fallback budget did not cover."),
        ("ingested_bytes_total", counters.ingested_byte_count as f64, "Bytes read from the feed."),
        ("repaired_feed_bytes_total", counters.repaired_feed_byte_count as f64, "Bytes that the feed lost and another splitter supplied."),
        ("dropped_feed_bytes_total", counters.dropped_feed_byte_count as f64, "Feed bytes that were skipped without being sealed."),
        ("due_media_bytes_total", counters.due_media_byte_count as f64, "Sealed media bytes times the viewer count."),
        ("sent_datagram_bytes_total", counters.sent_datagram_byte_count as f64, "Bytes sent in datagrams."),
        ("sent_control_bytes_total", counters.sent_control_byte_count as f64, "Bytes sent on control connections."),
        ("viewer_peer_bytes_total", counters.peer_byte_count as f64, "Bytes that viewers received from teammates, as they report them."),
        ("viewer_cache_bytes_total", counters.cache_byte_count as f64, "Bytes that viewers received from the HTTP cache, as they report them."),
    ]
}

fn list_datagram_counts(counts: &DatagramCounts) -> [(&'static str, u64); 7] {
    [
        ("accepted", counts.accepted),
        ("malformed", counts.malformed),
        ("unauthenticated", counts.unauthenticated),
        ("duplicate", counts.duplicate),
        ("forged", counts.forged),
        ("rate_limited", counts.rate_limited),
        ("ignored", counts.ignored),
    ]
}
