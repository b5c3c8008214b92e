//! The task of one load viewer.

use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;

use proofcast_node::Clock;
use proofcast_node::tls::TlsClient;
use proofcast_proto::wire::{GroupKey, Join, JoinProbe, ProbeReply, Refusal, SplitterMessage};
use proofcast_proto::{SecretKey, StreamId, Time};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::sync::watch;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep_until};

use super::join::{JoinTask, Prober};
use super::measurements::Measurements;
use super::member::LoadMember;
use super::socket::ViewerSocket;

pub struct LoadViewer {
    options: ViewerOptions,
    inbox: UnboundedReceiver<Input>,
    inbox_sender: UnboundedSender<Input>,
    member: Option<LoadMember>,
    join_task: Option<AbortHandle>,
    probe_replies: watch::Sender<Option<ProbeReply>>,
    /// Set until the splitter has accepted the viewer's first address proof.
    join_started_at: Option<Time>,
}

pub struct ViewerOptions {
    pub clock: Clock,
    pub stream: StreamId,
    pub splitters: Vec<SocketAddr>,
    pub source_ip: IpAddr,
    pub socket: Arc<ViewerSocket>,
    pub identity: Box<SecretKey>,
    pub join: Box<Join>,
    pub team_index: usize,
    pub measurements: Arc<Measurements>,
}

/// What has arrived from the splitter at an address.
pub enum Input {
    Datagram(SocketAddr, Box<[u8]>),
    Message(SocketAddr, Box<SplitterMessage>),
}

impl LoadViewer {
    pub fn new(options: ViewerOptions) -> Self {
        let (inbox_sender, inbox) = mpsc::unbounded_channel();
        (options.socket).register_inbox(options.source_ip, inbox_sender.clone());
        options.measurements.record_join_attempt();
        Self {
            inbox,
            inbox_sender,
            member: None,
            join_task: None,
            probe_replies: watch::Sender::new(None),
            join_started_at: Some(options.clock.now()),
            options,
        }
    }

    /// Watches until a permanent refusal, and returns that.
    pub async fn run(&mut self) -> Refusal {
        let (mut timer, mut timer_at) = (pin!(sleep_until(Instant::now())), Time::MAX);
        loop {
            let now = self.options.clock.now();
            self.send_datagrams(now);
            self.update_join(now);
            let deadline = self
                .member
                .as_ref()
                .map_or(Time::MAX, LoadMember::poll_timeout);
            if std::mem::replace(&mut timer_at, deadline) != deadline && deadline != Time::MAX {
                timer.as_mut().reset(Instant::now() + (deadline - now));
            }
            let input = tokio::select! {
                biased;
                input = self.inbox.recv() => input,
                () = &mut timer, if deadline != Time::MAX => {
                    timer_at = Time::MAX;
                    None
                }
            };
            if let Some(refusal) = input.and_then(|input| self.handle_input(input)) {
                self.options.measurements.record_refusal(refusal);
                // Identities are unique, so only its own earlier attempt can be replaced.
                if refusal.is_permanent() && refusal != Refusal::Replaced {
                    return refusal;
                }
            }
        }
    }

    pub fn leave(&mut self) {
        self.member.iter_mut().for_each(LoadMember::leave);
        self.send_datagrams(self.options.clock.now());
    }

    fn handle_input(&mut self, input: Input) -> Option<Refusal> {
        let ViewerOptions {
            clock,
            stream,
            team_index,
            ref measurements,
            ..
        } = self.options;
        let (source, message) = match input {
            Input::Datagram(source, bytes) => {
                if let Some(JoinProbe::Reply(reply)) = JoinProbe::parse(&bytes) {
                    self.probe_replies.send_replace(Some(reply));
                    return None;
                }
                return (self.member.as_mut()?).handle_datagram(clock.now(), source, &bytes);
            }
            Input::Message(source, message) => (source, *message),
        };
        match message {
            SplitterMessage::Welcome(welcome) => {
                if let Some(member) = &self.member {
                    measurements.record_reconnection(member.session() == welcome.session);
                }
                (self.member).take_if(|member| member.session() != welcome.session);
                let create_member = || {
                    LoadMember::new(
                        clock.now(),
                        stream,
                        &welcome,
                        team_index,
                        measurements.clone(),
                    )
                };
                (self.member.get_or_insert_with(create_member)).handle_welcome(
                    clock.now(),
                    source,
                    &welcome,
                );
            }
            SplitterMessage::OpenStream {
                id,
                needs_roster_state,
            } => (self.member.as_mut()?).open_stream(clock.now(), id, needs_roster_state),
            SplitterMessage::Tunnel(bytes) => {
                return (self.member.as_mut()?).handle_datagram(clock.now(), source, &bytes);
            }
            SplitterMessage::Refusal(refusal) => return Some(refusal),
            _ => {}
        }
        None
    }

    /// Keeps a join running exactly while the viewer has no working path.
    fn update_join(&mut self, now: Time) {
        let options = &self.options;
        if (self.member.as_ref()).is_some_and(|member| member.has_path(now)) {
            self.join_task.take().inspect(AbortHandle::abort);
            if let Some(started_at) = self.join_started_at.take() {
                options.measurements.record_join(now - started_at);
            }
        } else if self.join_task.is_none() {
            let resume = (self.member.as_ref()).map(|member| Box::new(member.create_resume()));
            let task = JoinTask {
                tls: TlsClient::for_viewer(options.stream, &options.identity)
                    .with_session(self.member.as_ref().map(LoadMember::session)),
                source_ip: options.source_ip,
                splitters: options.splitters.clone(),
                prober: resume.is_none().then(|| Prober {
                    socket: options.socket.clone(),
                    group_key: GroupKey::from_peer_id(options.identity.public_key()),
                    replies: self.probe_replies.subscribe(),
                }),
                join: Join {
                    resume,
                    ..(*options.join).clone()
                },
                inbox: self.inbox_sender.clone(),
            };
            self.join_task = Some(tokio::spawn(task.run()).abort_handle());
        }
    }

    fn send_datagrams(&mut self, now: Time) {
        let mut datagram = Vec::new();
        while let Some(address) =
            (self.member.as_mut()).and_then(|member| member.poll_transmit(now, &mut datagram))
        {
            (self.options.socket).send_datagram(self.options.source_ip, address, &datagram);
        }
    }
}

impl Drop for LoadViewer {
    fn drop(&mut self) {
        self.join_task.take().inspect(AbortHandle::abort);
        (self.options.measurements).record_departure(self.join_started_at.is_none());
    }
}
