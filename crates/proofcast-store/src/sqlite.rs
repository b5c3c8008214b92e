//! The SQLite backend, for splitters that share one machine.
//!
//! Every call opens the file anew, and the database uses a rollback journal. A long-lived connection
//! would keep committing to the old inode after an operator replaces the file with a backup, and a
//! leftover write-ahead log would be replayed into that backup.

mod integrity;

use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rusqlite::{Connection, ErrorCode, OptionalExtension, TransactionBehavior, params};

use crate::store::{SCHEMA_VERSION, check_schema_version, compute_epoch_range};
use crate::{
    BanCursor, BanKey, BanRecord, GroupRecord, Id, LogEntry, Scope, Store, StoreError, Table,
};

/// Marks the file as a Proofcast store, so that another program's database is never modified.
const APPLICATION_ID: i32 = i32::from_be_bytes(*b"PrfC");

/// How long a call waits for another process's transaction.
const MAIN_BUSY_TIMEOUT: Duration = Duration::from_secs(5);

/// Short, so that a process that is paused while it holds this lock barely delays new bans.
const DIRECTORY_BUSY_TIMEOUT: Duration = Duration::from_millis(250);

/// Ends the message of an error for which [`is_lock_timeout`] holds.
const LOCK_ADVICE: &str = "resume or kill the process that holds the lock";

/// The newest report records that each checkpoint compares. It exceeds the count of records that
/// can change, which is two for each group on the machine.
const CHECKPOINT_RECORD_COUNT: usize = 256;

/// Follows the ID in the `account` column of a pardon, so that the UNIQUE constraint of version 1
/// tells it from its ban and no table needs rebuilding.
const PARDON_SUFFIX: u8 = 1;

// Proofs have their own table so that a scan of the log does not read them.
const MAIN_SCHEMA: &str = "
    CREATE TABLE epochs (stream_id BLOB PRIMARY KEY, counter INTEGER NOT NULL) STRICT;
    CREATE TABLE bans (
        stream_id BLOB NOT NULL,
        log_index INTEGER NOT NULL,
        peer_id BLOB NOT NULL,
        account BLOB NOT NULL, -- Empty if unknown. NULL would bypass the UNIQUE constraint.
        banned_at_unix_ms INTEGER NOT NULL,
        has_proof INTEGER NOT NULL,
        checksum BLOB NOT NULL,
        PRIMARY KEY (stream_id, log_index),
        UNIQUE (stream_id, peer_id, account)
    ) STRICT, WITHOUT ROWID;
    CREATE TABLE proofs (
        stream_id BLOB NOT NULL,
        peer_id BLOB NOT NULL,
        proof BLOB NOT NULL,
        PRIMARY KEY (stream_id, peer_id)
    ) STRICT;";

const DIRECTORY_SCHEMA: &str = "
    CREATE TABLE splitter_groups (
        stream_id BLOB NOT NULL,
        name TEXT NOT NULL,
        record BLOB NOT NULL,
        PRIMARY KEY (stream_id, name)
    ) STRICT, WITHOUT ROWID;";

/// A [`Table`] is created by its first write, so an older file needs no migration.
const RECORD_COLUMNS: &str = "(
    stream_id BLOB NOT NULL,
    key TEXT NOT NULL,
    value BLOB NOT NULL,
    PRIMARY KEY (stream_id, key)
) STRICT";

const INSERT_BAN: &str = "INSERT INTO bans VALUES (?, ?, ?, ?, ?, ?, ?)
    ON CONFLICT (stream_id, peer_id, account) DO NOTHING";

/// The columns of `bans` that [`decode_entry`] reads.
const ENTRY_COLUMNS: &str = "peer_id, iif(length(account) > 1, substr(account, 1, 32), NULL),
    banned_at_unix_ms, has_proof, checksum, length(account) % 32 = 1";

/// The values of [`RECORD_COLUMNS`].
type RecordRow = (Id, String, Vec<u8>);

pub(crate) struct SqliteStore {
    /// The `stream_id` column of `bans` and `proofs` holds this ID.
    broadcaster_id: Id,
    stream_id: Id,
    main: Database,
    /// A second file, so that its writes every second never hold the lock that bans need.
    directory: Database,
    /// A third file, for the same reason. Checkpoints copy its records to `main`, the only file that
    /// needs a backup.
    reports: Database,
    /// Whether a checkpoint of this handle has compared every report record of every stream.
    has_full_checkpoint: bool,
}

impl SqliteStore {
    /// Fails for an unusable file, but not for a locked one: a splitter must be able to start and
    /// wait while another process is paused inside a transaction.
    pub fn open(path: &Path, scope: Scope) -> Result<Self, StoreError> {
        let mut store = Self {
            broadcaster_id: scope.broadcaster_id,
            stream_id: scope.stream_id,
            main: Database {
                path: path.to_owned(),
                schema: MAIN_SCHEMA,
                version: SCHEMA_VERSION,
                busy_timeout: Duration::ZERO,
                is_replaceable: false,
            },
            directory: Database {
                path: path.with_added_extension("groups"),
                schema: DIRECTORY_SCHEMA,
                version: 1,
                busy_timeout: DIRECTORY_BUSY_TIMEOUT,
                is_replaceable: true,
            },
            reports: Database {
                path: path.with_added_extension("reports"),
                schema: "",
                version: 1,
                busy_timeout: MAIN_BUSY_TIMEOUT,
                is_replaceable: true,
            },
            has_full_checkpoint: false,
        };
        match store.main.open_connection() {
            Ok(_) => {}
            Err(TransactionError::Sqlite(error))
                if error.sqlite_error_code() == Some(ErrorCode::DatabaseBusy) => {}
            Err(error) => return Err(store.main.convert_error(error)),
        }
        store.main.busy_timeout = MAIN_BUSY_TIMEOUT;
        Ok(store)
    }

    /// For a process that stores no bans. On a busy disk, one commit can outlast [`DIRECTORY_BUSY_TIMEOUT`].
    pub fn with_long_directory_timeout(mut self) -> Self {
        self.directory.busy_timeout = MAIN_BUSY_TIMEOUT;
        self
    }

    /// Returns the peers that have a proof, and a log entry that was written without it.
    pub fn list_late_proof_peers(&self) -> Result<HashSet<Id>, StoreError> {
        self.main.run_read(|connection| {
            let mut statement = connection.prepare(
                "SELECT peer_id FROM bans JOIN proofs USING (stream_id, peer_id)
                 WHERE stream_id = ? AND NOT has_proof",
            )?;
            let peer_ids = statement.query_map([self.broadcaster_id], |row| row.get(0))?;
            Ok(peer_ids.collect::<Result<_, _>>()?)
        })
    }

    fn select_owner(&self, table: Table) -> Id {
        match table {
            _ if table.is_shared() => self.broadcaster_id,
            _ => self.stream_id,
        }
    }

    /// Returns the files with records of `table`. The first takes the writes and has the newest values.
    fn select_databases(&self, table: Table) -> Vec<&Database> {
        match table {
            Table::BanHolders
            | Table::Commands
            | Table::EpochLeads
            | Table::Matches
            | Table::Revocations
            | Table::SealKeys => {
                vec![&self.main]
            }
            Table::Reports => vec![&self.reports, &self.main],
        }
    }
}

impl Store for SqliteStore {
    fn reserve_epochs(&mut self, minimum: u32, count: u32) -> Result<u32, StoreError> {
        self.main.run_write(|connection| {
            let counter = query_epoch_counter(connection, &self.stream_id)?;
            let (first, last) = compute_epoch_range(counter, minimum, count)?;
            connection.execute(
                "REPLACE INTO epochs VALUES (?, ?)",
                params![self.stream_id, last],
            )?;
            Ok(first)
        })
    }

    fn get_epoch_counter(&mut self) -> Result<u32, StoreError> {
        self.main
            .run_read(|connection| Ok(query_epoch_counter(connection, &self.stream_id)?))
    }

    fn insert_bans(&mut self, records: &[BanRecord]) -> Result<(), StoreError> {
        records.iter().try_for_each(BanRecord::check_proof_size)?;
        self.main.run_write(|connection| {
            if records.iter().any(|record| record.is_pardon) {
                connection.pragma_update(None, "user_version", SCHEMA_VERSION)?;
            }
            let mut log_end = query_log_end(connection, &self.broadcaster_id)?;
            let mut insert_ban = connection.prepare(INSERT_BAN)?;
            let mut insert_proof =
                connection.prepare("INSERT INTO proofs VALUES (?, ?, ?) ON CONFLICT DO NOTHING")?;
            for record in records {
                let (id, has_proof) = (&self.broadcaster_id, !record.proof.is_empty());
                append_entry(&mut insert_ban, id, &mut log_end, record.key(), has_proof)?;
                if has_proof {
                    insert_proof.execute(params![
                        self.broadcaster_id,
                        record.peer_id,
                        record.proof
                    ])?;
                }
            }
            Ok(())
        })
    }

    fn count_bans(&mut self) -> Result<u64, StoreError> {
        self.main
            .run_read(|connection| Ok(query_log_end(connection, &self.broadcaster_id)?.entry_count))
    }

    fn read_log(&mut self, start_index: u64, limit: usize) -> Result<Vec<LogEntry>, StoreError> {
        let start_index = i64::try_from(start_index).unwrap_or(i64::MAX);
        let limit = i64::try_from(limit).unwrap_or(i64::MAX);
        self.main.run_read(|connection| {
            let mut statement = connection.prepare(&format!(
                "SELECT {ENTRY_COLUMNS}
                 FROM bans WHERE stream_id = ? AND log_index >= ? ORDER BY log_index LIMIT ?"
            ))?;
            let entries = statement.query_map(
                params![self.broadcaster_id, start_index, limit],
                decode_entry,
            )?;
            let entries: Vec<_> = entries.collect::<Result<_, _>>()?;
            // A search ends silently at a row whose primary key is damaged.
            let mut entry_count = query_log_end(connection, &self.broadcaster_id)?.entry_count;
            if start_index == 0 {
                entry_count = entry_count.max(count_index_rows(connection, &self.broadcaster_id)?);
            }
            let end_index = start_index as u64 + entries.len() as u64;
            if (entries.len() as i64) < limit && end_index < entry_count {
                return Err(StoreError::from_damaged_entry(end_index).into());
            }
            Ok(entries)
        })
    }

    fn get_proofs(&mut self, peer_ids: &[Id]) -> Result<Vec<Option<Vec<u8>>>, StoreError> {
        self.main.run_read(|connection| {
            let mut statement = connection
                .prepare("SELECT proof FROM proofs WHERE stream_id = ? AND peer_id = ?")?;
            let query_proof = |peer_id| {
                statement
                    .query_row([&self.broadcaster_id, peer_id], |row| row.get(0))
                    .optional()
            };
            Ok(peer_ids.iter().map(query_proof).collect::<Result<_, _>>()?)
        })
    }

    fn put_record(&mut self, table: Table, key: &str, value: &[u8]) -> Result<(), StoreError> {
        let row = (self.select_owner(table), key.to_owned(), value.to_vec());
        self.select_databases(table)[0]
            .run_write(|connection| Ok(replace_rows(connection, table, [&row])?))
    }

    fn list_records(
        &mut self,
        table: Table,
        previous_key: &str,
        limit: usize,
    ) -> Result<Vec<(String, Vec<u8>)>, StoreError> {
        let (name, row_limit) = (table.name(), i64::try_from(limit).unwrap_or(i64::MAX));
        let mut records = BTreeMap::new();
        for database in self.select_databases(table) {
            database.run_read(|connection| {
                if !connection.table_exists(None, name)? {
                    return Ok(());
                }
                let mut statement = connection.prepare(&format!(
                    "SELECT key, value FROM {name}
                     WHERE stream_id = ? AND key > ? ORDER BY key LIMIT ?"
                ))?;
                let mut rows =
                    statement.query(params![self.select_owner(table), previous_key, row_limit])?;
                while let Some(row) = rows.next()? {
                    let (key, value): (String, Vec<u8>) = row.try_into()?;
                    records.entry(key).or_insert(value);
                }
                Ok(())
            })?;
        }
        Ok(records.into_iter().take(limit).collect())
    }

    fn trim_records(&mut self, table: Table, max_count: usize) -> Result<(), StoreError> {
        let name = table.name();
        let statement = format!(
            "DELETE FROM {name} WHERE stream_id = ?1 AND key <= (
                SELECT key FROM {name} WHERE stream_id = ?1
                ORDER BY key DESC LIMIT 1 OFFSET ?2)"
        );
        for database in self.select_databases(table) {
            database.run_write(|connection| {
                if connection.table_exists(None, name)? {
                    connection.execute(&statement, params![self.select_owner(table), max_count])?;
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    fn checkpoint_reports(&mut self) -> Result<(), StoreError> {
        let (stream_id, limit) = match self.has_full_checkpoint {
            true => (Some(self.stream_id), CHECKPOINT_RECORD_COUNT as i64),
            false => (None, i64::MAX),
        };
        let rows: Vec<RecordRow> = self.reports.run_read(|connection| {
            if !connection.table_exists(None, "reports")? {
                return Ok(Vec::new());
            }
            let mut statement = connection.prepare(match stream_id {
                Some(_) => "SELECT * FROM reports WHERE stream_id = ? ORDER BY key DESC LIMIT ?",
                None => "SELECT * FROM reports WHERE ? IS NULL LIMIT ?",
            })?;
            let rows = statement.query_map(params![stream_id, limit], |row| row.try_into())?;
            Ok(rows.collect::<Result<_, _>>()?)
        })?;
        // The caller samples once a second, so it must not wait long for a locked file.
        let main = Database {
            path: self.main.path.clone(),
            busy_timeout: DIRECTORY_BUSY_TIMEOUT,
            ..self.main
        };
        for batch in rows.chunks(CHECKPOINT_RECORD_COUNT) {
            let changed_rows =
                main.run_read(|connection| Ok(select_changed_reports(connection, batch)?))?;
            if !changed_rows.is_empty() {
                main.run_write(|connection| {
                    Ok(replace_rows(
                        connection,
                        Table::Reports,
                        changed_rows.iter().copied(),
                    )?)
                })?;
            }
        }
        self.has_full_checkpoint = true;
        Ok(())
    }

    fn poll_checkpoint_loss(&mut self) -> Result<bool, StoreError> {
        let keys =
            (self.reports).run_read(|connection| Ok(query_newest_report_keys(connection)?))?;
        let has_loss = !keys.is_empty()
            && !(self.main).run_read(|connection| Ok(has_report_keys(connection, &keys)?))?;
        self.has_full_checkpoint &= !has_loss;
        Ok(has_loss)
    }

    fn put_group(&mut self, name: &str, record: &[u8]) -> Result<(), StoreError> {
        self.directory.run_write(|connection| {
            connection.execute(
                "REPLACE INTO splitter_groups VALUES (?, ?, ?)",
                params![self.stream_id, name, record],
            )?;
            Ok(())
        })
    }

    fn list_groups(&mut self) -> Result<Vec<GroupRecord>, StoreError> {
        (self.directory).run_read(|connection| Ok(query_groups(connection, Some(self.stream_id))?))
    }

    fn list_all_groups(&mut self) -> Result<Vec<GroupRecord>, StoreError> {
        (self.directory).run_read(|connection| Ok(query_groups(connection, None)?))
    }
}

/// Returns whether `error` means that another process holds the lock of a file.
pub(crate) fn is_lock_timeout(error: &StoreError) -> bool {
    matches!(error, StoreError::Unavailable(cause) if cause.ends_with(LOCK_ADVICE))
}

fn decode_entry(row: &rusqlite::Row) -> rusqlite::Result<LogEntry> {
    Ok(LogEntry {
        key: BanKey {
            peer_id: row.get(0)?,
            account: row.get(1)?,
            banned_at_unix_ms: row.get::<_, i64>(2)?.cast_unsigned(),
            is_pardon: row.get(5)?,
        },
        has_proof: row.get(3)?,
        checksum: row.get(4)?,
    })
}

/// Appends `key` at `log_end` and advances that, unless the log has the ban. `statement` is [`INSERT_BAN`].
fn append_entry(
    statement: &mut rusqlite::Statement,
    broadcaster_id: &Id,
    log_end: &mut BanCursor,
    key: BanKey,
    has_proof: bool,
) -> rusqlite::Result<()> {
    let mut next_log_end = *log_end;
    let entry = next_log_end.append_key(key, has_proof);
    let mut account = key.account.map(Vec::from).unwrap_or_default();
    if key.is_pardon {
        account.push(PARDON_SUFFIX);
    }
    let row_count = statement.execute(params![
        broadcaster_id,
        log_end.entry_count,
        key.peer_id,
        account,
        key.banned_at_unix_ms.cast_signed(),
        has_proof,
        entry.checksum,
    ])?;
    if row_count == 1 {
        *log_end = next_log_end;
    }
    Ok(())
}

fn replace_rows<'a>(
    connection: &Connection,
    table: Table,
    rows: impl IntoIterator<Item = &'a RecordRow>,
) -> rusqlite::Result<()> {
    let name = table.name();
    connection.execute_batch(&format!(
        "CREATE TABLE IF NOT EXISTS {name} {RECORD_COLUMNS}"
    ))?;
    let mut statement = connection.prepare(&format!("REPLACE INTO {name} VALUES (?, ?, ?)"))?;
    for (owner, key, value) in rows {
        statement.execute(params![owner, key, value])?;
    }
    Ok(())
}

/// Returns those of `rows` that `connection` lacks, or has with another value.
fn select_changed_reports<'a>(
    connection: &Connection,
    rows: &'a [RecordRow],
) -> rusqlite::Result<Vec<&'a RecordRow>> {
    if !connection.table_exists(None, "reports")? {
        return Ok(rows.iter().collect());
    }
    let mut statement = connection
        .prepare("SELECT 1 FROM reports WHERE stream_id = ? AND key = ? AND value = ?")?;
    let mut changed_rows = Vec::new();
    for row @ (owner, key, value) in rows {
        if !statement.exists(params![owner, key, value])? {
            changed_rows.push(row);
        }
    }
    Ok(changed_rows)
}

/// Returns the newest [`CHECKPOINT_RECORD_COUNT`] keys of each stream.
fn query_newest_report_keys(connection: &Connection) -> rusqlite::Result<Vec<(Id, String)>> {
    if !connection.table_exists(None, "reports")? {
        return Ok(Vec::new());
    }
    let mut statement = connection.prepare(
        "SELECT reports.stream_id, reports.key
         FROM (SELECT DISTINCT stream_id FROM reports) AS streams CROSS JOIN reports
         WHERE reports.rowid IN (
            SELECT rowid FROM reports WHERE stream_id = streams.stream_id ORDER BY key DESC LIMIT ?)",
    )?;
    let keys = statement.query_map([CHECKPOINT_RECORD_COUNT], |row| row.try_into())?;
    keys.collect()
}

fn has_report_keys(connection: &Connection, keys: &[(Id, String)]) -> rusqlite::Result<bool> {
    if !connection.table_exists(None, "reports")? {
        return Ok(false);
    }
    let mut statement =
        connection.prepare("SELECT 1 FROM reports WHERE stream_id = ? AND key = ?")?;
    for (stream_id, key) in keys {
        if !statement.exists(params![stream_id, key])? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Without a `stream_id`, returns the groups of every stream.
fn query_groups(
    connection: &Connection,
    stream_id: Option<Id>,
) -> rusqlite::Result<Vec<GroupRecord>> {
    let mut statement = connection.prepare(
        "SELECT name, record FROM splitter_groups WHERE ?1 IS NULL OR stream_id = ?1 ORDER BY name",
    )?;
    let groups = statement.query_map([stream_id], |row| {
        Ok(GroupRecord {
            name: row.get(0)?,
            record: row.get(1)?,
        })
    })?;
    groups.collect()
}

fn query_epoch_counter(connection: &Connection, stream_id: &Id) -> rusqlite::Result<u32> {
    let counter = connection.query_row(
        "SELECT counter FROM epochs WHERE stream_id = ?",
        [stream_id],
        |row| row.get(0),
    );
    Ok(counter.optional()?.unwrap_or(0))
}

fn query_log_end(connection: &Connection, stream_id: &Id) -> rusqlite::Result<BanCursor> {
    let log_end = connection.query_row(
        "SELECT log_index + 1, checksum FROM bans
         WHERE stream_id = ? ORDER BY log_index DESC LIMIT 1",
        [stream_id],
        |row| {
            Ok(BanCursor {
                entry_count: row.get(0)?,
                checksum: row.get(1)?,
            })
        },
    );
    Ok(log_end.optional()?.unwrap_or_default())
}

/// Counts the log in the index of its UNIQUE constraint, which has a second copy of each primary key.
fn count_index_rows(connection: &Connection, stream_id: &Id) -> rusqlite::Result<u64> {
    connection.query_row(
        "SELECT count(*) FROM bans INDEXED BY sqlite_autoindex_bans_2 WHERE stream_id = ?",
        [stream_id],
        |row| row.get(0),
    )
}

/// One database file, which is created when it is found absent.
struct Database {
    path: PathBuf,
    schema: &'static str,
    /// The schema version of a new file: that of the last change to its format.
    version: u32,
    busy_timeout: Duration,
    /// Whether its content has other copies or is written again, so that a damaged file is set aside.
    is_replaceable: bool,
}

#[derive(Debug, thiserror::Error)]
enum TransactionError {
    #[error(transparent)]
    Sqlite(#[from] rusqlite::Error),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl Database {
    fn run_read<T>(
        &self,
        body: impl FnMut(&Connection) -> Result<T, TransactionError>,
    ) -> Result<T, StoreError> {
        self.run_with_replacement(TransactionBehavior::Deferred, body)
    }

    /// Takes the write lock first: SQLite ignores the busy timeout when it upgrades a read lock.
    fn run_write<T>(
        &self,
        body: impl FnMut(&Connection) -> Result<T, TransactionError>,
    ) -> Result<T, StoreError> {
        self.run_with_replacement(TransactionBehavior::Immediate, body)
    }

    /// Runs `body` again on a new file if a replaceable one is damaged.
    fn run_with_replacement<T>(
        &self,
        behavior: TransactionBehavior,
        mut body: impl FnMut(&Connection) -> Result<T, TransactionError>,
    ) -> Result<T, StoreError> {
        let mut run_body = || {
            (self.run_transaction(behavior, &mut body)).map_err(|error| self.convert_error(error))
        };
        match run_body() {
            Err(StoreError::Corrupt(cause)) if self.is_replaceable => {
                let damaged_path = self.path.with_added_extension("damaged");
                // Another process may have been first. Any other failure repeats the error.
                if std::fs::rename(&self.path, &damaged_path).is_ok() {
                    tracing::warn!("{cause}; moved the file to {}", damaged_path.display());
                }
                run_body()
            }
            result => result,
        }
    }

    fn run_transaction<T>(
        &self,
        behavior: TransactionBehavior,
        body: impl FnOnce(&Connection) -> Result<T, TransactionError>,
    ) -> Result<T, TransactionError> {
        let mut connection = self.open_connection()?;
        let transaction = connection.transaction_with_behavior(behavior)?;
        let value = body(&transaction)?;
        transaction.commit()?;
        Ok(value)
    }

    fn open_connection(&self) -> Result<Connection, TransactionError> {
        let mut connection = Connection::open(&self.path)?;
        connection.busy_timeout(self.busy_timeout)?;
        // Deleting the journal is the commit, and only EXTRA syncs the directory after it.
        connection.pragma_update(None, "synchronous", "EXTRA")?;
        if !self.has_schema(&connection)? {
            self.create_schema(&mut connection)?;
        }
        Ok(connection)
    }

    /// Returns `false` for an empty database, and an error for a foreign or newer one.
    fn has_schema(&self, connection: &Connection) -> Result<bool, TransactionError> {
        let header: (i32, u32, u32) = connection.query_row(
            "SELECT application_id, user_version, (SELECT count(*) FROM sqlite_schema)
             FROM pragma_application_id, pragma_user_version",
            [],
            |row| row.try_into(),
        )?;
        match header {
            (0, 0, 0) => Ok(false),
            (APPLICATION_ID, version, _) => {
                check_schema_version(version)?;
                Ok(true)
            }
            _ => {
                let cause = format!("{} is another application's database", self.path.display());
                Err(StoreError::InvalidConfig(cause).into())
            }
        }
    }

    fn create_schema(&self, connection: &mut Connection) -> Result<(), TransactionError> {
        let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        // Another process may have created it while this one waited for the lock.
        if !self.has_schema(&transaction)? {
            transaction.execute_batch(self.schema)?;
            transaction.pragma_update(None, "application_id", APPLICATION_ID)?;
            transaction.pragma_update(None, "user_version", self.version)?;
        }
        Ok(transaction.commit()?)
    }

    fn convert_error(&self, error: TransactionError) -> StoreError {
        let error = match error {
            TransactionError::Store(error) => return error,
            TransactionError::Sqlite(error) => error,
        };
        let cause = format!("{}: {error}", self.path.display());
        match error.sqlite_error_code() {
            Some(ErrorCode::DiskFull) => StoreError::Full(cause),
            // An error without a code is a column value of the wrong type or size.
            Some(ErrorCode::NotADatabase | ErrorCode::DatabaseCorrupt) | None => {
                StoreError::Corrupt(cause)
            }
            Some(ErrorCode::DatabaseBusy) => {
                StoreError::Unavailable(format!("{cause}; {LOCK_ADVICE}"))
            }
            Some(_) => StoreError::Unavailable(cause),
        }
    }
}
