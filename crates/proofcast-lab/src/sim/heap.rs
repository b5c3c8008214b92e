//! Measures the heap bytes that one state machine holds, by counting the allocator's calls during
//! each call into it.

use std::net::SocketAddr;
use std::ops::Deref;
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::Time;
use proofcast_splitter::{DurableRecord, SplitterEvent};
use proofcast_viewer::ViewerEvent;

use crate::history::Event;

/// Each sample holds the exact peak of its interval, so a longer interval hides nothing.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);

/// Runs its argument once and returns what the current thread allocated meanwhile. Only a binary
/// with a counting global allocator can supply one.
pub type HeapProbe = fn(&mut dyn FnMut()) -> HeapChange;

/// Bytes allocated minus bytes freed since the start of a call.
pub struct HeapChange {
    pub final_bytes: i64,
    pub peak_bytes: i64,
}

/// A state machine and its heap balance. The balance is exact only if every buffer that enters or
/// leaves the state machine is both allocated and freed inside [`Self::call`].
pub(super) struct Metered<T> {
    balance: Balance,
    sample_at: Time,
    /// The state machine may grow or exchange this buffer, so it counts as part of it.
    datagram: Vec<u8>,
    machine: Box<T>,
}

pub(super) trait OwnsBuffers {
    fn get_buffers(&mut self) -> (Option<&mut Bytes>, Option<&mut String>);
}

struct Balance {
    probe: Option<HeapProbe>,
    live_bytes: i64,
    peak_bytes: i64,
}

impl<T> Metered<T> {
    pub fn new(probe: Option<HeapProbe>, create_machine: impl FnOnce() -> Box<T>) -> Self {
        let mut balance = Balance {
            probe,
            live_bytes: 0,
            peak_bytes: 0,
        };
        Self {
            machine: balance.measure_call(create_machine),
            balance,
            sample_at: Time::MIN,
            datagram: Vec::new(),
        }
    }

    pub fn call<R>(&mut self, function: impl FnOnce(&mut T) -> R) -> R {
        self.balance.measure_call(|| function(&mut self.machine))
    }

    pub fn poll_transmit(
        &mut self,
        datagram: &mut Vec<u8>,
        poll: impl FnOnce(&mut T, &mut Vec<u8>) -> Option<SocketAddr>,
    ) -> Option<SocketAddr> {
        if self.balance.probe.is_none() {
            return poll(&mut self.machine, datagram);
        }
        self.balance
            .measure_call(|| poll(&mut self.machine, &mut self.datagram))
            .inspect(|_| datagram.clone_from(&self.datagram))
    }

    /// Returns an event that shares no buffer with the state machine.
    pub fn poll_event<E: OwnsBuffers>(
        &mut self,
        poll: impl FnOnce(&mut T) -> Option<E>,
    ) -> Option<E> {
        if self.balance.probe.is_none() {
            return poll(&mut self.machine);
        }
        let mut event = self.call(poll)?;
        let (bytes, text) = event.get_buffers();
        let originals = (
            bytes.map(|bytes| std::mem::replace(bytes, Bytes::copy_from_slice(bytes))),
            text.map(|text| std::mem::replace(text, text.clone())),
        );
        self.balance.measure_call(|| drop(originals));
        Some(event)
    }

    pub fn poll_sample(&mut self, now: Time) -> Option<Event> {
        if now < self.sample_at {
            return None;
        }
        self.sample_at = now + SAMPLE_INTERVAL;
        self.take_sample()
    }

    /// Returns `None` without a probe.
    fn take_sample(&mut self) -> Option<Event> {
        let balance = &mut self.balance;
        balance.probe.map(|_| Event::HeapUsage {
            live_bytes: balance.live_bytes,
            peak_bytes: std::mem::replace(&mut balance.peak_bytes, balance.live_bytes),
        })
    }

    /// Frees the state machine. Returns its last sample and the balance that remains, which is 0
    /// unless the state machine leaked or a buffer was miscounted.
    pub fn finish_measurement(mut self) -> impl Iterator<Item = Event> + use<T> {
        let sample = self.take_sample();
        self.balance
            .measure_call(|| drop((self.machine, self.datagram)));
        let residue = self.balance.live_bytes.unsigned_abs();
        sample
            .map(|sample| {
                [
                    sample,
                    Event::from_counters("heap.residual_bytes", &residue),
                ]
            })
            .into_iter()
            .flatten()
    }
}

/// A call through a shared reference changes no state, and so no balance.
impl<T> Deref for Metered<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.machine
    }
}

impl Balance {
    fn measure_call<R>(&mut self, function: impl FnOnce() -> R) -> R {
        let Some(probe) = self.probe else {
            return function();
        };
        let (mut function, mut result) = (Some(function), None);
        let change = probe(&mut || result = function.take().map(|function| function()));
        self.peak_bytes = self.peak_bytes.max(self.live_bytes + change.peak_bytes);
        self.live_bytes += change.final_bytes;
        result.expect("a probe runs its argument once")
    }
}

impl OwnsBuffers for ViewerEvent {
    fn get_buffers(&mut self) -> (Option<&mut Bytes>, Option<&mut String>) {
        match self {
            Self::SendControl { message: bytes, .. } | Self::Play { bytes, .. } => {
                (Some(bytes), None)
            }
            _ => (None, None),
        }
    }
}

impl OwnsBuffers for SplitterEvent {
    fn get_buffers(&mut self) -> (Option<&mut Bytes>, Option<&mut String>) {
        match self {
            Self::SendControl { message: bytes, .. }
            | Self::SpoolQuarantine(bytes)
            | Self::SendServer { message: bytes, .. }
            | Self::BlockSealed {
                manifest: bytes, ..
            } => (Some(bytes), None),
            Self::CommitBan(ban) | Self::MergeRecord(DurableRecord::Ban(ban)) => {
                (Some(&mut ban.proof), None)
            }
            Self::PublishGroup { name, record } => (Some(record), Some(name)),
            _ => (None, None),
        }
    }
}
