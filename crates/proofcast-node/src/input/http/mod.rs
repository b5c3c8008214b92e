//! MPEG-TS in the bodies of HTTP responses.
//!
//! Each request has a thread that reads its response. A [`Downloader`] joins the responses into one
//! feed, ahead of the thread that paces it. It therefore sees the end of a response at once, and
//! reconnects while the origin still has the packets that follow.

mod client;
mod read_ahead;
mod recording;
mod transfer;

use std::collections::BTreeMap;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::{Duration, Instant};

use bytes::Bytes;
use proofcast_media::{FeedHistory, FormatError, Framer, OverlapFilter};
use url::Url;

use self::client::{HttpError, select_proxy};
use self::read_ahead::ReadAheadQueue;
use self::recording::{Recording, ResponseStart};
use self::transfer::{Transfer, TransferEvent};
use super::sink::{POLL_INTERVAL, PacketSink, RECONNECT_DELAY};
use super::{InputError, Source};

/// The silence of the response in use after which another request is sent. The silent one stays
/// open, because an origin that sends a segment at a time will continue it.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

/// The same for a request that has delivered nothing new, whose origin may be filling its buffer.
const FIRST_PACKET_TIMEOUT: Duration = Duration::from_secs(15);

/// An origin sends its buffer faster than this. A longer repeat is a replay, and is passed on.
const OVERLAP_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) fn open_source(url: Url) -> Result<Source, InputError> {
    if let Err(HttpError::InvalidProxy(name)) = select_proxy(&url, |name| std::env::var(name).ok())
    {
        return Err(InputError::InvalidProxy(name));
    }
    Ok(Box::new(move |sink| {
        let queue = ReadAheadQueue::start(sink.clone()).map_err(InputError::Io)?;
        Downloader::new(url, sink, queue).run()
    }))
}

pub(super) fn describe_invalid_proxy(variable_name: &str) -> String {
    format!(
        "the environment variable {variable_name} is not an http:// or https:// proxy URL \
         (SOCKS is not supported); change it, or list the origin in NO_PROXY"
    )
}

/// Keeps a request open, and passes each packet on once. Of several open requests, the first that
/// delivers a new packet cancels the others.
struct Downloader<'a> {
    url: Url,
    sink: &'a mut PacketSink,
    queue: ReadAheadQueue,
    event_sender: SyncSender<(u64, TransferEvent)>,
    event_receiver: Receiver<(u64, TransferEvent)>,
    /// Indexed in the order in which they were sent.
    requests: BTreeMap<u64, Request>,
    request_count: u64,
    earliest_request_time: Instant,
    history: FeedHistory,
    /// The state of the request in use when it ended, if it was reading a recording.
    interrupted_recording: Option<(Recording, Framer)>,
    has_forwarded_packets: bool,
    is_recording_complete: bool,
}

struct Request {
    _transfer: Transfer,
    /// Until the response starts, this and `framer` are those of the recording to continue.
    recording: Option<Recording>,
    framer: Framer,
    filter: OverlapFilter,
    first_packet_time: Option<Instant>,
    last_activity_time: Instant,
    has_new_packets: bool,
}

impl<'a> Downloader<'a> {
    fn new(url: Url, sink: &'a mut PacketSink, queue: ReadAheadQueue) -> Self {
        let (event_sender, event_receiver) = mpsc::sync_channel(1);
        Self {
            url,
            sink,
            queue,
            event_sender,
            event_receiver,
            requests: BTreeMap::new(),
            request_count: 0,
            earliest_request_time: Instant::now(),
            history: FeedHistory::default(),
            interrupted_recording: None,
            has_forwarded_packets: false,
            is_recording_complete: false,
        }
    }

    fn run(mut self) -> Result<(), InputError> {
        while !self.is_recording_complete && !self.sink.is_closed() {
            if self.is_request_due() {
                self.send_request()?;
            }
            match self.event_receiver.recv_timeout(POLL_INTERVAL) {
                Ok((index, TransferEvent::Start(start))) => self.handle_start(index, start),
                Ok((index, TransferEvent::Data(data))) => self.handle_data(index, &data)?,
                Ok((index, TransferEvent::End(result))) => self.handle_end(index, result)?,
                Err(_timeout) => self.flush_framers(),
            }
        }
        Ok(())
    }

    /// A silence that the queue bridges is no reason for a second connection.
    fn is_request_due(&self) -> bool {
        let is_stalled = self.queue.is_underrun() && self.requests.values().all(Request::is_silent);
        (self.requests.is_empty() || is_stalled) && Instant::now() >= self.earliest_request_time
    }

    fn send_request(&mut self) -> Result<(), InputError> {
        if !self.requests.is_empty() {
            self.sink
                .log_warning("the origin is silent; sending another request");
        }
        if self.requests.len() == 1
            && let Some((index, mut request)) = self.requests.pop_first()
        {
            let packets = request.filter.flush();
            self.forward_packets(&mut request, packets);
            self.requests.insert(index, request);
        }
        let (index, sender) = (self.request_count, self.event_sender.clone());
        let send_event = move |event| sender.send((index, event)).is_ok();
        let in_use = self
            .requests
            .values()
            .find(|request| request.has_new_packets);
        let (recording, framer) = match in_use {
            Some(request) => request.copy_recording_state().unzip(),
            None => self.interrupted_recording.clone().unzip(),
        };
        let request = Request {
            _transfer: Transfer::start(self.url.clone(), recording.clone(), send_event)
                .map_err(InputError::Io)?,
            recording,
            framer: framer.unwrap_or_default(),
            filter: OverlapFilter::new(self.history.clone()),
            first_packet_time: None,
            last_activity_time: Instant::now(),
            has_new_packets: false,
        };
        self.requests.insert(index, request);
        self.request_count += 1;
        self.earliest_request_time = Instant::now() + RECONNECT_DELAY;
        Ok(())
    }

    fn handle_start(&mut self, index: u64, start: ResponseStart) {
        let Some(request) = self.requests.get_mut(&index) else {
            return;
        };
        match start {
            ResponseStart::Continuation => {
                request.filter = OverlapFilter::new(FeedHistory::default())
            }
            ResponseStart::NewResource(recording) => {
                request.framer = Framer::with_lookahead();
                if std::mem::replace(&mut request.recording, recording.map(|boxed| *boxed))
                    .is_some()
                {
                    (self.sink).log_warning("the response does not continue the interrupted one");
                }
            }
        }
    }

    /// Passes on the last packet before a pause, which no header follows.
    fn flush_framers(&mut self) {
        for index in Vec::from_iter(self.requests.keys().copied()) {
            if let Some(mut request) = self.requests.remove(&index) {
                self.flush_framer(&mut request);
                self.requests.insert(index, request);
            }
        }
    }

    fn flush_framer(&mut self, request: &mut Request) {
        let packets = request.framer.flush();
        let packets = request.remove_overlap(packets);
        self.forward_packets(request, packets);
    }

    /// Foreign data is an error only before the input's first packet.
    fn handle_data(&mut self, index: u64, data: &[u8]) -> Result<(), InputError> {
        let Some(mut request) = self.requests.remove(&index) else {
            return Ok(());
        };
        if let Some(recording) = &mut request.recording {
            recording.record_data(data);
        }
        let packets = match request.framer.push(data) {
            Err(error) if !self.has_forwarded_packets => return Err(error.into()),
            result => result
                .inspect_err(|error| self.sink.log_warning(error))
                .unwrap_or_default(),
        };
        let discarded_byte_count = request.framer.take_discarded_byte_count();
        if request.has_new_packets {
            self.sink.log_damage(discarded_byte_count);
        }
        let packets = request.remove_overlap(packets);
        self.forward_packets(&mut request, packets);
        request.last_activity_time = Instant::now();
        self.requests.insert(index, request);
        Ok(())
    }

    /// A complete response with a `Content-Length` is a recording, and ends the input.
    fn handle_end(&mut self, index: u64, result: Result<(), HttpError>) -> Result<(), InputError> {
        let Some(mut request) = self.requests.remove(&index) else {
            return Ok(());
        };
        self.flush_framer(&mut request);
        let packets = request.filter.flush();
        self.forward_packets(&mut request, packets);
        if request.has_new_packets {
            self.interrupted_recording = request.copy_recording_state();
        }
        let cause = match (result, request.framer.finish()) {
            (Err(error), _) => error.to_string(),
            // An error page also has a length, but no packets.
            (Ok(()), Ok(())) if request.recording.is_some() => {
                self.is_recording_complete = true;
                return Ok(());
            }
            (Ok(_), Err(error)) if error != FormatError::Empty && !self.has_forwarded_packets => {
                return Err(error.into());
            }
            (Ok(_), Ok(())) if !request.has_new_packets => {
                "the response only repeated earlier packets".into()
            }
            (Ok(_), _) => "the server ended the response".into(),
        };
        self.sink.log_warning(format_args!("{cause}; reconnecting"));
        Ok(())
    }

    /// `request` is not in `self.requests`. Blocks while the read-ahead queue is full.
    fn forward_packets(&mut self, request: &mut Request, packets: Bytes) {
        if packets.is_empty() {
            return;
        }
        if !std::mem::replace(&mut request.has_new_packets, true) {
            self.sink.log_connection();
        }
        // Their filters do not know these packets.
        self.requests.clear();
        self.has_forwarded_packets = true;
        self.history.record_packets(&packets);
        self.queue.push(packets);
    }
}

impl Request {
    fn copy_recording_state(&self) -> Option<(Recording, Framer)> {
        Some((self.recording.clone()?, self.framer.clone()))
    }

    fn is_silent(&self) -> bool {
        let timeout = if self.has_new_packets {
            IDLE_TIMEOUT
        } else {
            FIRST_PACKET_TIMEOUT
        };
        self.last_activity_time.elapsed() >= timeout
    }

    fn remove_overlap(&mut self, packets: Bytes) -> Bytes {
        if packets.is_empty() {
            return packets;
        }
        let elapsed = (self.first_packet_time.get_or_insert_with(Instant::now)).elapsed();
        let new_packets = self.filter.push(packets);
        if new_packets.is_empty()
            && (elapsed >= OVERLAP_TIMEOUT || self.filter.detect_live_output(elapsed))
        {
            return self.filter.release_held_packets();
        }
        new_packets
    }
}
