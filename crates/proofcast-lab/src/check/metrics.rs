//! The value of every metric in one scope.

use std::time::Duration;

use proofcast_proto::Time;

use super::delivery::{Delivery, ViewerDelivery};
use super::durability::count_lost_records;
use super::failover::count_reused_numbers;
use super::{Checker, Metrics, Scope, find_quantile};
use crate::history::{Event, Record};
use crate::plan::Node;
use crate::report::{Mode, Outcome};
use crate::scenario::Metric::{self, *};

impl Checker<'_> {
    pub(super) fn measure_scope(&self, scope: &Scope) -> Metrics {
        let whole_run = Scope {
            interval: Time::MIN..Time::MAX,
            ..scope.clone()
        };
        let event_scope = &self.create_event_scope(scope);
        let delivery = self.measure_delivery(scope);
        let viewer_ratios = || {
            delivery
                .viewers
                .iter()
                .map(ViewerDelivery::get_on_time_ratio)
        };
        let (upload_ratio, download_ratio) = self
            .measure_viewer_traffic(&delivery, &scope.interval)
            .unzip();
        let (cpu_cores, memory_mib) = self.measure_resources(scope, &delivery);
        let (bitrate_ratio, switch_rate) = self.measure_renditions(scope).unzip();
        let expulsions = &self.expulsions;
        let convert_to_ms = |maximum: Option<Duration>| {
            Some(maximum.unwrap_or_default().as_micros().div_ceil(1000) as f64)
        };
        let count_records = |is_counted: &dyn Fn(&Record) -> bool| {
            Some(
                self.records
                    .iter()
                    .filter(|record| is_counted(record))
                    .count() as f64,
            )
        };
        let is_trusted =
            |node: Node| !matches!(node, Node::Peer(index) if !self.plan.peers[index].is_honest());
        [
            (ErrorFreeSecondRatio, delivery.get_error_free_ratio()),
            (OnTimeRatio, delivery.get_on_time_ratio()),
            (ViewerOnTimeRatioP05, find_quantile(viewer_ratios(), 0.05)),
            (ViewerOnTimeRatioMin, find_quantile(viewer_ratios(), 0.0)),
            (DeliveryLatencyP50Ms, delivery.verified.find_quantile(0.5)),
            (DeliveryLatencyP99Ms, delivery.verified.find_quantile(0.99)),
            (PlayoutLatencyP50Ms, delivery.played.find_quantile(0.5)),
            (PlayoutLatencyP99Ms, delivery.played.find_quantile(0.99)),
            (
                StartupLatencyP95Ms,
                find_quantile(self.list_startup_latencies(scope), 0.95),
            ),
            (
                InvalidPlayedChunkCount,
                count_records(&|record| matches!(record.event, Event::InvalidPlay { .. })),
            ),
            (
                ReusedChunkNumberCount,
                Some(count_reused_numbers(self.records) as f64),
            ),
            (
                ExpulsionLatencyMaxMs,
                convert_to_ms(self.measure_expulsion_latency(event_scope)),
            ),
            (MissedExpulsionCount, Some(expulsions.missed_count as f64)),
            (
                WrongfulExpulsionCount,
                Some(expulsions.wrongful_count as f64),
            ),
            (
                BannedAdmissionCount,
                Some(expulsions.count_banned_admissions() as f64),
            ),
            (
                LostBanCount,
                expulsions.lost_ban_count.map(|count| count as f64),
            ),
            (
                LostRecordCount,
                count_lost_records(self.records).map(|count| count as f64),
            ),
            (
                UnscheduledExitCount,
                count_records(&|record| {
                    matches!(record.event, Event::UnscheduledExit { .. }) && is_trusted(record.node)
                }),
            ),
            (
                FailoverLatencyMaxMs,
                convert_to_ms(self.measure_failover_latency(event_scope)),
            ),
            (
                FailoverLatencyP99Ms,
                Some(self.measure_viewer_recovery(event_scope).unwrap_or(0.0)),
            ),
            (
                FailoverMissedChunkCount,
                Some(
                    self.measure_spans(&whole_run, |span| span.is_failover)
                        .count_missed_pairs() as f64,
                ),
            ),
            (
                PlaybackStallMaxMs,
                self.measure_playback_stall(scope)
                    .and_then(|stall| convert_to_ms(Some(stall))),
            ),
            (
                ReadmissionCount,
                Some(self.count_readmissions(scope) as f64),
            ),
            (ActivationCount, Some(self.count_activations(scope) as f64)),
            (SplitterLoadRatioMax, self.measure_splitter_load(scope)),
            (OffloadRatio, self.measure_offload(&scope.interval)),
            (
                LocalPeerTrafficRatio,
                self.measure_locality(&delivery, &scope.interval),
            ),
            (PlayedBitrateRatio, bitrate_ratio),
            (RenditionSwitchesPerMinute, switch_rate),
            (ViewerUploadRatioMean, upload_ratio),
            (ViewerDownloadRatioMean, download_ratio),
            (ViewerCpuP95Cores, cpu_cores),
            (ViewerMemoryMaxMib, memory_mib),
        ]
        .into_iter()
        .filter_map(|(metric, value)| Some((metric, value?)))
        .collect()
    }

    /// Returns the outcome of a criterion on `metric` if the run took no measurement that it bounds.
    pub(super) fn classify_unmeasured(
        &self,
        metric: Metric,
        scope: &Scope,
        mode: Mode,
    ) -> Option<Outcome> {
        let scope = &self.create_event_scope(scope);
        let is_expected = match metric {
            ViewerCpuP95Cores | ViewerMemoryMaxMib if mode == Mode::Sim => {
                return Some(Outcome::NotApplicable);
            }
            LocalPeerTrafficRatio | SplitterLoadRatioMax if mode == Mode::Net => true,
            ExpulsionLatencyMaxMs if self.measure_expulsion_latency(scope).is_none() => {
                self.expects_expulsions()
            }
            FailoverLatencyMaxMs | FailoverLatencyP99Ms
                if self.measure_failover_latency(scope).is_none() =>
            {
                self.expects_failovers()
            }
            FailoverMissedChunkCount if self.server_faults.is_empty() => self.expects_failovers(),
            _ => return None,
        };
        Some(if is_expected {
            Outcome::NotMeasured
        } else {
            Outcome::NoEvents
        })
    }

    /// Widens the default interval, so that an expulsion or a failover in the warmup counts too.
    fn create_event_scope(&self, scope: &Scope) -> Scope {
        let mut scope = scope.clone();
        if scope.interval == self.create_scope().interval {
            scope.interval = Time::MIN..Time::MAX;
        }
        scope
    }

    fn measure_expulsion_latency(&self, scope: &Scope) -> Option<Duration> {
        (self.expulsions.timings.iter())
            .filter(|timing| scope.interval.contains(&timing.rejected_at))
            .map(|timing| timing.get_latency())
            .max()
    }

    /// Returns the 95th percentile of the viewers' mean CPU use, and their highest memory use.
    fn measure_resources(&self, scope: &Scope, delivery: &Delivery) -> (Option<f64>, Option<f64>) {
        let mut samples = vec![Vec::new(); self.plan.peers.len()];
        for record in self
            .records
            .iter()
            .filter(|record| scope.interval.contains(&record.at))
        {
            if let (
                Node::Peer(index),
                &Event::ResourceUsage {
                    cpu_cores,
                    memory_mib,
                },
            ) = (record.node, &record.event)
            {
                samples[index].push((cpu_cores, memory_mib));
            }
        }
        let viewers = || {
            delivery
                .viewers
                .iter()
                .map(|viewer| &samples[viewer.peer_index])
                .filter(|samples| !samples.is_empty())
        };
        let cpu_means = viewers().map(|samples| {
            samples.iter().map(|sample| sample.0).sum::<f64>() / samples.len() as f64
        });
        (
            find_quantile(cpu_means, 0.95),
            find_quantile(viewers().flatten().map(|sample| sample.1), 1.0),
        )
    }
}
