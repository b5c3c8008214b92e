//! The syntax of input URLs, which `docs/inputs.md` describes.

mod srt;
mod udp;

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use url::{Position, Url, form_urlencoded};

use super::srt::SrtOptions;
use super::udp::UdpOptions;
use crate::host_port::HostPort;
use crate::redaction::redact_secrets;

/// The ports that VLC assumes in `udp://@` and `rtp://@`.
const DEFAULT_UDP_PORT: u16 = 1234;
const DEFAULT_RTP_PORT: u16 = 5004;

/// What follows one of these may be the rest of its value, after an `&` that was not encoded.
const SECRET_PARAMETERS: [&str; 3] = ["passphrase", "streamid", "srt_streamid"];

/// A parsed input URL. Its `Display` and `Debug` forms omit credentials, parameters and the
/// directories of an HTTP path.
#[derive(Clone, PartialEq, Eq, serde::Deserialize)]
#[serde(try_from = "String")]
pub struct InputUrl {
    kind: InputKind,
    redacted_text: String,
    ignored_parameters: Vec<&'static str>,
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
    #[error(
        "unsupported input `{0}://`; receive it with `ffmpeg -i URL -map '0:v?' -map '0:a?' \
         -c copy -f mpegts udp://127.0.0.1:5000?pkt_size=1316` and use the input udp://127.0.0.1:5000"
    )]
    NeedsConversion(String),
    #[error("expected the sender's IP address before `@`, as in rtp://192.0.2.7@232.1.1.1:5000")]
    InvalidSource,
    #[error(
        "input parameter number {number} is unknown; this input accepts {supported}; \
         write `&` within a value as `%26`"
    )]
    UnknownParameterNumber {
        number: usize,
        supported: &'static str,
    },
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
            redacted_text: redact_secrets(&path.to_string_lossy()),
            ignored_parameters: Vec::new(),
            kind: InputKind::File { path, is_looping },
        }
    }

    pub(super) fn kind(&self) -> &InputKind {
        &self.kind
    }

    /// Other tools' parameters that the URL has, and that have no effect here.
    pub(super) fn ignored_parameters(&self) -> &[&'static str] {
        &self.ignored_parameters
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
                    ignored_parameters: Vec::new(),
                }),
                _ => parse_path(text),
            };
        };
        let scheme = scheme.to_ascii_lowercase();
        let (authority, query) = remainder.split_once('?').unwrap_or((remainder, ""));
        let mut ignored_parameters = Vec::new();
        let (address, kind) = match scheme.as_str() {
            "file" => return parse_file_url(text),
            "http" | "https" => {
                let url = Url::parse(text).map_err(InputUrlError::InvalidUrl)?;
                (redact_http_address(&url), InputKind::Http(url))
            }
            "udp" | "rtp" => {
                let default_port = if scheme == "rtp" {
                    DEFAULT_RTP_PORT
                } else {
                    DEFAULT_UDP_PORT
                };
                let options =
                    udp::parse_options(authority, query, default_port, &mut ignored_parameters)?;
                (options.address.to_string(), InputKind::Udp(options))
            }
            "srt" => {
                let options = srt::parse_options(authority, query, &mut ignored_parameters)?;
                (options.address.to_string(), InputKind::Srt(options))
            }
            "rtmp" | "rtmps" | "rtsp" => return Err(InputUrlError::NeedsConversion(scheme)),
            _ => {
                return Err(InputUrlError::UnsupportedScheme(format!(
                    "{}://",
                    redact_secrets(&scheme)
                )));
            }
        };
        Ok(Self {
            kind,
            redacted_text: format!("{scheme}://{address}"),
            ignored_parameters,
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
    parse_parameters(query, "loop", "", |name, value| {
        is_looping = match (name, value) {
            ("loop", "" | "1" | "true") => true,
            ("loop", "0" | "false") => false,
            ("loop", _) => return Err(reject_value("loop", "true or false")),
            _ => return Ok(false),
        };
        Ok(true)
    })?;
    Ok(is_looping)
}

/// IPTV servers and CDNs put passwords and tokens in the directories of a path.
fn redact_http_address(url: &Url) -> String {
    // A password with a `/`, `?` or `#` that was not encoded ends the authority early.
    if url[Position::BeforePath..].contains('@') && url.password().is_none() {
        return "...".into();
    }
    let (directories, name) = url.path().rsplit_once('/').unwrap_or_default();
    let ellipsis = if directories.is_empty() { "" } else { "/..." };
    format!(
        "{}{ellipsis}/{name}",
        &url[Position::BeforeHost..Position::AfterPort]
    )
}

/// Parses `HOST:PORT`, in which an empty host stands for all IPv4 interfaces.
fn parse_address(text: &str) -> Result<HostPort, InputUrlError> {
    let default_host = if text.starts_with(':') { "0.0.0.0" } else { "" };
    HostPort::parse(&format!("{default_host}{text}")).ok_or(InputUrlError::InvalidAddress)
}

/// Passes each parameter to `apply_parameter`, which returns whether it knows the name. Returns the
/// names that are among the space-separated `ignored_names`, and rejects any other.
fn parse_parameters(
    query: &str,
    supported: &'static str,
    ignored_names: &'static str,
    mut apply_parameter: impl FnMut(&str, &str) -> Result<bool, InputUrlError>,
) -> Result<Vec<&'static str>, InputUrlError> {
    let mut ignored = Vec::new();
    let mut follows_secret = false;
    for ((name, value), number) in form_urlencoded::parse(query.as_bytes()).zip(1..) {
        if let Some(name) = ignored_names
            .split_whitespace()
            .find(|ignored| *ignored == name)
        {
            ignored.push(name);
        } else if !apply_parameter(&name, &value)? {
            // A mistyped `=` makes the value a part of the name.
            let is_plain_name =
                !value.is_empty() && name.chars().all(|c| c.is_ascii_alphabetic() || c == '_');
            return Err(if is_plain_name && !follows_secret {
                InputUrlError::UnknownParameter {
                    name: name.into(),
                    supported,
                }
            } else {
                InputUrlError::UnknownParameterNumber { number, supported }
            });
        }
        follows_secret |= SECRET_PARAMETERS.contains(&&*name);
    }
    Ok(ignored)
}

fn reject_value(name: &'static str, expected: &'static str) -> InputUrlError {
    InputUrlError::InvalidParameter { name, expected }
}
