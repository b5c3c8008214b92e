//! A newcomer's probes, and what their replies show of its address.

use std::net::SocketAddr;

use bytes::Bytes;
use proofcast_proto::MAX_BLOCK_CHUNKS;
use proofcast_proto::wire::{
    AddressProof, GroupKey, JoinProbe, ProbeReply, ProbeRequest, ProbedPath,
};

/// The probes of one search that are remembered: those of the last two attempts, or of the first.
const MAX_PROBE_COUNT: usize = 4;

pub(super) struct JoinProber {
    group_key: GroupKey,
    /// Newest first.
    probes: Vec<Probe>,
    /// The splitter sends the start block beside the welcome, which has the key for it and may arrive later.
    early_datagrams: Vec<Bytes>,
}

struct Probe {
    splitter: SocketAddr,
    nonce: u64,
    proof: Option<AddressProof>,
}

impl JoinProber {
    pub fn new(group_key: GroupKey) -> Self {
        Self {
            group_key,
            probes: Vec::new(),
            early_datagrams: Vec::new(),
        }
    }

    /// Returns the datagram for `splitter`. With `needs_verdict`, the viewer waits for its reply.
    pub fn create_probe(
        &mut self,
        splitter: SocketAddr,
        nonce: u64,
        needs_verdict: bool,
    ) -> Vec<u8> {
        self.probes.truncate(MAX_PROBE_COUNT - 1);
        let probe = Probe {
            splitter,
            nonce,
            proof: None,
        };
        self.probes.insert(0, probe);
        let group_key = needs_verdict.then_some(self.group_key);
        JoinProbe::Request(ProbeRequest { nonce, group_key }).encode()
    }

    /// Returns the splitter that has sent `reply`, or `None` unless that answers an open probe.
    pub fn handle_reply(&mut self, reply: &ProbeReply) -> Option<SocketAddr> {
        let is_answered = |probe: &&mut Probe| probe.nonce == reply.nonce && probe.proof.is_none();
        let probe = self.probes.iter_mut().find(is_answered)?;
        probe.proof = Some(reply.proof);
        Some(probe.splitter)
    }

    /// Keeps a datagram that claims to be from a splitter until the welcome, up to those of one block.
    pub fn hold_datagram(&mut self, datagram: &[u8]) {
        if self.early_datagrams.len() < MAX_BLOCK_CHUNKS {
            self.early_datagrams.push(Bytes::copy_from_slice(datagram));
        }
    }

    pub fn into_early_datagrams(self) -> Vec<Bytes> {
        self.early_datagrams
    }

    /// Returns what a join at `splitter` can state.
    pub fn find_path(&self, splitter: SocketAddr) -> Option<ProbedPath> {
        let mut own_probes = (self.probes.iter()).filter(|probe| probe.splitter == splitter);
        let proof = own_probes.find_map(|probe| probe.proof)?;
        let previous = (self.probes.iter())
            .filter(|probe| probe.splitter != splitter)
            .filter(|probe| probe.splitter.is_ipv6() == splitter.is_ipv6())
            .find_map(|probe| probe.proof);
        Some(ProbedPath {
            proof,
            has_symmetric_nat: previous.is_some_and(|other| other.address != proof.address),
        })
    }
}
