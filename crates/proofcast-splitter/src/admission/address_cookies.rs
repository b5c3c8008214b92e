//! The cookies with which a probe's reply lets a join prove its UDP address.

use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::wire::{AddressProof, compute_cookie};
use proofcast_proto::{Time, millis};

/// A cookie is valid in its period and the next, so it outlasts a handshake with one retransmission.
/// It must expire, because a NAT gives the port to another host later.
const PERIOD: Duration = millis(2_000);

pub struct AddressCookies {
    secret: [u8; 32],
}

impl AddressCookies {
    pub fn new(seed: &[u8; 32]) -> Self {
        Self {
            secret: blake3::derive_key("proofcast 4 probe cookie", seed),
        }
    }

    pub fn issue_proof(&self, now: Time, address: SocketAddr) -> AddressProof {
        let period = (now - Time::ZERO).as_micros() / PERIOD.as_micros();
        AddressProof {
            address,
            cookie: compute_cookie(&self.secret, period as u64, address),
        }
    }

    pub fn is_valid(&self, now: Time, proof: AddressProof) -> bool {
        [now, now - PERIOD]
            .into_iter()
            .any(|time| self.issue_proof(time, proof.address) == proof)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn proof_holds_only_for_its_address_its_splitter_and_two_periods() {
        let (cookies, now) = (AddressCookies::new(&[1; 32]), Time::ZERO + PERIOD * 5);
        let proof = cookies.issue_proof(now, ([192, 0, 2, 1], 1_000).into());
        let moved = AddressProof {
            address: ([192, 0, 2, 1], 1_001).into(),
            ..proof
        };
        assert!(cookies.is_valid(now + PERIOD, proof));
        assert!(!cookies.is_valid(now + PERIOD * 2, proof));
        assert!(!cookies.is_valid(now, moved));
        assert!(!AddressCookies::new(&[2; 32]).is_valid(now, proof));
    }
}
