//! Applies the changes of the roster to the viewer's other parts.

use std::time::Duration;

use proofcast_proto::wire::{
    BanStage, Bulletin, DeliveryMode, Expulsion, MAX_NEIGHBOR_COUNT, MemberMessage, Slice,
};
use proofcast_proto::{DatagramOutcome, PeerId, Slot, Time, millis};
use rand::Rng;

use super::Viewer;
use crate::api::ViewerEvent;
use crate::messages::Forgery;
use crate::peers::{BulletinState, PeerChange, RosterEffects};

/// A forged burst reaches up to half of a mesh, and one proof suffices. So the other members wait for this
/// long, in which a bulletin shows that the splitter has one. It leaves the splitter's retry within promise 2.
const REPORT_DELAY: Duration = millis(600);

impl Viewer {
    /// About [`MAX_NEIGHBOR_COUNT`] members of a mesh would report at once, as would the neighbors of a forger
    /// without one. A proof with an account seal always goes, because it may name an account that the others do not.
    pub(super) fn draw_report_delay(&mut self, forgery: &Forgery) -> Duration {
        let mode = self
            .session
            .paths()
            .and_then(|paths| paths.get_status().mode);
        let can_wait = mode == Some(DeliveryMode::Mesh)
            && forgery.sender.account_seal.is_none()
            && self.config.monitor_credential.is_none();
        let delay = match self.roster.bulletin_state() {
            _ if !can_wait => return Duration::ZERO,
            BulletinState::None => return Duration::ZERO,
            // The expulsion itself must end the wait. It may await its ban for 0.8 s, but needs no retry.
            BulletinState::FormerSplitter => REPORT_DELAY * 2,
            BulletinState::CurrentSplitter => REPORT_DELAY,
        };
        let must_wait = self.random.random_range(0..=self.peers.peer_count()) > MAX_NEIGHBOR_COUNT;
        delay * u32::from(must_wait)
    }

    /// Gives a new splitter the proofs that it may lack, and a host the expulsions that teammates may lack.
    pub(super) fn handle_splitter_change(&mut self, now: Time) {
        self.reporter.schedule_resubmission(now);
        self.roster.interrupt_bulletins();
        let peer_ids = self.reporter.list_recent_expulsions(now);
        if self.session.moved_at() == Some(now) && !peer_ids.is_empty() {
            (self.session).send_member_message(now, &MemberMessage::FormerExpulsions(peer_ids));
        }
    }

    /// The group may be lost before it has announced the expulsion, and this viewer then tells the host.
    pub(super) fn handle_confirmation(&mut self, now: Time, peer_id: PeerId) {
        self.expel_peers(now, vec![peer_id]);
        self.reporter.remove_report(peer_id);
    }

    pub(super) fn handle_bulletin(
        &mut self,
        now: Time,
        sender: Slot,
        bulletin: &Bulletin,
    ) -> DatagramOutcome {
        match self.roster.handle_bulletin(sender, bulletin) {
            Ok(effects) => {
                self.apply_roster_effects(now, effects);
                DatagramOutcome::Accepted
            }
            Err(outcome) => outcome,
        }
    }

    pub(super) fn apply_roster_effects(&mut self, now: Time, effects: RosterEffects) {
        let RosterEffects {
            expulsions,
            mut update,
            turn,
        } = effects;
        for Expulsion { peer_id, stage } in expulsions {
            match stage {
                BanStage::Proven => self.reporter.suppress_delayed_report(now, peer_id),
                _ => self.expel_peers(now, vec![peer_id]),
            }
            if stage == BanStage::Confirmed {
                self.reporter.remove_report_without_seal(peer_id);
            }
        }
        if update.own_entry.is_some() || !update.entries.is_empty() {
            self.reporter.update_trust(self.session.epochs());
            self.reporter.remove_forgers(&mut update);
            for change in self.peers.apply_update(now, update) {
                if let PeerChange::Added(slot, _) = change {
                    self.media.reset_slot(slot);
                }
                self.events.push_back(change.into());
            }
        }
        if let Some((bulletin, slice)) = turn {
            self.relay_bulletin(now, bulletin, slice);
        }
    }

    pub(super) fn expel_peers(&mut self, now: Time, peer_ids: Vec<PeerId>) {
        for peer_id in self.reporter.record_expulsions(now, peer_ids) {
            let change = self.peers.remove_peer(peer_id);
            self.counters.expelled_peer_count +=
                u64::from(change.is_some() || self.reporter.has_removed(peer_id));
            self.events.extend(change.map(ViewerEvent::from));
        }
    }

    fn relay_bulletin(&mut self, now: Time, bulletin: Bulletin, slice: Slice) {
        let recipients = self.roster.list_mesh_slots().filter(|slot| {
            slice.contains(*slot)
                && (self.peers.get_peer(*slot))
                    .is_some_and(|peer| peer.is_reachable() && !peer.entry().is_bounded)
        });
        if self.egress.uplink().capacity_kbps() != Some(0) {
            (self.media).queue_bulletin(now, bulletin, recipients.collect());
        }
    }
}
