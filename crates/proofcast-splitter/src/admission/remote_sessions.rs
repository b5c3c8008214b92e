//! The sessions that accounts have in other groups, so that their limit holds for the whole broadcast.
//!
//! A join never waits for another group. It is admitted, the others are asked, and the session ends
//! if their answers exceed the limit. Sessions count by identity, so one that moves counts once.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use proofcast_proto::{AccountId, PeerId, SessionId, Time, millis};
use serde::{Deserialize, Serialize};

use crate::move_claim::GroupId;

/// Exceeds two retry delays of a refused viewer, each of whose joins renews the answers.
const ANSWER_LIFETIME: Duration = millis(12_000);

/// Keeps the answers to one message within [`crate::MAX_SERVER_MESSAGE_SIZE`].
pub const MAX_QUERIES_PER_MESSAGE: usize = 2_048;

#[derive(Default)]
pub struct RemoteSessions {
    unsent_queries: Vec<AccountQuery>,
    /// By account and group: the identities that have a session there, and when it said so.
    answers: HashMap<AccountId, BTreeMap<GroupId, (Vec<PeerId>, Time)>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum AccountMessage {
    Queries(Vec<AccountQuery>),
    /// With the identities that have a session of the account at the sender.
    Answers(Vec<(AccountQuery, Vec<PeerId>)>),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct AccountQuery {
    pub account: AccountId,
    /// The session that the sender has admitted, or `None` after a refusal.
    pub session: Option<SessionId>,
}

impl AccountMessage {
    /// Counts the accounts and the identities that it names.
    pub fn count_entries(&self) -> usize {
        match self {
            Self::Queries(queries) => queries.len(),
            Self::Answers(answers) => answers.iter().map(|(_, peer_ids)| 1 + peer_ids.len()).sum(),
        }
    }
}

impl RemoteSessions {
    pub fn queue_query(&mut self, account: Option<AccountId>, session: Option<SessionId>) {
        if let Some(account) = account {
            self.unsent_queries.push(AccountQuery { account, session });
        }
    }

    /// Returns the messages for all other groups.
    pub fn take_queries(&mut self) -> Vec<AccountMessage> {
        (std::mem::take(&mut self.unsent_queries).chunks(MAX_QUERIES_PER_MESSAGE))
            .map(|queries| AccountMessage::Queries(queries.to_vec()))
            .collect()
    }

    pub fn record_answer(
        &mut self,
        now: Time,
        group: GroupId,
        account: AccountId,
        peer_ids: Vec<PeerId>,
    ) {
        (self.answers.entry(account).or_default()).insert(group, (peer_ids, now));
    }

    pub fn list_peers(
        &self,
        now: Time,
        account: Option<AccountId>,
    ) -> impl Iterator<Item = PeerId> {
        (account
            .and_then(|account| self.answers.get(&account))
            .into_iter())
        .flat_map(BTreeMap::values)
        .filter(move |(_, answered_at)| now - *answered_at < ANSWER_LIFETIME)
        .flat_map(|(peer_ids, _)| peer_ids.iter().copied())
    }

    pub fn prune_answers(&mut self, now: Time) {
        self.answers.retain(|_, answers| {
            (answers.values()).any(|(_, answered_at)| now - *answered_at < ANSWER_LIFETIME)
        });
    }
}
