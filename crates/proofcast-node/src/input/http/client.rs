//! GET requests with redirects, and with Basic or Digest authentication.

use std::io;
use std::time::Duration;

use http_auth::{PasswordClient, PasswordParams, basic};
use percent_encoding::percent_decode_str;
use ureq::http::{HeaderMap, Response, StatusCode, header};
use ureq::tls::{RootCerts, TlsConfig};
use ureq::{Agent, Body, Proxy, ProxyProtocol};
use url::{Position, Url};

use crate::proxy_variables::{create_matcher, find_variable};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// The silence after which a connection is closed. Another request has been sent long before.
const READ_TIMEOUT: Duration = Duration::from_secs(60);

const MAX_REDIRECT_COUNT: usize = 10;

/// Requests one URL. Clones share their connections.
#[derive(Clone)]
pub(super) struct Client {
    agent: Agent,
    url: Url,
}

/// No message contains a URL, which may hold a secret.
#[derive(Debug, thiserror::Error)]
pub(super) enum HttpError {
    #[error(transparent)]
    Request(ureq::Error),
    #[error("cannot read the response: {0}")]
    Read(io::Error),
    #[error("the origin responded with status {0}")]
    Status(StatusCode),
    #[error("the URL or the target of its redirect is invalid")]
    InvalidUrl,
    #[error("{}", super::describe_invalid_proxy(.0))]
    InvalidProxy(&'static str),
    #[error("the origin redirected more than {MAX_REDIRECT_COUNT} times")]
    TooManyRedirects,
    #[error(
        "the origin requires credentials (status 401); write them as http://USER:PASSWORD@HOST/, \
         with the host and port that any redirect leads to"
    )]
    MissingCredentials,
    #[error("the origin rejected the user name or password (status 401)")]
    RejectedCredentials,
    #[error(
        "the origin accepts neither Basic nor a supported form of Digest authentication (status 401)"
    )]
    UnsupportedAuthentication,
}

impl Client {
    /// Trusts the system's certificate authorities, so an origin may use a private one.
    pub(super) fn new(url: Url) -> Self {
        #[allow(
            deprecated,
            reason = "rustls deprecates ring for its lack of post-quantum algorithms"
        )]
        let provider = rustls::crypto::ring::default_provider();
        let tls_config = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(provider.into())
            .root_certs(RootCerts::PlatformVerifier);
        let config = Agent::config_builder()
            .tls_config(tls_config.build())
            .timeout_connect(Some(CONNECT_TIMEOUT))
            .timeout_per_read(Some(READ_TIMEOUT))
            // A Digest response covers the path, so each redirect needs its own.
            .max_redirects(0)
            .http_status_as_error(false)
            // Embedded servers close a connection after a challenge without announcing it.
            .max_idle_connections(0)
            .user_agent(concat!("proofcast/", env!("CARGO_PKG_VERSION")));
        Self {
            agent: config.build().new_agent(),
            url,
        }
    }

    /// Returns a response with a 2xx status.
    pub(super) fn send_request(&self, headers: &HeaderMap) -> Result<Response<Body>, HttpError> {
        let mut url = self.url.clone();
        let mut credentials = None;
        for _ in 0..=MAX_REDIRECT_COUNT {
            credentials = Credentials::take_from(&mut url).or(credentials);
            let credentials = credentials
                .as_ref()
                .filter(|credentials| credentials.is_valid_for(&url));
            let response = self.send_authenticated(&url, headers, credentials)?;
            url = match response.status() {
                status if status.is_success() => return Ok(response),
                status if status.is_redirection() => {
                    resolve_redirect(&url, &response).ok_or(HttpError::InvalidUrl)?
                }
                StatusCode::UNAUTHORIZED if credentials.is_none() => {
                    return Err(HttpError::MissingCredentials);
                }
                StatusCode::UNAUTHORIZED => return Err(HttpError::RejectedCredentials),
                status => return Err(HttpError::Status(status)),
            };
        }
        Err(HttpError::TooManyRedirects)
    }

    /// Makes every current and future request of this client and its clones fail.
    pub(super) fn close_connections(&self) {
        self.agent.clone().shutdown();
    }

    /// The first request has no credentials, because Basic would disclose a Digest password. Some
    /// origins that require Basic refuse it without a challenge.
    fn send_authenticated(
        &self,
        url: &Url,
        headers: &HeaderMap,
        credentials: Option<&Credentials>,
    ) -> Result<Response<Body>, HttpError> {
        let response = self.send_once(url, headers, None)?;
        let is_refused = matches!(
            response.status(),
            StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN
        );
        let Some(credentials) = credentials.filter(|_| is_refused) else {
            return Ok(response);
        };
        let authorization = if response.headers().contains_key(header::WWW_AUTHENTICATE) {
            credentials.answer_challenge(url, response.headers())
        } else {
            Some(basic::encode_credentials(
                &credentials.username,
                &credentials.password,
            ))
        };
        // An origin that serves one connection at a time waits for this one to close.
        drop(response);
        self.send_once(
            url,
            headers,
            Some(authorization.ok_or(HttpError::UnsupportedAuthentication)?),
        )
    }

    fn send_once(
        &self,
        url: &Url,
        headers: &HeaderMap,
        authorization: Option<String>,
    ) -> Result<Response<Body>, HttpError> {
        let proxy = select_proxy(url, |name| std::env::var(name).ok())?;
        let mut request = self.agent.get(url.as_str()).config().proxy(proxy).build();
        for (name, value) in headers {
            request = request.header(name, value);
        }
        if let Some(value) = authorization {
            request = request.header(header::AUTHORIZATION, value);
        }
        request.call().map_err(|error| match error {
            ureq::Error::BadUri(_) => HttpError::InvalidUrl,
            error => HttpError::Request(error),
        })
    }
}

struct Credentials {
    username: String,
    password: String,
    /// The URL that contained them.
    source_url: Url,
}

impl Credentials {
    /// Removes the credentials from `url`, if it has any.
    fn take_from(url: &mut Url) -> Option<Self> {
        let [username, password] = [url.username(), url.password().unwrap_or_default()]
            .map(|text| percent_decode_str(text).decode_utf8_lossy().into_owned());
        url.set_username("").and(url.set_password(None)).ok()?;
        (!username.is_empty() || !password.is_empty()).then(|| Self {
            username,
            password,
            source_url: url.clone(),
        })
    }

    /// They follow a redirect within their origin, or from port 80 of their host to HTTPS on 443.
    fn is_valid_for(&self, url: &Url) -> bool {
        let source = &self.source_url;
        let is_upgrade = url.scheme() == "https"
            && url.host() == source.host()
            && (source.port(), url.port()) == (None, None);
        url.origin() == source.origin() || is_upgrade
    }

    fn answer_challenge(&self, url: &Url, response_headers: &HeaderMap) -> Option<String> {
        let challenges = response_headers.get_all(header::WWW_AUTHENTICATE).iter();
        let builder = challenges
            .filter_map(|value| value.to_str().ok())
            .fold(PasswordClient::builder(), |builder, value| {
                builder.challenges(value)
            });
        let parameters = PasswordParams {
            username: &self.username,
            password: &self.password,
            uri: &url[Position::BeforePath..Position::AfterQuery],
            method: "GET",
            body: Some(&[]),
        };
        builder.build().ok()?.respond(&parameters).ok()
    }
}

/// Returns the proxy for the scheme of `url`. ureq would apply any one variable to both schemes.
pub(super) fn select_proxy(
    url: &Url,
    read_variable: impl Fn(&str) -> Option<String>,
) -> Result<Option<Proxy>, HttpError> {
    let uri = url.as_str().parse().or(Err(HttpError::InvalidUrl))?;
    // In `NO_PROXY`, only the matcher knows prefix lengths and subdomains, and only ureq knows `10.*`.
    let matcher = create_matcher("http://proxy.invalid", &read_variable);
    if matcher.intercept(&uri).is_none()
        || Proxy::try_from_env().is_some_and(|proxy| proxy.is_no_proxy(&uri))
    {
        return Ok(None);
    }
    let names = match url.scheme() {
        "https" => ["https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY"],
        _ => ["http_proxy", "HTTP_PROXY", "all_proxy", "ALL_PROXY"],
    };
    let proxy = find_variable(&names, read_variable).map(|(name, value)| {
        (Proxy::new(&value).ok())
            .filter(|proxy| matches!(proxy.protocol(), ProxyProtocol::Http | ProxyProtocol::Https))
            .ok_or(HttpError::InvalidProxy(name))
    });
    proxy.transpose()
}

fn resolve_redirect(url: &Url, response: &Response<Body>) -> Option<Url> {
    let location = response.headers().get(header::LOCATION)?;
    let target = url
        .join(&String::from_utf8_lossy(location.as_bytes()))
        .ok()?;
    matches!(target.scheme(), "http" | "https").then_some(target)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn proxy_variable_applies_only_to_its_scheme() {
        for (variable, expected) in [
            ("HTTPS_PROXY", [false, true]),
            ("http_proxy", [true, false]),
            ("ALL_PROXY", [true, true]),
        ] {
            let read_variable =
                |name: &str| (name == variable).then(|| "proxy.example:3128".into());
            let has_proxy = ["http://a.example/", "https://a.example/"].map(|url| {
                select_proxy(&url.parse().unwrap(), read_variable)
                    .unwrap()
                    .is_some()
            });
            assert_eq!(has_proxy, expected, "{variable}");
        }
    }

    #[test]
    fn socks_proxy_is_an_error_unless_no_proxy_exempts_the_host() {
        let read_variable = |name: &str| match name {
            "ALL_PROXY" => Some("socks5://proxy.example".into()),
            "no_proxy" => Some("192.0.2.0/25, a.example,2001:db8::/32".into()),
            _ => Some(String::new()),
        };
        let select_for_host =
            |host| select_proxy(&format!("http://{host}/").parse().unwrap(), read_variable);
        for host in ["192.0.2.7:81", "a.example", "b.a.example", "[2001:db8::1]"] {
            assert!(matches!(select_for_host(host), Ok(None)), "{host}");
        }
        for host in ["192.0.2.200", "ba.example"] {
            let result = select_for_host(host);
            assert!(
                matches!(result, Err(HttpError::InvalidProxy("ALL_PROXY"))),
                "{host}"
            );
        }
    }

    #[test]
    fn credentials_stay_within_their_origin() {
        for (source, target, expected) in [
            ("http://u:p@a.example/1", "http://a.example:80/2", true),
            ("http://u:p@a.example/1", "https://a.example/2", true),
            ("https://u:p@a.example/1", "http://a.example/2", false),
            ("http://u:p@a.example/1", "http://a.example:81/2", false),
            ("http://u:p@a.example/1", "https://b.example/2", false),
        ] {
            let credentials = Credentials::take_from(&mut source.parse().unwrap()).unwrap();
            assert_eq!(
                credentials.is_valid_for(&target.parse().unwrap()),
                expected,
                "{source} to {target}"
            );
        }
    }
}
