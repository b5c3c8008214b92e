//! The errors of all backends.

/// Why a store operation failed. After any error, a write may or may not have been applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("invalid store configuration: {0}")]
    InvalidConfig(String),
    /// The store is down, slow or contended. A retry may succeed.
    #[error("the store is unavailable: {0}")]
    Unavailable(String),
    /// The store has no space for writes. Reads still succeed.
    #[error("the store is full: {0}")]
    Full(String),
    /// The store refused the request or its credentials.
    #[error("the store rejected the request: {0}")]
    Rejected(String),
    #[error("the store holds invalid data: {0}")]
    Corrupt(String),
    #[error(
        "the store has schema version {found}, but this build supports only version {supported}; \
         upgrade Proofcast"
    )]
    NewerSchema { found: u32, supported: u32 },
    /// The ban log no longer starts with the entries that the cursor has passed.
    #[error("the store was restored from an older backup or wiped")]
    Restored,
    #[error(
        "a proof of {size} bytes exceeds the limit of {} bytes",
        crate::MAX_PROOF_SIZE
    )]
    ProofTooLarge { size: usize },
    #[error("no epoch exists above {}", u32::MAX)]
    EpochOverflow,
}

impl StoreError {
    pub(crate) fn from_damaged_entry(log_index: u64) -> Self {
        Self::Corrupt(format!(
            "entry {log_index} of the ban log is damaged; restore a backup, as docs/store.md describes"
        ))
    }
}
