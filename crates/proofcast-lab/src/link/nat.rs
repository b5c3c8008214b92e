//! One node's UDP address translation and filtering (RFC 4787).

use std::net::{SocketAddr, SocketAddrV4};
use std::time::Duration;

use foldhash::HashMap;
use proofcast_proto::Time;

use crate::plan::{AddressRange, PeerFault};
use crate::scenario::{FaultKind, NatKind};

/// Only outbound datagrams refresh a mapping: RFC 4787 requires no more of a router.
const MAPPING_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Nat {
    kind: NatKind,
    addresses: AddressRange,
    last_port_index: u32,
    /// The one mapping of every kind except `symmetric`.
    shared_mapping: Option<Mapping>,
    /// The mapping that each remote endpoint may send to.
    permissions: HashMap<SocketAddrV4, Mapping>,
    /// Latest first.
    rebinding_times: Vec<Time>,
}

#[derive(Clone, Copy)]
struct Mapping {
    port_index: u32,
    expires_at: Time,
}

impl Nat {
    pub(super) fn new(kind: NatKind, addresses: AddressRange, faults: &[PeerFault]) -> Self {
        let rebindings = faults
            .iter()
            .filter(|fault| fault.kind == FaultKind::NatRebinding {});
        let mut rebinding_times: Vec<_> = rebindings.map(|fault| fault.interval.start).collect();
        rebinding_times.sort_by(|a, b| b.cmp(a));
        Self {
            kind,
            addresses,
            last_port_index: 0,
            shared_mapping: None,
            permissions: HashMap::default(),
            rebinding_times,
        }
    }

    /// Returns the public source address of a datagram to `destination`, or `None` if it is blocked.
    pub fn translate_outbound(&mut self, now: Time, destination: SocketAddr) -> Option<SocketAddr> {
        self.apply_rebindings(now);
        let key = self.get_permission_key(destination)?;
        let existing = match self.kind {
            NatKind::UdpBlocked => return None,
            NatKind::None => return Some(self.addresses.get_address(self.last_port_index)),
            NatKind::Symmetric => self.permissions.get(&key).copied(),
            _ => self.shared_mapping,
        };
        let existing = existing.filter(|mapping| now < mapping.expires_at);
        self.last_port_index += u32::from(existing.is_none());
        let mapping = Mapping {
            port_index: existing.map_or(self.last_port_index, |mapping| mapping.port_index),
            expires_at: now + MAPPING_TIMEOUT,
        };
        self.shared_mapping = Some(mapping);
        if self.kind != NatKind::FullCone {
            self.permissions.insert(key, mapping);
        }
        Some(self.addresses.get_address(mapping.port_index))
    }

    /// Returns whether a datagram from `source` to the public address `destination` reaches the node.
    pub fn accepts_inbound(
        &mut self,
        now: Time,
        source: SocketAddr,
        destination: SocketAddr,
    ) -> bool {
        self.apply_rebindings(now);
        let mapping = match self.kind {
            NatKind::None => {
                return destination == self.addresses.get_address(self.last_port_index);
            }
            NatKind::FullCone => self.shared_mapping,
            _ => self
                .get_permission_key(source)
                .and_then(|key| self.permissions.get(&key).copied()),
        };
        mapping.is_some_and(|mapping| {
            now < mapping.expires_at
                && destination == self.addresses.get_address(mapping.port_index)
        })
    }

    /// Reads the permissions of `remotes` in a loop that is short enough for their cache misses to overlap.
    pub fn prefetch_permissions(&self, remotes: impl Iterator<Item = SocketAddr>) {
        if !self.permissions.is_empty() {
            for key in remotes.filter_map(|remote| self.get_permission_key(remote)) {
                std::hint::black_box(self.permissions.contains_key(&key));
            }
        }
    }

    /// Returns `None` for IPv6, which the emulated network does not route.
    fn get_permission_key(&self, remote: SocketAddr) -> Option<SocketAddrV4> {
        let SocketAddr::V4(mut key) = remote else {
            return None;
        };
        if self.kind == NatKind::AddressRestricted {
            key.set_port(0);
        }
        Some(key)
    }

    fn apply_rebindings(&mut self, now: Time) {
        while self.rebinding_times.pop_if(|time| now >= *time).is_some() {
            self.last_port_index += 1;
            self.shared_mapping = None;
            self.permissions.clear();
        }
    }
}
