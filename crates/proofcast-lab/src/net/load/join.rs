//! A load viewer's join, with the production viewer's timeouts and backoff.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use bytes::Bytes;
use proofcast_node::tls::TlsClient;
use proofcast_node::{read_frame, write_frame};
use proofcast_proto::wire::{MAX_SPLITTER_MESSAGE_SIZE, Refusal, SplitterMessage, decode_message};
use tokio::sync::mpsc::UnboundedSender;
use tokio::time::{sleep, timeout};

use super::network::BoundNetwork;
use super::viewer::Input;

/// For the handshake, the join and the proof of the address.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(8);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(300);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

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
        loop {
            for address in &self.splitters {
                let result = timeout(ATTEMPT_TIMEOUT, self.join_splitter(*address)).await;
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
