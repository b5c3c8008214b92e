//! The base URL of a stream's HTTP cache.

use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;

use serde::Deserialize;

use crate::stream_link::is_valid_address;

const MAX_URL_LENGTH: usize = 512;

/// `http[s]://HOST[:PORT][/PATH]` without a trailing slash, and with no character that needs escaping.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct CdnUrl {
    text: String,
    is_loopback: bool,
}

/// It does not quote the URL, which may hold credentials.
#[derive(Debug, thiserror::Error, PartialEq, Eq)]
#[error(
    "a CDN URL is http[s]://HOST[:PORT][/PATH] of at most {MAX_URL_LENGTH} characters, without credentials, escapes, a query or a fragment"
)]
pub struct InvalidCdnUrl;

impl CdnUrl {
    pub fn is_https(&self) -> bool {
        self.text.starts_with("https:")
    }

    /// Returns whether the cache runs on this host, where no proxy can reach it.
    pub fn is_loopback(&self) -> bool {
        self.is_loopback
    }
}

impl FromStr for CdnUrl {
    type Err = InvalidCdnUrl;

    fn from_str(text: &str) -> Result<Self, InvalidCdnUrl> {
        let text = text.trim_end_matches('/');
        let (scheme, remainder) = text.split_once("://").ok_or(InvalidCdnUrl)?;
        let (authority, path) = remainder.split_once('/').unwrap_or((remainder, ""));
        let (host, port) = (authority.rsplit_once(':'))
            .filter(|_| !authority.ends_with(']'))
            .unwrap_or((authority, "80"));
        let is_valid = matches!(scheme, "http" | "https")
            && text.len() <= MAX_URL_LENGTH
            && port.bytes().all(|byte| byte.is_ascii_digit())
            && is_valid_address(&format!("{host}:{port}"))
            && (path.bytes()).all(|byte| byte.is_ascii_alphanumeric() || b"-._~/".contains(&byte));
        let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
        let is_loopback = host == "localhost"
            || address.is_ok_and(|address| address.to_canonical().is_loopback());
        let url = Self {
            text: text.to_owned(),
            is_loopback,
        };
        is_valid.then_some(url).ok_or(InvalidCdnUrl)
    }
}

impl TryFrom<String> for CdnUrl {
    type Error = InvalidCdnUrl;

    fn try_from(text: String) -> Result<Self, InvalidCdnUrl> {
        text.parse()
    }
}

impl fmt::Display for CdnUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.text)
    }
}
