//! Adds up what the shards have counted, under the names that the operator knows.

use std::collections::BTreeMap;

use proofcast_proto::wire::{GroupTag, MediaPath};
use proofcast_proto::{RegionName, RenditionIndex, Time};

use super::Coordinator;
use super::served_stream::ServedStream;
use crate::admission::Admission;
use crate::audience_figures::{AudienceFigures, Breakdown, Deliveries, compute_group_tag};
use crate::message::ShardStatus;
use crate::status::SplitterCounters;

/// Stands for the viewers outside every region. No region can have this name.
const NO_REGION: &str = "(none)";

#[derive(Clone, Default)]
pub struct AudienceTotals {
    sum: AudienceFigures,
    /// In the order of [`MediaPath::ALL`].
    seconds_by_path: [u64; MediaPath::ALL.len()],
    breakdown: Breakdown,
}

/// The sources of the names.
#[derive(Clone, Copy)]
pub struct AudienceNames<'a> {
    pub now: Time,
    pub admission: &'a Admission,
    pub served: &'a ServedStream,
}

impl Coordinator {
    pub(super) fn handle_shard_status(
        &mut self,
        now: Time,
        shard_index: usize,
        mut status: ShardStatus,
    ) {
        let (admission, served) = (&self.admission, &self.served);
        let names = AudienceNames {
            now,
            admission,
            served,
        };
        (self.audience_totals).add_deliveries(names, &std::mem::take(&mut status.deliveries));
        self.shards.handle_status(now, shard_index, status);
    }

    /// Counts a block of `byte_count` as due to the members of `rendition`, without the silent ones' share.
    pub(super) fn count_due_bytes(
        &mut self,
        now: Time,
        rendition: RenditionIndex,
        byte_count: usize,
    ) {
        let (admission, served) = (&self.admission, &self.served);
        let names = AudienceNames {
            now,
            admission,
            served,
        };
        let members = admission.members();
        let audience_count = self.create_view(now).count_audience();
        let mut member_counts = BTreeMap::<_, usize>::new();
        for team in members
            .teams()
            .iter()
            .filter(|team| team.rendition() == rendition)
        {
            *member_counts.entry(team.pool()).or_default() += team.member_count();
        }
        for (pool, member_count) in member_counts {
            let figures = AudienceFigures {
                due_byte_count: byte_count as u64 * member_count as u64 * audience_count as u64
                    / members.member_count().max(1) as u64,
                ..AudienceFigures::default()
            };
            (self.audience_totals).add_figures(names, rendition, pool.region, figures);
        }
    }
}

impl AudienceTotals {
    /// Seconds that name an unknown group count as this group's, so hostile viewers add no entries.
    pub fn add_deliveries(&mut self, names: AudienceNames, deliveries: &Deliveries) {
        let mut group_names = None;
        for (key, &figures) in deliveries {
            let team =
                (key.team_index).and_then(|index| names.admission.members().teams().get(index));
            let region = team.map_or(names.admission.directory().own_region(), |team| {
                team.pool().region
            });
            self.add_figures(names, key.rendition, region, figures);
            self.seconds_by_path[key.path as usize] += figures.viewer_second_count;
            if let Some(tag) = key.former_group
                && let Some(name) =
                    (group_names.get_or_insert_with(|| names.list_groups())).get(&tag)
            {
                *get_entry(&mut self.breakdown.former_groups, name) += AudienceFigures {
                    viewer_second_count: figures.viewer_second_count,
                    errored_second_count: figures.errored_second_count,
                    ..AudienceFigures::default()
                };
            }
        }
    }

    /// Returns `counters` with those of the audience filled in.
    pub fn add_counters(&self, counters: SplitterCounters) -> SplitterCounters {
        let labels = MediaPath::ALL.into_iter().map(MediaPath::get_label);
        SplitterCounters {
            viewer_millisecond_count: self.sum.viewer_second_count * 1_000,
            errored_viewer_second_count: self.sum.errored_second_count,
            peer_byte_count: self.sum.peer_byte_count,
            cache_byte_count: self.sum.cache_byte_count,
            due_media_byte_count: self.sum.due_byte_count,
            viewer_seconds_by_path: labels.zip(self.seconds_by_path).collect(),
            ..counters
        }
    }

    pub fn into_breakdown(mut self, names: AudienceNames) -> Breakdown {
        for team in names.admission.members().teams() {
            let figures = AudienceFigures {
                viewer_count: team.member_count() as u64,
                ..AudienceFigures::default()
            };
            self.add_figures(names, team.rendition(), team.pool().region, figures);
        }
        let has_regions = !names.admission.directory().list_group_regions().is_empty();
        (self.breakdown.regions).retain(|name, figures| {
            name != NO_REGION || (has_regions && *figures != AudienceFigures::default())
        });
        self.breakdown
    }

    fn add_figures(
        &mut self,
        names: AudienceNames,
        rendition: RenditionIndex,
        region: Option<RegionName>,
        figures: AudienceFigures,
    ) {
        self.sum += figures;
        let region_name = region.as_ref().map_or(NO_REGION, RegionName::as_str);
        *get_entry(&mut self.breakdown.regions, region_name) += figures;
        if let Some(name) = names.find_rendition(rendition) {
            *get_entry(&mut self.breakdown.renditions, name) += figures;
        }
    }
}

impl<'a> AudienceNames<'a> {
    fn find_rendition(self, rendition: RenditionIndex) -> Option<&'a str> {
        let mut entries = self.served.catalog()?.renditions.iter();
        let (_, entry) = entries.find(|(index, _)| *index == rendition)?;
        Some(entry.name.as_str())
    }

    fn list_groups(self) -> BTreeMap<GroupTag, String> {
        let directory = self.admission.directory();
        let stale_groups = directory.list_stale_groups(self.now);
        (directory.list_live_groups(self.now).into_iter())
            .chain(stale_groups.map(|group| group.last_status))
            .map(|group| (compute_group_tag(&group.name), group.name))
            .collect()
    }
}

fn get_entry<'a>(
    figures: &'a mut BTreeMap<String, AudienceFigures>,
    name: &str,
) -> &'a mut AudienceFigures {
    figures.entry(name.to_owned()).or_default()
}
