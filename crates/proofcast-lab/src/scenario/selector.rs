//! Names for sets of honest peers.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A set of honest peers, or the splitter.
#[derive(Clone, Debug, Default, Deserialize, Serialize, PartialEq, Eq)]
#[serde(try_from = "String", into = "String")]
pub enum Selector {
    #[default]
    All,
    NonMonitors,
    Victims,
    /// Viewers that joined within the last 10 s.
    NewViewers,
    Class(String),
    Splitter,
}

impl TryFrom<String> for Selector {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        if let Some(name) = text.strip_prefix("class:") {
            return Ok(Self::Class(name.to_owned()));
        }
        [
            Self::All,
            Self::NonMonitors,
            Self::Victims,
            Self::NewViewers,
            Self::Splitter,
        ]
        .into_iter()
        .find(|selector| selector.to_string() == text)
        .ok_or_else(|| {
            format!(
                "unknown selector `{text}`, expected `all`, `non_monitors`, `victims`, \
                     `new_viewers`, `class:NAME` or `splitter`"
            )
        })
    }
}

impl From<Selector> for String {
    fn from(selector: Selector) -> Self {
        selector.to_string()
    }
}

impl fmt::Display for Selector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::All => "all",
            Self::NonMonitors => "non_monitors",
            Self::Victims => "victims",
            Self::NewViewers => "new_viewers",
            Self::Splitter => "splitter",
            Self::Class(name) => return write!(formatter, "class:{name}"),
        })
    }
}
