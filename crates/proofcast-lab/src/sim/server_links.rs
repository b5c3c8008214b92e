//! A splitter process's links to the other nodes, with the production
//! driver's redial, keepalive and timeout.

use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::{PublicKey, Time};
use proofcast_server::Splitter;
use proofcast_splitter::{Lane, ServerEvent};

use super::heap::Metered;
use super::tcp::{ConnectionKey, TcpEvent, TcpStack};
use crate::plan::{Node, Plan};

const REDIAL_INTERVAL: Duration = Duration::from_millis(100);
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(200);
const LINK_TIMEOUT: Duration = Duration::from_secs(1);
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct ServerLinks {
    links: Vec<Link>,
}

struct Link {
    remote: Node,
    remote_identity: PublicKey,
    node_index: usize,
    lane: Lane,
    /// Otherwise only the remote node dials, and this process sends on that connection.
    is_dialed: bool,
    outbound_key: Option<ConnectionKey>,
    inbound_key: Option<ConnectionKey>,
    /// On the outbound connection. Until that opens, it is the time of the dial.
    heard_at: Time,
    timeout: Duration,
    /// The time of the next keepalives, or without an outbound connection, the next dial.
    due_at: Time,
}

impl ServerLinks {
    pub fn new(plan: &Plan, host_index: usize) -> Self {
        let table = plan.create_splitter_config(host_index).create_node_table();
        let hosts = plan.list_node_hosts(host_index).into_iter().enumerate();
        let others = hosts.filter(|(_, index)| *index != host_index);
        let lanes = others.flat_map(|host| Lane::ALL.map(|lane| (host, lane)));
        let links = lanes.map(|((node_index, index), lane)| Link {
            lane,
            remote: Node::Host(index),
            remote_identity: plan.create_splitter_config(index).key.public_key(),
            node_index,
            is_dialed: table.is_dialed(node_index),
            outbound_key: None,
            inbound_key: None,
            timeout: DIAL_TIMEOUT,
            heard_at: Time::MIN,
            due_at: Time::MIN,
        });
        Self {
            links: links.collect(),
        }
    }

    /// Drops `message` while the link is down.
    pub fn send_message(&self, node_index: usize, message: Bytes, tcp: &mut TcpStack) {
        if let Some(key) = self
            .links
            .iter()
            .find(|link| {
                link.node_index == node_index && link.lane == Lane::from_envelope(&message)
            })
            .and_then(Link::get_sending_key)
        {
            tcp.send_message(key, message);
        }
    }

    /// Handles an event of a connection between two hosts. An empty message is a keepalive.
    pub fn handle_event(
        &mut self,
        now: Time,
        local_now: Time,
        (key, event): (ConnectionKey, TcpEvent),
        splitter: &mut Metered<Splitter>,
    ) {
        if let TcpEvent::Opened(Some(hello)) = event
            && let Some(link) = (self.links.iter_mut())
                .find(|link| link.remote == key.client && encode_hello(link.lane) == hello)
        {
            link.inbound_key = Some(key);
        }
        // A connection that was replaced still delivers.
        let position = (self.links.iter())
            .position(|link| [link.outbound_key, link.inbound_key].contains(&Some(key)))
            .or_else(|| self.links.iter().position(|link| link.remote == key.client));
        let Some(link) = position.map(|position| &mut self.links[position]) else {
            return;
        };
        let is_reported = link.lane == Lane::Control && link.get_sending_key() == Some(key);
        if link.outbound_key == Some(key) {
            match event {
                TcpEvent::Opened(_) => link.timeout = LINK_TIMEOUT.max((now - link.heard_at) * 2),
                TcpEvent::Closed { .. } => {
                    (link.outbound_key, link.due_at) = (None, now + REDIAL_INTERVAL)
                }
                _ => {}
            }
            link.heard_at = now;
        }
        let event = match &event {
            TcpEvent::Closed { is_refused: true } if is_reported && link.is_dialed => {
                ServerEvent::Refused
            }
            TcpEvent::Opened(_) if is_reported => ServerEvent::Opened,
            TcpEvent::Message(bytes) if !bytes.is_empty() => ServerEvent::Message {
                key: link.remote_identity,
                bytes,
            },
            _ => return,
        };
        splitter.call(|splitter| splitter.handle_server(local_now, link.node_index, event));
    }

    /// The splitter's own 10 ms tick calls this often enough.
    pub fn handle_timeout(&mut self, now: Time, tcp: &mut TcpStack) {
        for link in self.links.iter_mut().filter(|link| now >= link.due_at) {
            link.due_at = now + KEEPALIVE_INTERVAL;
            if let Some(key) = (link.outbound_key).take_if(|_| now - link.heard_at >= link.timeout)
            {
                tcp.close_connection(now, key);
            }
            for key in link.outbound_key.into_iter().chain(link.inbound_key) {
                tcp.send_message(key, Bytes::new());
            }
            if link.is_dialed && link.outbound_key.is_none() {
                let key = tcp.open_connection(now, link.remote, encode_hello(link.lane));
                (link.outbound_key, link.heard_at, link.timeout) = (Some(key), now, DIAL_TIMEOUT);
            }
        }
    }
}

impl Link {
    fn get_sending_key(&self) -> Option<ConnectionKey> {
        match self.is_dialed {
            true => self.outbound_key,
            false => self.inbound_key,
        }
    }
}

/// The plan has each host's key, so a dial's identity stands in for the first frame.
fn encode_hello(lane: Lane) -> PublicKey {
    PublicKey([lane as u8; 32])
}
