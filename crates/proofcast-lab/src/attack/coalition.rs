//! What attackers know about the other peers, and the selectors that name their targets.

use std::collections::HashMap;
use std::fmt;
use std::sync::RwLock;

use proofcast_proto::PeerId;
use serde::{Deserialize, Serialize};

/// The scenario format's definition of `new_viewers`.
const NEW_VIEWER_SECONDS: f64 = 10.0;

/// The profile of each known peer. An unlisted peer counts as an honest viewer.
#[derive(Debug, Default)]
pub struct Coalition(RwLock<HashMap<PeerId, PeerProfile>>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PeerProfile {
    pub role: PeerRole,
    pub link_class: String,
    /// Counted from the start of the stream.
    pub joined_at_s: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PeerRole {
    #[default]
    Viewer,
    Victim,
    Monitor,
    Attacker,
}

/// Names honest peers, or the splitter.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Selector {
    #[default]
    All,
    NonMonitors,
    Victims,
    NewViewers,
    Class(String),
    Splitter,
}

impl Coalition {
    /// Adds an identity that was made during the run.
    pub fn insert_peer(&self, peer_id: PeerId, profile: PeerProfile) {
        self.0
            .write()
            .expect("no holder of the lock panics")
            .insert(peer_id, profile);
    }

    pub(super) fn is_selected(
        &self,
        selector: &Selector,
        peer_id: &PeerId,
        stream_time_s: f64,
    ) -> bool {
        let profiles = self.0.read().expect("no holder of the lock panics");
        selector.matches(
            profiles.get(peer_id).unwrap_or(&PeerProfile::default()),
            stream_time_s,
        )
    }
}

impl FromIterator<(PeerId, PeerProfile)> for Coalition {
    fn from_iter<T: IntoIterator<Item = (PeerId, PeerProfile)>>(profiles: T) -> Self {
        Self(RwLock::new(profiles.into_iter().collect()))
    }
}

impl Selector {
    pub fn matches(&self, peer: &PeerProfile, stream_time_s: f64) -> bool {
        peer.role != PeerRole::Attacker
            && match self {
                Self::All => true,
                Self::NonMonitors => peer.role != PeerRole::Monitor,
                Self::Victims => peer.role == PeerRole::Victim,
                Self::NewViewers => stream_time_s - peer.joined_at_s <= NEW_VIEWER_SECONDS,
                Self::Class(name) => *name == peer.link_class,
                Self::Splitter => false,
            }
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

impl From<Selector> for String {
    fn from(selector: Selector) -> Self {
        selector.to_string()
    }
}

impl TryFrom<String> for Selector {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        [Self::All, Self::NonMonitors, Self::Victims, Self::NewViewers, Self::Splitter]
            .into_iter()
            .find(|selector| selector.to_string() == text)
            .or_else(|| Some(Self::Class(text.strip_prefix("class:")?.to_owned())))
            .ok_or_else(|| format!("unknown selector {text:?}, expected all, non_monitors, victims, new_viewers, class:NAME or splitter"))
    }
}
