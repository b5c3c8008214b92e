//! An encoder's parameter sets, which tell it from another one whose timestamps it has never shared.

use proofcast_media::{Packet, list_parameter_sets};
use serde::{Deserialize, Serialize};

/// A few encoders change their parameter sets at every keyframe. Two equal ones rule that out.
const MIN_REPEAT_COUNT: u8 = 2;

/// The sequence and picture parameter sets in the first packet of each keyframe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Settings {
    #[default]
    Unknown,
    Constant {
        hash: u32,
        keyframe_count: u8,
    },
    Varying,
}

impl Settings {
    pub fn record_packet(&mut self, packet: Packet) {
        let Some(sets) = list_parameter_sets(packet) else {
            return;
        };
        let digest = blake3::hash(&sets);
        let new_hash = u32::from_be_bytes(
            *digest
                .as_bytes()
                .first_chunk()
                .expect("a hash has 32 bytes"),
        );
        *self = match *self {
            Self::Unknown => Self::Constant {
                hash: new_hash,
                keyframe_count: 1,
            },
            Self::Constant {
                hash,
                keyframe_count,
            } if hash == new_hash => Self::Constant {
                hash,
                keyframe_count: keyframe_count.saturating_add(1).min(MIN_REPEAT_COUNT),
            },
            _ => Self::Varying,
        };
    }

    pub fn differs_from(self, other: Self) -> bool {
        let get_hash = |settings| match settings {
            Self::Constant {
                hash,
                keyframe_count: MIN_REPEAT_COUNT,
            } => Some(hash),
            _ => None,
        };
        (get_hash(self).zip(get_hash(other))).is_some_and(|(hash, other)| hash != other)
    }
}
