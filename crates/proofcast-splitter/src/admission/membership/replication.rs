//! Exchanges member records between the active splitter and its standbys.

use proofcast_proto::Time;

use super::Membership;
use crate::config::MAX_TEAM_COUNT;
use crate::outbox::Outbox;
use crate::record::{Location, MemberRecord};
use crate::server_message::TeamUpdate;

impl Membership {
    /// Returns the records that have changed since the last call.
    pub fn take_updates(&mut self) -> Vec<TeamUpdate> {
        self.members.take_updates()
    }

    /// Replicates the active splitter's records.
    pub fn apply_update(&mut self, now: Time, update: TeamUpdate, outbox: &mut Outbox) {
        let TeamUpdate {
            team_index,
            is_complete,
            mut records,
        } = update;
        if team_index >= MAX_TEAM_COUNT as usize {
            return;
        }
        self.allocate_teams(self.members.teams().len().max(team_index + 1), outbox);
        if is_complete {
            let slots = self.members.teams()[team_index]
                .list_records()
                .map(|(slot, _)| slot);
            let absent_slots = slots.filter(|slot| {
                records
                    .binary_search_by_key(slot, |(slot, _)| *slot)
                    .is_err()
            });
            records.extend(Vec::from_iter(absent_slots.map(|slot| (slot, None))));
        }
        for (slot, record) in records {
            self.apply_record(now, Location { team_index, slot }, record, outbox);
        }
    }

    /// Puts `record` in place of the occupant of `location` and of any other session of its identity.
    fn apply_record(
        &mut self,
        now: Time,
        location: Location,
        record: Option<MemberRecord>,
        outbox: &mut Outbox,
    ) {
        let session = record.as_ref().map(|record| record.session);
        let same_identity =
            (record.as_ref()).and_then(|record| self.members.find_record(record.peer_id));
        let conflicts =
            [self.members.get_record_at(location), same_identity].map(|other| Some(other?.session));
        for other in conflicts
            .into_iter()
            .filter(|other| *other != session)
            .flatten()
        {
            self.remove_member(now, other, None, outbox);
        }
        if let Some(record) = record {
            let entered_at = self.members.get_entry_time(location).unwrap_or(now);
            self.members.take_record(record.session);
            self.insert_member(entered_at, location, record, outbox);
        }
    }
}
