//! Parsers for argument types that several commands share.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;

use anyhow::{Context, ensure};
use clap::error::{ContextKind, ContextValue};
use proofcast_node::network::canonicalize_address;
use proofcast_node::redaction::redact_secrets;
use proofcast_node::text_file::read_text_file;
use proofcast_proto::{StreamLink, StreamName};

/// Parses `argument` as a stream link, or as the path of a file that holds one.
pub fn load_link(argument: &str) -> anyhow::Result<StreamLink> {
    if argument.contains("://") {
        return argument.parse().context("invalid stream link");
    }
    let text = read_text_file(Path::new(argument)).with_context(|| {
        format!(
            "{argument:?} is neither a stream link (proofcast://HOST:PORT/KEY) nor a readable file"
        )
    })?;
    text.parse()
        .with_context(|| format!("invalid stream link in {argument}"))
}

/// Parses a local `HOST:PORT`. A name with addresses of both families means its IPv4 address.
pub fn parse_listen_address(text: &str) -> anyhow::Result<SocketAddr> {
    let addresses = text
        .to_socket_addrs()
        .map_err(|cause| anyhow::anyhow!("expected HOST:PORT: {cause}"))?;
    addresses
        .map(canonicalize_address)
        .min_by_key(SocketAddr::is_ipv6)
        .context("the host has no address")
}

/// Parses a rate in bits per second, such as `5M`, `800k` or `0`, into kilobits per second.
pub fn parse_rate_kbps(text: &str) -> anyhow::Result<u32> {
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let prefix = ["bps", "b/s", "bit/s", "bit"]
        .iter()
        .find_map(|suffix| unit.strip_suffix(suffix));
    let scale = match prefix.unwrap_or(unit) {
        "" => 1e-3,
        "k" | "K" => 1.0,
        "m" | "M" => 1e3,
        "g" | "G" => 1e6,
        _ => f64::NAN,
    };
    let rate_kbps = number.trim().parse().unwrap_or(f64::NAN) * scale;
    ensure!(
        rate_kbps == 0.0 || (1.0..=1e9).contains(&rate_kbps),
        "expected 0, or bits per second from 1k to 1000G, such as 800k or 5M"
    );
    Ok(rate_kbps.round() as u32)
}

/// Removes the secrets from the argument that a usage error quotes.
pub fn redact_error(mut error: clap::Error) -> clap::Error {
    for kind in [
        ContextKind::InvalidArg,
        ContextKind::InvalidSubcommand,
        ContextKind::InvalidValue,
    ] {
        if let Some(ContextValue::String(text)) = error.get(kind)
            && let redacted_text = redact_secrets(text)
            && redacted_text != *text
        {
            error.insert(kind, ContextValue::String(redacted_text));
            // A tip quotes the argument again.
            error.remove(ContextKind::Suggested);
        }
    }
    error
}

pub fn parse_rendition_name(text: &str) -> anyhow::Result<StreamName> {
    text.parse().ok().context("a rendition's name has 1 to 64 characters of a-z, 0-9, '-', '_' and '.', and starts and ends with a letter or digit")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rates_are_bits_per_second_and_ambiguous_ones_are_refused() {
        for (text, expected) in [
            ("0", 0),
            ("800k", 800),
            ("5M", 5_000),
            ("2.5 Mb/s", 2_500),
            ("64000", 64),
        ] {
            assert_eq!(parse_rate_kbps(text).unwrap(), expected, "{text}");
        }
        for text in ["", "5", "-1M", "5MB/s", "inf", "1,5M", "9999G"] {
            assert!(parse_rate_kbps(text).is_err(), "{text}");
        }
    }
}
