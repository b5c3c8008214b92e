//! The one-line link that a viewer pastes.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use crate::cache::{CdnUrl, InvalidCdnUrl};
use crate::{InvalidStreamName, PublicKey, StreamId, StreamName};

const SCHEME: &str = "proofcast://";

/// A fragment and not a query, because zsh rejects an unquoted `?`.
const CDN_SEPARATOR: &str = "#cdn=";
const GATEWAY_SEPARATOR: &str = "#gateways=";
const STUN_SEPARATOR: &str = "#stun=";

/// `proofcast://HOST:PORT[,HOST:PORT...]/ROOT_PUBLIC_KEY[/STREAM_NAME][#gateways=URL,...][#stun=HOST:PORT,...][#cdn=URL]`
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StreamLink {
    pub stream: StreamId,
    /// Each is `HOST:PORT`, where the host is a name, an IPv4 address or a bracketed IPv6 address.
    pub splitters: Vec<String>,
    /// The HTTP cache that carries the stream's blocks.
    pub cdn_url: Option<CdnUrl>,
    /// The WebSocket URLs of the gateways. Only a stream for browsers has any.
    pub gateway_urls: Vec<String>,
    /// Each is `HOST:PORT`.
    pub stun_servers: Vec<String>,
}

#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum StreamLinkError {
    #[error("a stream link has the form {SCHEME}HOST:PORT/KEY[/NAME]")]
    InvalidForm,
    #[error(
        "the stream link's key is not a valid key of 64 hexadecimal digits; copy the whole link again"
    )]
    InvalidKey,
    #[error(transparent)]
    InvalidName(#[from] InvalidStreamName),
    #[error("splitter address {0:?} is not HOST:PORT with a port from 1 to 65535")]
    InvalidAddress(String),
    #[error("a stream link lists 1 to {max} splitters, not {0}", max = StreamLink::MAX_SPLITTER_COUNT)]
    InvalidSplitterCount(usize),
    #[error(transparent)]
    InvalidCdnUrl(#[from] InvalidCdnUrl),
    #[error("gateway URL {0:?} is not ws://HOST[:PORT][/PATH] or wss://HOST[:PORT][/PATH]")]
    InvalidGatewayUrl(String),
    #[error("STUN server {0:?} is not HOST:PORT with a port from 1 to 65535")]
    InvalidStunServer(String),
}

impl StreamLink {
    /// Bounds the name lookups and connection attempts that one link can cause.
    pub const MAX_SPLITTER_COUNT: usize = 64;

    pub fn new(stream: StreamId, splitters: Vec<String>) -> Result<Self, StreamLinkError> {
        if !(1..=Self::MAX_SPLITTER_COUNT).contains(&splitters.len()) {
            return Err(StreamLinkError::InvalidSplitterCount(splitters.len()));
        }
        match splitters.iter().find(|address| !is_valid_address(address)) {
            Some(address) => Err(StreamLinkError::InvalidAddress(address.clone())),
            None => Ok(Self {
                stream,
                splitters,
                cdn_url: None,
                gateway_urls: Vec::new(),
                stun_servers: Vec::new(),
            }),
        }
    }

    /// Adds what a browser needs.
    pub fn with_gateways(
        self,
        gateway_urls: Vec<String>,
        stun_servers: Vec<String>,
    ) -> Result<Self, StreamLinkError> {
        if let Some(url) = gateway_urls.iter().find(|url| !is_valid_gateway_url(url)) {
            return Err(StreamLinkError::InvalidGatewayUrl(url.clone()));
        }
        match stun_servers
            .iter()
            .find(|address| !is_valid_address(address))
        {
            Some(address) => Err(StreamLinkError::InvalidStunServer(address.clone())),
            None => Ok(Self {
                gateway_urls,
                stun_servers,
                ..self
            }),
        }
    }
}

impl FromStr for StreamLink {
    type Err = StreamLinkError;

    fn from_str(text: &str) -> Result<Self, StreamLinkError> {
        let text = text.trim_start_matches('\u{feff}').trim();
        let (text, cdn_url) = match text.split_once(CDN_SEPARATOR) {
            Some((text, url)) => (text, Some(url.parse()?)),
            None => (text, None),
        };
        let (text, stun_servers) = split_list(text, STUN_SEPARATOR);
        let (text, gateway_urls) = split_list(text, GATEWAY_SEPARATOR);
        let (splitters, key) = text
            .trim_end_matches('/')
            .split_at_checked(SCHEME.len())
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case(SCHEME))
            .and_then(|(_, rest)| rest.split_once('/'))
            .ok_or(StreamLinkError::InvalidForm)?;
        let (key, name) = match key.split_once('/') {
            Some((key, name)) => (key, name.parse()?),
            None => (key, StreamName::DEFAULT),
        };
        let key = key
            .parse()
            .ok()
            .filter(PublicKey::is_valid)
            .ok_or(StreamLinkError::InvalidKey)?;
        let link = Self::new(
            StreamId::new(key, name),
            splitters.split(',').map(str::to_owned).collect(),
        )?;
        Self { cdn_url, ..link }.with_gateways(gateway_urls, stun_servers)
    }
}

impl fmt::Display for StreamLink {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{SCHEME}{}/{}",
            self.splitters.join(","),
            self.stream.name().append_to(self.stream.root_key())
        )?;
        for (separator, items) in [
            (GATEWAY_SEPARATOR, &self.gateway_urls),
            (STUN_SEPARATOR, &self.stun_servers),
        ] {
            if !items.is_empty() {
                write!(formatter, "{separator}{}", items.join(","))?;
            }
        }
        (self.cdn_url.iter()).try_for_each(|url| write!(formatter, "{CDN_SEPARATOR}{url}"))
    }
}

/// Returns the text before `separator`, and the comma-separated items after it.
fn split_list<'a>(text: &'a str, separator: &str) -> (&'a str, Vec<String>) {
    match text.split_once(separator) {
        Some((text, list)) => (text, list.split(',').map(str::to_owned).collect()),
        None => (text, Vec::new()),
    }
}

/// Apart from its scheme, it has the form of a cache's URL.
fn is_valid_gateway_url(url: &str) -> bool {
    (url.strip_prefix("ws")).is_some_and(|rest| {
        !rest.contains([',', '#']) && format!("http{rest}").parse::<CdnUrl>().is_ok()
    })
}

pub(crate) fn is_valid_address(address: &str) -> bool {
    address.rsplit_once(':').is_some_and(|(host, port)| {
        let is_name = (1..=253).contains(&host.len())
            && host
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte));
        port.parse::<u16>().is_ok_and(|port| port != 0)
            && (is_name || address.parse::<SocketAddr>().is_ok())
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SecretKey;

    #[test]
    fn link_for_browsers_round_trips_and_names_its_invalid_part() {
        let prefix = format!(
            "proofcast://a:1/{}/web",
            SecretKey::from_bytes(&[1; 32]).public_key()
        );
        let text = format!("{prefix}#gateways=wss://b/gateway,ws://c:2#stun=d:3#cdn=https://e/f");
        let link: StreamLink = text.parse().unwrap();
        assert_eq!(link.gateway_urls, ["wss://b/gateway", "ws://c:2"]);
        assert_eq!(link.stun_servers, ["d:3"]);
        assert_eq!(link.to_string(), text);
        for (suffix, expected) in [
            (
                "#gateways=https://b",
                StreamLinkError::InvalidGatewayUrl("https://b".into()),
            ),
            (
                "#gateways=",
                StreamLinkError::InvalidGatewayUrl(String::new()),
            ),
            (
                "#gateways=ws://b#stun=d",
                StreamLinkError::InvalidStunServer("d".into()),
            ),
        ] {
            assert_eq!(
                format!("{prefix}{suffix}").parse::<StreamLink>(),
                Err(expected)
            );
        }
    }
}
