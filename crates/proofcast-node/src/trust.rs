//! Decides whether a splitter's certificate is still in force: neither expired nor revoked.

use std::collections::BTreeSet;
use std::num::NonZeroU64;
use std::time::{Duration, Instant, SystemTime};

use proofcast_proto::{Certificate, PublicKey, Role, SecretKey};
use tokio::sync::watch;

use crate::clock::get_unix_time;

pub(crate) const SECONDS_PER_DAY: i64 = 86_400;

/// One renewal a year, before the warning period starts.
pub const DEFAULT_VALIDITY: Duration = Duration::from_secs(400 * SECONDS_PER_DAY as u64);

/// The revoked keys and the clock against which certificates are checked. Clones share the keys.
#[derive(Clone, Debug)]
pub struct TrustStore {
    revoked_keys: watch::Sender<BTreeSet<PublicKey>>,
    started_at: Instant,
    start_wall_time: SystemTime,
}

/// Why a certificate is no longer in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum TrustError {
    /// The certificate's subject is a revoked key.
    #[error("the broadcaster has revoked its key")]
    Revoked,
    /// The certificate expired this long ago.
    #[error(
        "its certificate expired {} ago by this computer's clock; if the clock is right, the broadcaster must renew it",
        humantime::format_duration(*.0)
    )]
    Expired(Duration),
}

/// Certifies `subject` as a splitter or an edge for `validity` from now.
pub fn issue_splitter_certificate(
    root: &SecretKey,
    role: Role,
    subject: PublicKey,
    validity: Duration,
) -> Certificate {
    let expiry = get_unix_time(SystemTime::now()).saturating_add(validity);
    let expiry = NonZeroU64::new(expiry.as_secs()).unwrap_or(NonZeroU64::MIN);
    Certificate::issue_with_expiry(root, role, subject, Some(expiry))
}

impl TrustStore {
    /// Adds `key` to the revoked keys. The caller has verified the revocation.
    pub fn revoke_key(&self, key: PublicKey) {
        self.revoked_keys.send_if_modified(|keys| keys.insert(key));
    }

    /// Returns whether `key` was passed to [`Self::revoke_key`] of any clone.
    pub fn is_revoked(&self, key: PublicKey) -> bool {
        self.revoked_keys.borrow().contains(&key)
    }

    /// Completes once `key` is revoked. It is cancel-safe.
    pub async fn wait_for_revocation(&self, key: PublicKey) {
        // `self` holds a sender, so the channel cannot close.
        let _ = self
            .revoked_keys
            .subscribe()
            .wait_for(|keys| keys.contains(&key))
            .await;
    }

    /// Returns the earlier of `wall_time` and the time extrapolated from the start. A forward clock step
    /// then cannot lock a running process out, and correcting a fast clock needs no restart.
    pub fn clamp_time(&self, wall_time: SystemTime) -> Duration {
        get_unix_time(wall_time.min(self.start_wall_time + self.started_at.elapsed()))
    }

    /// Checks that `certificate` is neither revoked nor expired at [`Self::clamp_time`] of `wall_time`.
    /// It does not verify the signature.
    pub fn check_certificate(
        &self,
        certificate: &Certificate,
        wall_time: SystemTime,
    ) -> Result<(), TrustError> {
        let time = self.clamp_time(wall_time);
        match certificate.get_remaining_s(time.as_secs()) {
            _ if self.is_revoked(certificate.subject) => Err(TrustError::Revoked),
            Some(remaining_s @ ..0) => Err(TrustError::Expired(Duration::from_secs(
                remaining_s.unsigned_abs(),
            ))),
            _ => Ok(()),
        }
    }
}

impl Default for TrustStore {
    fn default() -> Self {
        Self {
            revoked_keys: watch::Sender::default(),
            started_at: Instant::now(),
            start_wall_time: SystemTime::now(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wrong_clock_matters_only_while_it_has_been_past_the_expiry_since_the_start() {
        let key = SecretKey::from_bytes(&[1; 32]);
        let certificate =
            issue_splitter_certificate(&key, Role::Splitter, key.public_key(), DEFAULT_VALIDITY);
        let (past, now) = (SystemTime::UNIX_EPOCH, SystemTime::now());
        let future = now + DEFAULT_VALIDITY * 2;
        for (start_wall_time, wall_time, expected) in [
            (now, now, true),
            (past, past, true),
            (now, future, true),
            (future, now, true),
            (future, future, false),
        ] {
            let trust = TrustStore {
                start_wall_time,
                ..TrustStore::default()
            };
            assert_eq!(
                trust.check_certificate(&certificate, wall_time).is_ok(),
                expected
            );
        }
    }
}
