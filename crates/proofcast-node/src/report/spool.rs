//! Keeps a host's newest report records on its disk, for a store that is down or has lost them.
//!
//! Each record is one file, whose name is its key with `-` for `/`. Its content is the encoded record,
//! followed by a checksum.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use proofcast_store::{Store, StoreError, Table, append_checksum, remove_checksum};

use super::record::{Record, read_rows};

/// Four days of one process: about 2.5 MB.
const MAX_FILE_COUNT: usize = 1_152;

#[derive(Clone, Default)]
pub(super) struct ReportSpool {
    /// In order of preference.
    directories: Vec<PathBuf>,
}

impl ReportSpool {
    pub fn new(directories: Vec<PathBuf>) -> Self {
        Self { directories }
    }

    pub fn write_record(&self, key: &str, bytes: &[u8]) -> io::Result<()> {
        let write_file = |directory: &Path| {
            fs::create_dir_all(directory)?;
            let mut file = tempfile::NamedTempFile::new_in(directory)?;
            file.write_all(&append_checksum(bytes))?;
            file.persist(directory.join(key.replace('/', "-")))?;
            Ok(())
        };
        let mut result = Ok(());
        for directory in &self.directories {
            result = write_file(directory);
            if result.is_ok() {
                break;
            }
        }
        result
    }

    /// Writes those of the newest `max_count` records that `store` lacks, or has an earlier version of.
    /// Returns their count. The files of every process on the host count.
    pub fn restore_records(
        &self,
        store: &mut dyn Store,
        max_count: usize,
    ) -> Result<usize, StoreError> {
        let files = self.list_files();
        let files = &files[files.len().saturating_sub(max_count)..];
        let Some(((first_key, _), (last_key, _))) = files.first().zip(files.last()) else {
            return Ok(0);
        };
        let previous_key = first_key.rsplit_once('/').map_or("", |(prefix, _)| prefix);
        let rows = read_rows(store, previous_key, |key| key <= last_key.as_str())?;
        let mut written_count = 0;
        for (key, path) in files {
            // The file is read only now, because its process may still update it.
            if let Ok(content) = fs::read(path)
                && let Some(bytes) = remove_checksum(&content)
                && Record::is_later_version(bytes, rows.get(key).map(Vec::as_slice))
            {
                store.put_record(Table::Reports, key, bytes)?;
                written_count += 1;
            }
        }
        Ok(written_count)
    }

    pub fn remove_old_files(&self) {
        for (_, path) in self.list_files().iter().rev().skip(MAX_FILE_COUNT) {
            // Another process on the host may have removed it.
            let _ = fs::remove_file(path);
        }
    }

    /// Returns the key and the path of each file, in the order of the keys.
    fn list_files(&self) -> Vec<(String, PathBuf)> {
        let entries = self
            .directories
            .iter()
            .flat_map(fs::read_dir)
            .flatten()
            .flatten();
        let files = entries.filter_map(|entry| {
            let key = entry.file_name().to_str()?.replace('-', "/");
            (key.starts_with(|first: char| first.is_ascii_digit()) && !key.contains('.'))
                .then(|| (key, entry.path()))
        });
        Vec::from_iter(BTreeSet::from_iter(files))
    }
}
