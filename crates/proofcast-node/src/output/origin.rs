//! Decides which web pages may read the viewer's HLS.

use std::str::FromStr;

use url::{Host, Url};

/// The scheme, host and port of a web page, such as `https://tv.example.com`. `*` is every page.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WebOrigin(String);

/// Text that is not a [`WebOrigin`].
#[derive(Debug, thiserror::Error)]
#[error(
    "`{0}` is not an origin; expected SCHEME://HOST[:PORT] without a path, or * for every page"
)]
pub struct WebOriginError(String);

impl FromStr for WebOrigin {
    type Err = WebOriginError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text == "*" {
            return Ok(Self(text.to_owned()));
        }
        let url = Url::parse(text).ok();
        let origin = url.as_ref().and_then(|url| {
            let port = url
                .port()
                .map(|port| format!(":{port}"))
                .unwrap_or_default();
            let origin = format!("{}://{}{port}", url.scheme(), url.host_str()?);
            (url.as_str().strip_suffix('/').unwrap_or(url.as_str()) == origin).then_some(origin)
        });
        origin.map(Self).ok_or(WebOriginError(text.to_owned()))
    }
}

/// A page from a loopback address is always allowed, because its server could read the stream itself.
pub(super) fn is_origin_allowed(origin: &str, allowed_origins: &[WebOrigin]) -> bool {
    let is_loopback = Url::parse(origin).is_ok_and(|url| match url.host() {
        Some(Host::Domain(name)) => name == "localhost",
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        None => false,
    });
    is_loopback || (allowed_origins.iter()).any(|allowed| allowed.0 == "*" || allowed.0 == origin)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_and_listed_origins_are_allowed() {
        let listed =
            ["HTTPS://TV.example.com:443/", "app://player"].map(|text| text.parse().unwrap());
        for origin in [
            "http://localhost:8080",
            "http://[::1]",
            "https://tv.example.com",
            "app://player",
        ] {
            assert!(is_origin_allowed(origin, &listed), "{origin}");
        }
        for origin in [
            "null",
            "http://tv.example.com",
            "http://localhost.example.com",
        ] {
            assert!(!is_origin_allowed(origin, &listed), "{origin}");
            assert!(is_origin_allowed(origin, &["*".parse().unwrap()]));
        }
    }

    #[test]
    fn text_with_more_or_less_than_an_origin_is_refused() {
        for text in [
            "",
            "example.com",
            "https://example.com/tv",
            "https://user@example.com",
        ] {
            assert!(text.parse::<WebOrigin>().is_err(), "{text}");
        }
    }
}
