//! Keeps every committed ban and pardon, with its proof, on the local disk.
//!
//! The archive is a SQLite store in the spool's directory, shared by all processes that use that
//! directory. Nothing is ever removed from it, so it can repair any store that has lost bans.

use std::fs;
use std::path::{Path, PathBuf};

use crate::sqlite::{SqliteStore, is_lock_timeout};
use crate::{ArchivedBan, BanRecord, Id, Store, StoreError};

/// Holds a format version, as the names of the spool's other files do.
const FILE_NAME: &str = "archive1.sqlite";

/// A handle to the archives in a spool's directories. It reads all, and writes to the first usable one.
#[derive(Clone, Debug)]
pub struct BanArchive {
    broadcaster_id: Id,
    directories: Vec<PathBuf>,
    /// The total size of the files at the last [`Self::poll_loss`].
    byte_count: u64,
}

impl BanArchive {
    pub(crate) fn new(broadcaster_id: Id, directories: Vec<PathBuf>) -> Self {
        let mut archive = Self {
            broadcaster_id,
            directories,
            byte_count: 0,
        };
        archive.poll_loss();
        archive
    }

    /// Returns every readable ban, oldest first. It waits while another process holds a file's lock.
    pub fn list_bans(&self) -> Vec<ArchivedBan> {
        let mut bans = Vec::new();
        for path in self.list_files() {
            while let Err(error) = self.access_file(&path, |store| read_bans(store, &mut bans)) {
                if !is_lock_timeout(&error) {
                    tracing::warn!("skipping the rest of a ban archive: {error}");
                    break;
                }
                tracing::warn!("waiting for the ban archive: {error}");
            }
        }
        bans
    }

    /// Returns, for each of `peer_ids`, a proof against it if the archive has one.
    pub fn get_proofs(&self, peer_ids: &[Id]) -> Result<Vec<Option<Vec<u8>>>, StoreError> {
        let mut proofs = vec![None; peer_ids.len()];
        for path in self.list_files() {
            let file_proofs = self.access_file(&path, |store| store.get_intact_proofs(peer_ids))?;
            for (proof, file_proof) in proofs.iter_mut().zip(file_proofs) {
                *proof = proof.take().or(file_proof);
            }
        }
        Ok(proofs)
    }

    /// Makes `records` durable. The call is idempotent, and reports the first directory's error.
    pub fn insert_bans(&self, records: &[BanRecord]) -> Result<(), StoreError> {
        let mut first_error = None;
        for directory in &self.directories {
            let result = crate::spool::create_directory(directory)
                .map_err(|error| {
                    StoreError::Unavailable(format!("{}: {error}", directory.display()))
                })
                .and_then(|()| {
                    self.access_file(&directory.join(FILE_NAME), |store| {
                        store.insert_proof_checksums(records)?;
                        store.insert_bans(records)
                    })
                });
            match result {
                Err(error) if !is_lock_timeout(&error) => first_error = first_error.or(Some(error)),
                result => return result,
            }
        }
        Err(first_error
            .unwrap_or_else(|| StoreError::InvalidConfig("the spool has no directory".to_owned())))
    }

    /// Returns whether a file was deleted, truncated or set aside since the last call.
    pub fn poll_loss(&mut self) -> bool {
        let sizes = (self.list_files()).filter_map(|path| Some(path.metadata().ok()?.len()));
        let byte_count = sizes.sum();
        byte_count < std::mem::replace(&mut self.byte_count, byte_count)
    }

    fn list_files(&self) -> impl Iterator<Item = PathBuf> {
        (self.directories.iter())
            .map(|directory| directory.join(FILE_NAME))
            .filter(|path| path.exists())
    }

    /// Renames a corrupt file, so that the next write starts a new one.
    fn access_file<T>(
        &self,
        path: &Path,
        access: impl FnOnce(&mut SqliteStore) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let result = SqliteStore::open(path, self.broadcaster_id.into())
            .and_then(|mut store| access(&mut store));
        if matches!(result, Err(StoreError::Corrupt(_)))
            && let Err(error) = fs::rename(path, path.with_added_extension("damaged"))
        {
            tracing::warn!("cannot rename damaged file {}: {error}", path.display());
        }
        result
    }
}

fn read_bans(store: &mut SqliteStore, bans: &mut Vec<ArchivedBan>) -> Result<(), StoreError> {
    let late_proof_peers = store.list_late_proof_peers()?;
    let damaged_count = store.visit_intact_entries(|entry| {
        bans.push(ArchivedBan {
            key: entry.key,
            has_proof: entry.has_proof || late_proof_peers.contains(&entry.key.peer_id),
        })
    })?;
    if damaged_count > 0 {
        tracing::warn!("removing {damaged_count} damaged rows from the ban archive");
        store.remove_damaged_entries()?;
    }
    Ok(())
}
