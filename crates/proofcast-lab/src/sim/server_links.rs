//! A splitter process's outbound links to the other processes of its group, with the production
//! driver's redial, keepalive and timeout.

use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::{PublicKey, Time};
use proofcast_server::Splitter;
use proofcast_splitter::ServerEvent;

use super::heap::Metered;
use super::tcp::{ConnectionKey, TcpEvent, TcpStack};
use crate::plan::{Node, Plan};

const REDIAL_INTERVAL: Duration = Duration::from_millis(100);
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(200);
const LINK_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct ServerLinks {
    identity: PublicKey,
    links: Vec<Link>,
}

struct Link {
    remote: Node,
    remote_identity: PublicKey,
    server_index: usize,
    key: Option<ConnectionKey>,
    heard_at: Time,
    /// The time of the next keepalive, or without a connection, the next dial.
    due_at: Time,
}

impl ServerLinks {
    pub fn new(plan: &Plan, host_index: usize, identity: PublicKey) -> Self {
        let others = plan
            .list_group_hosts(plan.hosts[host_index].group_index)
            .filter(|index| *index != host_index);
        let links = others.map(|index| Link {
            remote: Node::Host(index),
            remote_identity: plan.create_splitter_config(index).key.public_key(),
            server_index: plan.hosts[index].server_index,
            key: None,
            heard_at: Time::MIN,
            due_at: Time::MIN,
        });
        Self {
            identity,
            links: links.collect(),
        }
    }

    /// Drops `message` while the link is down.
    pub fn send_message(&self, server_index: usize, message: Bytes, tcp: &mut TcpStack) {
        if let Some(key) = self
            .links
            .iter()
            .find(|link| link.server_index == server_index)
            .and_then(|link| link.key)
        {
            tcp.send_message(key, message);
        }
    }

    /// Handles an event of a connection between two hosts. An empty message is a keepalive, which
    /// the accepting end echoes.
    pub fn handle_event(
        &mut self,
        now: Time,
        local_now: Time,
        (key, event): (ConnectionKey, TcpEvent),
        splitter: &mut Metered<Splitter>,
        tcp: &mut TcpStack,
    ) {
        let Some(link) = self
            .links
            .iter_mut()
            .find(|link| link.key == Some(key) || link.remote == key.client)
        else {
            return;
        };
        match (event, link.key == Some(key)) {
            (TcpEvent::Closed { is_refused }, true) => {
                (link.key, link.due_at) = (None, now + REDIAL_INTERVAL);
                if is_refused {
                    splitter.call(|splitter| {
                        splitter.handle_server(local_now, link.server_index, ServerEvent::Refused)
                    });
                }
            }
            (TcpEvent::Opened(_), true) => {
                link.heard_at = now;
                splitter.call(|splitter| {
                    splitter.handle_server(local_now, link.server_index, ServerEvent::Opened)
                });
            }
            (_, true) => link.heard_at = now,
            (TcpEvent::Message(message), false) if message.is_empty() => {
                tcp.send_message(key, message)
            }
            (TcpEvent::Message(message), false) => splitter.call(|splitter| {
                splitter.handle_server(
                    local_now,
                    link.server_index,
                    ServerEvent::Message {
                        key: link.remote_identity,
                        bytes: &message,
                    },
                )
            }),
            (_, false) => {}
        }
    }

    /// The splitter's own 10 ms tick calls this often enough.
    pub fn handle_timeout(&mut self, now: Time, tcp: &mut TcpStack) {
        for link in self.links.iter_mut().filter(|link| now >= link.due_at) {
            link.due_at = now + KEEPALIVE_INTERVAL;
            if let Some(key) = link.key.take_if(|_| now - link.heard_at >= LINK_TIMEOUT) {
                tcp.close_connection(now, key);
            }
            match link.key {
                Some(key) => tcp.send_message(key, Bytes::new()),
                None => {
                    (link.key, link.heard_at) = (
                        Some(tcp.open_connection(now, link.remote, self.identity)),
                        now,
                    )
                }
            }
        }
    }
}
