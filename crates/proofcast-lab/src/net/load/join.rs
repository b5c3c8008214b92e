//! A load viewer's join, with the production viewer's timeouts and backoff.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use bytes::Bytes;
use proofcast_node::tls::{HandshakeRefusal, TlsClient};
use proofcast_node::{read_frame, write_frame};
use proofcast_proto::wire::{MAX_SPLITTER_MESSAGE_SIZE, Refusal, SplitterMessage, decode_message};
use proofcast_proto::{Backoff, Time};
use tokio::sync::mpsc::UnboundedSender;
use tokio::time::{sleep, timeout};

use super::network::BoundNetwork;
use super::viewer::Input;

/// For the handshake, the join and the proof of the address.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(8);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(300);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
const REFUSAL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));

pub struct JoinTask {
    pub tls: TlsClient,
    pub source_ip: IpAddr,
    pub splitters: Vec<SocketAddr>,
    /// The encoded join.
    pub message: Bytes,
    pub inbox: UnboundedSender<Input>,
}

impl JoinTask {
    /// Tries the splitters in rounds, and passes on what they send. The viewer aborts it once it has a path.
    pub async fn run(self) {
        let mut retry_delay = MIN_RETRY_DELAY;
        let mut backoff = REFUSAL_BACKOFF;
        loop {
            for address in &self.splitters {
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

    async fn join_splitter(&self, address: SocketAddr) -> anyhow::Result<Refusal> {
        let network = BoundNetwork {
            source_ip: self.source_ip,
        };
        let (mut connection, _) = self.tls.connect(&network, address).await?;
        write_frame(&mut connection, &self.message).await?;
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
