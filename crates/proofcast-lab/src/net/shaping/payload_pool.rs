//! Reuses the buffers of datagrams. One that passes in memory would otherwise be freed on another
//! thread than the one that allocated it, which is slow.

use std::cell::RefCell;

/// Bounds the buffers that collect on a thread that receives more than it sends.
const MAX_SPARE_COUNT: usize = 4_096;
const BUFFER_CAPACITY: usize = 1_500;

thread_local! {
    static SPARE_BUFFERS: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

pub fn copy_payload(bytes: &[u8]) -> Vec<u8> {
    let mut buffer = (SPARE_BUFFERS.with_borrow_mut(Vec::pop))
        .unwrap_or_else(|| Vec::with_capacity(BUFFER_CAPACITY));
    buffer.clear();
    buffer.extend_from_slice(bytes);
    buffer
}

pub fn recycle_payload(buffer: Vec<u8>) {
    SPARE_BUFFERS.with_borrow_mut(|buffers| {
        if buffers.len() < MAX_SPARE_COUNT && buffer.capacity() >= BUFFER_CAPACITY {
            buffers.push(buffer);
        }
    });
}
