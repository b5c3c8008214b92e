//! Parses the login service's public keys.
//!
//! `jsonwebtoken` checks only a key's family. Under a key of the wrong size or curve, it reports an
//! invalid signature for every ticket.

use std::ops::RangeInclusive;

use jsonwebtoken::DecodingKey;
use pem::Pem;
use proofcast_proto::PublicKey;
use ring::agreement::{ECDH_P256, EphemeralPrivateKey, UnparsedPublicKey, agree_ephemeral};
use ring::rand::SystemRandom;
use simple_asn1::{ASN1Block, from_der};

/// The modulus sizes that `ring::signature::RSA_PKCS1_2048_8192_SHA256` accepts, in whole bytes.
const RSA_BIT_COUNTS: RangeInclusive<u64> = 2_048..=8_192;

type KeyResult = Result<DecodingKey, String>;

/// Returns every public key in `text`. Of a certificate chain, the issuers' certificates do not count.
pub(super) fn parse_pem_keys(
    text: &str,
    parse_key: fn(&Pem) -> KeyResult,
) -> Result<Vec<DecodingKey>, String> {
    if text.contains("PRIVATE KEY") {
        return Err("the file holds a private key".to_owned());
    }
    let blocks = pem::parse_many(text).unwrap_or_default();
    let names = Vec::from_iter(blocks.iter().filter_map(decode_names));
    let issuers = Vec::from_iter(
        names
            .iter()
            .filter_map(|[issuer, subject]| (issuer != subject).then_some(issuer.clone())),
    );
    for ([previous_issuer, previous_subject], [issuer, subject]) in
        names.iter().zip(names.iter().skip(1))
    {
        if previous_issuer != previous_subject && issuer == subject && !issuers.contains(subject) {
            return Err("a self-signed certificate follows an incomplete chain; remove it if it is the root, or else give it a file of its own".to_owned());
        }
    }
    let keys: Vec<_> = (blocks.iter())
        .filter(|block| decode_names(block).is_none_or(|[_, subject]| !issuers.contains(&subject)))
        .map(parse_key)
        .collect::<Result<_, _>>()?;
    if keys.is_empty() {
        return Err("the file is not valid PEM".to_owned());
    }
    Ok(keys)
}

/// Returns the issuer and the subject if `block` is a certificate. RFC 5280, section 4.1.
fn decode_names(block: &Pem) -> Option<[Vec<ASN1Block>; 2]> {
    let list_sequences = |blocks: Vec<ASN1Block>| {
        blocks.into_iter().filter_map(|block| match block {
            ASN1Block::Sequence(_, fields) => Some(fields),
            _ => None,
        })
    };
    let certificate = list_sequences(from_der(block.contents()).ok()?).next()?;
    // The algorithm precedes the issuer, and the validity the subject.
    let mut fields = list_sequences(list_sequences(certificate).next()?);
    Some([fields.nth(1)?, fields.nth(1)?])
}

pub(super) fn parse_rsa_key(block: &Pem) -> KeyResult {
    let (key, bytes) = decode_key(block, DecodingKey::from_rsa_pem)?;
    if let Ok([ASN1Block::Sequence(_, fields)]) = from_der(&bytes).as_deref()
        && let [ASN1Block::Integer(_, modulus), ASN1Block::Integer(..)] = &fields[..]
    {
        let bit_count = modulus.bits().next_multiple_of(8);
        return RSA_BIT_COUNTS
            .contains(&bit_count)
            .then_some(key)
            .ok_or(format!(
                "its modulus has {bit_count} bits, expected {} to {}",
                RSA_BIT_COUNTS.start(),
                RSA_BIT_COUNTS.end()
            ));
    }
    Err("it has no modulus and exponent".to_owned())
}

pub(super) fn parse_p256_key(block: &Pem) -> KeyResult {
    let (key, bytes) = decode_key(block, DecodingKey::from_ec_pem)?;
    // Key agreement is the only call in which `ring` validates a point without a signature.
    EphemeralPrivateKey::generate(&ECDH_P256, &SystemRandom::new())
        .and_then(|secret| {
            agree_ephemeral(secret, &UnparsedPublicKey::new(&ECDH_P256, bytes), |_| key)
        })
        .map_err(|_| "expected an uncompressed point on the curve P-256".to_owned())
}

pub(super) fn parse_ed25519_key(block: &Pem) -> KeyResult {
    let (key, bytes) = decode_key(block, DecodingKey::from_ed_pem)?;
    let is_valid = bytes
        .try_into()
        .is_ok_and(|bytes| PublicKey(bytes).is_valid());
    is_valid
        .then_some(key)
        .ok_or("expected an Ed25519 point".to_owned())
}

/// Returns the key together with the bytes that its verification uses.
fn decode_key(
    block: &Pem,
    parse_pem: fn(&[u8]) -> jsonwebtoken::errors::Result<DecodingKey>,
) -> Result<(DecodingKey, Vec<u8>), &'static str> {
    let bytes = match block.tag() {
        "RSA PUBLIC KEY" => Some(block.contents().to_vec()),
        _ => find_bit_string(&from_der(block.contents()).unwrap_or_default()),
    };
    let key = parse_pem(pem::encode(block).as_bytes()).ok();
    key.zip(bytes)
        .ok_or("the key is malformed or of another type")
}

/// In a `SubjectPublicKeyInfo` and in a certificate, the first bit string is the public key.
fn find_bit_string(blocks: &[ASN1Block]) -> Option<Vec<u8>> {
    blocks.iter().find_map(|block| match block {
        ASN1Block::Sequence(_, fields) => find_bit_string(fields),
        ASN1Block::BitString(_, _, bytes) => Some(bytes.clone()),
        _ => None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_keys(names: &[&str], parse_key: fn(&Pem) -> KeyResult) -> Result<usize, String> {
        let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/fixtures/tickets");
        let read_fixture =
            |name| std::fs::read_to_string(format!("{directory}/{name}.pem")).unwrap();
        Ok(parse_pem_keys(
            &String::from_iter(names.iter().map(read_fixture)),
            parse_key,
        )?
        .len())
    }

    #[test]
    fn key_that_verifies_no_ticket_is_refused_with_its_cause() {
        for (result, expected_cause) in [
            (count_keys(&["rsa-1024"], parse_rsa_key), "1024 bits"),
            (
                count_keys(&["RS256", "rsa-1024"], parse_rsa_key),
                "1024 bits",
            ),
            (count_keys(&["secp384r1"], parse_p256_key), "P-256"),
            (count_keys(&["secp256k1"], parse_p256_key), "P-256"),
            (count_keys(&["p256-compressed"], parse_p256_key), "P-256"),
            (count_keys(&["ES256"], parse_ed25519_key), "another type"),
            (
                count_keys(&["p256-leaf", "p256-certificate"], parse_p256_key),
                "incomplete chain",
            ),
            (count_keys(&[], parse_rsa_key), "not valid PEM"),
        ] {
            assert!(
                result.unwrap_err().contains(expected_cause),
                "{expected_cause}"
            );
        }
    }

    #[test]
    fn certificates_pkcs1_keys_and_concatenated_keys_are_accepted() {
        assert_eq!(count_keys(&["RS256", "rsa-pkcs1"], parse_rsa_key), Ok(2));
        assert_eq!(
            count_keys(&["p256-leaf", "p256-issuer"], parse_p256_key),
            Ok(1)
        );
        assert_eq!(
            count_keys(
                &[
                    "p256-certificate",
                    "p256-leaf",
                    "p256-issuer",
                    "p256-certificate"
                ],
                parse_p256_key
            ),
            Ok(3)
        );
    }
}
