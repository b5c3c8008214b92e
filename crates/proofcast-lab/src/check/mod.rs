//! The independent checker: it judges a history against the plan and the source, and takes no
//! node's word for what was delivered.

mod audience;
mod continuity;
mod delivery;
mod diagnostics;
mod durability;
mod expulsion;
mod failover;
mod generations;
mod metrics;
mod overload;
#[cfg(test)]
mod rendition_tests;
mod renditions;
#[cfg(test)]
mod tests;
mod timeline;
mod traffic;

use std::collections::BTreeMap;
use std::ops::Range;

use proofcast_proto::Time;

use crate::history::{Event, Record};
use crate::plan::{END_MARGIN, Plan};
use crate::report::{CriterionResult, Mode, Outcome, Report, Verdict};
use crate::scenario::{Criterion, ExpectedOutcome, GroupBy, Metric, Selector};
use crate::source::Source;
use crate::time::convert_to_time;

/// Computes every metric from `records`, which may be in any order, and applies the scenario's criteria.
pub fn check_history(plan: &Plan, source: &Source, mut records: Vec<Record>, mode: Mode) -> Report {
    records.sort_by_key(|record| (record.at, record.node));
    let checker = Checker::new(plan, source, &mut records);
    let scenario = &plan.scenario;
    let default_scope = checker.create_scope();
    let metrics = checker.measure_scope(&default_scope);
    let mut cache = vec![(default_scope, metrics.clone())];
    let required = scenario
        .criteria
        .required
        .iter()
        .map(|criterion| (criterion, true));
    let advisory = scenario
        .criteria
        .advisory
        .iter()
        .map(|criterion| (criterion, false));
    let criteria: Vec<_> = required
        .chain(advisory)
        .map(|(criterion, required)| checker.check_criterion(criterion, required, mode, &mut cache))
        .collect();
    let has_failure = criteria.iter().any(CriterionResult::fails_run);
    let mut report = Report {
        scenario: scenario.name.clone(),
        seed: scenario.seed,
        mode,
        shares_signature_checks: false,
        verdict: if has_failure {
            Verdict::Fail
        } else {
            Verdict::Pass
        },
        metrics,
        criteria,
        machines: Vec::new(),
        unsupported: Vec::new(),
        partial_reasons: Vec::new(),
        diagnostics: checker.create_diagnostics(),
        timeline: checker.create_timeline(),
        distributions: checker.create_distributions(),
    };
    let unmeasured: Vec<_> = (report.criteria.iter())
        .filter(|result| result.required && result.outcome == Outcome::NotMeasured)
        .map(|result| result.criterion.metric.get_name())
        .collect();
    for name in unmeasured {
        report.mark_partial(format!("the required `{name}` was not measured"));
    }
    if checker.expects_expulsions() && !checker.expulsions.has_exposed_forger {
        report.mark_partial(
            "no forgery of an `expelled` group reached an honest peer at least 8 s before the end",
        );
    }
    for (index, fault) in scenario
        .faults
        .iter()
        .enumerate()
        .filter(|(_, fault)| fault.kind.is_failover_fault())
    {
        if !checker
            .records
            .iter()
            .any(|record| record.event == Event::FaultStarted { fault_index: index })
        {
            report.mark_partial(format!(
                "faults[{index}] (`{}`) never started",
                fault.kind.get_name()
            ));
        }
    }
    report
}

/// A metric without samples is absent.
type Metrics = BTreeMap<Metric, f64>;

struct Checker<'a> {
    plan: &'a Plan,
    source: &'a Source,
    /// In time order.
    records: &'a [Record],
    deadline_ms: u16,
    server_faults: Vec<failover::ServerFault>,
    viewers: Vec<audience::ViewerHistory>,
    expulsions: expulsion::Expulsions,
    traffic: traffic::TrafficLog,
    load: overload::LoadLog,
}

/// The viewers and the interval that a measurement covers.
#[derive(Clone, Debug, PartialEq)]
struct Scope {
    interval: Range<Time>,
    viewers: Selector,
    /// Indices into the scenario's `link_classes`.
    link_classes: Vec<usize>,
    team: Option<usize>,
    /// See [`Criterion::is_unaffected`].
    is_unaffected: bool,
}

impl<'a> Checker<'a> {
    fn new(plan: &'a Plan, source: &'a Source, records: &'a mut [Record]) -> Self {
        let server_faults = failover::list_server_faults(plan, records);
        let viewers = audience::collect_viewers(plan, source, records, &server_faults);
        Self {
            plan,
            source,
            records,
            deadline_ms: plan.scenario.stream.play_deadline_ms as u16,
            viewers,
            server_faults,
            expulsions: expulsion::Expulsions::new(plan, records),
            traffic: traffic::TrafficLog::new(plan, records),
            load: overload::LoadLog::new(plan, records),
        }
    }

    /// Returns every honest viewer from the end of the warmup.
    fn create_scope(&self) -> Scope {
        let scenario = &self.plan.scenario;
        Scope {
            interval: convert_to_time(scenario.warmup_s)
                ..convert_to_time(scenario.duration_s) - END_MARGIN,
            viewers: Selector::All,
            link_classes: (0..scenario.link_classes.len()).collect(),
            team: None,
            is_unaffected: false,
        }
    }

    fn check_criterion(
        &self,
        criterion: &Criterion,
        required: bool,
        mode: Mode,
        cache: &mut Vec<(Scope, Metrics)>,
    ) -> CriterionResult {
        let mut groups = BTreeMap::new();
        let scope = self.create_criterion_scope(criterion);
        for (name, scope) in self.list_groups(criterion, scope.clone()) {
            let index = cache
                .iter()
                .position(|(cached, _)| *cached == scope)
                .unwrap_or_else(|| {
                    cache.push((scope.clone(), self.measure_scope(&scope)));
                    cache.len() - 1
                });
            groups.extend(
                cache[index]
                    .1
                    .get(&criterion.metric)
                    .map(|value| (name, *value)),
            );
        }
        let get_margin = |value: &f64| {
            let above_min = criterion.min.map_or(f64::INFINITY, |min| value - min);
            above_min.min(criterion.max.map_or(f64::INFINITY, |max| max - value))
        };
        let value = groups
            .values()
            .copied()
            .min_by(|a, b| get_margin(a).total_cmp(&get_margin(b)));
        let unmeasured = self.classify_unmeasured(criterion.metric, &scope, mode);
        let value = value.filter(|_| unmeasured.is_none());
        let outcome = unmeasured.unwrap_or(match value {
            Some(value) if get_margin(&value) >= 0.0 => Outcome::Met,
            _ => Outcome::Violated,
        });
        groups.retain(|_, _| criterion.group_by.is_some() && value.is_some());
        CriterionResult {
            criterion: criterion.clone(),
            value,
            required,
            passed: matches!(outcome, Outcome::Met | Outcome::NoEvents),
            outcome,
            groups,
        }
    }

    fn expects_expulsions(&self) -> bool {
        (self.plan.scenario.attacker_groups.iter())
            .any(|group| group.expected_outcome == ExpectedOutcome::Expelled && group.count > 0)
    }

    fn expects_failovers(&self) -> bool {
        (self.plan.scenario.faults.iter()).any(|fault| fault.kind.is_failover_fault())
    }

    fn create_criterion_scope(&self, criterion: &Criterion) -> Scope {
        let classes = &self.plan.scenario.link_classes;
        let mut scope = Scope {
            viewers: criterion.viewers.clone(),
            is_unaffected: criterion.is_unaffected,
            ..self.create_scope()
        };
        scope.interval = criterion
            .start_s
            .map_or(scope.interval.start, convert_to_time)
            ..criterion
                .end_s
                .map_or(Time::MAX, convert_to_time)
                .min(scope.interval.end);
        scope
            .link_classes
            .retain(|index| !criterion.exclude_classes.contains(&classes[*index].name));
        scope
    }

    /// Returns the named parts of `scope` in which `criterion` must hold.
    fn list_groups(&self, criterion: &Criterion, scope: Scope) -> Vec<(String, Scope)> {
        let classes = &self.plan.scenario.link_classes;
        match criterion.group_by {
            None => vec![(String::new(), scope)],
            Some(GroupBy::LinkClass) => (scope.link_classes.iter())
                .map(|index| {
                    (
                        classes[*index].name.clone(),
                        Scope {
                            link_classes: vec![*index],
                            ..scope.clone()
                        },
                    )
                })
                .collect(),
            Some(GroupBy::Team) => (0..self.plan.scenario.deployment.max_team_count)
                .map(|team| (team.to_string(), team))
                .chain([("not_admitted".into(), audience::NO_TEAM)])
                .map(|(name, team)| {
                    (
                        name,
                        Scope {
                            team: Some(team),
                            ..scope.clone()
                        },
                    )
                })
                .collect(),
        }
    }
}

fn intersect_ranges<T: Ord + Copy>(a: &Range<T>, b: &Range<T>) -> Range<T> {
    let start = a.start.max(b.start);
    start..a.end.min(b.end).max(start)
}

/// Returns the 1-based rank of the quantile `ratio` among `count` values, by the nearest-rank method.
fn find_rank(ratio: f64, count: u64) -> u64 {
    ((ratio * count as f64).ceil() as u64).max(1)
}

fn find_quantile(values: impl IntoIterator<Item = f64>, ratio: f64) -> Option<f64> {
    let mut values: Vec<_> = values.into_iter().collect();
    values.sort_by(f64::total_cmp);
    values
        .get(find_rank(ratio, values.len() as u64) as usize - 1)
        .copied()
}

fn divide_counts(numerator: u64, denominator: u64) -> Option<f64> {
    (denominator > 0).then(|| numerator as f64 / denominator as f64)
}
