//! The requests that one etcd member answers.

use std::sync::Arc;

use data_encoding::BASE64;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use ureq::http::uri::Authority;

use super::authenticator::Authenticator;
use super::topology::{ClusterIdentity, Membership};
use super::transport::{Consistency, Transport};
use crate::{StoreConfig, StoreError};

pub(super) struct Endpoint {
    transport: Arc<Transport>,
    /// `None` if the configuration has no user.
    authenticator: Option<Authenticator>,
}

#[derive(Deserialize)]
struct AnyResponse {
    header: ResponseHeader,
}

/// The gateway writes 64-bit integers as strings.
#[derive(Deserialize)]
struct ResponseHeader {
    member_id: String,
    #[serde(flatten)]
    term: ClusterTerm,
}

/// It changes when a member enters another cluster, and at each election.
#[derive(Debug, PartialEq, Deserialize)]
pub(super) struct ClusterTerm {
    cluster_id: String,
    #[serde(default)]
    raft_term: String,
}

#[derive(Deserialize)]
struct MemberListResponse {
    header: ResponseHeader,
    members: Vec<Member>,
}

#[derive(Deserialize)]
struct Member {
    #[serde(rename = "ID")]
    id: String,
}

#[derive(Deserialize)]
struct CountResponse {
    /// Absent if it is 0.
    count: Option<String>,
}

impl Endpoint {
    pub fn new(config: &StoreConfig, authority: &Authority) -> Result<Self, StoreError> {
        let transport = Arc::new(Transport::new(config, authority)?);
        let authenticator = (config.user.clone().zip(config.password_file.clone()))
            .map(|(user, password_path)| Authenticator::new(transport.clone(), user, password_path))
            .transpose()?;
        Ok(Self {
            transport,
            authenticator,
        })
    }

    pub fn base_url(&self) -> &str {
        self.transport.base_url()
    }

    /// Fails if `expected_term` is set and the response has another one.
    pub fn send_request<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &Value,
        expected_term: Option<&ClusterTerm>,
    ) -> Result<T, StoreError> {
        let bytes = self.post_authenticated(path, body, Consistency::Linearizable)?;
        if let Some(expected_term) = expected_term {
            let term = self
                .transport
                .parse_response::<AnyResponse>(&bytes)?
                .header
                .term;
            if term != *expected_term {
                return Err(self
                    .transport
                    .build_error(format!("got {term:?}, expected {expected_term:?}")));
            }
        }
        self.transport.parse_response(&bytes)
    }

    pub fn fetch_membership(&self) -> Result<(Membership, ClusterTerm), StoreError> {
        let MemberListResponse { header, members } =
            self.read_local_state("cluster/member/list", &json!({}))?;
        let membership = Membership {
            identity: ClusterIdentity {
                cluster_id: header.term.cluster_id.clone(),
                member_ids: members.into_iter().map(|member| member.id).collect(),
            },
            member_id: header.member_id,
        };
        Ok((membership, header.term))
    }

    /// Returns whether the member's own copy of the data has `key`.
    pub fn has_key(&self, key: &str) -> Result<bool, StoreError> {
        let body = json!({ "key": BASE64.encode(key.as_bytes()), "serializable": true, "count_only": true });
        let CountResponse { count } = self.read_local_state("kv/range", &body)?;
        Ok(count.is_some_and(|count| count != "0"))
    }

    /// Sends a token only on demand, because a restored member does not answer one from before the restore.
    fn read_local_state<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &Value,
    ) -> Result<T, StoreError> {
        let bytes = match self
            .transport
            .post_json(path, body, Consistency::Local, None)
        {
            Err(StoreError::Rejected(_)) => self.post_authenticated(path, body, Consistency::Local),
            result => result,
        }?;
        self.transport.parse_response(&bytes)
    }

    fn post_authenticated(
        &self,
        path: &str,
        body: &Value,
        consistency: Consistency,
    ) -> Result<Vec<u8>, StoreError> {
        let send = |token: Option<&str>| self.transport.post_json(path, body, consistency, token);
        match &self.authenticator {
            Some(authenticator) => authenticator.send_request(send),
            None => send(None),
        }
    }
}
