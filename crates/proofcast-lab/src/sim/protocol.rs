//! The state machine of a viewer process: honest or hostile, and under any authentication scheme.

use std::net::SocketAddr;

use proofcast_proto::{ConnectionId, Time};
use proofcast_viewer::ControlEvent;

use crate::authentication::Gate;
use crate::machine::PeerMachine;

pub(super) struct Protocol<'a> {
    pub machine: PeerMachine,
    /// `None` with the product's own scheme.
    pub gate: Option<Gate<'a>>,
}

impl Protocol<'_> {
    pub fn handle_datagram(&mut self, now: Time, source: SocketAddr, datagram: &[u8]) {
        let viewer = self.machine.as_dyn_mut();
        match &mut self.gate {
            // The reply to a probe is no authenticated message.
            _ if proofcast_proto::wire::JoinProbe::parse(datagram).is_some() => {
                viewer.handle_datagram(now, source, datagram);
            }
            Some(gate) => gate.handle_datagram(viewer, now, Some(source), datagram),
            None => {
                if let Ok((origin, message)) = viewer.open_datagram(now, Some(source), datagram) {
                    viewer.handle_message(now, Some(source), origin, message);
                }
            }
        }
    }

    pub fn handle_control(&mut self, now: Time, connection: ConnectionId, event: ControlEvent) {
        let viewer = self.machine.as_dyn_mut();
        match &mut self.gate {
            Some(gate) => gate.handle_control(viewer, now, connection, event),
            None => viewer.handle_control(now, connection, event),
        }
    }

    pub fn handle_timeout(&mut self, now: Time) {
        let viewer = self.machine.as_dyn_mut();
        match &mut self.gate {
            Some(gate) => gate.handle_timeout(viewer, now),
            None => viewer.handle_timeout(now),
        }
    }

    pub fn poll_transmit(&mut self, now: Time, datagram: &mut Vec<u8>) -> Option<SocketAddr> {
        let viewer = self.machine.as_dyn_mut();
        match &mut self.gate {
            Some(gate) => gate.poll_transmit(viewer, now, datagram),
            None => viewer.poll_transmit(now, datagram),
        }
    }
}
