//! Finds the points of a stream at which a player can start.

use litemap::LiteMap;
use std::collections::VecDeque;
use std::time::Duration;
use web_time::Instant;

use crate::packet::{Packet, split_packets};
use crate::pes::PesHeader;
use crate::start_policy::{FeedFault, StartKind, StartPolicy};
use crate::startup_header::StartupHeader;
use crate::tables::{Location, ProgramTables};
use crate::video::{FrameType, ParameterSets, VideoTrack};

/// The spacing of start points where keyframes define none.
const FALLBACK_INTERVAL: Duration = Duration::from_secs(1);

/// Exceeds the longest time for which [`StartPolicy`] is undecided without losses, which is 3.5 s.
const MAX_CANDIDATE_AGE: Duration = Duration::from_secs(4);

/// [`MAX_CANDIDATE_AGE`] of video that consists of keyframes at 60 frames/s.
const MAX_CANDIDATE_COUNT: usize = 256;

/// More video streams than a satellite multiplex carries.
const MAX_TRACK_COUNT: usize = 64;

/// Collects candidates of every kind, and reports those of the kind that [`StartPolicy`] selects.
///
/// A start point can therefore be reported some time after its packets, as when the first PMT
/// follows the first keyframe.
#[derive(Debug, Default)]
pub(crate) struct StartPointDetector {
    /// The position of the next packet, in packets.
    position: u64,
    policy: StartPolicy,
    tables: ProgramTables,
    /// The tables of a [`StartupHeader`], which apply if the stream does not repeat its own.
    startup_table_packets: Vec<u8>,
    /// The position of the first media packet for which the tables were known.
    first_described_position: Option<u64>,
    tracks: LiteMap<u16, VideoTrack>,
    parameter_sets: ParameterSets,
    candidates: VecDeque<Candidate>,
    last_packet_candidate_time: Option<Duration>,
    next_fallback_time: Duration,
    /// The kind to report, as of the latest packet.
    selected_kind: Option<StartKind>,
    is_parameter_set_missing: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct StartPoint {
    /// The position at which the output begins.
    pub(crate) position: u64,
    /// The position of the first packet that is not a table.
    pub(crate) media_position: u64,
    /// The tables and parameter sets to send first. Empty if the stream has them at `position`.
    pub(crate) prefix_packets: Vec<u8>,
}

#[derive(Debug)]
struct Candidate {
    kind: StartKind,
    location: Location,
    stream_time: Duration,
    /// `None` if the frame needs parameter sets that are unknown.
    parameter_set_packets: Option<Vec<u8>>,
}

impl StartPointDetector {
    /// After each call, call [`Self::poll_start_point`] until it returns `None`.
    pub(crate) fn handle_packet(&mut self, packet: Packet<'_>, now: Instant) {
        let position = self.position;
        self.position += 1;
        self.selected_kind = None;
        self.policy.handle_packet(packet, now);
        if self.tables.handle_packet(packet) {
            return self.apply_tables();
        }
        let location = self.tables.end_run(position);
        if !self.policy.is_probing() && !self.startup_table_packets.is_empty() {
            self.apply_startup_tables();
        }
        if self.first_described_position.is_none() && self.tables.is_complete() {
            self.first_described_position = Some(position);
            self.candidates
                .retain(|candidate| candidate.kind != StartKind::Packet);
            self.last_packet_candidate_time = None;
        }
        self.collect_packet_candidate(location);
        self.collect_frame_candidate(packet, location);
        self.selected_kind = self.policy.select_kind(&self.tables);
    }

    pub(crate) fn poll_start_point(&mut self) -> Option<StartPoint> {
        let kind = self.selected_kind?;
        let index = self
            .candidates
            .iter()
            .position(|candidate| candidate.kind == kind)?;
        if self
            .get_undecided_frame()
            .is_some_and(|location| self.follows_first_tables(location))
        {
            return None;
        }
        let candidate = self.candidates.drain(..=index).next_back()?;
        self.next_fallback_time = candidate.stream_time + FALLBACK_INTERVAL;
        self.is_parameter_set_missing = candidate.parameter_set_packets.is_none();
        let parameter_set_packets = candidate.parameter_set_packets.unwrap_or_default();
        let media_position = candidate.location.position;
        let (position, prefix_packets) = match candidate.location.tables_position {
            Some(position) if parameter_set_packets.is_empty() => (position, Vec::new()),
            _ => (
                media_position,
                [self.tables.copy_packets(), parameter_set_packets].concat(),
            ),
        };
        Some(StartPoint {
            position,
            media_position,
            prefix_packets,
        })
    }

    /// The position from which the packets so far may turn out to begin the next start point.
    pub(crate) fn get_undecided_position(&self) -> u64 {
        match self.get_undecided_frame() {
            Some(location) => location.tables_position.unwrap_or(location.position),
            None => self.position - self.tables.run_length(),
        }
    }

    pub(crate) fn has_tables(&self) -> bool {
        self.tables.is_complete()
    }

    pub(crate) fn find_fault(&self) -> Option<FeedFault> {
        let parameter_set_fault = self
            .is_parameter_set_missing
            .then_some(FeedFault::NoParameterSets);
        self.policy.find_fault(&self.tables).or(parameter_set_fault)
    }

    pub(crate) fn create_startup_header(&self) -> StartupHeader {
        StartupHeader {
            table_packets: self.tables.copy_packets(),
            parameter_sets: self.parameter_sets.clone(),
            start_kind: self.policy.select_kind(&self.tables),
        }
    }

    pub(crate) fn apply_startup_header(&mut self, header: &StartupHeader) {
        self.startup_table_packets.clone_from(&header.table_packets);
        self.policy.expect_kind(header.start_kind);
        self.parameter_sets.merge(&header.parameter_sets);
    }

    fn apply_startup_tables(&mut self) {
        let packets = std::mem::take(&mut self.startup_table_packets);
        if !self.tables.is_complete() {
            self.tables = ProgramTables::from_packets(split_packets(&packets));
            self.apply_tables();
        }
    }

    fn apply_tables(&mut self) {
        for (&pid, track) in &mut self.tracks {
            if track.declare_codec(self.tables.find_codec(pid)) {
                self.candidates
                    .retain(|candidate| candidate.kind.pid() != Some(pid));
            }
        }
    }

    /// Prefers a packet that follows the tables, so that the output is a slice of the stream.
    fn collect_packet_candidate(&mut self, location: Location) {
        let stream_time = self.policy.stream_time();
        let interval = FALLBACK_INTERVAL
            * if location.tables_position.is_some() {
                1
            } else {
                2
            };
        if self
            .last_packet_candidate_time
            .is_none_or(|time| stream_time >= time + interval)
        {
            self.last_packet_candidate_time = Some(stream_time);
            self.push_candidate(StartKind::Packet, location, Some(Vec::new()));
        }
    }

    fn collect_frame_candidate(&mut self, packet: Packet<'_>, location: Location) {
        let pid = packet.pid();
        if packet.is_unit_start() && !self.tracks.contains_key(&pid) {
            self.add_track_if_video(packet);
        }
        let Some(track) = self.tracks.get_mut(&pid) else {
            return;
        };
        let Some(frame) = track.handle_packet(packet, location, &mut self.parameter_sets) else {
            return;
        };
        let frame_type = frame.frame_type;
        self.policy.record_frame(pid, frame_type);
        let kind = StartKind::Frame { pid, frame_type };
        let is_fallback_due = self.policy.stream_time() >= self.next_fallback_time
            && self.policy.select_kind(&self.tables) == Some(kind);
        if frame_type != FrameType::Key && !is_fallback_due {
            return;
        }
        let packets = track.build_parameter_set_packets(&frame, &self.parameter_sets);
        if self.follows_first_tables(frame.location()) {
            // An earlier keyframe would need a copy of these tables, out of their order.
            self.candidates.retain(|candidate| candidate.kind != kind);
        }
        self.push_candidate(kind, frame.location(), packets);
    }

    fn add_track_if_video(&mut self, packet: Packet<'_>) {
        let pid = packet.pid();
        let codec = self.tables.find_codec(pid);
        if codec.is_none() && !PesHeader::parse(packet).is_some_and(PesHeader::is_video) {
            return;
        }
        self.tracks.retain(|&pid, _| self.policy.is_present(pid));
        if self.tracks.len() < MAX_TRACK_COUNT {
            self.tracks.insert(pid, VideoTrack::new(pid, codec));
        }
    }

    fn push_candidate(
        &mut self,
        kind: StartKind,
        location: Location,
        parameter_set_packets: Option<Vec<u8>>,
    ) {
        let stream_time = self.policy.stream_time();
        self.candidates
            .retain(|candidate| stream_time <= candidate.stream_time + MAX_CANDIDATE_AGE);
        if self.candidates.len() == MAX_CANDIDATE_COUNT {
            self.candidates.pop_front();
        }
        self.candidates.push_back(Candidate {
            kind,
            location,
            stream_time,
            parameter_set_packets,
        });
    }

    fn get_undecided_frame(&self) -> Option<Location> {
        let pid = self.policy.select_kind(&self.tables)?.pid()?;
        self.tracks.get(&pid)?.get_undecided_location()
    }

    fn follows_first_tables(&self, location: Location) -> bool {
        self.first_described_position == Some(location.position)
    }
}
