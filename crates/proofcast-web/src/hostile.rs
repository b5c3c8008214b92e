//! An attacker that alters an honest viewer's traffic in flight. Its ticket selects the behavior.

use std::net::SocketAddr;

use proofcast_proto::wire::Message;
use proofcast_proto::{Content, ContentKind, RelayStatement, Time};
use proofcast_viewer::lab::ViewerHooks;
use proofcast_viewer::{Viewer, ViewerConfig};

/// With the ticket `forge` it signs a forgery of every chunk that it relays. Otherwise it withholds them.
pub fn poll_transmit(
    viewer: &mut Viewer,
    config: &ViewerConfig,
    now: Time,
    datagram: &mut Vec<u8>,
) -> Option<SocketAddr> {
    loop {
        let (recipient, mut message) = viewer.poll_message(now)?;
        if let Message::Relay {
            content, signature, ..
        } = &mut message
            && content.kind() == ContentKind::Chunk
        {
            if config.ticket.as_deref() != Some("forge") {
                continue;
            }
            let payload = content.payload().iter().map(|byte| !byte).collect();
            *content = Content::new(
                viewer.epoch()?.stream(),
                content.kind(),
                content.number(),
                payload,
            );
            *signature = RelayStatement::new(content).sign(viewer.epoch()?, &config.identity);
        }
        if let Some(address) = viewer.seal_message(recipient, &message, datagram) {
            return Some(address);
        }
    }
}
