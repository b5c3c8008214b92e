//! Keeps records on the local disk: bans until the store and the archive have them, and state records for good.
//!
//! Each batch of bans is one immutable file with a random name, so processes share a directory
//! without a lock, and a torn write cannot damage an earlier batch. A file has one line per ban:
//! the hexadecimal form of `peer_id (32) | banned_at_unix_ms (8) | flags (1) |
//! account (0 or 32) | proof | checksum (8)`. The checksum is a prefix of the SHA-256 of the rest.
//!
//! A state record is the name of an empty file. It is removed once a later one implies it.
//!
//! A *quarantine* is the encoded records that a process cannot trust yet, followed by such a checksum.

use std::collections::VecDeque;
use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use data_encoding::HEXLOWER;
use sha2::{Digest, Sha256};
use tempfile::NamedTempFile;

use crate::record::{StateSet, format_ban_holder, parse_ban_holder};
use crate::reserve::{RESERVE_EXTENSION, ReserveFile};
use crate::{BanArchive, BanRecord, CommandRecord, Id, Record, Scope};

// Each holds a format version, so that a release neither reads nor removes another version's files.
const BAN_EXTENSION: &str = "bans1";
const REVOCATION_EXTENSION: &str = "revocation1";
const MATCH_EXTENSION: &str = "match1";
const EPOCH_EXTENSION: &str = "epoch1";
const EPOCH_LEAD_EXTENSION: &str = "lead1";
const BAN_HOLDERS_EXTENSION: &str = "holders2";
const COMMAND_EXTENSION: &str = "command1";
const QUARANTINE_EXTENSION: &str = "quarantine1";

/// Follows the number of a match that has ended.
const ENDED_SUFFIX: &str = "-ended";

const CHECKSUM_SIZE: usize = 8;

const HAS_ACCOUNT: u8 = 1;
const IS_PARDON: u8 = 2;

/// One process's records on disk.
///
/// Its bans are numbered from 0 in the order in which they are recovered or pushed. A driver gives
/// them to [`crate::Synchronizer`] in the same order, and passes
/// [`crate::SyncOutput::committed_ban_count`] to [`Self::mark_committed`], and to
/// [`Self::release_bans`] once the archive has the bans.
#[derive(Debug)]
pub struct Spool {
    broadcaster_id: Id,
    directories: Vec<PathBuf>,
    /// The ID of a named stream after a dot. Streams share only their bans, ban holders and revocations.
    stream_suffix: String,
    recovered_records: Vec<Record>,
    unwritten_state: StateSet,
    recovered_quarantines: Vec<Vec<u8>>,
    /// The files that the next quarantine replaces.
    quarantine_files: Vec<PathBuf>,
    unwritten_quarantine: Option<Vec<u8>>,
    /// Each file with the `ban_count` after its last ban.
    files: VecDeque<(u64, PathBuf)>,
    /// The last bans that were pushed.
    unwritten_bans: Vec<BanRecord>,
    ban_count: u64,
    committed_count: u64,
    reserve: Option<ReserveFile>,
    /// The count of the first `unwritten_bans` that are durable in a reserve file.
    reserved_count: usize,
}

impl Spool {
    /// Recovers the records of `scope` that any process left in any of `directories`. New ones go
    /// to the first directory that accepts them. Unreadable data is logged and skipped.
    pub fn open(directories: &[PathBuf], scope: impl Into<Scope>) -> Self {
        let Scope {
            broadcaster_id,
            stream_id,
        } = scope.into();
        let directory_name = HEXLOWER.encode(&broadcaster_id);
        let stream_suffix = if stream_id == broadcaster_id {
            String::new()
        } else {
            format!(".{}", HEXLOWER.encode(&stream_id))
        };
        let mut spool = Self {
            broadcaster_id,
            directories: Vec::from_iter(directories.iter().map(|path| path.join(&directory_name))),
            stream_suffix,
            recovered_records: Vec::new(),
            unwritten_state: StateSet::default(),
            recovered_quarantines: Vec::new(),
            quarantine_files: Vec::new(),
            unwritten_quarantine: None,
            files: VecDeque::new(),
            unwritten_bans: Vec::new(),
            ban_count: 0,
            committed_count: 0,
            reserve: None,
            reserved_count: 0,
        };
        // First, because a running process can move these bans to a file of their own.
        for path in spool.list_files() {
            if path.extension() == Some(RESERVE_EXTENSION.as_ref())
                && let Some(content) = log_failure(&path, ReserveFile::read_lines(&path))
            {
                spool.unwritten_bans.extend(decode_lines(&path, &content));
            }
        }
        for path in spool.list_files() {
            if path.extension() == Some(BAN_EXTENSION.as_ref())
                && let Some(content) = log_failure(&path, fs::read(&path))
            {
                spool.recover_file(path, &content);
            } else if spool.is_quarantine_file(&path)
                && let Some(content) = log_failure(&path, fs::read(&path))
            {
                match remove_checksum(&content) {
                    Some(body) => spool.recovered_quarantines.push(body.to_vec()),
                    None => tracing::warn!("skipping damaged spool file {}", path.display()),
                }
                spool.quarantine_files.push(path);
            }
        }
        spool.reserved_count = spool.unwritten_bans.len();
        spool.ban_count += spool.reserved_count as u64;
        (spool.recovered_records).extend(spool.unwritten_bans.iter().cloned().map(Record::Ban));
        let state_files = spool.list_state_files().into_iter();
        let state = StateSet::from_iter(state_files.map(|(record, _)| record));
        spool.recovered_records.extend_from_slice(state.records());
        spool
    }

    /// Opens the spool of an edge, in a subdirectory, so that it removes no file of a core node on the
    /// same host. The host may have been a core node, so the uncommitted bans and the commands of such
    /// a spool are recovered too.
    pub fn open_for_edge(directories: &[PathBuf], scope: Scope) -> Self {
        let subdirectories = Vec::from_iter(directories.iter().map(|path| path.join("edge")));
        let mut spool = Self::open(&subdirectories, scope);
        let core_records = Self::open(directories, scope).recovered_records.into_iter();
        (spool.recovered_records).extend(core_records.filter(|record| match record {
            Record::Ban(ban) => !ban.proof.is_empty(),
            record => matches!(record, Record::Command(_) | Record::Revocation(_)),
        }));
        spool
    }

    /// Returns the archive in this spool's directories.
    pub fn open_archive(&self) -> BanArchive {
        BanArchive::new(self.broadcaster_id, self.directories.clone())
    }

    /// Returns the directories for this stream's report records, in order of preference.
    pub fn list_report_directories(&self) -> Vec<PathBuf> {
        let name = format!("reports1{}", self.stream_suffix);
        Vec::from_iter(self.directories.iter().map(|path| path.join(&name)))
    }

    /// Allocates the space for the bans that are written while the disk is full, unless it exists.
    pub fn reserve_space(&mut self) -> io::Result<()> {
        let are_recovered = |lines: &[u8]| {
            let mut bans = lines.split(|byte| *byte == b'\n').filter_map(decode_line);
            bans.all(|ban| self.unwritten_bans.contains(&ban))
        };
        let reserve = match self.reserve.take() {
            // The next call replaces it, so that this one does not disturb a removal of the directory.
            Some(reserve) if reserve.is_deleted() => return Err(ErrorKind::NotFound.into()),
            Some(reserve) => reserve,
            None => self.try_directories(|path| ReserveFile::claim_file(path, are_recovered))?,
        };
        self.reserve.insert(reserve).allocate_space()
    }

    /// Returns the records that [`Self::open`] recovered.
    pub fn take_recovered_records(&mut self) -> Vec<Record> {
        std::mem::take(&mut self.recovered_records)
    }

    /// Returns the quarantines that processes of this stream have left.
    pub fn take_recovered_quarantines(&mut self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.recovered_quarantines)
    }

    /// Queues `content` to replace the recovered quarantines and this process's. It may be empty.
    pub fn replace_quarantine(&mut self, content: Vec<u8>) {
        self.unwritten_quarantine = Some(content);
    }

    /// Fails unless a file can be created in one of the directories.
    pub fn check_writable(&self) -> io::Result<()> {
        self.try_directories(create_temporary_file).map(drop)
    }

    /// Queues `record` for the next [`Self::write_records`].
    pub fn push_record(&mut self, record: Record) {
        match record {
            Record::Ban(ban) => {
                self.unwritten_bans.push(ban);
                self.ban_count += 1;
            }
            Record::SealKey(_) => {}
            record => self.unwritten_state.insert_record(record),
        }
    }

    /// Makes the queued records durable. After an error they stay queued.
    pub fn write_records(&mut self) -> io::Result<()> {
        let ban_result = self.write_bans();
        for record in self.unwritten_state.records() {
            self.write_state_file(record)?;
        }
        self.unwritten_state = StateSet::default();
        ban_result?;
        // Last, because the records above may have just left it.
        self.write_quarantine()
    }

    /// Returns whether every pushed ban is durable, which it can be after an error of another record.
    pub fn are_bans_durable(&self) -> bool {
        self.unwritten_bans.len() == self.reserved_count
    }

    /// Notes that the store has the first `committed_count` bans.
    pub fn mark_committed(&mut self, committed_count: u64) {
        self.committed_count = committed_count;
    }

    /// Discards the first `committed_count` bans, which the store and the archive have.
    pub fn release_bans(&mut self, committed_count: u64) {
        while let Some((_, path)) =
            (self.files).pop_front_if(|(count, _)| *count <= committed_count)
        {
            log_failure(&path, fs::remove_file(&path));
        }
        self.discard_unwritten_bans(self.count_unwritten_bans(committed_count));
    }

    /// Returns how many of the first `ban_count` bans are in `unwritten_bans`.
    fn count_unwritten_bans(&self, ban_count: u64) -> usize {
        let later_count = self.ban_count.saturating_sub(ban_count) as usize;
        self.unwritten_bans.len().saturating_sub(later_count)
    }

    fn discard_unwritten_bans(&mut self, count: usize) {
        self.unwritten_bans.drain(..count);
        self.reserved_count = self.reserved_count.saturating_sub(count);
    }

    fn write_bans(&mut self) -> io::Result<()> {
        if !self.unwritten_bans.is_empty() {
            let content: String = self.unwritten_bans.iter().map(encode_line).collect();
            let write = |directory: &Path| write_file(directory, BAN_EXTENSION, content.as_bytes());
            match self.try_directories(write) {
                Ok(path) => self.files.push_back((self.ban_count, path)),
                Err(error) => {
                    self.write_reserved_bans(&error).map_err(|reserve_error| {
                        io::Error::other(format!("{error}; reserved space: {reserve_error}"))
                    })?;
                    return Ok(());
                }
            }
            self.discard_unwritten_bans(self.unwritten_bans.len());
        }
        (self.reserve.as_mut()).map_or(Ok(()), ReserveFile::clear_lines)
    }

    /// `cause` is the error of the attempt to create a file.
    fn write_reserved_bans(&mut self, cause: &io::Error) -> io::Result<()> {
        // A full disk stops the archive too, so committed bans would otherwise use up the space
        // that the next outage of the store needs.
        let committed_count = self.count_unwritten_bans(self.committed_count);
        let is_reusable = committed_count >= self.reserved_count
            && self.reserve.as_ref().is_some_and(ReserveFile::is_half_used);
        if is_reusable {
            self.discard_unwritten_bans(committed_count);
        }
        let reserve = (self.reserve.as_mut())
            .filter(|reserve| !reserve.is_deleted())
            .ok_or(ErrorKind::NotFound)?;
        if is_reusable {
            reserve.clear_lines()?;
        }
        let bans = &self.unwritten_bans[self.reserved_count..];
        if !bans.is_empty() {
            reserve.append_lines(&String::from_iter(bans.iter().map(encode_line)))?;
            if self.reserved_count == 0 {
                tracing::warn!("cannot create a spool file, using the reserved space: {cause}");
            }
            self.reserved_count = self.unwritten_bans.len();
        }
        Ok(())
    }

    fn write_quarantine(&mut self) -> io::Result<()> {
        let Some(content) = &self.unwritten_quarantine else {
            return Ok(());
        };
        let mut new_files = Vec::new();
        if !content.is_empty() {
            let (extension, content) =
                (self.format_quarantine_extension(), append_checksum(content));
            new_files.push(
                self.try_directories(|directory| write_file(directory, &extension, &content))?,
            );
        }
        for path in std::mem::replace(&mut self.quarantine_files, new_files) {
            log_failure(&path, fs::remove_file(&path));
        }
        self.unwritten_quarantine = None;
        Ok(())
    }

    fn format_quarantine_extension(&self) -> String {
        format!("{}.{QUARANTINE_EXTENSION}", self.stream_suffix).split_off(1)
    }

    fn is_quarantine_file(&self, path: &Path) -> bool {
        let parts = (path.file_name()).and_then(|name| name.to_str()?.split_once('.'));
        parts.is_some_and(|(_, extension)| extension == self.format_quarantine_extension())
    }

    fn write_state_file(&self, record: &Record) -> io::Result<()> {
        let name = self.format_file_name(record);
        self.try_directories(|directory| {
            create_temporary_file(directory)?.persist(directory.join(&name))?;
            sync_directory(directory)
        })?;
        for (other, path) in self.list_state_files() {
            if other != *record && record.implies(&other) {
                log_failure(&path, fs::remove_file(&path));
            }
        }
        Ok(())
    }

    fn list_files(&self) -> Vec<PathBuf> {
        let directories = self.directories.iter();
        let entries = directories.filter_map(|path| log_failure(path, fs::read_dir(path)));
        Vec::from_iter(entries.flatten().flatten().map(|entry| entry.path()))
    }

    fn list_state_files(&self) -> Vec<(Record, PathBuf)> {
        (self.list_files().into_iter())
            .filter_map(|path| Some((self.parse_file_name(path.file_name()?.to_str()?)?, path)))
            .collect()
    }

    fn format_file_name(&self, record: &Record) -> String {
        let stream = &self.stream_suffix;
        match record {
            Record::Ban(_) | Record::SealKey(_) => {
                unreachable!("push_record queues neither in unwritten_state")
            }
            Record::Revocation(bytes) => {
                format!("{}.{REVOCATION_EXTENSION}", HEXLOWER.encode(bytes))
            }
            Record::Match { number, has_ended } => {
                let phase = if *has_ended { ENDED_SUFFIX } else { "" };
                format!("{number}{phase}{stream}.{MATCH_EXTENSION}")
            }
            Record::Epoch(epoch) => format!("{epoch}{stream}.{EPOCH_EXTENSION}"),
            Record::BanHolder {
                group_hash,
                host_hash,
                value,
            } => {
                let text = format_ban_holder(*group_hash, *host_hash, *value);
                format!("{text}.{BAN_HOLDERS_EXTENSION}")
            }
            Record::Command(command) => {
                format!("{}{stream}.{COMMAND_EXTENSION}", command.format_text())
            }
            Record::EpochLead { end_unix_s } => {
                format!("{end_unix_s}{stream}.{EPOCH_LEAD_EXTENSION}")
            }
        }
    }

    /// Returns `None` unless `name` is that of a state record of this stream.
    fn parse_file_name(&self, name: &str) -> Option<Record> {
        let value = name.split_once('.')?.0;
        let record = match name.rsplit_once('.')?.1 {
            REVOCATION_EXTENSION => Record::Revocation(HEXLOWER.decode(value.as_bytes()).ok()?),
            MATCH_EXTENSION => Record::Match {
                number: value.trim_end_matches(ENDED_SUFFIX).parse().ok()?,
                has_ended: value.ends_with(ENDED_SUFFIX),
            },
            EPOCH_EXTENSION => Record::Epoch(value.parse().ok()?),
            BAN_HOLDERS_EXTENSION => parse_ban_holder(value)?,
            COMMAND_EXTENSION => Record::Command(CommandRecord::parse_text(value)?),
            EPOCH_LEAD_EXTENSION => Record::EpochLead {
                end_unix_s: value.parse().ok()?,
            },
            _ => return None,
        };
        (self.format_file_name(&record) == name).then_some(record)
    }

    fn recover_file(&mut self, path: PathBuf, content: &[u8]) {
        (self.recovered_records).extend(decode_lines(&path, content).into_iter().map(Record::Ban));
        self.ban_count = self.recovered_records.len() as u64;
        self.files.push_back((self.ban_count, path));
    }

    /// Returns the first success of `attempt`, or an error that names each directory's failure.
    fn try_directories<T>(&self, attempt: impl Fn(&Path) -> io::Result<T>) -> io::Result<T> {
        let mut causes = Vec::new();
        for directory in &self.directories {
            match attempt(directory) {
                Ok(value) => return Ok(value),
                Err(error) => causes.push(format!("{}: {error}", directory.display())),
            }
        }
        Err(io::Error::other(causes.join("; ")))
    }
}

/// Logs and skips the damaged lines of the file at `path`.
fn decode_lines(path: &Path, content: &[u8]) -> Vec<BanRecord> {
    let lines = content.split_inclusive(|byte| *byte == b'\n');
    let bans = Vec::from_iter(lines.clone().filter_map(decode_line));
    let damaged_count = lines.count() - bans.len();
    if damaged_count > 0 {
        let path = path.display();
        tracing::warn!("skipping {damaged_count} damaged lines of ban spool file {path}");
    }
    bans
}

fn create_temporary_file(directory: &Path) -> io::Result<NamedTempFile> {
    create_directory(directory)?;
    tempfile::Builder::new()
        .prefix("")
        .rand_bytes(16)
        .suffix(".tmp")
        .tempfile_in(directory)
}

/// Creates `directory` and its missing ancestors, so that they survive a power loss.
pub(crate) fn create_directory(directory: &Path) -> io::Result<()> {
    let directory = &std::path::absolute(directory)?;
    let missing_count = (directory.ancestors())
        .take_while(|path| !path.exists())
        .count();
    fs::create_dir_all(directory)?;
    let mut parents = directory.ancestors().skip(1).take(missing_count);
    parents.try_for_each(sync_directory)
}

fn write_file(directory: &Path, extension: &str, content: &[u8]) -> io::Result<PathBuf> {
    let mut file = create_temporary_file(directory)?;
    file.write_all(content)?;
    let path = file.path().with_extension(extension);
    // The rename precedes the sync, so a process that is killed during a slow sync leaves the file.
    if let Err(error) = file
        .persist(&path)?
        .sync_all()
        .and(sync_directory(directory))
    {
        // Otherwise each retry would add a file.
        log_failure(&path, fs::remove_file(&path));
        return Err(error);
    }
    Ok(path)
}

fn sync_directory(directory: &Path) -> io::Result<()> {
    if cfg!(unix) {
        fs::File::open(directory)?.sync_all()?;
    }
    Ok(())
}

/// An absent `path` is no failure: it was never used, or another process has committed its bans.
fn log_failure<T>(path: &Path, result: io::Result<T>) -> Option<T> {
    let log_error = |error: &io::Error| {
        if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) {
            tracing::warn!("cannot access spool {}: {error}", path.display());
        }
    };
    result.inspect_err(log_error).ok()
}

/// Returns the content of a spool file for `body`.
pub fn append_checksum(body: &[u8]) -> Vec<u8> {
    [body, &Sha256::digest(body)[..CHECKSUM_SIZE]].concat()
}

/// Returns `None` if the checksum is wrong.
pub fn remove_checksum(bytes: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk::<CHECKSUM_SIZE>()?;
    Sha256::digest(body).starts_with(checksum).then_some(body)
}

pub fn encode_line(record: &BanRecord) -> String {
    let bytes = [
        &record.peer_id[..],
        &record.banned_at_unix_ms.to_be_bytes(),
        &[u8::from(record.account.is_some()) * HAS_ACCOUNT
            + u8::from(record.is_pardon) * IS_PARDON],
        record.account.as_slice().as_flattened(),
        &record.proof,
    ]
    .concat();
    HEXLOWER.encode(&append_checksum(&bytes)) + "\n"
}

pub fn decode_line(line: &[u8]) -> Option<BanRecord> {
    let bytes = HEXLOWER.decode(line.trim_ascii_end()).ok()?;
    let (peer_id, rest) = remove_checksum(&bytes)?.split_first_chunk()?;
    let (banned_at_unix_ms, rest) = rest.split_first_chunk()?;
    let (flags, rest) = rest.split_first()?;
    if flags & !(HAS_ACCOUNT | IS_PARDON) != 0 {
        return None;
    }
    let (account, proof) = match flags & HAS_ACCOUNT {
        0 => (None, rest),
        _ => (rest.split_first_chunk()).map(|(account, proof)| (Some(*account), proof))?,
    };
    Some(BanRecord {
        peer_id: *peer_id,
        account,
        proof: proof.to_vec(),
        banned_at_unix_ms: u64::from_be_bytes(*banned_at_unix_ms),
        is_pardon: flags & IS_PARDON != 0,
    })
}
