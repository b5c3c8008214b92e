//! Matches addresses against configured prefixes, either of which may be IPv4-mapped.

use std::net::IpAddr;

use ipnet::IpNet;

/// The length of `::ffff:0:0/96`.
const MAPPED_PREFIX_LENGTH: u8 = 96;

pub(crate) fn contains_address(prefixes: &[IpNet], address: IpAddr) -> bool {
    (prefixes.iter()).any(|prefix| canonicalize_prefix(*prefix).contains(&address.to_canonical()))
}

/// Converts an IPv4-mapped `prefix` to IPv4, and returns any other as it is.
pub(crate) fn canonicalize_prefix(prefix: IpNet) -> IpNet {
    let length = prefix.prefix_len().checked_sub(MAPPED_PREFIX_LENGTH);
    match (prefix.addr().to_canonical(), length) {
        (address @ IpAddr::V4(_), Some(length)) => IpNet::new_assert(address, length),
        _ => prefix,
    }
}
