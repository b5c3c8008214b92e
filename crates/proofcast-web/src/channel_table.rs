//! The data channels to the neighbors, and the datagrams that wait to share a message on each.

use std::net::SocketAddr;

use bytes::Bytes;
use proofcast_proto::rate_limit::TokenBucket;
use proofcast_proto::wire::{decode_message, encode_message};
use proofcast_proto::{PeerId, Time};
use proofcast_viewer::get_channel_address;

use crate::host::Host;

/// Six chunks and a manifest. A browser's cost is mostly per message, but a lost packet delays all of it.
const MAX_BATCH_COUNT: usize = 8;

/// Twice the chunks of the fastest stream. The burst covers a pause of the tab.
const DATAGRAMS_PER_SECOND: f64 = 4_000.0;
const DATAGRAM_BURST: f64 = 20_000.0;

#[derive(Default)]
pub struct ChannelTable {
    channels: Vec<Channel>,
    last_id: u32,
}

struct Channel {
    id: u32,
    peer_id: PeerId,
    datagrams: Vec<Bytes>,
    receive_budget: TokenBucket,
}

impl ChannelTable {
    /// Returns the channel's ID, which is never used again.
    pub fn insert_channel(&mut self, peer_id: PeerId) -> u32 {
        self.last_id += 1;
        self.channels.push(Channel {
            id: self.last_id,
            peer_id,
            datagrams: Vec::new(),
            receive_budget: TokenBucket::new(DATAGRAMS_PER_SECOND, DATAGRAM_BURST),
        });
        self.last_id
    }

    pub fn remove_channel(&mut self, peer_id: PeerId) -> Option<u32> {
        let channel = self
            .channels
            .extract_if(.., |channel| channel.peer_id == peer_id)
            .next()?;
        Some(channel.id)
    }

    pub fn find_id(&self, peer_id: PeerId) -> Option<u32> {
        Some(
            self.channels
                .iter()
                .find(|channel| channel.peer_id == peer_id)?
                .id,
        )
    }

    pub fn find_peer(&self, id: u32) -> Option<PeerId> {
        Some(
            self.channels
                .iter()
                .find(|channel| channel.id == id)?
                .peer_id,
        )
    }

    /// Returns the channel's address and the datagrams in `bytes`, unless they exceed its limits.
    pub fn decode_batch(
        &mut self,
        now: Time,
        id: u32,
        bytes: &[u8],
    ) -> Option<(SocketAddr, Vec<Bytes>)> {
        let channel = self.channels.iter_mut().find(|channel| channel.id == id)?;
        // The encoding starts with the count, which is one byte within the limit.
        let count = usize::from(*bytes.first()?);
        let is_allowed = (1..=MAX_BATCH_COUNT).contains(&count)
            && channel.receive_budget.try_take(now, count as f64);
        let datagrams = is_allowed.then(|| decode_message(bytes).ok())??;
        Some((get_channel_address(channel.peer_id), datagrams))
    }

    /// Drops the datagram unless `address` is that of a channel.
    pub fn push_datagram(&mut self, address: SocketAddr, datagram: Bytes) {
        let has_address = |channel: &&mut Channel| get_channel_address(channel.peer_id) == address;
        if let Some(channel) = self.channels.iter_mut().find(has_address) {
            channel.datagrams.push(datagram);
        }
    }

    pub fn send_datagrams(&mut self, host: &Host) {
        for channel in &mut self.channels {
            for batch in channel.datagrams.chunks(MAX_BATCH_COUNT) {
                host.send_on_channel(channel.id, &encode_message(&batch));
            }
            channel.datagrams.clear();
        }
    }
}
