//! Finds the points of a stream at which a player can start.

use std::time::{Duration, Instant};

use crate::packet::Packet;
use crate::tables::{PAT_PID, ProgramTables};

/// The spacing of start points where keyframes define none.
const FALLBACK_INTERVAL: Duration = Duration::from_secs(1);

/// The wait for a PAT and PMT. It allows for tables once a second, the loss of one copy and a stall.
const TABLE_TIMEOUT: Duration = Duration::from_secs(3);

/// The wait for a first keyframe: above x264's default GOP of 250 frames at 24 frames/s.
const FIRST_KEYFRAME_TIMEOUT: Duration = Duration::from_secs(12);

/// The wait for a further keyframe, longer because the stream is known to have them.
const NEXT_KEYFRAME_TIMEOUT: Duration = Duration::from_secs(30);

/// The most that one gap between packets adds to the timeouts, so that a stall expires none.
const MAX_COUNTED_GAP: Duration = Duration::from_millis(500);

/// Bounds the table packets that a [`crate::Segmenter`] holds back. A PAT and a PMT need 2 to 8.
const MAX_TABLE_RUN_LENGTH: usize = 16;

/// PIDs below this carry service information, which muxers send together with the PAT and PMT.
const FIRST_PROGRAM_PID: u16 = 0x20;

/// Reports a start point at each video keyframe, or once a second in a stream without keyframes.
#[derive(Debug, Default)]
pub(crate) struct StartPointDetector {
    tables: ProgramTables,
    table_run: TableRun,
    has_seen_keyframe: bool,
    last_packet_time: Option<Instant>,
    time_without_tables: Duration,
    time_without_keyframe: Duration,
    time_until_fallback: Duration,
}

/// Consecutive table packets that begin with a PAT.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct TableRun {
    pub(crate) packet_count: usize,
    pub(crate) has_pmt: bool,
}

impl StartPointDetector {
    /// If a player can start at `packet`, returns the run of tables directly before it, which may
    /// be empty. The start point is the beginning of that run.
    pub(crate) fn handle_packet(&mut self, packet: Packet<'_>, now: Instant) -> Option<TableRun> {
        self.advance_time(now);
        let is_program_table = self.tables.handle_packet(packet);
        if is_program_table || packet.pid() < FIRST_PROGRAM_PID {
            self.extend_table_run(packet, is_program_table);
            return None;
        }
        let table_run = std::mem::take(&mut self.table_run);
        let is_keyframe = self.tables.video().is_some_and(|video| {
            video.pid == packet.pid() && video.codec.is_keyframe_start(packet)
        });
        if is_keyframe {
            self.has_seen_keyframe = true;
            self.time_without_keyframe = Duration::ZERO;
        } else if !self.is_fallback_start(packet, table_run) {
            return None;
        }
        self.time_until_fallback = FALLBACK_INTERVAL;
        Some(table_run)
    }

    /// The number of most recent packets that would belong to a start point at the next packet.
    pub(crate) fn undecided_packet_count(&self) -> usize {
        self.table_run.packet_count
    }

    pub(crate) fn tables(&self) -> &ProgramTables {
        &self.tables
    }

    fn advance_time(&mut self, now: Instant) {
        let previous = self.last_packet_time.replace(now).unwrap_or(now);
        let elapsed = now.saturating_duration_since(previous).min(MAX_COUNTED_GAP);
        self.time_without_tables = if self.tables.is_complete() {
            Duration::ZERO
        } else {
            self.time_without_tables + elapsed
        };
        self.time_without_keyframe += elapsed;
        self.time_until_fallback = self.time_until_fallback.saturating_sub(elapsed);
    }

    fn extend_table_run(&mut self, packet: Packet<'_>, is_program_table: bool) {
        let run = &mut self.table_run;
        if packet.pid() == PAT_PID && packet.is_unit_start() {
            *run = TableRun {
                packet_count: 1,
                has_pmt: false,
            };
        } else if (1..MAX_TABLE_RUN_LENGTH).contains(&run.packet_count) {
            run.packet_count += 1;
            run.has_pmt |= is_program_table && packet.is_unit_start();
        } else {
            *run = TableRun::default();
        }
    }

    fn is_fallback_start(&self, packet: Packet<'_>, table_run: TableRun) -> bool {
        if !self.time_until_fallback.is_zero() {
            return false;
        }
        if !self.tables.is_complete() {
            return self.time_without_tables >= TABLE_TIMEOUT;
        }
        let Some(video) = self.tables.video() else {
            return table_run.packet_count > 0;
        };
        let timeout = if self.has_seen_keyframe {
            NEXT_KEYFRAME_TIMEOUT
        } else {
            FIRST_KEYFRAME_TIMEOUT
        };
        self.time_without_keyframe >= timeout && packet.pid() == video.pid && packet.is_unit_start()
    }
}
