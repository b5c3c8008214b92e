//! Follows the addresses of splitters' names, because a replacement host may take over a name.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{join, ready};
use futures_util::stream::FuturesUnordered;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Network;

/// How long a start waits for further lookups once it has enough. A lookup whose name server is
/// down takes 10 s or more, and a [`NameWatcher`] delivers its result later.
const LOOKUP_GRACE_PERIOD: Duration = Duration::from_millis(250);

/// A lost query takes the system's resolver 5 s, and must not delay the next lookups of its name.
/// Each lookup occupies a thread.
const MAX_CONCURRENT_LOOKUP_COUNT: usize = 6;

/// The latest addresses of one `HOST:PORT`. A failed lookup changes nothing.
#[derive(Clone)]
pub struct NameWatcher {
    host_port: Arc<str>,
    addresses: watch::Receiver<Vec<SocketAddr>>,
    lookup_request: Arc<Notify>,
}

/// The bounds of the time between two lookups of a name.
#[derive(Clone, Copy)]
pub struct LookupIntervals {
    /// Applies after [`NameWatcher::request_lookup`].
    pub min: Duration,
    /// Applies without a request. With `None`, only a request causes a lookup.
    pub max: Option<Duration>,
}

impl NameWatcher {
    /// Adds the task that repeats the lookup to `tasks`.
    pub fn spawn(
        network: impl Network,
        host_port: &str,
        initial_addresses: Vec<SocketAddr>,
        intervals: LookupIntervals,
        tasks: &mut JoinSet<()>,
    ) -> Self {
        let (sender, addresses) = watch::channel(initial_addresses);
        let watcher = Self {
            host_port: host_port.into(),
            addresses,
            lookup_request: Arc::default(),
        };
        tasks.spawn(watcher.clone().repeat_lookup(network, intervals, sender));
        watcher
    }

    pub fn host_port(&self) -> &str {
        &self.host_port
    }

    pub fn request_lookup(&self) {
        self.lookup_request.notify_one();
    }

    /// Returns whether the addresses have changed since this clone last read them.
    pub fn has_changed(&self) -> bool {
        self.addresses.has_changed().unwrap_or(false)
    }

    pub fn read_addresses(&mut self) -> Vec<SocketAddr> {
        self.addresses.borrow_and_update().clone()
    }

    /// Waits until [`Self::has_changed`] and returns the addresses. It is cancel-safe.
    pub async fn wait_for_change(&mut self) -> Vec<SocketAddr> {
        if self.addresses.changed().await.is_err() {
            // The lookup task was aborted, so the addresses never change again.
            return std::future::pending().await;
        }
        self.read_addresses()
    }

    async fn wait_for_next_lookup(&self, min_delay: Duration, max_delay: Option<Duration>) {
        sleep(min_delay).await;
        let request = self.lookup_request.notified();
        match max_delay {
            Some(max_delay) => _ = timeout(max_delay - min_delay, request).await,
            None => request.await,
        }
    }

    async fn repeat_lookup(
        self,
        network: impl Network,
        intervals: LookupIntervals,
        sender: watch::Sender<Vec<SocketAddr>>,
    ) {
        let (host_port, mut is_failing) = (&*self.host_port, false);
        let (mut lookups, mut lookup_count) = (FuturesUnordered::new(), 0_u64);
        let mut next_lookup = pin!(self.wait_for_next_lookup(Duration::ZERO, intervals.max));
        // Lookups can finish out of order, and an older answer must not replace a newer one.
        let mut newest_success_number = 0;
        loop {
            let (number, result) = tokio::select! {
                biased;
                Some(answer) = lookups.next() => answer,
                () = &mut next_lookup, if lookups.len() < MAX_CONCURRENT_LOOKUP_COUNT => {
                    lookup_count += 1;
                    lookups.push(join(ready(lookup_count), resolve_name(&network, host_port)));
                    next_lookup.set(self.wait_for_next_lookup(intervals.min, intervals.max));
                    continue;
                }
            };
            if number < newest_success_number {
                continue;
            }
            if result.is_ok() {
                newest_success_number = number;
            }
            let was_failing = std::mem::replace(&mut is_failing, result.is_err());
            match result {
                // Name servers rotate the order of their answers.
                Ok(addresses) if is_same_set(&addresses, &sender.borrow()) => {}
                Ok(addresses) => {
                    if was_failing || !sender.borrow().is_empty() {
                        tracing::info!("splitter {host_port} now resolves to {addresses:?}");
                    }
                    sender.send_replace(addresses);
                }
                Err(_) if was_failing => {}
                Err(error) => {
                    tracing::warn!("cannot resolve splitter {host_port}, retrying: {error}")
                }
            }
        }
    }
}

/// Looks up `host_ports` concurrently, and returns the results in the same order. Lookups that are
/// still running [`LOOKUP_GRACE_PERIOD`] after the results satisfied `is_sufficient` time out.
pub async fn resolve_names(
    network: &impl Network,
    host_ports: &[String],
    is_sufficient: impl Fn(&[io::Result<Vec<SocketAddr>>]) -> bool,
) -> Vec<io::Result<Vec<SocketAddr>>> {
    let (mut results, mut lookups) = (Vec::new(), FuturesUnordered::new());
    for (index, host_port) in host_ports.iter().enumerate() {
        results.push(Err(ErrorKind::TimedOut.into()));
        lookups.push(async move { (index, resolve_name(network, host_port).await) });
    }
    while !is_sufficient(&results)
        && let Some((index, result)) = lookups.next().await
    {
        results[index] = result;
    }
    let deadline = Instant::now() + LOOKUP_GRACE_PERIOD;
    while let Ok(Some((index, result))) = timeout_at(deadline, lookups.next()).await {
        results[index] = result;
    }
    results
}

/// A success has at least one address.
async fn resolve_name(network: &impl Network, host_port: &str) -> io::Result<Vec<SocketAddr>> {
    let addresses = network.resolve_address(host_port).await?;
    if addresses.is_empty() {
        return Err(io::Error::other("the name has no address"));
    }
    Ok(addresses)
}

fn is_same_set(left: &[SocketAddr], right: &[SocketAddr]) -> bool {
    left.iter().all(|address| right.contains(address))
        && right.iter().all(|address| left.contains(address))
}

#[cfg(test)]
pub(crate) mod tests {
    use std::sync::Mutex;

    use super::*;
    use crate::network::SystemNetwork;

    /// Resolves literal addresses, never answers for `hanging:7`, and answers any other name with
    /// the next of its scripted results, or an error after the last.
    #[derive(Clone, Default)]
    pub struct ScriptedResolver(pub Arc<Mutex<std::vec::IntoIter<Option<Vec<SocketAddr>>>>>);

    impl ScriptedResolver {
        pub fn new(answers: Vec<Option<Vec<SocketAddr>>>) -> Self {
            Self(Arc::new(answers.into_iter().into()))
        }
    }

    impl Network for ScriptedResolver {
        type Socket = <SystemNetwork as Network>::Socket;
        type Stream = <SystemNetwork as Network>::Stream;
        type Listener = <SystemNetwork as Network>::Listener;

        fn bind_socket(&self, address: SocketAddr, buffer_size: usize) -> io::Result<Self::Socket> {
            SystemNetwork.bind_socket(address, buffer_size)
        }

        fn bind_listener(&self, _: SocketAddr) -> io::Result<Self::Listener> {
            Err(ErrorKind::Unsupported.into())
        }

        async fn connect_stream(&self, _: SocketAddr) -> io::Result<Self::Stream> {
            Err(ErrorKind::Unsupported.into())
        }

        async fn resolve_address(&self, host_port: &str) -> io::Result<Vec<SocketAddr>> {
            if host_port == "hanging:7" {
                return std::future::pending().await;
            }
            let literal = host_port.parse().ok().map(|address| vec![address]);
            (literal.or_else(|| self.0.lock().unwrap().next().flatten()))
                .ok_or(ErrorKind::NotFound.into())
        }
    }

    fn create_address(host: u8) -> SocketAddr {
        ([192, 0, 2, host], 7).into()
    }

    #[tokio::test]
    async fn failed_empty_and_reordered_answers_are_no_change() {
        let [first, second, third] = [1, 2, 3].map(create_address);
        let answers = vec![
            None,
            Some(vec![first, second]),
            None,
            Some(vec![]),
            Some(vec![second, first]),
            Some(vec![third]),
        ];
        let resolver = ScriptedResolver::new(answers);
        let interval = Duration::from_millis(1);
        let intervals = LookupIntervals {
            min: interval,
            max: Some(interval),
        };
        let mut tasks = JoinSet::new();
        let mut watcher = NameWatcher::spawn(resolver, "standby:7", vec![], intervals, &mut tasks);
        assert_eq!(watcher.wait_for_change().await, [first, second]);
        assert_eq!(watcher.wait_for_change().await, [third]);
    }

    #[tokio::test]
    async fn hanging_lookup_does_not_block_the_others() {
        let host_ports = ["hanging:7", "absent:7", "192.0.2.1:7"].map(str::to_owned);
        let results = resolve_names(&ScriptedResolver::default(), &host_ports, |results| {
            results.iter().any(Result::is_ok)
        })
        .await;
        let results = results.into_iter();
        assert_eq!(
            Vec::from_iter(results.map(|result| result.map_err(|error| error.kind()))),
            [
                Err(ErrorKind::TimedOut),
                Err(ErrorKind::NotFound),
                Ok(vec![create_address(1)])
            ]
        );
    }
}
