//! The run's SQLite store, the faults between a host and it, and each host's spool.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use proofcast_store::{
    BanRecord, Fault, GroupRecord, Id, LogEntry, Spool, Store, StoreConfig, StoreError, Table,
};

use super::host_faults::HostFaults;
use crate::plan::{Plan, StoreCondition};
use crate::scenario::{Direction, Trigger};

/// Every store call holds a shared lock on the directory, so a copy is never made during one.
pub struct StoreFiles {
    directory: PathBuf,
    database: PathBuf,
}

/// One host's client of the store.
pub struct FaultyStore {
    pub store: Box<dyn Store>,
    pub files: StoreFiles,
    pub faults: Arc<HostFaults>,
}

impl StoreFiles {
    pub fn new(directory: &Path) -> Self {
        Self {
            directory: directory.to_owned(),
            database: directory.join("store.sqlite"),
        }
    }

    pub fn open_store(&self, plan: &Plan) -> Result<Box<dyn Store>, StoreError> {
        proofcast_store::open_store(
            &StoreConfig::new(format!("sqlite://{}", self.database.display())),
            plan.stream.root_key().0,
        )
    }

    pub fn open_spool(&self, plan: &Plan, host_index: usize) -> Spool {
        Spool::open(&[self.get_spool_path(host_index)], plan.stream.root_key().0)
    }

    /// Emulates the loss of the host's disk.
    pub fn remove_spool(&self, host_index: usize) -> io::Result<()> {
        match std::fs::remove_dir_all(self.get_spool_path(host_index)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    pub fn create_backup(&self, index: usize) -> io::Result<()> {
        let _lock = self.lock_directory(File::lock)?;
        std::fs::copy(
            &self.database,
            self.database.with_added_extension(index.to_string()),
        )
        .map(drop)
    }

    pub fn restore_backup(&self, index: usize) -> io::Result<()> {
        let _lock = self.lock_directory(File::lock)?;
        std::fs::rename(
            self.database.with_added_extension(index.to_string()),
            &self.database,
        )
    }

    fn get_spool_path(&self, host_index: usize) -> PathBuf {
        self.directory.join(format!("spool-{host_index}"))
    }

    fn lock_directory(&self, lock_file: fn(&File) -> io::Result<()>) -> io::Result<File> {
        let file = File::open(&self.directory)?;
        lock_file(&file).map(|()| file)
    }
}

impl FaultyStore {
    fn run_read<T>(
        &mut self,
        call: impl FnOnce(&mut dyn Store) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let now = self.faults.link.clock.now();
        let is_partitioned = self
            .faults
            .link
            .lock_state()
            .link
            .is_partitioned(now, Direction::Both);
        if is_partitioned || matches!(self.get_condition().fault, Some(Fault::Down)) {
            return Err(StoreError::Unavailable("injected fault".into()));
        }
        let _call_lock = self.faults.store_call_lock.lock();
        let _file_lock = self
            .files
            .lock_directory(File::lock_shared)
            .map_err(|error| StoreError::Unavailable(error.to_string()))?;
        call(&mut *self.store)
    }

    fn run_write<T>(
        &mut self,
        call: impl FnOnce(&mut dyn Store) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let condition = self.get_condition();
        if let Some(Fault::Full) = condition.fault {
            return Err(StoreError::Full("injected fault".into()));
        }
        std::thread::sleep(condition.sync_latency);
        self.run_read(call)
    }

    fn get_condition(&self) -> StoreCondition {
        self.faults
            .plan
            .get_store_condition(self.faults.link.clock.now())
    }
}

impl Store for FaultyStore {
    fn reserve_epochs(&mut self, minimum: u32, count: u32) -> Result<u32, StoreError> {
        self.run_write(|store| store.reserve_epochs(minimum, count))
    }

    fn get_epoch_counter(&mut self) -> Result<u32, StoreError> {
        self.run_read(|store| store.get_epoch_counter())
    }

    fn insert_bans(&mut self, records: &[BanRecord]) -> Result<(), StoreError> {
        self.run_write(|store| store.insert_bans(records))
            .inspect(|()| self.faults.handle_trigger(Trigger::FirstCommit))
    }

    fn count_bans(&mut self) -> Result<u64, StoreError> {
        self.run_read(|store| store.count_bans())
    }

    fn read_log(&mut self, start_index: u64, limit: usize) -> Result<Vec<LogEntry>, StoreError> {
        self.run_read(|store| store.read_log(start_index, limit))
    }

    fn get_proofs(&mut self, peer_ids: &[Id]) -> Result<Vec<Option<Vec<u8>>>, StoreError> {
        self.run_read(|store| store.get_proofs(peer_ids))
    }

    fn put_record(&mut self, table: Table, key: &str, value: &[u8]) -> Result<(), StoreError> {
        self.run_write(|store| store.put_record(table, key, value))
    }

    fn list_records(
        &mut self,
        table: Table,
        previous_key: &str,
        limit: usize,
    ) -> Result<Vec<(String, Vec<u8>)>, StoreError> {
        self.run_read(|store| store.list_records(table, previous_key, limit))
    }

    fn trim_records(&mut self, table: Table, max_count: usize) -> Result<(), StoreError> {
        self.run_write(|store| store.trim_records(table, max_count))
    }

    fn put_group(&mut self, name: &str, record: &[u8]) -> Result<(), StoreError> {
        self.run_write(|store| store.put_group(name, record))
    }

    fn list_groups(&mut self) -> Result<Vec<GroupRecord>, StoreError> {
        self.run_read(|store| store.list_groups())
    }
}
