//! The requests for the sealer that this node has made or forwarded, until their answers or timeouts.

use std::collections::BTreeMap;

use proofcast_proto::rate_limit::TokenBucket;
use proofcast_proto::{RenditionIndex, Time};

use crate::RequestId;
use crate::subscriber_table::WINDOW;

/// Of one node, and also its burst. It exceeds what a coordinator's budget of signature checks allows, and
/// bounds the open requests and the signatures that a stolen edge key draws from the sealer.
const REQUESTS_PER_SECOND: f64 = 4_096.0;

#[derive(Default)]
pub struct RequestRouter {
    last_id: RequestId,
    /// In the order of their deadlines.
    requests: BTreeMap<RequestId, OpenRequest>,
    budgets: BTreeMap<Option<usize>, TokenBucket>,
}

/// Who awaits an answer.
#[derive(Clone, Copy)]
pub struct Requester {
    /// `None` for the own coordinator.
    pub node_index: Option<usize>,
    pub rendition: RenditionIndex,
    pub id: RequestId,
}

struct OpenRequest {
    requester: Requester,
    /// `None` for the own sealer.
    upstream_index: Option<usize>,
    deadline: Time,
}

impl RequestRouter {
    /// Returns the ID under which to pass the request on, unless its node has sent too many.
    pub fn insert_request(
        &mut self,
        now: Time,
        requester: Requester,
        upstream_index: Option<usize>,
    ) -> Option<RequestId> {
        let budget = (self.budgets.entry(requester.node_index))
            .or_insert_with(|| TokenBucket::new(REQUESTS_PER_SECOND, REQUESTS_PER_SECOND));
        if !budget.try_take(now, 1.0) {
            return None;
        }
        self.last_id.0 += 1;
        let request = OpenRequest {
            requester,
            upstream_index,
            deadline: now + WINDOW,
        };
        self.requests.insert(self.last_id, request);
        Some(self.last_id)
    }

    /// Returns `None` unless the request has gone to `upstream_index`.
    pub fn take_request(
        &mut self,
        id: RequestId,
        upstream_index: Option<usize>,
    ) -> Option<Requester> {
        (self.requests.get(&id)).filter(|request| request.upstream_index == upstream_index)?;
        Some(self.requests.remove(&id)?.requester)
    }

    pub fn take_expired_request(&mut self, now: Time) -> Option<Requester> {
        let (id, request) =
            (self.requests.first_key_value()).filter(|(_, request)| now >= request.deadline)?;
        self.take_request(*id, request.upstream_index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_whose_requests_are_answered_at_once_is_still_limited_and_limits_no_other() {
        let mut router = RequestRouter::default();
        let mut count_requests = |node_index| {
            let requester = Requester {
                node_index,
                rendition: RenditionIndex::LOWEST,
                id: RequestId::default(),
            };
            let answers = (0..10_000).filter_map(|_| {
                let id = router.insert_request(Time::ZERO, requester, None)?;
                router.take_request(id, None)
            });
            answers.count()
        };
        assert_eq!(
            [Some(1), Some(1), Some(2)].map(&mut count_requests),
            [4_096, 0, 4_096]
        );
    }
}
