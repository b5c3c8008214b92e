//! The one-line link that a viewer pastes.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use crate::{PublicKey, StreamId};

const SCHEME: &str = "proofcast://";

/// Bounds the name lookups and connection attempts that one link can cause.
const MAX_SPLITTER_COUNT: usize = 64;

/// `proofcast://HOST:PORT[,HOST:PORT...]/ROOT_PUBLIC_KEY`
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StreamLink {
    pub stream: StreamId,
    /// Each is `HOST:PORT`, where the host is a name, an IPv4 address or a bracketed IPv6 address.
    pub splitters: Vec<String>,
}

#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum StreamLinkError {
    #[error("a stream link has the form {SCHEME}HOST:PORT/KEY")]
    InvalidForm,
    #[error(
        "the stream link's key is not a valid key of 64 hexadecimal digits; copy the whole link again"
    )]
    InvalidKey,
    #[error("splitter address {0:?} is not HOST:PORT with a port from 1 to 65535")]
    InvalidAddress(String),
    #[error("a stream link lists 1 to {MAX_SPLITTER_COUNT} splitters, not {0}")]
    InvalidSplitterCount(usize),
}

impl StreamLink {
    pub fn new(stream: StreamId, splitters: Vec<String>) -> Result<Self, StreamLinkError> {
        if !(1..=MAX_SPLITTER_COUNT).contains(&splitters.len()) {
            return Err(StreamLinkError::InvalidSplitterCount(splitters.len()));
        }
        match splitters.iter().find(|address| !is_valid_address(address)) {
            Some(address) => Err(StreamLinkError::InvalidAddress(address.clone())),
            None => Ok(Self { stream, splitters }),
        }
    }
}

impl FromStr for StreamLink {
    type Err = StreamLinkError;

    fn from_str(text: &str) -> Result<Self, StreamLinkError> {
        let text = text
            .trim_start_matches('\u{feff}')
            .trim()
            .trim_end_matches('/');
        let (splitters, key) = text
            .split_at_checked(SCHEME.len())
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case(SCHEME))
            .and_then(|(_, rest)| rest.split_once('/'))
            .ok_or(StreamLinkError::InvalidForm)?;
        let key = key
            .parse()
            .ok()
            .filter(PublicKey::is_valid)
            .ok_or(StreamLinkError::InvalidKey)?;
        Self::new(
            StreamId(key),
            splitters.split(',').map(str::to_owned).collect(),
        )
    }
}

impl fmt::Display for StreamLink {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{SCHEME}{}/{}",
            self.splitters.join(","),
            self.stream.0
        )
    }
}

fn is_valid_address(address: &str) -> bool {
    address.rsplit_once(':').is_some_and(|(host, port)| {
        let is_name = (1..=253).contains(&host.len())
            && host
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte));
        port.parse::<u16>().is_ok_and(|port| port != 0)
            && (is_name || address.parse::<SocketAddr>().is_ok())
    })
}
