//! Moves a member to the rendition that it asks for.

use proofcast_proto::wire::{Notice, RenditionRequest, RenditionStart};
use proofcast_proto::{RenditionIndex, SessionId, Time};

use super::Coordinator;
use crate::block_archive::StartRule;

impl Coordinator {
    pub(super) fn handle_rendition_request(
        &mut self,
        now: Time,
        session: SessionId,
        request: RenditionRequest,
    ) {
        let record = self.admission.members().get_record(session);
        let Some(previous) = record
            .filter(|_| self.cluster.role().is_active())
            .map(|record| record.rendition)
        else {
            return;
        };
        // The end of a match is a position in one rendition.
        let is_allowed = self.served.get_epoch(request.target).is_some()
            && !self.admission.match_state().has_ended;
        let switch = is_allowed
            .then(|| {
                self.admission
                    .plan_switch(now, session, request, &mut self.outbox)
            })
            .flatten();
        let rendition = switch
            .as_ref()
            .map_or(previous, |switch| switch.rendition());
        let notices = match switch.is_none() && rendition == request.current {
            true => vec![Notice::RenditionKept],
            false => self.list_start_notices(now, rendition, request),
        };
        for notice in notices {
            self.outbox.send_notice(session, notice);
        }
        if let Some(switch) = switch {
            self.admission.apply_switch(now, switch, &mut self.outbox);
        }
    }

    fn list_start_notices(
        &self,
        now: Time,
        rendition: RenditionIndex,
        request: RenditionRequest,
    ) -> Vec<Notice> {
        let Some(current) = self.served.get_epoch(rendition) else {
            return Vec::new();
        };
        let rule = match request.resume_point {
            Some(point) => StartRule::Keyframe(point),
            None => (current.start_position()).map_or(StartRule::LiveEdge, StartRule::StartPoint),
        };
        let list_epochs =
            || (self.served).list_recent_epochs(rendition, self.admission.trust().revocations());
        let (first, start_block, sealed_at) = list_epochs()
            .find_map(|served| {
                let block = self.served.blocks[rendition].find_start_block(
                    now,
                    served.epoch().number(),
                    rule,
                )?;
                Some((served, block.header.block, block.header.sealed_at))
            })
            .unwrap_or((current, current.next_block(), now));
        let mut notices = vec![Notice::RenditionStart(Box::new(RenditionStart {
            epoch: first.create_start(now),
            start_block,
            start_block_sealed_at: first.clock().to_sealer_time(sealed_at),
            seal_time: first.find_seal_time(start_block),
            next_block: first.next_block(),
        }))];
        let later_epochs =
            list_epochs().filter(|served| served.epoch().number() > first.epoch().number());
        notices
            .extend(later_epochs.map(|served| Notice::EpochStart(served.create_start(now).into())));
        notices.extend(
            current
                .next_epoch()
                .cloned()
                .map(Box::new)
                .map(Notice::NextEpoch),
        );
        notices.extend(current.history().cloned().map(Notice::StreamHistory));
        notices
    }
}
