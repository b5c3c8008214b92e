//! A load viewer's join, with the production viewer's timeouts and backoff.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use proofcast_node::tls::{HandshakeRefusal, TlsClient};
use proofcast_node::{read_frame, write_frame};
use proofcast_proto::wire::{
    GroupKey, Join, JoinProbe, MAX_SPLITTER_MESSAGE_SIZE, ProbeReply, ProbeRequest, ProbeVerdict,
    ProbedPath, Refusal, SplitterMessage, ViewerMessage, decode_message, encode_message,
};
use proofcast_proto::{Backoff, Time};
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::network::BoundNetwork;
use super::socket::ViewerSocket;
use super::viewer::Input;

/// For the handshake, the join and the proof of the address.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(8);
const PROBE_TIMEOUT: Duration = Duration::from_millis(150);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(300);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
const REFUSAL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));

pub struct JoinTask {
    pub tls: TlsClient,
    pub source_ip: IpAddr,
    pub splitters: Vec<SocketAddr>,
    pub join: Join,
    /// `None` for a member.
    pub prober: Option<Prober>,
    pub inbox: UnboundedSender<Input>,
}

pub struct Prober {
    pub socket: Arc<ViewerSocket>,
    pub group_key: GroupKey,
    pub replies: watch::Receiver<Option<ProbeReply>>,
}

impl JoinTask {
    /// Tries the splitters in rounds, and passes on what they send. The viewer aborts it once it has a path.
    pub async fn run(mut self) {
        let mut retry_delay = MIN_RETRY_DELAY;
        let mut backoff = REFUSAL_BACKOFF;
        loop {
            for address in &self.splitters.clone() {
                let result = loop {
                    let result = timeout(ATTEMPT_TIMEOUT, self.join_splitter(*address)).await;
                    let error = result
                        .as_ref()
                        .ok()
                        .and_then(|result| result.as_ref().err());
                    let Some(refusal) =
                        error.and_then(|error| HandshakeRefusal::from_error(error.downcast_ref()?))
                    else {
                        break result;
                    };
                    let message = Box::new(Refusal::Overloaded.into());
                    let _ = self.inbox.send(Input::Message(*address, message));
                    let delay =
                        backoff.record_refusal(Time::ZERO, refusal.retry_after, &mut rand::rng());
                    sleep(delay).await;
                };
                if matches!(result, Ok(Ok(refusal)) if refusal != Refusal::NotActive) {
                    break;
                }
            }
            sleep(retry_delay.mul_f64(rand::random_range(0.5..1.0))).await;
            retry_delay = retry_delay.mul_f64(1.3).min(MAX_RETRY_DELAY);
        }
    }

    /// Returns `None` for a member, and if the splitter does not reply in time.
    async fn probe_splitter(&mut self, address: SocketAddr) -> Option<ProbeReply> {
        let (prober, nonce) = (self.prober.as_mut()?, rand::random());
        let group_key = Some(prober.group_key);
        let probe = JoinProbe::Request(ProbeRequest { nonce, group_key }).encode();
        (prober.socket).send_datagram(self.source_ip, address, &probe);
        let is_answer =
            |reply: &Option<ProbeReply>| reply.as_ref().is_some_and(|reply| reply.nonce == nonce);
        let reply = timeout(PROBE_TIMEOUT, prober.replies.wait_for(is_answer)).await;
        reply.ok()?.ok()?.clone()
    }

    async fn join_splitter(&mut self, address: SocketAddr) -> anyhow::Result<Refusal> {
        let reply = self.probe_splitter(address).await;
        match reply.as_ref().map(|reply| &reply.verdict) {
            Some(&ProbeVerdict::Retry { after_ms }) => {
                let retry_after = Duration::from_millis(after_ms.into());
                return Err(std::io::Error::other(HandshakeRefusal { retry_after }).into());
            }
            Some(ProbeVerdict::Redirect(_)) => return Ok(Refusal::NotActive),
            Some(ProbeVerdict::Connect) | None => {}
        }
        self.join.probed_path = reply.map(|reply| {
            Box::new(ProbedPath {
                proof: reply.proof,
                has_symmetric_nat: false,
            })
        });
        let network = BoundNetwork {
            source_ip: self.source_ip,
        };
        let (mut connection, _) = self.tls.connect(&network, address).await?;
        let message = encode_message(&ViewerMessage::Join(self.join.clone()));
        write_frame(&mut connection, &message).await?;
        loop {
            let message =
                decode_message(&read_frame(&mut connection, MAX_SPLITTER_MESSAGE_SIZE).await?)?;
            let refusal = match message {
                SplitterMessage::Refusal(refusal) => Some(refusal),
                _ => None,
            };
            let _ = self.inbox.send(Input::Message(address, Box::new(message)));
            if let Some(refusal) = refusal {
                return Ok(refusal);
            }
        }
    }
}
