//! Limits the sessions of an account across all groups.

use std::collections::BTreeSet;

use proofcast_proto::wire::Refusal;
use proofcast_proto::{AccountId, PeerId, Time};

use super::Membership;
use crate::admission::remote_sessions::{AccountMessage, AccountQuery};
use crate::move_claim::GroupId;
use crate::outbox::Outbox;

/// A household's devices. With more, one account could hold a large share of a team.
const MAX_SESSIONS_PER_ACCOUNT: usize = 4;

impl Membership {
    /// Takes a message of `group`, while this process is active. Returns the reply, if any.
    pub fn handle_account_message(
        &mut self,
        now: Time,
        group: GroupId,
        message: AccountMessage,
        outbox: &mut Outbox,
    ) -> Option<AccountMessage> {
        match message {
            AccountMessage::Queries(queries) => {
                let answers = Vec::from_iter(queries.into_iter().filter_map(|query| {
                    let peer_ids = self.list_confirmed_peers(now, query);
                    // A refusal may rest on an earlier answer, which an empty one withdraws.
                    (!peer_ids.is_empty() || query.session.is_none()).then_some((query, peer_ids))
                }));
                (!answers.is_empty()).then_some(AccountMessage::Answers(answers))
            }
            AccountMessage::Answers(answers) => {
                for (AccountQuery { account, session }, peer_ids) in answers {
                    self.remote_sessions
                        .record_answer(now, group, account, peer_ids);
                    if let Some(record) =
                        session.and_then(|session| self.members.get_record(session))
                        && self.is_account_full(now, record.account, record.peer_id)
                    {
                        self.remove_member(now, record.session, Some(Refusal::RateLimited), outbox);
                    }
                }
                None
            }
        }
    }

    /// Returns whether identities other than `peer_id` hold all sessions of `account`, in any groups.
    pub(super) fn is_account_full(
        &self,
        now: Time,
        account: Option<AccountId>,
        peer_id: PeerId,
    ) -> bool {
        let peer_ids =
            (self.list_account_peers(account)).chain(self.remote_sessions.list_peers(now, account));
        BTreeSet::from_iter(peer_ids.filter(|other| *other != peer_id)).len()
            >= MAX_SESSIONS_PER_ACCOUNT
    }

    fn list_account_peers(&self, account: Option<AccountId>) -> impl Iterator<Item = PeerId> {
        (self.members.list_account_sessions(account).iter())
            .filter_map(|session| Some(self.members.get_record(*session)?.peer_id))
    }

    /// Returns the answer to `query`. A session that may yet end as a surplus one ends no other.
    fn list_confirmed_peers(&mut self, now: Time, query: AccountQuery) -> Vec<PeerId> {
        let sessions = self.members.list_account_sessions(Some(query.account));
        let confirmed = sessions.iter().filter(|session| {
            let own_query = AccountQuery {
                session: Some(**session),
                ..query
            };
            query.session.is_none() || !self.newcomers.defer_query(now, own_query)
        });
        let records = confirmed.filter_map(|session| self.members.get_record(*session));
        records.map(|record| record.peer_id).collect()
    }
}
