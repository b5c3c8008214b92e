//! The syntax of input URLs, which `docs/inputs.md` describes.

use std::fmt;
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::str::FromStr;

use url::{Position, Url, form_urlencoded};

use super::allow_list::AllowList;
use super::srt::{Passphrase, SrtOptions};
use super::udp::UdpOptions;
use crate::host_port::HostPort;

/// A parsed input URL. Its `Display` and `Debug` forms omit credentials and parameters.
#[derive(Clone, PartialEq, Eq, serde::Deserialize)]
#[serde(try_from = "String")]
pub struct InputUrl {
    kind: InputKind,
    redacted_text: String,
}

#[derive(Clone, PartialEq, Eq)]
pub(super) enum InputKind {
    Udp(UdpOptions),
    Srt(SrtOptions),
    Http(Url),
    File { path: PathBuf, is_looping: bool },
    Stdin,
}

/// A malformed input URL. No message quotes a parameter's value, which may be a secret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InputUrlError {
    #[error(
        "unsupported input `{0}`; use udp://, rtp://, srt://, http://, https://, a file path, or - for stdin"
    )]
    UnsupportedScheme(String),
    #[error("expected HOST:PORT after the scheme, as in udp://127.0.0.1:5000")]
    InvalidAddress,
    #[error("invalid URL: {0}")]
    InvalidUrl(url::ParseError),
    #[error("a file URL needs an absolute path, as in file:///srv/match.ts")]
    InvalidFileUrl,
    #[error("unknown input parameter `{name}`; this input accepts {supported}")]
    UnknownParameter {
        name: String,
        supported: &'static str,
    },
    #[error("input parameter `{name}` must be {expected}")]
    InvalidParameter {
        name: &'static str,
        expected: &'static str,
    },
}

impl InputUrl {
    /// The file at `path`, played in real time and repeated if `is_looping`.
    pub fn from_path(path: impl Into<PathBuf>, is_looping: bool) -> Self {
        let path = path.into();
        Self {
            redacted_text: path.display().to_string(),
            kind: InputKind::File { path, is_looping },
        }
    }

    pub(super) fn kind(&self) -> &InputKind {
        &self.kind
    }
}

impl FromStr for InputUrl {
    type Err = InputUrlError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let Some((scheme, remainder)) = text.split_once("://") else {
            return match text {
                "" => Err(InputUrlError::UnsupportedScheme(String::new())),
                "-" => Ok(Self {
                    kind: InputKind::Stdin,
                    redacted_text: "stdin".into(),
                }),
                _ => parse_path(text),
            };
        };
        let scheme = scheme.to_ascii_lowercase();
        let (authority, query) = remainder.split_once('?').unwrap_or((remainder, ""));
        let kind = match scheme.as_str() {
            "file" => return parse_file_url(text),
            "http" | "https" => return parse_http_url(text),
            "udp" | "rtp" => InputKind::Udp(parse_udp_options(authority, query)?),
            "srt" => InputKind::Srt(parse_srt_options(authority, query)?),
            _ => return Err(InputUrlError::UnsupportedScheme(format!("{scheme}://"))),
        };
        Ok(Self {
            kind,
            redacted_text: format!("{scheme}://{authority}"),
        })
    }
}

impl TryFrom<String> for InputUrl {
    type Error = InputUrlError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl fmt::Display for InputUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.redacted_text)
    }
}

impl fmt::Debug for InputUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_tuple("InputUrl")
            .field(&self.redacted_text)
            .finish()
    }
}

/// Any `?` but that of a final `?loop` is part of the file name.
fn parse_path(text: &str) -> Result<InputUrl, InputUrlError> {
    match text.rsplit_once('?') {
        Some((path, query)) if query.split('=').next() == Some("loop") => {
            Ok(InputUrl::from_path(path, parse_loop_parameter(query)?))
        }
        _ => Ok(InputUrl::from_path(text, false)),
    }
}

fn parse_file_url(text: &str) -> Result<InputUrl, InputUrlError> {
    let url = Url::parse(text).map_err(InputUrlError::InvalidUrl)?;
    let path = url
        .to_file_path()
        .map_err(|()| InputUrlError::InvalidFileUrl)?;
    Ok(InputUrl::from_path(
        path,
        parse_loop_parameter(url.query().unwrap_or_default())?,
    ))
}

fn parse_loop_parameter(query: &str) -> Result<bool, InputUrlError> {
    let mut is_looping = false;
    for (name, value) in form_urlencoded::parse(query.as_bytes()) {
        is_looping = match (&*name, &*value) {
            ("loop", "" | "1" | "true") => true,
            ("loop", "0" | "false") => false,
            ("loop", _) => return Err(reject_value("loop", "true or false")),
            _ => return Err(reject_name(&name, "loop")),
        };
    }
    Ok(is_looping)
}

fn parse_http_url(text: &str) -> Result<InputUrl, InputUrlError> {
    let url = Url::parse(text).map_err(InputUrlError::InvalidUrl)?;
    let redacted_text = format!(
        "{}://{}",
        url.scheme(),
        &url[Position::BeforeHost..Position::AfterPath]
    );
    Ok(InputUrl {
        kind: InputKind::Http(url),
        redacted_text,
    })
}

fn parse_udp_options(authority: &str, query: &str) -> Result<UdpOptions, InputUrlError> {
    let mut options = UdpOptions {
        address: parse_authority(authority)?,
        allow_list: AllowList::default(),
        interface_address: Ipv4Addr::UNSPECIFIED,
        interface_index: 0,
    };
    for (name, value) in form_urlencoded::parse(query.as_bytes()) {
        match &*name {
            "allow" => options.allow_list.add_entries(&value)?,
            "interface" => match (value.parse(), value.parse()) {
                (Ok(address), _) => options.interface_address = address,
                (_, Ok(index)) => options.interface_index = index,
                _ => {
                    return Err(reject_value(
                        "interface",
                        "a local IPv4 address or an IPv6 interface index",
                    ));
                }
            },
            // It concerns only the sender, but lets one URL serve both ffmpeg and the splitter.
            "pkt_size" => {}
            _ => return Err(reject_name(&name, "allow and interface")),
        }
    }
    Ok(options)
}

fn parse_srt_options(authority: &str, query: &str) -> Result<SrtOptions, InputUrlError> {
    let mut options = SrtOptions {
        address: parse_authority(authority)?,
        is_listener: [":", "@:", "0.0.0.0:", "[::]:"]
            .iter()
            .any(|host| authority.starts_with(host)),
        allow_list: AllowList::default(),
        passphrase: None,
        stream_id: None,
        latency_ms: None,
    };
    for (name, value) in form_urlencoded::parse(query.as_bytes()) {
        match (&*name, &*value) {
            ("mode", "listener") => options.is_listener = true,
            ("mode", "caller") => options.is_listener = false,
            ("mode", _) => return Err(reject_value("mode", "listener or caller")),
            ("allow", entries) => options.allow_list.add_entries(entries)?,
            ("passphrase", text) => options.passphrase = Some(Passphrase::Inline(text.into())),
            ("passphrase_file", path) => options.passphrase = Some(Passphrase::File(path.into())),
            ("streamid", text) => options.stream_id = Some(text.into()),
            ("latency_ms", text) => {
                options.latency_ms = Some(
                    text.parse()
                        .map_err(|_| reject_value("latency_ms", "0 to 65535"))?,
                );
            }
            ("pkt_size", _) => {}
            _ => {
                return Err(reject_name(
                    &name,
                    "mode, allow, passphrase, passphrase_file, streamid and latency_ms",
                ));
            }
        }
    }
    Ok(options)
}

/// Also accepts VLC's `@HOST:PORT`, and an empty host for all IPv4 interfaces.
fn parse_authority(authority: &str) -> Result<HostPort, InputUrlError> {
    let authority = authority.strip_prefix('@').unwrap_or(authority);
    let default_host = if authority.starts_with(':') {
        "0.0.0.0"
    } else {
        ""
    };
    HostPort::parse(&format!("{default_host}{authority}")).ok_or(InputUrlError::InvalidAddress)
}

fn reject_name(name: &str, supported: &'static str) -> InputUrlError {
    InputUrlError::UnknownParameter {
        name: name.into(),
        supported,
    }
}

fn reject_value(name: &'static str, expected: &'static str) -> InputUrlError {
    InputUrlError::InvalidParameter { name, expected }
}
