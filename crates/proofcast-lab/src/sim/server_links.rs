//! A splitter process's links to the other nodes, with the production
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
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct ServerLinks {
    identity: PublicKey,
    links: Vec<Link>,
}

struct Link {
    remote: Node,
    remote_identity: PublicKey,
    node_index: usize,
    /// Otherwise the remote node dials, and this process sends on that connection.
    is_dialed: bool,
    key: Option<ConnectionKey>,
    heard_at: Time,
    /// The time of the next keepalive, or without a connection, the next dial.
    due_at: Time,
}

impl ServerLinks {
    pub fn new(plan: &Plan, host_index: usize, identity: PublicKey) -> Self {
        let table = plan.create_splitter_config(host_index).create_node_table();
        let hosts = plan.list_node_hosts(host_index).into_iter().enumerate();
        let others = hosts.filter(|(_, index)| *index != host_index);
        let links = others.map(|(node_index, index)| Link {
            remote: Node::Host(index),
            remote_identity: plan.create_splitter_config(index).key.public_key(),
            node_index,
            is_dialed: table.is_dialed(node_index),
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
    pub fn send_message(&self, node_index: usize, message: Bytes, tcp: &mut TcpStack) {
        if let Some(key) = self
            .links
            .iter()
            .find(|link| link.node_index == node_index)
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
        let is_inbound = link.remote == key.client;
        if is_inbound && !link.is_dialed && matches!(event, TcpEvent::Opened(_)) {
            link.key = Some(key);
        }
        let is_sending = link.key == Some(key);
        if is_sending {
            link.heard_at = now;
        }
        let mut report_event = |event: ServerEvent| {
            splitter.call(|splitter| splitter.handle_server(local_now, link.node_index, event))
        };
        match event {
            TcpEvent::Closed { is_refused } if is_sending => {
                if is_refused && !is_inbound {
                    report_event(ServerEvent::Refused);
                }
                (link.key, link.due_at) = (None, now + REDIAL_INTERVAL);
            }
            TcpEvent::Opened(_) if is_sending => report_event(ServerEvent::Opened),
            TcpEvent::Message(message) if !message.is_empty() => {
                report_event(ServerEvent::Message {
                    key: link.remote_identity,
                    bytes: &message,
                })
            }
            TcpEvent::Message(keepalive) if is_inbound => tcp.send_message(key, keepalive),
            _ => {}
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
                _ if !link.is_dialed => {}
                Some(key) => tcp.send_message(key, Bytes::new()),
                None => {
                    (link.key, link.heard_at) = (
                        Some(tcp.open_connection(now, link.remote, self.identity)),
                        now + (DIAL_TIMEOUT - LINK_TIMEOUT),
                    )
                }
            }
        }
    }
}
