//! Runs one load viewer on its sockets.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use proofcast_node::tls::TlsClient;
use proofcast_node::{Clock, read_frame, write_frame};
use proofcast_proto::wire::{
    Join, MAX_DATAGRAM_SIZE, MAX_SPLITTER_MESSAGE_SIZE, Refusal, SplitterMessage, ViewerMessage,
    decode_message, encode_message,
};
use proofcast_proto::{StreamId, Time};
use socket2::SockRef;
use tokio::io::AsyncRead;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::measurements::Measurements;
use super::member::LoadMember;
use super::network::BoundNetwork;

/// These two equal the production viewer's.
const JOIN_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(300);

pub struct LoadViewer {
    options: ViewerOptions,
    socket: UdpSocket,
    member: Option<LoadMember>,
    /// Set until the splitter has accepted the viewer's first address proof.
    join_started_at: Option<Time>,
}

pub struct ViewerOptions {
    pub clock: Clock,
    pub stream: StreamId,
    pub splitters: Vec<SocketAddr>,
    pub source_ip: IpAddr,
    pub tls: TlsClient,
    pub join: Join,
    pub team_index: usize,
    pub measurements: Arc<Measurements>,
}

impl LoadViewer {
    pub fn new(options: ViewerOptions) -> io::Result<Self> {
        let socket = std::net::UdpSocket::bind((options.source_ip, 0))?;
        socket.set_nonblocking(true)?;
        let socket = UdpSocket::from_std(socket)?;
        options.measurements.record_join_attempt();
        Ok(Self {
            socket,
            member: None,
            join_started_at: Some(options.clock.now()),
            options,
        })
    }

    /// Watches until a permanent refusal, and returns that.
    pub async fn run(&mut self) -> Refusal {
        loop {
            // Boxed, so that a member's task does not keep room for a handshake.
            let mut refusal = Box::pin(self.join_group()).await.err();
            if refusal.is_none() {
                refusal = self.exchange_datagrams(None).await;
            }
            if let Some(refusal) = refusal {
                self.options.measurements.record_refusal(refusal);
                if refusal.is_permanent() {
                    return refusal;
                }
                sleep(MIN_RETRY_DELAY.mul_f64(rand::random_range(0.5..1.0))).await;
            }
        }
    }

    pub fn leave(&mut self) {
        self.member.iter_mut().for_each(LoadMember::leave);
        self.send_datagrams();
    }

    /// Tries each splitter in turn.
    async fn join_group(&mut self) -> Result<(), Refusal> {
        for address in self.options.splitters.clone() {
            match timeout(JOIN_TIMEOUT, self.join_splitter(address))
                .await
                .map(|result| result.map_err(anyhow::Error::downcast))
            {
                Ok(Ok(())) => return Ok(()),
                Ok(Err(Ok(refusal))) if refusal != Refusal::NotActive => return Err(refusal),
                _ => {}
            }
        }
        Err(Refusal::NotActive)
    }

    async fn join_splitter(&mut self, address: SocketAddr) -> anyhow::Result<()> {
        let ViewerOptions {
            clock,
            stream,
            source_ip,
            team_index,
            ..
        } = self.options;
        let (mut connection, _) = (self.options.tls)
            .connect(&BoundNetwork { source_ip }, address)
            .await?;
        let resume = (self.member.as_ref()).map(|member| Box::new(member.create_resume()));
        let join = ViewerMessage::Join(Join {
            resume,
            ..self.options.join.clone()
        });
        write_frame(&mut connection, &encode_message(&join)).await?;
        let measurements = self.options.measurements.clone();
        let welcome = loop {
            match read_message(&mut connection).await? {
                SplitterMessage::Welcome(welcome) => break welcome,
                SplitterMessage::Refusal(refusal) => return Err(refusal.into()),
                SplitterMessage::Redirect(_) => return Err(Refusal::NotActive.into()),
                _ => {}
            }
        };
        if let Some(member) = &self.member {
            measurements.record_reconnection(member.session() == welcome.session);
        }
        self.member
            .take_if(|member| member.session() != welcome.session);
        (self.member.get_or_insert_with(|| {
            LoadMember::new(clock.now(), stream, &welcome, team_index, measurements)
        }))
        .handle_welcome(clock.now(), address, &welcome);
        let (sender, messages) = mpsc::unbounded_channel();
        let read_messages = async {
            while let Ok(message) = read_message(&mut connection).await {
                let _ = sender.send((address, message));
            }
        };
        tokio::select! {
            () = read_messages => {}
            _ = self.exchange_datagrams(Some(messages)) => {}
        }
        (self
            .member
            .as_ref()
            .filter(|member| member.is_path_complete()))
        .context("the address is not proven")?;
        if let Some(started_at) = self.join_started_at.take() {
            self.options
                .measurements
                .record_join(clock.now() - started_at);
        }
        Ok(())
    }

    /// Runs until the session is lost or, while a connection's `messages` arrive, until the path is complete.
    async fn exchange_datagrams(
        &mut self,
        mut messages: Option<mpsc::UnboundedReceiver<(SocketAddr, SplitterMessage)>>,
    ) -> Option<Refusal> {
        let clock = self.options.clock;
        loop {
            self.send_datagrams();
            let member = self.member.as_mut()?;
            if let Some(refusal) = member.poll_loss(clock.now()) {
                return refusal;
            }
            if messages.is_some() && member.is_path_complete() {
                return None;
            }
            tokio::select! {
                biased;
                Some((source, message)) = async { messages.as_mut()?.recv().await } => match message {
                    SplitterMessage::OpenStream { id, needs_roster_state } => member.open_stream(clock.now(), id, needs_roster_state),
                    SplitterMessage::Tunnel(bytes) => member.handle_datagram(clock.now(), source, &bytes),
                    _ => {}
                },
                _ = self.socket.readable() => {
                    let mut buffer = [0; MAX_DATAGRAM_SIZE + 1];
                    while let Ok((length, source)) = self.socket.try_recv_from(&mut buffer) {
                        member.handle_datagram(clock.now(), source, &buffer[..length]);
                    }
                }
                () = sleep(member.poll_timeout() - clock.now()) => {}
            }
        }
    }

    fn send_datagrams(&mut self) {
        let (now, mut datagram) = (self.options.clock.now(), Vec::new());
        while let Some(address) =
            (self.member.as_mut()).and_then(|member| member.poll_transmit(now, &mut datagram))
        {
            // `try_send_to` would refuse until the runtime has polled the new socket.
            let _ = SockRef::from(&self.socket).send_to(&datagram, &address.into());
        }
    }
}

impl Drop for LoadViewer {
    fn drop(&mut self) {
        (self.options.measurements).record_departure(self.join_started_at.is_none());
    }
}

async fn read_message(
    connection: &mut (impl AsyncRead + Unpin),
) -> anyhow::Result<SplitterMessage> {
    Ok(decode_message(
        &read_frame(connection, MAX_SPLITTER_MESSAGE_SIZE).await?,
    )?)
}
