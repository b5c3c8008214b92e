//! The timeline of a report as a table for the terminal.

use std::fmt::{Display, Formatter, Result};

use super::summary::format_number;
use super::{HostTimelineEntry, TimelineEntry};

pub struct TimelineTable<'a>(pub &'a [TimelineEntry]);

impl Display for TimelineTable<'_> {
    fn fmt(&self, output: &mut Formatter<'_>) -> Result {
        writeln!(
            output,
            "Timeline. Host columns are the maximum over the hosts; `viewers` leaves out granted joins.\n\
             {:16}  error-free %    latency ms {:18}| host packets{:13}kb/s     delay ms    milli-\n\
             second  honest     all  unaff.    p50    p99 admit demote expel |    all viewers drops    in   out queue  feed  cores",
            "", "", ""
        )?;
        for entry in self.0 {
            let [all, unaffected] = [entry.error_free_ratio, entry.unaffected_error_free_ratio]
                .map(|ratio| ratio.map_or("-".into(), |ratio| format!("{:.1}", 100.0 * ratio)));
            let [p50, p99] = [entry.latency_p50_ms, entry.latency_p99_ms]
                .map(|latency| latency.map_or("-".into(), format_number));
            let find_maximum = |get_value: fn(&HostTimelineEntry) -> u64| {
                entry.hosts.iter().map(get_value).max().unwrap_or(0)
            };
            writeln!(
                output,
                "{:>6}{:>8}{all:>8}{unaffected:>8}{p50:>7}{p99:>7}{:>6}{:>7}{:>6} |{:>7}{:>8}{:>6}{:>6}{:>6}{:>6}{:>6}{:>7}",
                entry.second,
                entry.honest_count,
                entry.admission_count,
                entry.demotion_count,
                entry.expulsion_count,
                find_maximum(|host| host.packet_count),
                find_maximum(|host| host.viewer_packet_count),
                find_maximum(|host| host.dropped_count),
                find_maximum(|host| host.received_kbps),
                entry.splitter_kbps,
                find_maximum(|host| host.queue_delay_ms),
                find_maximum(|host| host.feed_delay_ms),
                find_maximum(|host| (host.cpu_cores * 1e3).round() as u64),
            )?;
        }
        Ok(())
    }
}
