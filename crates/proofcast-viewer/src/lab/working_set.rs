//! The memory that a viewer's next wakeup will probably read.
//!
//! A process with 500 viewers finds none of it in the CPU's cache. With the addresses it can load all
//! at once, and need not wait for one miss after the other. Stale addresses only cost time.

use std::ops::Range;

use proofcast_proto::wire::Datagram;
use proofcast_proto::{BlockId, Slot};

/// Memory addresses, which are only for prefetching. See journal/swarm-cost.md.
#[derive(Default)]
pub struct WorkingSet {
    ranges: Vec<Range<usize>>,
    peers: ArrayAddress,
    /// The chunks and the media of the newest blocks.
    blocks: Vec<(BlockId, [ArrayAddress; 2])>,
}

#[derive(Clone, Copy, Default)]
struct ArrayAddress {
    start: usize,
    element_size: usize,
}

/// Returns the addresses that `value` occupies.
pub fn get_address_range<T: ?Sized>(value: &T) -> Range<usize> {
    let start = std::ptr::from_ref(value).addr();
    start..start + size_of_val(value)
}

impl WorkingSet {
    /// Removes all addresses.
    pub fn clear(&mut self) {
        self.ranges.clear();
        self.blocks.clear();
    }

    /// Adds `value` to what every wakeup reads.
    pub fn add_value<T: ?Sized>(&mut self, value: &T) {
        self.ranges.push(get_address_range(value));
    }

    /// What every wakeup reads.
    pub fn ranges(&self) -> &[Range<usize>] {
        &self.ranges
    }

    /// Yields what the viewer reads for a datagram that starts with `head`.
    pub fn list_datagram_ranges(&self, head: &[u8]) -> impl Iterator<Item = Range<usize>> {
        let (slot, number) = Datagram::peek_relay_header(head).unzip();
        let elements = number.flatten().and_then(|number| {
            let (_, arrays) = (self.blocks.iter()).find(|(id, _)| *id == number.block())?;
            Some(arrays.map(|array| array.get_range(number.index())))
        });
        let peer = slot.map(|Slot(index)| self.peers.get_range(index.into()));
        peer.into_iter().chain(elements.into_iter().flatten())
    }

    pub(crate) fn set_peers<T>(&mut self, peers: &[T]) {
        self.peers = ArrayAddress::new(peers);
    }

    pub(crate) fn add_block<C, M>(&mut self, id: BlockId, chunks: &[C], media: &[M]) {
        let arrays = [ArrayAddress::new(chunks), ArrayAddress::new(media)];
        self.blocks.push((id, arrays));
    }
}

impl ArrayAddress {
    fn new<T>(elements: &[T]) -> Self {
        Self {
            start: elements.as_ptr().addr(),
            element_size: size_of::<T>(),
        }
    }

    fn get_range(self, index: usize) -> Range<usize> {
        let start = self.start + index * self.element_size;
        start..start + self.element_size
    }
}

#[cfg(test)]
mod tests {
    use proofcast_proto::wire::{Link, Message, Origin, Purpose};
    use proofcast_proto::{Content, ContentKind, PublicKey, Signature, StreamId};

    use super::*;

    #[test]
    fn relayed_chunk_selects_its_sender_and_its_elements_of_the_block() {
        let (peers, chunks, media) = ([0_u64; 8], [0_u32; 8], [0_u16; 8]);
        let (mut set, block) = (WorkingSet::default(), BlockId(77));
        set.set_peers(&peers);
        set.add_block(block, &chunks, &media);
        let stream = StreamId::from_root_key(PublicKey([1; 32]));
        for purpose in [Purpose::Burst, Purpose::Reply, Purpose::Stripe(Slot(1))] {
            let message = Message::Relay {
                content: Content::from_slice(
                    stream,
                    ContentKind::Chunk,
                    block.get_chunk_number(5),
                    &[7; 100],
                ),
                signature: Signature([[9; 32]; 2]),
                purpose,
            };
            let mut datagram = Vec::new();
            Link::to_viewer(&[0; 32]).seal(Origin::Peer(Slot(3)), &message, &mut datagram);
            assert_eq!(
                Vec::from_iter(set.list_datagram_ranges(&datagram)),
                [
                    get_address_range(&peers[3]),
                    get_address_range(&chunks[5]),
                    get_address_range(&media[5])
                ]
            );
        }
    }
}
