//! The name of a set of networks whose viewers share teams.

use std::fmt;
use std::str::FromStr;

use arrayvec::ArrayString;
use serde::{Deserialize, Serialize};

const MAX_NAME_LENGTH: usize = 32;

/// The `NAME` of a `[regions.NAME]` table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct RegionName(ArrayString<MAX_NAME_LENGTH>);

#[derive(Debug, thiserror::Error, PartialEq, Eq)]
#[error("a region name has 1 to {MAX_NAME_LENGTH} characters of A-Z, a-z, 0-9, '-', '_' and '.'")]
pub struct InvalidRegionName;

impl RegionName {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for RegionName {
    type Err = InvalidRegionName;

    fn from_str(text: &str) -> Result<Self, InvalidRegionName> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        (ArrayString::from(text).ok())
            .filter(|name| !name.is_empty() && name.bytes().all(is_allowed))
            .map(Self)
            .ok_or(InvalidRegionName)
    }
}

impl TryFrom<String> for RegionName {
    type Error = InvalidRegionName;

    fn try_from(text: String) -> Result<Self, InvalidRegionName> {
        text.parse()
    }
}

impl fmt::Display for RegionName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
