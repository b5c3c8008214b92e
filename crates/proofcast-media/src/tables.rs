//! Tracks the program association table (PAT) and each program's map table (PMT).

use crc::{CRC_32_MPEG_2, Crc};
use litemap::LiteMap;

use crate::packet::{PACKET_SIZE, Packet, decode_pid};
use crate::video::VideoCodec;

const PAT_PID: u16 = 0;
const PAT_TABLE_ID: u8 = 0;
const PMT_TABLE_ID: u8 = 2;

/// PIDs below this carry service information, which muxers send together with the PAT and PMT.
const FIRST_PROGRAM_PID: u16 = 0x20;

/// A section has at most 1,024 bytes, which span 7 packets. The rest allows for stuffing.
const MAX_SECTION_PACKETS: usize = 12;

/// Bounds the table packets that are held back or copied. A program usually needs one.
const MAX_TABLE_PACKET_COUNT: usize = 64;

static SECTION_CRC: Crc<u32> = Crc::<u32>::new(&CRC_32_MPEG_2);

/// The current PAT and PMTs. A damaged section leaves the previous one in force.
///
/// A *run* is a sequence of consecutive table packets that begins with a PAT.
#[derive(Debug, Default)]
pub struct ProgramTables {
    pat_assembler: SectionAssembler,
    pmt_assemblers: LiteMap<u16, SectionAssembler>,
    pat_packets: Vec<u8>,
    /// In the order of the PAT.
    programs: Vec<Program>,
    maps: LiteMap<Program, ProgramMap>,
    run_length: usize,
    is_pat_in_run: bool,
}

/// One entry of a PMT.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ElementaryStream {
    pub pid: u16,
    pub stream_type: u8,
    descriptors: Vec<u8>,
}

impl ElementaryStream {
    /// Yields the tag and the body of each descriptor.
    pub fn list_descriptors(&self) -> impl Iterator<Item = (u8, &[u8])> {
        let mut remaining = &self.descriptors[..];
        std::iter::from_fn(move || {
            let (&[tag, size], rest) = remaining.split_first_chunk()?;
            let body;
            (body, remaining) = rest.split_at_checked(size.into())?;
            Some((tag, body))
        })
    }

    fn to_video_stream(&self) -> Option<VideoStream> {
        Some(VideoStream {
            pid: self.pid,
            codec: VideoCodec::from_stream_type(self.stream_type)?,
        })
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct VideoStream {
    pub(crate) pid: u16,
    pub(crate) codec: VideoCodec,
}

/// Where a media packet is in its stream, counted in packets.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Location {
    pub(crate) position: u64,
    /// The position of the PAT, if it and every PMT directly precede the packet.
    pub(crate) tables_position: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Program {
    number: u16,
    pmt_pid: u16,
}

#[derive(Debug)]
struct ProgramMap {
    packets: Vec<u8>,
    streams: Vec<ElementaryStream>,
    video_streams: Vec<VideoStream>,
    is_in_run: bool,
}

impl ProgramTables {
    /// Reads the result of [`Self::copy_packets`].
    pub(crate) fn from_packets<'a>(packets: impl Iterator<Item = Packet<'a>>) -> Self {
        let mut tables = Self::default();
        for packet in packets {
            tables.handle_packet(packet);
        }
        tables.run_length = 0;
        tables
    }

    /// Returns whether `packet` belongs to a table. If it does not, `end_run` ends the run.
    pub fn handle_packet(&mut self, packet: Packet<'_>) -> bool {
        let pid = packet.pid();
        let is_table = self.pmt_assemblers.contains_key(&pid)
            || pid == PAT_PID
            || (pid < FIRST_PROGRAM_PID && self.find_codec(pid).is_none());
        if !is_table {
            return false;
        }
        self.extend_run(packet);
        if pid == PAT_PID {
            self.handle_pat_packet(packet);
        } else {
            self.handle_pmt_packet(packet);
        }
        true
    }

    /// Ends the current run at the media packet at `position`.
    pub(crate) fn end_run(&mut self, position: u64) -> Location {
        let run_length = std::mem::take(&mut self.run_length) as u64;
        let is_run_complete = run_length > 0
            && self.is_pat_in_run
            && self.is_complete()
            && self.maps.values().all(|map| map.is_in_run);
        Location {
            position,
            tables_position: is_run_complete.then(|| position - run_length),
        }
    }

    pub(crate) fn run_length(&self) -> u64 {
        self.run_length as u64
    }

    /// Whether the PAT and at least one PMT are known.
    pub(crate) fn is_complete(&self) -> bool {
        !self.maps.is_empty()
    }

    /// Yields each program's video streams, or `None` for a program whose PMT has not arrived.
    pub(crate) fn list_video_by_program(&self) -> impl Iterator<Item = Option<&[VideoStream]>> {
        self.programs
            .iter()
            .map(|program| Some(&self.maps.get(program)?.video_streams[..]))
    }

    /// Yields the streams of each program whose PMT has arrived, in the order of the PAT.
    pub fn list_streams_by_program(&self) -> impl Iterator<Item = &[ElementaryStream]> {
        let maps = self.programs.iter().filter_map(|key| self.maps.get(key));
        maps.map(|map| &map.streams[..])
    }

    pub(crate) fn find_codec(&self, pid: u16) -> Option<VideoCodec> {
        let mut streams = self.list_video_by_program().flatten().flatten();
        Some(streams.find(|stream| stream.pid == pid)?.codec)
    }

    /// The packets that carried the current PAT and PMTs, unchanged.
    pub(crate) fn copy_packets(&self) -> Vec<u8> {
        let maps = self
            .programs
            .iter()
            .filter_map(|program| self.maps.get(program));
        let mut sections = vec![&self.pat_packets[..]];
        sections.extend(maps.map(|map| &map.packets[..]));
        // Programs can share a PMT packet.
        sections.dedup();
        let mut packets = sections.concat();
        packets.truncate(MAX_TABLE_PACKET_COUNT * PACKET_SIZE);
        packets
    }

    fn extend_run(&mut self, packet: Packet<'_>) {
        if packet.pid() == PAT_PID && packet.is_unit_start() {
            self.run_length = 1;
            self.is_pat_in_run = false;
            self.maps
                .iter_mut()
                .for_each(|(_, map)| map.is_in_run = false);
        } else if (1..MAX_TABLE_PACKET_COUNT).contains(&self.run_length) {
            self.run_length += 1;
        } else {
            self.run_length = 0;
        }
    }

    fn handle_pat_packet(&mut self, packet: Packet<'_>) {
        self.pat_assembler.push(packet, |bytes, packets| {
            let Some(section) = Section::parse(bytes) else {
                return;
            };
            let programs = section.list_programs();
            if section.table_id != PAT_TABLE_ID || programs.is_empty() {
                return;
            }
            packets.clone_into(&mut self.pat_packets);
            self.is_pat_in_run = true;
            if programs != self.programs {
                self.maps.retain(|program, _| programs.contains(program));
                let pids = programs.iter().map(|program| program.pmt_pid);
                self.pmt_assemblers = pids.map(|pid| (pid, SectionAssembler::default())).collect();
                self.programs = programs;
            }
        });
    }

    fn handle_pmt_packet(&mut self, packet: Packet<'_>) {
        let pmt_pid = packet.pid();
        let Some(assembler) = self.pmt_assemblers.get_mut(&pmt_pid) else {
            return;
        };
        assembler.push(packet, |bytes, packets| {
            let Some(section) = Section::parse(bytes) else {
                return;
            };
            let program = Program {
                number: section.table_id_extension,
                pmt_pid,
            };
            if section.table_id == PMT_TABLE_ID && self.programs.contains(&program) {
                let streams = section.list_streams().unwrap_or_default();
                let video_streams = streams.iter().filter_map(ElementaryStream::to_video_stream);
                let map = ProgramMap {
                    packets: packets.to_vec(),
                    video_streams: video_streams.collect(),
                    streams,
                    is_in_run: true,
                };
                self.maps.insert(program, map);
            }
        });
    }
}

/// Reassembles the sections of one PID.
#[derive(Debug, Default)]
pub struct SectionAssembler {
    /// The beginning of an incomplete section.
    pending: Vec<u8>,
    packets: Vec<u8>,
}

impl SectionAssembler {
    /// Calls `handle_section` with each section with a correct CRC that `packet` completes, and its packets.
    pub fn push(&mut self, packet: Packet<'_>, mut handle_section: impl FnMut(&[u8], &[u8])) {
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
        handle_section: &mut impl FnMut(&[u8], &[u8]),
    ) {
        self.packets.extend_from_slice(packet.as_bytes());
        self.pending.extend_from_slice(fragment);
        while let [_, high, low, ..] = self.pending[..]
            && let Some(bytes) = self.pending.get(..3 + decode_length(high, low))
        {
            if SECTION_CRC.checksum(bytes) == 0 {
                handle_section(bytes, &self.packets);
            }
            self.pending.drain(..bytes.len());
        }
    }
}

/// The first section of a table that is currently applicable.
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
        (is_current && section_number == 0).then_some(Self {
            table_id,
            table_id_extension: u16::from_be_bytes([high, low]),
            body,
        })
    }

    fn list_programs(&self) -> Vec<Program> {
        let programs = self.body.as_chunks().0.iter().map(|&[a, b, c, d]| Program {
            number: u16::from_be_bytes([a, b]),
            pmt_pid: decode_pid(c, d),
        });
        // Program number 0 points to the network information table.
        programs.filter(|program| program.number != 0).collect()
    }

    fn list_streams(&self) -> Option<Vec<ElementaryStream>> {
        let (&[_, _, high, low], remaining) = self.body.split_first_chunk()?;
        let mut entries = remaining.get(decode_length(high, low)..)?;
        let mut streams = Vec::new();
        while let Some((&[stream_type, pid_high, pid_low, high, low], remaining)) =
            entries.split_first_chunk()
        {
            let descriptors;
            (descriptors, entries) = remaining
                .split_at_checked(decode_length(high, low))
                .unwrap_or_default();
            streams.push(ElementaryStream {
                pid: decode_pid(pid_high, pid_low),
                stream_type,
                descriptors: descriptors.to_vec(),
            });
        }
        Some(streams)
    }
}

fn decode_length(high: u8, low: u8) -> usize {
    usize::from(u16::from_be_bytes([high & 0x0f, low]))
}
