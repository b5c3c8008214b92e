//! Resolves the host of an endpoint.

use ureq::config::Config;
use ureq::http::Uri;
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::NextTimeout;

/// Parses an IP address itself, because [`DefaultResolver`] starts a thread for each request.
#[derive(Debug)]
pub(super) struct EndpointResolver;

impl Resolver for EndpointResolver {
    fn resolve(
        &self,
        uri: &Uri,
        config: &Config,
        timeout: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, ureq::Error> {
        let Some(Ok(address)) = uri
            .authority()
            .map(|authority| authority.as_str().parse::<std::net::SocketAddr>())
        else {
            return DefaultResolver::default().resolve(uri, config, timeout);
        };
        let mut addresses = self.empty();
        addresses.push(address);
        Ok(addresses)
    }
}
