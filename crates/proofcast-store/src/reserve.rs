//! A preallocated file in which the spool keeps bans while its disk is full.
//!
//! It holds lines of the spool's format, followed by zeros. Overwriting allocated blocks needs no free
//! block, inode or directory entry, and no other writer can take the space first.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

pub(crate) const RESERVE_EXTENSION: &str = "reserve1";

/// About 1,400 bans with their proofs.
const RESERVE_SIZE: u64 = 4 << 20;

/// One process's file, which it keeps locked.
#[derive(Debug)]
pub(crate) struct ReserveFile {
    file: File,
    path: PathBuf,
    used_size: u64,
}

impl ReserveFile {
    /// Takes the first file in `directory` that no running process has, and keeps its lines. It skips a
    /// file whose lines fail `are_recovered`, because the caller would later clear them.
    pub fn claim_file(directory: &Path, are_recovered: impl Fn(&[u8]) -> bool) -> io::Result<Self> {
        crate::spool::create_directory(directory)?;
        let mut index = 0;
        loop {
            let path = directory.join(format!("{index}.{RESERVE_EXTENSION}"));
            index += 1;
            let mut options = File::options();
            options.read(true).write(true).create(true).truncate(false);
            let mut file = match options.open(&path) {
                // Another user owns it.
                Err(error) if error.kind() == ErrorKind::PermissionDenied && path.exists() => {
                    continue;
                }
                result => result?,
            };
            match file.try_lock() {
                Ok(()) => {}
                Err(TryLockError::WouldBlock) => continue,
                Err(TryLockError::Error(error)) => return Err(error),
            }
            let mut content = Vec::new();
            file.read_to_end(&mut content)?;
            if !are_recovered(&extract_lines(&content)) {
                continue;
            }
            return Ok(Self {
                file,
                path,
                used_size: find_used_size(&content) as u64,
            });
        }
    }

    /// Returns the lines of the file at `path`, whichever process has it.
    pub fn read_lines(path: &Path) -> io::Result<Vec<u8>> {
        Ok(extract_lines(&fs::read(path)?))
    }

    pub fn is_deleted(&self) -> bool {
        !self.path.exists()
    }

    pub fn is_half_used(&self) -> bool {
        self.used_size >= RESERVE_SIZE / 2
    }

    /// Grows the file to its full size. After an error it keeps what it got.
    pub fn allocate_space(&mut self) -> io::Result<()> {
        let size = self.file.metadata()?.len();
        self.write_bytes(size, &vec![0; RESERVE_SIZE.saturating_sub(size) as usize])
    }

    pub fn append_lines(&mut self, lines: &str) -> io::Result<()> {
        // The line feed ends a line that a power loss has cut.
        let content = format!("\n{lines}");
        self.write_bytes(self.used_size, content.as_bytes())?;
        self.file.sync_all()?;
        self.used_size += content.len() as u64;
        Ok(())
    }

    /// It needs no sync, because a line that reappears is only a duplicate.
    pub fn clear_lines(&mut self) -> io::Result<()> {
        self.write_bytes(0, &vec![0; self.used_size as usize])?;
        self.used_size = 0;
        Ok(())
    }

    fn write_bytes(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.seek(SeekFrom::Start(offset))?;
        self.file.write_all(bytes)
    }
}

fn extract_lines(content: &[u8]) -> Vec<u8> {
    (content[..find_used_size(content)].split(|byte| matches!(byte, 0 | b'\n')))
        .filter(|line| !line.is_empty())
        .flat_map(|line| [line, b"\n"].concat())
        .collect()
}

fn find_used_size(content: &[u8]) -> usize {
    (content.iter().rposition(|byte| *byte != 0)).map_or(0, |index| index + 1)
}
