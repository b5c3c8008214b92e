//! The alert with which an overloaded splitter answers a ClientHello.
//!
//! Its description, one of 32 unassigned values, encodes the time to retry after. The alert is not
//! authenticated, and the encoding bounds what a forged one can ask for.

use std::io;
use std::ops::RangeInclusive;
use std::time::Duration;

use rustls::AlertDescription;

const DESCRIPTIONS: RangeInclusive<u8> = 224..=255;

/// The first description stands for this delay, and each further one for 19% more, up to 21.5 s.
const MIN_DELAY: Duration = Duration::from_millis(100);
const STEPS_PER_DOUBLING: f64 = 4.0;

/// The cause of the error of a handshake that the splitter has refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it is overloaded with joins")]
pub struct HandshakeRefusal {
    /// When the splitter expects to have room.
    pub retry_after: Duration,
}

impl HandshakeRefusal {
    /// Returns the refusal that has caused `error`, a result of [`super::TlsClient::connect`].
    pub fn from_error(error: &io::Error) -> Option<Self> {
        error.get_ref()?.downcast_ref().copied()
    }

    pub(super) fn from_alert(description: AlertDescription) -> Option<Self> {
        let step = u8::from(description).checked_sub(*DESCRIPTIONS.start())?;
        let retry_after = MIN_DELAY.mul_f64((f64::from(step) / STEPS_PER_DOUBLING).exp2());
        Some(Self { retry_after })
    }

    /// Returns the plaintext record of a fatal alert (RFC 8446, sections 5.1 and 6).
    #[cfg(feature = "splitter")]
    pub(super) fn encode_record(self) -> [u8; 7] {
        let step = self.retry_after.div_duration_f64(MIN_DELAY).log2() * STEPS_PER_DOUBLING;
        let description = DESCRIPTIONS.start().saturating_add(step.round() as u8);
        [21, 3, 3, 0, 2, 2, description]
    }
}
