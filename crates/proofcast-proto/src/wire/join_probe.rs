//! Lets a newcomer learn in two datagrams whether a splitter would refuse its handshake. That refusal takes seven packets.

use std::time::Duration;

const REQUEST_BYTE: u8 = 0xe0;
const REPLY_BYTE: u8 = 0xe1;

/// A type byte, the nonce and the time to retry after. Both directions have this size, so a reply amplifies nothing.
const SIZE: usize = 11;

/// Neither direction is authenticated. A forged reply needs the nonce, and only delays a join.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinProbe {
    Request {
        nonce: u64,
    },
    Reply {
        nonce: u64,
        /// `None` if the newcomer is to connect now.
        retry_after: Option<Duration>,
    },
}

impl JoinProbe {
    pub fn encode(self) -> Vec<u8> {
        let (type_byte, nonce, retry_after) = match self {
            Self::Request { nonce } => (REQUEST_BYTE, nonce, None),
            Self::Reply { nonce, retry_after } => (REPLY_BYTE, nonce, retry_after),
        };
        let retry_after_ms = retry_after.map_or(0, |duration| {
            u16::try_from(duration.as_millis()).map_or(u16::MAX, |count| count.max(1))
        });
        [
            &[type_byte][..],
            &nonce.to_be_bytes(),
            &retry_after_ms.to_be_bytes(),
        ]
        .concat()
    }

    /// Returns `None` for any other datagram.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let [type_byte, nonce @ .., high, low] = <[u8; SIZE]>::try_from(bytes).ok()?;
        let (nonce, retry_after_ms) = (u64::from_be_bytes(nonce), u16::from_be_bytes([high, low]));
        match type_byte {
            REQUEST_BYTE => Some(Self::Request { nonce }),
            REPLY_BYTE => Some(Self::Reply {
                nonce,
                retry_after: (retry_after_ms > 0).then(|| crate::millis(retry_after_ms.into())),
            }),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::millis;

    #[test]
    fn refusal_stays_one_at_both_limits_of_its_time() {
        for (retry_after, expected) in [
            (None, None),
            (Some(Duration::ZERO), Some(millis(1))),
            (Some(Duration::MAX), Some(millis(65_535))),
        ] {
            let create_reply = |retry_after| JoinProbe::Reply {
                nonce: 7,
                retry_after,
            };
            let bytes = create_reply(retry_after).encode();
            assert_eq!(JoinProbe::parse(&bytes), Some(create_reply(expected)));
            assert_eq!(bytes.len(), JoinProbe::Request { nonce: 7 }.encode().len());
            assert_eq!(JoinProbe::parse(&bytes[1..]), None);
        }
    }
}
