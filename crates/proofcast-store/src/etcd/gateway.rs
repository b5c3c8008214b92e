//! Routes requests to the members of one etcd cluster, and fails over between them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use serde::de::DeserializeOwned;
use serde_json::Value;
use ureq::http::uri::Authority;

use super::endpoint::{ClusterTerm, Endpoint};
use super::topology::Topology;
use crate::{StoreConfig, StoreError};

/// Bounds how long a cluster stays in use after the members of a better one have returned.
const SELECTION_LIFETIME: Duration = Duration::from_secs(5);

pub(super) struct Gateway {
    endpoints: Vec<Arc<Endpoint>>,
    /// The endpoint to try first. At the start that is the nearest member, which answers first.
    preferred_index: Option<usize>,
    /// A key that exists in every cluster that holds the stream's data.
    marker_key: String,
    /// Cleared by a failure, because a member that restarts may return in another cluster.
    selection: Option<Selection>,
    /// The endpoints of other clusters that the log has named.
    logged_indices: BTreeSet<usize>,
}

struct Selection {
    /// The indices of the selected endpoints, each with the term in which it stated its membership.
    terms: BTreeMap<usize, ClusterTerm>,
    expires_at: Instant,
}

impl Gateway {
    pub fn new(
        config: &StoreConfig,
        authorities: &[Authority],
        marker_key: String,
    ) -> Result<Self, StoreError> {
        Ok(Self {
            endpoints: (authorities.iter())
                .map(|authority| Endpoint::new(config, authority).map(Arc::new))
                .collect::<Result<_, _>>()?,
            preferred_index: None,
            marker_key,
            selection: None,
            logged_indices: BTreeSet::new(),
        })
    }

    /// Tries each selected member once until one answers. A member that timed out may still apply
    /// the request, so `body` must be safe to apply more than once.
    pub fn send_request<T: DeserializeOwned>(
        &mut self,
        path: &str,
        body: &Value,
    ) -> Result<T, StoreError> {
        if let [endpoint] = &self.endpoints[..] {
            return endpoint.send_request(path, body, None);
        }
        if let Some(selection) = self.selection.take()
            && Instant::now() < selection.expires_at
        {
            match self.try_members(selection, path, body) {
                Err(StoreError::Unavailable(_)) => {}
                result => return result,
            }
        }
        let selection = self.select_cluster()?;
        self.try_members(selection, path, body)
    }

    /// Keeps `selection` for the next request if the first attempt succeeds.
    fn try_members<T: DeserializeOwned>(
        &mut self,
        selection: Selection,
        path: &str,
        body: &Value,
    ) -> Result<T, StoreError> {
        let mut indices = Vec::from_iter(selection.terms.keys().copied());
        indices.sort_by_key(|index| Some(*index) < self.preferred_index);
        let mut errors = Vec::new();
        for index in indices {
            self.preferred_index = Some(index);
            match self.endpoints[index].send_request(path, body, selection.terms.get(&index)) {
                Err(error @ StoreError::Unavailable(_)) => errors.push(error),
                result => {
                    self.selection = (result.is_ok() && errors.is_empty()).then_some(selection);
                    return result;
                }
            }
        }
        Err(combine_errors(errors))
    }

    /// Asks all endpoints at once for their cluster. It waits for a slow one only while no cluster
    /// has a majority.
    fn select_cluster(&mut self) -> Result<Selection, StoreError> {
        let (sender, answers) = mpsc::channel();
        for (index, endpoint) in self.endpoints.iter().cloned().enumerate() {
            let sender = sender.clone();
            std::thread::spawn(move || drop(sender.send((index, endpoint.fetch_membership()))));
        }
        drop(sender);
        let (mut topology, mut errors) = (Topology::new(self.endpoints.len()), Vec::new());
        let (mut terms, mut nearest_index) = (BTreeMap::new(), None);
        while !topology.has_majority()
            && let Ok((index, answer)) = answers.recv()
        {
            match answer {
                Ok((membership, term)) => {
                    nearest_index.get_or_insert(index);
                    topology.add_endpoint(index, membership);
                    terms.insert(index, term);
                }
                Err(error) => errors.push(error),
            }
        }
        if errors.len() == self.endpoints.len() {
            return Err(combine_errors(errors));
        }
        self.preferred_index =
            (self.preferred_index).or(nearest_index.filter(|_| topology.has_majority()));
        let selected_indices = topology
            .take_best_cluster(|index| self.endpoints[index].has_key(&self.marker_key))
            .map_err(|error| combine_errors([vec![error], errors].concat()))?;
        (self.logged_indices).retain(|index| !selected_indices.contains(index));
        for index in topology.list_endpoint_indices() {
            if self.logged_indices.insert(index) {
                tracing::warn!(
                    "ignoring etcd endpoint {}: it is not in the cluster of {}",
                    self.endpoints[index].base_url(),
                    self.endpoints[selected_indices[0]].base_url()
                );
            }
        }
        terms.retain(|index, _| selected_indices.contains(index));
        Ok(Selection {
            terms,
            expires_at: Instant::now() + SELECTION_LIFETIME,
        })
    }
}

/// Returns the first error that a retry cannot cure, or else one that lists every cause.
fn combine_errors(errors: Vec<StoreError>) -> StoreError {
    let mut causes = Vec::new();
    for error in errors {
        match error {
            StoreError::Unavailable(cause) => causes.push(cause),
            error => return error,
        }
    }
    StoreError::Unavailable(causes.join("; "))
}
