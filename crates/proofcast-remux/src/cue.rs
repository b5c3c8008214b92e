//! The sections of an SCTE-35 track.

pub(crate) const CUE_STREAM_TYPE: u8 = 0x86;
const CUE_TABLE_ID: u8 = 0xfc;
const SPLICE_NULL: u8 = 0x00;
const SPLICE_INSERT: u8 = 0x05;
const TIME_SIGNAL: u8 = 0x06;

/// One `splice_info_section` with a correct CRC.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cue {
    /// The time to which it refers, on the clock of the samples. `None` if it is immediate or encrypted.
    pub pts: Option<i64>,
    pub section: Vec<u8>,
}

impl Cue {
    /// Returns `None` for another table, and for a `splice_null` without descriptors, which is a heartbeat. `pts` has 33 bits.
    pub(crate) fn parse(section: &[u8]) -> Option<Self> {
        let (
            &[
                CUE_TABLE_ID,
                _,
                _,
                _,
                a,
                b,
                c,
                d,
                e,
                _,
                _,
                _,
                _,
                command_type,
            ],
            command,
        ) = section.split_first_chunk()?
        else {
            return None;
        };
        let is_encrypted = a & 0x80 != 0;
        if !is_encrypted && command_type == SPLICE_NULL && command.starts_with(&[0, 0]) {
            return None;
        }
        let pts_adjustment = i64::from_be_bytes([0, 0, 0, a & 1, b, c, d, e]);
        let time = read_splice_time(command_type, command).filter(|_| !is_encrypted);
        Some(Self {
            pts: time.map(|time| time + pts_adjustment),
            section: section.to_vec(),
        })
    }
}

/// SCTE 35, sections 9.7.3, 9.7.4 and 9.8.1.
fn read_splice_time(command_type: u8, command: &[u8]) -> Option<i64> {
    let splice_time = match (command_type, command) {
        (TIME_SIGNAL, _) => command,
        // Not cancelled, for the whole program, and not immediate.
        (SPLICE_INSERT, [_, _, _, _, 0..=0x7f, flags, remaining @ ..]) if flags & 0x50 == 0x40 => {
            remaining
        }
        _ => return None,
    };
    let &[a @ 0x80..=0xff, b, c, d, e] = splice_time.first_chunk()? else {
        return None;
    };
    Some(i64::from_be_bytes([0, 0, 0, a & 1, b, c, d, e]))
}
