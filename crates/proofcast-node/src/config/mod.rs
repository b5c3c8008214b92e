//! `splitter.toml`: one file for every splitter of a broadcaster.

mod init;
mod link_order;
mod position;
mod regions;
mod spool;
mod ticket_keys;
mod tickets;

use std::collections::{BTreeMap, HashSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fmt, io};

use proofcast_proto::cache::CdnUrl;
use proofcast_proto::{RegionName, StreamId, StreamLink, StreamLinkError, StreamName};
use proofcast_splitter::{DeliveryConfig, Limits, NodeEntry, RegionTable, SplitterConfig};
use proofcast_store::{Scope, Store, StoreConfig, StoreError};
use serde::{Deserialize, Deserializer};

pub use self::init::{CONFIG_FILE_NAME, LINK_FILE_NAME, ROOT_KEY_FILE_NAME, initialize_directory};
pub use self::regions::RegionConfig;
pub use self::tickets::{TicketAlgorithm, TicketConfig};
use crate::Clock;
use crate::key_file::{KeyFileError, KeyKind, load_certificate, load_key};
use crate::network::Network;
use crate::splitter::{ServerNames, SplitterOptions};
use crate::text_file::read_text_file;

/// Every viewer keeps a NAT mapping open to each process of its group.
const MAX_GROUP_SIZE: usize = 16;

/// The parsed file. `splitter.toml`, beside this module, explains each field.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConfigFile {
    #[serde(skip)]
    path: PathBuf,
    #[serde(deserialize_with = "deserialize_stream")]
    pub stream: StreamId,
    /// Parsing moves it into `stream`.
    stream_name: Option<StreamName>,
    pub key_file: PathBuf,
    pub certificate_file: PathBuf,
    pub placement_key_file: PathBuf,
    pub spool_directory: Option<PathBuf>,
    pub admin_token: Option<String>,
    pub cdn_url: Option<CdnUrl>,
    pub origin_address: Option<SocketAddr>,
    /// `None` stands for all groups.
    pub core_groups: Option<Vec<String>>,
    pub groups: BTreeMap<String, Vec<String>>,
    #[serde(default)]
    pub private_addresses: BTreeMap<String, String>,
    #[serde(default)]
    pub regions: BTreeMap<RegionName, RegionConfig>,
    pub geoip_file: Option<PathBuf>,
    pub store: StoreConfig,
    pub tickets: Option<TicketConfig>,
    pub browsers: Option<BrowserConfig>,
    #[serde(default)]
    pub limits: Limits,
    #[serde(default)]
    pub delivery: DeliveryConfig,
}

/// The `[browsers]` table.
#[derive(Clone, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BrowserConfig {
    pub gateway_urls: Vec<String>,
    pub gateway_networks: Vec<ipnet::IpNet>,
    #[serde(default)]
    pub stun_servers: Vec<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum ConfigFileError {
    #[error("{}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("{}: {cause}", path.display())]
    Invalid { path: PathBuf, cause: String },
    #[error(transparent)]
    Key(#[from] KeyFileError),
    #[error(transparent)]
    Link(#[from] StreamLinkError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl ConfigFile {
    /// Reads and validates the file, resolves its relative paths and applies the environment's
    /// overrides. It opens none of the files that it names.
    pub fn load(path: &Path) -> Result<Self, ConfigFileError> {
        let text = read_text_file(path).map_err(|cause| ConfigFileError::Io {
            path: path.to_owned(),
            cause,
        })?;
        let mut config = Self::parse(path, &text)?;
        let get_variable = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
        config.admin_token = get_variable("PROOFCAST_ADMIN_TOKEN").or(config.admin_token);
        if let Some(tickets) = &mut config.tickets {
            tickets.secret = get_variable("PROOFCAST_TICKET_SECRET").or(tickets.secret.take());
        }
        Ok(config)
    }

    pub fn is_core_group(&self, name: &str) -> bool {
        (self.core_groups.as_ref()).is_none_or(|names| names.iter().any(|core| core == name))
    }

    /// Reads `geoip_file`.
    pub fn load_regions(&self) -> Result<RegionTable, ConfigFileError> {
        regions::load_table(self).map_err(|cause| ConfigFileError::new_invalid(&self.path, cause))
    }

    pub fn open_store(&self) -> Result<Box<dyn Store>, StoreError> {
        proofcast_store::open_store(&self.store, create_scope(self.stream))
    }

    /// For commands that would mistake an absent SQLite file for an empty store.
    pub fn open_existing_store(&self) -> Result<Box<dyn Store>, StoreError> {
        proofcast_store::open_existing_store(&self.store, create_scope(self.stream))
    }

    pub fn create_link(&self) -> Result<StreamLink, StreamLinkError> {
        let mut link = StreamLink::new(self.stream, link_order::list_link_addresses(self))?;
        link.cdn_url.clone_from(&self.cdn_url);
        let browsers = self.browsers.clone().unwrap_or_default();
        link.with_gateways(browsers.gateway_urls, browsers.stun_servers)
    }

    /// Loads the keys, and opens the spool and, unless it is an edge, the store, for the process that listens on `listen_address`.
    /// `advertised_address` names its entry in `groups` where `listen_address` does not tell.
    pub async fn create_options(
        &self,
        network: &impl Network,
        listen_address: SocketAddr,
        advertised_address: Option<&str>,
    ) -> Result<SplitterOptions, ConfigFileError> {
        let convert_error = |cause: String| ConfigFileError::new_invalid(&self.path, cause);
        let (own_entry, entries) =
            position::wait_for_own_entry(network, &self.groups, listen_address, advertised_address)
                .await
                .map_err(convert_error)?;
        let group = entries
            .iter()
            .filter(|entry| entry.group_name == own_entry.group_name);
        let other_entries = entries
            .iter()
            .filter(|entry| entry.group_name != own_entry.group_name);
        let (is_core, certificate) = (
            self.is_core_group(&own_entry.group_name),
            load_certificate(&self.certificate_file)?,
        );
        if let Some(tickets) = (self.tickets.as_ref()).filter(|_| certificate.role.is_edge()) {
            tickets.check_for_edge().map_err(convert_error)?;
        }
        let config = SplitterConfig {
            stream: self.stream,
            key: load_key(&self.key_file, KeyKind::Splitter)?,
            certificate,
            placement_secret: load_key(&self.placement_key_file, KeyKind::Placement)?.to_bytes(),
            group_name: own_entry.group_name.clone(),
            servers: group.clone().map(|entry| entry.addresses.clone()).collect(),
            server_names: Vec::from_iter(group.clone().map(|entry| entry.host_port.to_string())),
            server_index: own_entry.server_index,
            is_core,
            other_nodes: Vec::from_iter(other_entries.clone().map(|entry| NodeEntry {
                group_name: entry.group_name.clone(),
                server_index: entry.server_index,
                name: entry.host_port.clone(),
                is_core: self.is_core_group(&entry.group_name),
            })),
            regions: self.load_regions()?,
            ticket_verifier: self
                .tickets
                .as_ref()
                .map(TicketConfig::create_verifier)
                .transpose()
                .map_err(convert_error)?,
            first_block_sequence: 0,
            ladder: Default::default(),
            limits: Limits {
                forwards_signalling: self.browsers.is_some(),
                ..self.limits.clone()
            },
            delivery: self.delivery.clone(),
        };
        config
            .validate()
            .map_err(|cause| convert_error(cause.to_string()))?;
        Ok(SplitterOptions {
            config,
            listen_address,
            server_names: group
                .chain(other_entries)
                .map(|entry| ServerNames {
                    public: entry.host_port.clone(),
                    private: self.private_addresses.get(&entry.host_port).cloned(),
                })
                .collect(),
            gateway_networks: self.browsers.clone().unwrap_or_default().gateway_networks,
            store: is_core.then(|| self.open_store()).transpose()?,
            spool: spool::open_spool(
                &self.path,
                self.spool_directory.as_deref(),
                self.stream,
                is_core,
            )
            .map_err(convert_error)?,
            clock: Clock::default(),
            get_wall_time: Box::new(SystemTime::now),
            connection_runtime: tokio::runtime::Handle::current(),
            shard_runtimes: vec![tokio::runtime::Handle::current()],
        })
    }

    fn parse(path: &Path, text: &str) -> Result<Self, ConfigFileError> {
        let mut config: Self = toml::from_str(text).map_err(|error| {
            ConfigFileError::new_invalid(path, describe_syntax_error(text, error))
        })?;
        config
            .validate()
            .map_err(|cause| ConfigFileError::new_invalid(path, cause))?;
        config.path = path.to_owned();
        config.stream = config
            .stream
            .with_name(config.stream_name.take().unwrap_or_default());
        let directory = path.parent().unwrap_or(path);
        config.store.resolve_paths(directory);
        [
            &mut config.key_file,
            &mut config.certificate_file,
            &mut config.placement_key_file,
        ]
        .into_iter()
        .chain(&mut config.spool_directory)
        .chain(&mut config.geoip_file)
        .chain(
            config
                .tickets
                .iter_mut()
                .flat_map(|tickets| &mut tickets.public_key_files),
        )
        .for_each(|file| *file = directory.join(&file));
        Ok(config)
    }

    fn validate(&self) -> Result<(), Box<dyn std::error::Error>> {
        let mut addresses = HashSet::new();
        for (name, splitters) in &self.groups {
            if !(1..=MAX_GROUP_SIZE).contains(&splitters.len()) {
                return Err(format!(
                    "group {name:?} has {} splitters, expected 1 to {MAX_GROUP_SIZE}",
                    splitters.len()
                )
                .into());
            }
            StreamLink::new(self.stream, splitters.clone())?;
            if let Some(address) = splitters.iter().find(|address| !addresses.insert(*address)) {
                return Err(format!("splitter address {address:?} is listed twice").into());
            }
        }
        if let Some(names) = &self.core_groups {
            if names.is_empty() {
                return Err("core_groups is empty, expected the name of at least one group".into());
            }
            if let Some(name) = names.iter().find(|name| !self.groups.contains_key(*name)) {
                return Err(format!("{name:?} is in core_groups but not in [groups]").into());
            }
        }
        for (public_address, private_address) in &self.private_addresses {
            if !addresses.contains(public_address) {
                return Err(format!(
                    "{public_address:?} is in [private_addresses] but not in [groups]"
                )
                .into());
            }
            StreamLink::new(self.stream, vec![private_address.clone()])?;
        }
        if let Some(browsers) = &self.browsers {
            if browsers.gateway_urls.is_empty() || browsers.gateway_networks.is_empty() {
                return Err(
                    "[browsers] needs at least one entry in gateway_urls and in gateway_networks"
                        .into(),
                );
            }
            // A gateway reaches only the splitters in its link.
            StreamLink::new(
                self.stream,
                self.groups.values().flatten().cloned().collect(),
            )?;
            self.create_link()?;
        }
        regions::parse_regions(self)?;
        self.store.validate()?;
        self.limits.validate()?;
        Ok(self.delivery.validate()?)
    }
}

impl ConfigFileError {
    fn new_invalid(path: &Path, cause: impl fmt::Display) -> Self {
        Self::Invalid {
            path: path.to_owned(),
            cause: cause.to_string(),
        }
    }
}

fn create_scope(stream: StreamId) -> Scope {
    Scope {
        broadcaster_id: stream.root_key().0,
        stream_id: stream.to_bytes(),
    }
}

/// Names the line and the key without quoting the line, which may hold a secret.
fn describe_syntax_error(text: &str, mut error: toml::de::Error) -> String {
    error.set_input(None);
    let cause = error.to_string().trim_end().replace('\n', " ");
    match error.span().and_then(|span| text.get(..span.start)) {
        Some(preceding) => format!("line {}: {cause}", preceding.matches('\n').count() + 1),
        None => cause,
    }
}

fn deserialize_stream<'a, D: Deserializer<'a>>(deserializer: D) -> Result<StreamId, D::Error> {
    String::deserialize(deserializer)?
        .parse()
        .map(StreamId::from_root_key)
        .map_err(serde::de::Error::custom)
}
