//! Lets the nodes that one process emulates share the results of identical public-key operations,
//! and one copy and digest of each content.
//!
//! No thread shares results unless it calls [`SharedResults::attach_thread`]. Do that only for
//! emulated nodes: the table holds their shared secrets, and its timing reveals what others computed.
//! journal/simulator-cost.md has the gain.

use std::cell::RefCell;
use std::sync::{Arc, Mutex};

use crate::{ChunkNumber, Content, ContentKind, MAX_BLOCK_CHUNKS, StreamId};

/// A team of 500 has 125,000 shared secrets, but both ends need each within seconds. About 4 MiB.
const ENTRY_COUNT: usize = 1 << 16;

/// The chunk numbers of 32 blocks, which is all that a viewer keeps at the default block interval.
const CONTENT_COUNT: usize = 32 * MAX_BLOCK_CHUNKS;

thread_local! {
    /// A direct-mapped table, which is empty unless the thread is attached. It is not shared between
    /// threads, because they would contend for the payloads' reference counts.
    static CONTENTS: RefCell<Vec<Option<ContentEntry>>> = const { RefCell::new(Vec::new()) };
    static TABLE: RefCell<Option<SharedResults>> = const { RefCell::new(None) };
}

/// A direct-mapped table of fixed size. Clones share it.
#[derive(Clone)]
pub struct SharedResults(Arc<[Mutex<Option<Entry>>]>);

/// Restores the thread's previous table when it is dropped.
pub struct SharedResultsGuard(Option<SharedResults>);

/// The hash of an operation's inputs, and its result.
type Entry = ([u8; 32], Option<[u8; 32]>);

/// The bytes of a stream's ID, and a content of that stream.
type ContentEntry = ([u8; 32], Content);

impl SharedResults {
    #[must_use = "the thread shares results only while the guard lives"]
    pub fn attach_thread(&self) -> SharedResultsGuard {
        CONTENTS.set(vec![None; 2 * CONTENT_COUNT]);
        SharedResultsGuard(TABLE.replace(Some(self.clone())))
    }

    fn get_or_compute(
        &self,
        hash: [u8; 32],
        compute_result: impl FnOnce() -> Option<[u8; 32]>,
    ) -> Option<[u8; 32]> {
        let index = usize::from(u16::from_le_bytes([hash[0], hash[1]])) % ENTRY_COUNT;
        let lock_entry = || self.0[index].lock().expect("no holder of the lock panics");
        if let Some((_, result)) = lock_entry().filter(|entry| entry.0 == hash) {
            return result;
        }
        let result = compute_result();
        *lock_entry() = Some((hash, result));
        result
    }
}

impl Default for SharedResults {
    fn default() -> Self {
        Self((0..ENTRY_COUNT).map(|_| Mutex::default()).collect())
    }
}

impl Drop for SharedResultsGuard {
    fn drop(&mut self) {
        if self.0.is_none() {
            CONTENTS.take();
        }
        TABLE.set(self.0.take());
    }
}

/// The concatenation of `inputs` must identify the operation and all its arguments.
pub(super) fn share_result(
    inputs: &[&[u8]],
    compute_result: impl FnOnce() -> Option<[u8; 32]>,
) -> Option<[u8; 32]> {
    TABLE.with_borrow(|table| {
        let Some(table) = table else {
            return compute_result();
        };
        let mut hasher = blake3::Hasher::new();
        inputs.iter().for_each(|input| _ = hasher.update(input));
        table.get_or_compute(hasher.finalize().into(), compute_result)
    })
}

/// Returns an earlier content that equals the arguments byte for byte, or else that of `create_content`.
pub(crate) fn share_content(
    stream: StreamId,
    kind: ContentKind,
    number: ChunkNumber,
    payload: &[u8],
    create_content: impl FnOnce() -> Content,
) -> Content {
    let index = number.0 as usize % CONTENT_COUNT + kind as usize * CONTENT_COUNT;
    CONTENTS.with_borrow_mut(|contents| match contents.get_mut(index) {
        Some(Some((earlier_stream, earlier)))
            if (*earlier_stream, earlier.number()) == (stream.to_bytes(), number)
                && earlier.payload() == payload =>
        {
            earlier.clone()
        }
        Some(entry) => entry
            .insert((stream.to_bytes(), create_content()))
            .1
            .clone(),
        None => create_content(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SecretKey;

    #[test]
    fn content_is_shared_only_if_every_input_of_its_digest_is_equal() {
        let _guard = SharedResults::default().attach_thread();
        let [stream, other] =
            [1, 2].map(|byte| StreamId::from_root_key(crate::PublicKey([byte; 32])));
        let first = (stream, ContentKind::Chunk, 1, [7, 7]);
        let parse = |(stream, kind, number, payload): (_, _, _, [u8; 2])| {
            let content = Content::from_slice(stream, kind, ChunkNumber(number), &payload);
            let expected = Content::new(stream, kind, ChunkNumber(number), payload.to_vec().into());
            assert_eq!(content, expected);
            content
        };
        for inputs in [
            (other, first.1, first.2, first.3),
            (stream, ContentKind::Manifest, first.2, first.3),
            (stream, first.1, first.2 + CONTENT_COUNT as u64, first.3),
            (stream, first.1, first.2, [7, 8]),
        ] {
            let copies = [parse(first), parse(first)];
            assert_eq!(copies[0].payload().as_ptr(), copies[1].payload().as_ptr());
            assert_ne!(parse(inputs).digest(), copies[0].digest());
        }
    }

    #[test]
    fn result_is_shared_only_while_the_thread_is_attached() {
        let guard = SharedResults::default().attach_thread();
        assert_eq!(share_result(&[b"input"], || Some([1; 32])), Some([1; 32]));
        assert_eq!(share_result(&[b"input"], || None), Some([1; 32]));
        drop(guard);
        assert_eq!(share_result(&[b"input"], || None), None);
    }

    #[test]
    fn input_never_gets_the_result_of_another_in_its_entry() {
        let _guard = SharedResults::default().attach_thread();
        for index in 0..2 * ENTRY_COUNT {
            let result = Some(blake3::hash(&index.to_be_bytes()).into());
            assert_eq!(share_result(&[&index.to_le_bytes()], || result), result);
        }
    }

    #[test]
    fn shared_verdict_applies_only_to_the_same_key_statement_and_signature() {
        let [first, second, third] = [1, 2, 3].map(|seed| SecretKey::from_bytes(&[seed; 32]));
        let list_secrets = || {
            [(&first, &second), (&second, &first), (&first, &third)]
                .map(|(own, peer)| own.compute_shared_secret(&peer.public_key()))
        };
        let unshared_secrets = list_secrets();
        let _guard = SharedResults::default().attach_thread();
        let (key, signature) = (first.public_key(), first.sign(b"statement"));
        for _ in 0..2 {
            assert_eq!(list_secrets(), unshared_secrets);
            assert!(key.verify(b"statement", &signature).is_ok());
            assert!(key.verify(b"other", &signature).is_err());
            assert!(
                key.verify(b"statement", &second.sign(b"statement"))
                    .is_err()
            );
            assert!(
                second
                    .public_key()
                    .verify(b"statement", &signature)
                    .is_err()
            );
        }
    }
}
