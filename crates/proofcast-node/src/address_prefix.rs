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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mapped_form_matches_as_ipv4() {
        for (prefix, address, expected) in [
            ("10.0.0.0/8", "::ffff:10.1.2.3", true),
            ("::ffff:10.0.0.0/104", "10.1.2.3", true),
            ("::ffff:10.0.0.0/104", "::ffff:10.1.2.3", true),
            ("::ffff:10.0.0.0/104", "11.1.2.3", false),
            ("::/0", "::ffff:10.1.2.3", false),
            ("::1/128", "::1", true),
        ] {
            let actual = contains_address(&[prefix.parse().unwrap()], address.parse().unwrap());
            assert_eq!(actual, expected, "{address} in {prefix}");
        }
    }
}
