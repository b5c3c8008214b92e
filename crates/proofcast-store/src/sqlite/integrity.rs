//! Finds and removes the damaged rows of a ban archive. SQLite itself has no checksums.
//!
//! An archive is a source of bans for the store, so a damaged row must never leave it.

use rusqlite::{Connection, Row, params};
use sha2::{Digest, Sha256};

use super::{ENTRY_COLUMNS, INSERT_BAN, SqliteStore, TransactionError, append_entry, decode_entry};
use crate::{BanCursor, BanRecord, Id, LogEntry, Store, StoreError};

/// A peer has one row for each proof that was offered, because only the first is kept.
const CREATE_CHECKSUM_TABLE: &str = "
    CREATE TABLE IF NOT EXISTS proof_checksums (
        peer_id BLOB NOT NULL,
        checksum BLOB NOT NULL,
        PRIMARY KEY (peer_id, checksum)
    ) STRICT, WITHOUT ROWID";

impl SqliteStore {
    /// Passes each intact log entry to `visit`, and returns the count of the others. The file must
    /// hold only this broadcaster's bans.
    pub fn visit_intact_entries(
        &self,
        mut visit: impl FnMut(LogEntry),
    ) -> Result<usize, StoreError> {
        (self.main).run_read(|connection| self.scan_log(connection, &mut visit))
    }

    /// Rebuilds the log and its index from the intact entries.
    pub fn remove_damaged_entries(&self) -> Result<(), StoreError> {
        self.main.run_write(|connection| {
            let mut entries = Vec::new();
            self.scan_log(connection, |entry| entries.push(entry))?;
            // Without a condition, SQLite does not look up each row in the index, which may disagree.
            connection.execute("DELETE FROM bans", [])?;
            let (id, mut log_end) = (&self.broadcaster_id, BanCursor::default());
            let mut statement = connection.prepare(INSERT_BAN)?;
            for entry in entries {
                append_entry(&mut statement, id, &mut log_end, entry.key, entry.has_proof)?;
            }
            Ok(())
        })
    }

    /// Call it before the proofs of `records` are inserted.
    pub fn insert_proof_checksums(&self, records: &[BanRecord]) -> Result<(), StoreError> {
        self.main.run_write(|connection| {
            connection.execute(CREATE_CHECKSUM_TABLE, [])?;
            let mut statement =
                connection.prepare("INSERT OR IGNORE INTO proof_checksums VALUES (?, ?)")?;
            for record in records.iter().filter(|record| !record.proof.is_empty()) {
                statement.execute(params![record.peer_id, compute_checksum(&record.proof)])?;
            }
            Ok(())
        })
    }

    /// As [`Store::get_proofs`], but deletes and omits each proof that contradicts its checksum.
    pub fn get_intact_proofs(
        &mut self,
        peer_ids: &[Id],
    ) -> Result<Vec<Option<Vec<u8>>>, StoreError> {
        let mut proofs = self.get_proofs(peer_ids)?;
        let mut damaged_peers = Vec::new();
        self.main.run_read(|connection| {
            if !connection.table_exists(None, "proof_checksums")? {
                return Ok(());
            }
            let mut statement = connection.prepare(
                "SELECT coalesce(max(checksum = ?), true) FROM proof_checksums WHERE peer_id = ?",
            )?;
            for (peer_id, proof) in peer_ids.iter().zip(&mut proofs) {
                if let Some(checksum) = proof.as_deref().map(compute_checksum)
                    && !statement
                        .query_row(params![checksum, peer_id], |row| row.get::<_, bool>(0))?
                {
                    *proof = None;
                    damaged_peers.push(peer_id);
                }
            }
            Ok(())
        })?;
        for peer_id in damaged_peers {
            tracing::warn!("removing a damaged proof from {}", self.main.path.display());
            let statement = "DELETE FROM proofs WHERE stream_id = ? AND peer_id = ?";
            // On a full disk the row stays, and the next read omits it again.
            let _ = self.main.run_write(|connection| {
                Ok(connection.execute(statement, [&self.broadcaster_id, peer_id])?)
            });
        }
        Ok(proofs)
    }

    fn scan_log(
        &self,
        connection: &Connection,
        mut visit: impl FnMut(LogEntry),
    ) -> Result<usize, TransactionError> {
        // A search by key would end at a row whose key is damaged.
        let mut statement = connection.prepare(&format!(
            "SELECT {ENTRY_COLUMNS}, stream_id, log_index FROM bans ORDER BY stream_id, log_index"
        ))?;
        let mut rows = statement.query([])?;
        // The previous row's checksum as stored and as computed. Damage to a row spoils only one.
        let mut previous_checksums = [BanCursor::default().checksum; 2];
        let (mut entry_count, mut damaged_count) = (0, 0);
        while let Some(row) = rows.next()? {
            let mut is_intact = false;
            if let Ok(entry) = decode_entry(row) {
                let checksums = previous_checksums.map(|checksum| {
                    let mut cursor = BanCursor {
                        entry_count,
                        checksum,
                    };
                    cursor.append_key(entry.key, entry.has_proof).checksum
                });
                previous_checksums = [entry.checksum, checksums[0]];
                if checksums.contains(&entry.checksum) {
                    visit(entry);
                    is_intact = decode_position(row) == Some((self.broadcaster_id, entry_count));
                }
            } else if let Ok(checksum) = row.get("checksum") {
                previous_checksums = [checksum; 2];
            }
            entry_count += 1;
            damaged_count += usize::from(!is_intact);
        }
        Ok(damaged_count)
    }
}

fn decode_position(row: &Row) -> Option<(Id, u64)> {
    row.get(6).ok().zip(row.get(7).ok())
}

fn compute_checksum(proof: &[u8]) -> Vec<u8> {
    Sha256::digest(proof)[..8].to_vec()
}
