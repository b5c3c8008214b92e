//! What a driver gives to a splitter and gets from it.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use proofcast_cluster::records::{RecordConfig, TicketVerifier};
use proofcast_cluster::{NodeEntry, NodeTable};
use proofcast_proto::wire::AccountSealKey;
use proofcast_proto::{
    Certificate, OutOfRange, RegionName, Role, SecretKey, StreamId, check_range,
};

use crate::delivery_config::DeliveryConfig;
use crate::region_table::RegionTable;

/// A million viewers in full teams.
pub(crate) const MAX_TEAM_COUNT: u32 = 2_000;

/// It divides the count of routes.
pub const MAX_SHARD_COUNT: u32 = 64;

/// One process of a *group*: an active splitter and its standbys, which serve the same teams.
#[derive(Clone)]
pub struct SplitterConfig {
    pub stream: StreamId,
    pub key: SecretKey,
    pub certificate: Certificate,
    /// Keys the placement hash and the address cookies. All processes of a stream share it, and no
    /// viewer may learn it.
    pub placement_secret: [u8; 32],
    pub group_name: String,
    /// For each process of the group, the addresses at which viewers reach it at start.
    /// [`crate::ServerEvent::Resolved`] takes their changes.
    pub servers: Vec<Vec<SocketAddr>>,
    /// The name of each process of `servers`, which identifies its host when the list changes. A process
    /// without one is identified by its index.
    pub server_names: Vec<String>,
    /// This process's index in `servers`.
    pub server_index: usize,
    /// Whether the group's processes have feeds and the store. Otherwise they are edges.
    pub is_core: bool,
    /// The processes of the other groups. Their node indices follow those of `servers`.
    pub other_nodes: Vec<NodeEntry>,
    pub regions: RegionTable,
    /// If set, every viewer except a monitor needs a ticket.
    pub ticket_verifier: Option<TicketVerifier>,
    /// The first block sequence of a broadcast. Rehearsals raise it to reach the end of an epoch.
    pub first_block_sequence: u32,
    /// The renditions that this process seals. It serves those of its sealer's catalog.
    pub ladder: proofcast_proto::Ladder,
    pub limits: Limits,
    pub delivery: DeliveryConfig,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    pub team_capacity: u32,
    /// Teams that stay open however small the audience. It saves moves during a steep kickoff.
    pub min_team_count: u32,
    pub max_team_count: u32,
    /// Whether neighbors may send each other WebRTC signalling. It follows from `[browsers]`.
    #[serde(skip)]
    pub forwards_signalling: bool,
    /// The threads that run the teams: a power of two. By default the driver selects it.
    pub shard_count: Option<u32>,
    /// The splitter keeps all that it sends below this rate.
    pub uplink_kbps: u32,
    /// Caps the media that the splitter sends in place of relays. By default that may take whatever
    /// part of `uplink_kbps` is spare.
    pub fallback_kbps: Option<u32>,
    /// Without tickets: new identities a second from one IPv4 /24 or IPv6 /48. If neither this nor
    /// `prefix_join_burst` is set, only the joins that replace departed members are limited.
    pub prefix_joins_per_second: Option<u32>,
    /// Without tickets: new identities at once from one prefix.
    pub prefix_join_burst: Option<u32>,
    /// Without tickets: whether teams, a full group's capacity and bans are accounted by prefix.
    /// A load test whose remote viewers choose their teams turns it off.
    pub prefix_fairness: bool,
    /// How long a starting process waits for the silent processes of its group that are not known
    /// to have run. It waits without a limit for one that may hold a ban.
    pub catch_up_timeout_s: u32,
}

#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum ConfigError {
    #[error(transparent)]
    OutOfRange(#[from] OutOfRange),
    #[error(
        "the splitter certificate was not issued for this splitter key by this stream's root key"
    )]
    InvalidCertificate,
    #[error("the certificate is for an edge, but group {0:?} is in core_groups")]
    EdgeCertificateInCore(String),
    #[error("the certificate is for another group than {0:?}")]
    CertificateOfOtherGroup(String),
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            team_capacity: 500,
            min_team_count: 1,
            // 10 Gb/s is 8 streams of 3 Mb/s for each, and 200,000 viewers leave room to replace crashed ones.
            max_team_count: 416,
            forwards_signalling: false,
            shard_count: None,
            uplink_kbps: 10_000_000,
            fallback_kbps: None,
            prefix_joins_per_second: None,
            prefix_join_burst: None,
            prefix_fairness: true,
            catch_up_timeout_s: 5,
        }
    }
}

impl Limits {
    pub(crate) fn get_viewer_capacity(&self) -> usize {
        (self.team_capacity * self.max_team_count) as usize
    }

    pub fn validate(&self) -> Result<(), OutOfRange> {
        check_range("team_capacity", self.team_capacity, 1..=1_000)?;
        check_range("max_team_count", self.max_team_count, 1..=MAX_TEAM_COUNT)?;
        check_range(
            "min_team_count",
            self.min_team_count,
            1..=self.max_team_count,
        )?;
        if let Some(count) = self.shard_count {
            let lower_count = 1 << count.clamp(1, MAX_SHARD_COUNT).ilog2();
            check_range(
                "shard_count, which must be a power of two,",
                count,
                lower_count..=lower_count,
            )?;
        }
        check_range("uplink_kbps", self.uplink_kbps, 1_000..=u32::MAX)?;
        for (name, value) in [
            ("prefix_joins_per_second", self.prefix_joins_per_second),
            ("prefix_join_burst", self.prefix_join_burst),
        ] {
            value.map_or(Ok(()), |value| check_range(name, value, 1..=u32::MAX))?;
        }
        Ok(())
    }
}

impl SplitterConfig {
    pub fn validate(&self) -> Result<(), ConfigError> {
        if self.certificate.subject != self.key.public_key()
            || self.certificate.verify_server(self.stream).is_err()
        {
            return Err(ConfigError::InvalidCertificate);
        }
        if self.is_core && self.certificate.role.is_edge() {
            return Err(ConfigError::EdgeCertificateInCore(self.group_name.clone()));
        }
        if matches!(self.certificate.role, Role::Edge(scope) if !scope.covers_group(&self.group_name))
        {
            return Err(ConfigError::CertificateOfOtherGroup(
                self.group_name.clone(),
            ));
        }
        let address_count = self.servers.get(self.server_index).map_or(0, Vec::len);
        check_range(
            "the count of this splitter's addresses",
            address_count as u32,
            1..=16,
        )?;
        self.limits.validate()?;
        Ok(self.delivery.validate()?)
    }

    /// Returns the region of this process's group.
    pub fn get_region(&self) -> Option<RegionName> {
        self.regions.get_group_region(&self.group_name)
    }

    pub fn create_node_table(&self) -> NodeTable {
        let group = (0..self.servers.len()).map(|server_index| NodeEntry {
            group_name: self.group_name.clone(),
            server_index,
            name: self
                .server_names
                .get(server_index)
                .cloned()
                .unwrap_or_default(),
            is_core: self.is_core,
        });
        let entries = group.chain(self.other_nodes.iter().cloned());
        NodeTable::new(entries.collect(), self.server_index)
    }

    pub fn create_record_config(&self) -> RecordConfig {
        RecordConfig {
            stream: self.stream,
            certificate: self.certificate.clone(),
            table: self.create_node_table(),
            seal_key: AccountSealKey::new(&self.key),
            ticket_verifier: self.ticket_verifier.clone(),
            catch_up_timeout: Duration::from_secs(self.limits.catch_up_timeout_s.into()),
        }
    }

    pub(crate) fn list_other_servers(&self) -> impl Iterator<Item = usize> + use<> {
        let own_index = self.server_index;
        (0..self.servers.len()).filter(move |index| *index != own_index)
    }
}

/// The settings that a team depends on.
#[derive(Clone)]
pub struct TeamConfig {
    pub stream: StreamId,
    pub capacity: usize,
    pub delivery: DeliveryConfig,
}

impl TeamConfig {
    pub fn new(config: &SplitterConfig) -> Self {
        Self {
            stream: config.stream,
            capacity: config.limits.team_capacity as usize,
            delivery: config.delivery.clone(),
        }
    }
}
