//! The environment variables that select an HTTP proxy. An empty one counts as unset.

use hyper_util::client::proxy::matcher::Matcher;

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

/// Returns the matcher for HTTPS requests.
pub(crate) fn create_https_matcher(read_variable: impl Fn(&str) -> Option<String>) -> Matcher {
    let names = ["HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy"];
    let (_, proxy_url) = find_variable(&names, &read_variable).unwrap_or_default();
    create_matcher(&proxy_url, read_variable)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn empty_variable_does_not_hide_its_lowercase_form() {
        let matcher = create_https_matcher(|name| match name {
            "https_proxy" => Some("http://proxy.example:3128".into()),
            "no_proxy" => Some("*.internal.example".into()),
            _ => Some(String::new()),
        });
        let has_proxy = ["https://cdn.example/", "https://cdn.internal.example/"]
            .map(|url| matcher.intercept(&url.parse().unwrap()).is_some());
        assert_eq!(has_proxy, [true, false]);
    }
}
