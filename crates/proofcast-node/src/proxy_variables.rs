//! The environment variables that select an HTTP proxy. An empty one counts as unset.

use std::io;

use hyper::Uri;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};

/// Returns the name and value of the first of `names` that is set.
pub(crate) fn find_variable(
    names: &[&'static str],
    read_variable: impl Fn(&str) -> Option<String>,
) -> Option<(&'static str, String)> {
    (names.iter())
        .find_map(|&name| Some((name, read_variable(name).filter(|value| !value.is_empty())?)))
}

/// Returns a matcher that selects `proxy_url` for each host that `NO_PROXY` does not exempt.
pub(crate) fn create_matcher(
    proxy_url: &str,
    read_variable: impl Fn(&str) -> Option<String>,
) -> Matcher {
    let (_, exemptions) =
        find_variable(&["NO_PROXY", "no_proxy"], read_variable).unwrap_or_default();
    let builder = Matcher::builder().all(proxy_url.to_owned());
    builder.no(exemptions.replace("*.", ".")).build_lossy()
}

/// Returns the proxy for the HTTPS URL `uri`. It fails if that proxy is not an `http://` URL.
pub(crate) fn find_https_proxy(
    uri: &Uri,
    read_variable: impl Fn(&str) -> Option<String>,
) -> io::Result<Option<Intercept>> {
    let names = ["HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy"];
    let find_proxy = |proxy_url: &str| create_matcher(proxy_url, &read_variable).intercept(uri);
    // A matcher ignores an invalid proxy, so only a valid one shows whether `NO_PROXY` applies.
    let variable = find_variable(&names, &read_variable)
        .filter(|_| find_proxy("http://proxy.invalid").is_some());
    let proxy = variable.map(|(name, proxy_url)| {
        find_proxy(&proxy_url)
            .filter(|proxy| proxy.uri().scheme_str() == Some("http"))
            .ok_or_else(|| io::Error::other(format!("{name} is not an http:// URL")))
    });
    proxy.transpose()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every other variable is empty, which must not hide these.
    fn has_proxy(url: &str, proxy_url: &str) -> io::Result<bool> {
        let proxy = find_https_proxy(&url.parse().unwrap(), |name| match name {
            "all_proxy" => Some(proxy_url.into()),
            "no_proxy" => Some("*.internal.example".into()),
            _ => Some(String::new()),
        });
        Ok(proxy?.is_some())
    }

    #[test]
    fn empty_variable_does_not_hide_its_lowercase_form() {
        let results = ["https://cdn.example/", "https://cdn.internal.example/"]
            .map(|url| has_proxy(url, "http://proxy.example:3128").unwrap());
        assert_eq!(results, [true, false]);
    }

    #[test]
    fn unusable_proxy_is_an_error_unless_the_host_is_exempt() {
        for proxy_url in [
            "socks://p:1/",
            "socks5://p:1",
            "http://a\\b@p:1",
            "http://p:1 ",
        ] {
            let error = has_proxy("https://cdn.example/", proxy_url).unwrap_err();
            assert_eq!(error.to_string(), "all_proxy is not an http:// URL");
            assert!(!has_proxy("https://cdn.internal.example/", proxy_url).unwrap());
        }
    }
}
