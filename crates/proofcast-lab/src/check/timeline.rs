//! The run second by second. Unlike the metrics, it includes the windows around splitter faults.

use proofcast_proto::Time;

use super::{Checker, Scope};
use crate::history::Event;
use crate::report::TimelineEntry;
use crate::time::{SECOND, convert_to_time};

impl Checker<'_> {
    pub(super) fn create_timeline(&self) -> Vec<TimelineEntry> {
        (0..self.plan.scenario.duration_s as u32)
            .map(|second| self.measure_second(second))
            .collect()
    }

    fn measure_second(&self, second: u32) -> TimelineEntry {
        let start = convert_to_time(second.into());
        let interval = start..start + SECOND;
        let [delivery, unaffected_delivery] = [false, true].map(|is_unaffected| {
            let scope = Scope {
                interval: interval.clone(),
                is_unaffected,
                ..self.create_scope()
            };
            self.measure_spans(&scope, |_| true)
        });
        let find_index = |time: Time| self.records.partition_point(|record| record.at < time);
        let records = &self.records[find_index(interval.start)..find_index(interval.end)];
        let count_events = |is_counted: fn(&Event) -> bool| {
            records
                .iter()
                .filter(|record| is_counted(&record.event))
                .count()
        };
        let count_online = |is_honest: bool| {
            let peers = self.plan.peers.iter().zip(&self.traffic.due_intervals);
            peers
                .filter(|(peer, due)| {
                    peer.is_honest() == is_honest && due.iter().any(|due| due.contains(&start))
                })
                .count()
        };
        TimelineEntry {
            second,
            honest_count: count_online(true),
            attacker_count: count_online(false),
            counted_viewer_count: delivery.viewers.len(),
            errored_viewer_count: (delivery.viewers.iter())
                .filter(|viewer| viewer.missed_count > 0)
                .count(),
            on_time_ratio: delivery.get_on_time_ratio(),
            error_free_ratio: delivery.get_error_free_ratio(),
            unaffected_error_free_ratio: unaffected_delivery.get_error_free_ratio(),
            latency_p50_ms: delivery.verified.find_quantile(0.5),
            latency_p99_ms: delivery.verified.find_quantile(0.99),
            stream_kbps: self.source.get_top_feed().count_bytes(&interval) / 125,
            splitter_kbps: self.sum_host_traffic(&interval).count_sent_bytes() / 125,
            upload_ratio: self
                .measure_viewer_traffic(&delivery, &interval)
                .map(|(upload, _)| upload),
            hosts: self.load.list_entries(second as usize),
            admission_count: count_events(|event| matches!(event, Event::Admitted { .. })),
            expulsion_count: count_events(|event| matches!(event, Event::Expelled { .. })),
            demotion_count: count_events(|event| matches!(event, Event::Demoted { .. })),
        }
    }
}
