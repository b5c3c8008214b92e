//! Tracks the program association table (PAT) and the first program's map table (PMT).

use crc::{CRC_32_MPEG_2, Crc};

use crate::keyframe::VideoCodec;
use crate::packet::{PACKET_SIZE, Packet, decode_pid};

pub(crate) const PAT_PID: u16 = 0;
const PAT_TABLE_ID: u8 = 0;
const PMT_TABLE_ID: u8 = 2;

/// A section has at most 1,024 bytes, which span 7 packets. The rest allows for stuffing.
const MAX_SECTION_PACKETS: usize = 12;

static SECTION_CRC: Crc<u32> = Crc::<u32>::new(&CRC_32_MPEG_2);

/// The current PAT and PMT. A damaged section leaves the previous one in force.
#[derive(Debug, Default)]
pub(crate) struct ProgramTables {
    pat_assembler: SectionAssembler,
    pmt_assembler: SectionAssembler,
    pat_packets: Vec<u8>,
    pmt_packets: Vec<u8>,
    program: Option<Program>,
    video: Option<VideoStream>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct VideoStream {
    pub(crate) pid: u16,
    pub(crate) codec: VideoCodec,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Program {
    number: u16,
    pmt_pid: u16,
}

impl ProgramTables {
    /// Returns whether `packet` belongs to the PAT or the PMT.
    pub(crate) fn handle_packet(&mut self, packet: Packet<'_>) -> bool {
        if packet.pid() == PAT_PID {
            self.pat_assembler.push(packet, |section, packets| {
                let Some(program) = section.find_first_program() else {
                    return;
                };
                packets.clone_into(&mut self.pat_packets);
                if self.program.replace(program) != Some(program) {
                    self.pmt_packets.clear();
                    self.video = None;
                }
            });
            return true;
        }
        let Some(program) = self
            .program
            .filter(|program| program.pmt_pid == packet.pid())
        else {
            return false;
        };
        self.pmt_assembler.push(packet, |section, packets| {
            if section.table_id == PMT_TABLE_ID && section.table_id_extension == program.number {
                packets.clone_into(&mut self.pmt_packets);
                self.video = section.find_video_stream();
            }
        });
        true
    }

    pub(crate) fn is_complete(&self) -> bool {
        !self.pmt_packets.is_empty()
    }

    pub(crate) fn video(&self) -> Option<VideoStream> {
        self.video
    }

    /// The packets that carried the current PAT and PMT, unchanged.
    pub(crate) fn copy_packets(&self) -> Vec<u8> {
        [&self.pat_packets[..], &self.pmt_packets[..]].concat()
    }
}

/// Reassembles the sections of one PID.
#[derive(Debug, Default)]
struct SectionAssembler {
    /// The beginning of an incomplete section.
    pending: Vec<u8>,
    packets: Vec<u8>,
}

impl SectionAssembler {
    /// Calls `handle_section` with each valid section that `packet` completes, and its packets.
    fn push(&mut self, packet: Packet<'_>, mut handle_section: impl FnMut(Section<'_>, &[u8])) {
        let (continuation, beginning) = match packet.payload() {
            [pointer, payload @ ..] if packet.is_unit_start() => payload
                .split_at_checked(usize::from(*pointer))
                .unwrap_or_default(),
            payload => (payload, &[][..]),
        };
        if !self.pending.is_empty() && self.packets.len() < MAX_SECTION_PACKETS * PACKET_SIZE {
            self.append_fragment(packet, continuation, &mut handle_section);
        }
        if !beginning.is_empty() {
            self.pending.clear();
            self.packets.clear();
            self.append_fragment(packet, beginning, &mut handle_section);
        }
    }

    fn append_fragment(
        &mut self,
        packet: Packet<'_>,
        fragment: &[u8],
        handle_section: &mut impl FnMut(Section<'_>, &[u8]),
    ) {
        self.packets.extend_from_slice(packet.as_bytes());
        self.pending.extend_from_slice(fragment);
        while let [_, high, low, ..] = self.pending[..]
            && let Some(bytes) = self.pending.get(..3 + decode_length(high, low))
        {
            if let Some(section) = Section::parse(bytes) {
                handle_section(section, &self.packets);
            }
            self.pending.drain(..bytes.len());
        }
    }
}

/// The first section of a table that is currently applicable, with a correct CRC.
struct Section<'a> {
    table_id: u8,
    table_id_extension: u16,
    body: &'a [u8],
}

impl<'a> Section<'a> {
    fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (&[table_id, _, _, high, low, version, section_number, _], remaining) =
            bytes.split_first_chunk()?;
        let (body, _crc) = remaining.split_last_chunk::<4>()?;
        let is_current = version & 1 != 0;
        (is_current && section_number == 0 && SECTION_CRC.checksum(bytes) == 0).then_some(Self {
            table_id,
            table_id_extension: u16::from_be_bytes([high, low]),
            body,
        })
    }

    fn find_first_program(&self) -> Option<Program> {
        if self.table_id != PAT_TABLE_ID {
            return None;
        }
        let mut programs = self.body.as_chunks().0.iter().map(|&[a, b, c, d]| Program {
            number: u16::from_be_bytes([a, b]),
            pmt_pid: decode_pid(c, d),
        });
        // Program number 0 points to the network information table.
        programs.find(|program| program.number != 0)
    }

    fn find_video_stream(&self) -> Option<VideoStream> {
        let (&[_, _, high, low], remaining) = self.body.split_first_chunk()?;
        let mut entries = remaining.get(decode_length(high, low)..)?;
        loop {
            let (&[stream_type, pid_high, pid_low, high, low], remaining) =
                entries.split_first_chunk()?;
            if let Some(codec) = VideoCodec::from_stream_type(stream_type) {
                return Some(VideoStream {
                    pid: decode_pid(pid_high, pid_low),
                    codec,
                });
            }
            entries = remaining.get(decode_length(high, low)..)?;
        }
    }
}

fn decode_length(high: u8, low: u8) -> usize {
    usize::from(u16::from_be_bytes([high & 0x0f, low]))
}
