//! Tells the members of a takeover, until each has shown the new epoch.

use std::time::Duration;

use super::Splitter;
use super::members::Location;
use crate::time::millis;
use crate::wire::Signal;
use crate::{Slot, Time};

const ANNOUNCEMENT_INTERVAL: Duration = millis(80);
const ANNOUNCEMENT_DURATION: Duration = millis(3_000);

impl Splitter {
    /// Tells a member that has not shown the current epoch that this process is active.
    pub(super) fn announce_epoch(&mut self, now: Time, location: Location) -> Option<()> {
        let tenure = self.tenure.as_ref()?;
        let member = self.members.teams[location.team_index]
            .get_member(location.slot)
            .filter(|member| member.epoch < tenure.epoch.number())?;
        let viewer_address = member
            .record
            .address
            .unwrap_or(self.config.servers[self.config.server_index][0]);
        let start = tenure.create_start(
            now,
            self.config
                .select_address(self.config.server_index, viewer_address)?,
            self.members.count(),
        );
        self.output
            .send_signal(member.record.session, Signal::Takeover(Box::new(start)));
        Some(())
    }

    pub(super) fn repeat_announcements(&mut self, now: Time) {
        let Some(tenure) = self
            .tenure
            .as_mut()
            .filter(|tenure| now >= tenure.next_announcement_at)
        else {
            return;
        };
        let age = now - tenure.started_at;
        // A round takes about 5 us per viewer, and the answers to it should be in before the next.
        let interval = ANNOUNCEMENT_INTERVAL
            + age / 4
            + Duration::from_micros(10) * self.members.count() as u32;
        tenure.next_announcement_at = if age < ANNOUNCEMENT_DURATION {
            now + interval
        } else {
            Time::MAX
        };
        for team_index in 0..self.members.teams.len() {
            for index in 0..self.members.teams[team_index].slot_count() {
                self.announce_epoch(
                    now,
                    Location {
                        team_index,
                        slot: Slot(index as u16),
                    },
                );
            }
        }
    }
}
