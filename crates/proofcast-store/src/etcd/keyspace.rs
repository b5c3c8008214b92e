//! Transactions on the keys under one broadcaster's prefix.
//!
//! The gateway uses the protobuf JSON mapping: bytes are base64, and a field with its default value
//! (`false`, an empty list, empty bytes) is absent.

use data_encoding::BASE64;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};

use super::gateway::Gateway;
use crate::StoreError;
use crate::store::{SCHEMA_VERSION, check_schema_version};

/// The first write of an epoch or a ban creates it.
pub(super) const VERSION_KEY: &str = "schema_version";

/// Each deletion follows a read of its value.
const DELETIONS_PER_TRANSACTION: usize = 32;

/// Within etcd's default limit of 1.5 MiB for a request.
const MAX_WRITE_SIZE: usize = 1 << 20;

/// etcd allows 128 operations on a path through a transaction and those nested in it.
const MAX_OPERATION_COUNT: usize = 128;
const NESTED_OPERATION_COUNT: usize = 112;

pub(super) struct Keyspace {
    gateway: Gateway,
    prefix: String,
    /// The value of [`VERSION_KEY`] at the last read that found a supported one.
    checked_version: Option<Vec<u8>>,
}

/// The keys from `start` up to but excluding `end`, or the key `start` alone.
pub(super) struct KeyRange {
    start: String,
    end: Option<String>,
    /// 0 means no limit.
    limit: usize,
}

#[derive(Deserialize)]
pub(super) struct KeyValue {
    /// Without the broadcaster's prefix.
    #[serde(deserialize_with = "deserialize_key")]
    pub key: String,
    #[serde(default, deserialize_with = "deserialize_bytes")]
    pub value: Vec<u8>,
}

#[derive(Deserialize)]
struct TransactionResponse {
    #[serde(default)]
    succeeded: bool,
    #[serde(default)]
    responses: Vec<OperationResponse>,
}

#[derive(Deserialize)]
struct OperationResponse {
    #[serde(default)]
    response_range: RangeResponse,
    response_txn: Option<TransactionResponse>,
}

#[derive(Default, Deserialize)]
struct RangeResponse {
    #[serde(default)]
    kvs: Vec<KeyValue>,
    /// The count of keys in the range, regardless of its limit.
    #[serde(default, deserialize_with = "deserialize_count")]
    count: usize,
}

impl Keyspace {
    pub fn new(gateway: Gateway, prefix: String) -> Self {
        Self {
            gateway,
            prefix,
            checked_version: None,
        }
    }

    /// Reads all `ranges` at the latest revision, and checks the schema version with them.
    pub fn read_ranges(
        &mut self,
        ranges: impl IntoIterator<Item = KeyRange>,
    ) -> Result<Vec<Vec<KeyValue>>, StoreError> {
        let responses = self.read_responses(ranges)?.into_iter();
        Ok(responses.map(|response| response.kvs).collect())
    }

    /// Deletes the lowest keys that start with `parent/`, until `max_count` remain.
    pub fn trim_keys(&mut self, parent: &str, max_count: usize) -> Result<(), StoreError> {
        loop {
            // The keys and their count are from one revision, so concurrent calls delete the same keys.
            let range = KeyRange::from_parent(parent).with_limit(DELETIONS_PER_TRANSACTION);
            let response = self.read_responses([range])?.remove(0);
            let excess = response
                .kvs
                .iter()
                .take(response.count.saturating_sub(max_count));
            let operations = Vec::from_iter(excess.map(
                |pair| json!({ "request_delete_range": { "key": self.encode_key(&pair.key) } }),
            ));
            if operations.is_empty() {
                return Ok(());
            }
            self.run_transaction(&[], &operations)?;
        }
    }

    fn read_responses(
        &mut self,
        ranges: impl IntoIterator<Item = KeyRange>,
    ) -> Result<Vec<RangeResponse>, StoreError> {
        let build_operation = |range: KeyRange| {
            let end = range
                .end
                .map(|end| self.encode_key(&end))
                .unwrap_or_default();
            let key = self.encode_key(&range.start);
            json!({ "request_range": { "key": key, "range_end": end, "limit": range.limit } })
        };
        let ranges = std::iter::once(KeyRange::from_key(VERSION_KEY)).chain(ranges);
        let operations: Vec<_> = ranges.map(build_operation).collect();
        let responses = self.run_transaction(&[], &operations)?.responses;
        if responses.len() != operations.len() {
            return Err(StoreError::Unavailable(format!(
                "etcd answered {} of {} operations",
                responses.len(),
                operations.len()
            )));
        }
        let mut results: Vec<_> = responses
            .into_iter()
            .map(|response| response.response_range)
            .collect();
        for pair in results.iter_mut().flat_map(|response| &mut response.kvs) {
            pair.key = pair.key.replacen(&self.prefix, "", 1);
        }
        let mut version = results.remove(0).kvs;
        check_schema_version(decode_first_value(&version, decode_number)?)?;
        self.checked_version = version.pop().map(|pair| pair.value);
        Ok(results)
    }

    pub fn read_range(&mut self, range: KeyRange) -> Result<Vec<KeyValue>, StoreError> {
        Ok(self.read_ranges([range])?.remove(0))
    }

    /// Writes each value under `parent/` and its key.
    pub fn put_values(
        &mut self,
        parent: &str,
        pairs: impl IntoIterator<Item = (impl AsRef<str>, impl AsRef<[u8]>)>,
    ) -> Result<(), StoreError> {
        let (mut operations, mut size) = (Vec::new(), 0);
        for (key, value) in pairs {
            let (key, value) = (format!("{parent}/{}", key.as_ref()), value.as_ref());
            size += key.len() + value.len();
            if operations.len() == NESTED_OPERATION_COUNT || size > MAX_WRITE_SIZE {
                self.run_writes(&std::mem::take(&mut operations))?;
                size = key.len() + value.len();
            }
            operations.push(self.build_put(&key, value));
        }
        self.run_writes(&operations)
    }

    fn run_writes(&mut self, operations: &[Value]) -> Result<(), StoreError> {
        if operations.is_empty() {
            return Ok(());
        }
        if let Some(version) = &self.checked_version {
            let comparison = build_value_comparison(&self.encode_key(VERSION_KEY), version);
            if self.run_transaction(&[comparison], operations)?.succeeded {
                return Ok(());
            }
        }
        // A read of no ranges checks only the schema version.
        self.read_ranges([])?;
        self.run_transaction(&[], operations)?;
        Ok(())
    }

    /// Atomically applies `writes` if `key` is still as `expected`: absent, or with the same value.
    /// It compares values because revisions repeat after a snapshot is restored.
    ///
    /// `false` does not prove that nothing was written: an attempt that timed out on another member
    /// may be what changed `key`. `true` proves that this call changed it.
    pub fn compare_and_swap(
        &mut self,
        key: &str,
        expected: Option<&KeyValue>,
        writes: &[(String, Vec<u8>)],
    ) -> Result<bool, StoreError> {
        let key = self.encode_key(key);
        let mut operations: Vec<_> = writes
            .iter()
            .map(|(key, value)| self.build_put(key, value))
            .collect();
        let comparison = match expected {
            Some(pair) => build_value_comparison(&key, &pair.value),
            None => {
                if !writes.iter().any(|(key, _)| key == VERSION_KEY) {
                    operations.push(self.build_version_creation());
                }
                build_absence_comparison(&key)
            }
        };
        Ok(self.run_transaction(&[comparison], &operations)?.succeeded)
    }

    fn run_transaction(
        &mut self,
        comparisons: &[Value],
        operations: &[Value],
    ) -> Result<TransactionResponse, StoreError> {
        if operations.len() < MAX_OPERATION_COUNT {
            let request = json!({ "compare": comparisons, "success": operations });
            return self.gateway.send_request("kv/txn", &request);
        }
        let nested = (operations.chunks(NESTED_OPERATION_COUNT))
            .map(|chunk| json!({ "request_txn": { "success": chunk } }));
        let mut response = self.run_transaction(comparisons, &Vec::from_iter(nested))?;
        let nested = (response.responses.into_iter()).filter_map(|nested| nested.response_txn);
        response.responses = nested.flat_map(|nested| nested.responses).collect();
        Ok(response)
    }

    /// Returns an operation that writes the schema version only to a store that has none.
    fn build_version_creation(&self) -> Value {
        json!({ "request_txn": {
            "compare": [build_absence_comparison(&self.encode_key(VERSION_KEY))],
            "success": [self.build_put(VERSION_KEY, &encode_number(SCHEMA_VERSION))],
        } })
    }

    fn build_put(&self, key: &str, value: &[u8]) -> Value {
        json!({ "request_put": { "key": self.encode_key(key), "value": BASE64.encode(value) } })
    }

    fn encode_key(&self, key: &str) -> String {
        BASE64.encode(format!("{}{key}", self.prefix).as_bytes())
    }
}

impl KeyRange {
    pub fn new(start: String, end: String) -> Self {
        Self {
            start,
            end: Some(end),
            limit: 0,
        }
    }

    pub fn from_key(key: impl Into<String>) -> Self {
        Self {
            start: key.into(),
            end: None,
            limit: 0,
        }
    }

    /// Skips the keys up to `start` followed by `suffix`.
    pub fn starting_after(self, suffix: &str) -> Self {
        let start = format!("{}{suffix}\0", self.start);
        Self { start, ..self }
    }

    pub fn with_limit(self, limit: usize) -> Self {
        Self { limit, ..self }
    }

    /// The keys that start with `parent/`. In ASCII, `0` follows `/`.
    pub fn from_parent(parent: &str) -> Self {
        Self::new(format!("{parent}/"), format!("{parent}0"))
    }
}

impl KeyValue {
    pub fn decode_value<T>(&self, decode: fn(&[u8]) -> Option<T>) -> Result<T, StoreError> {
        decode(&self.value).ok_or_else(|| {
            StoreError::Corrupt(format!("etcd key {:?} has a malformed value", self.key))
        })
    }
}

/// Decodes the result of a single-key read. An absent key has the default value.
pub(super) fn decode_first_value<T: Default>(
    pairs: &[KeyValue],
    decode: fn(&[u8]) -> Option<T>,
) -> Result<T, StoreError> {
    pairs
        .first()
        .map_or(Ok(T::default()), |pair| pair.decode_value(decode))
}

/// Numbers are decimal text, so that an operator can read them with `etcdctl get`.
pub(super) fn encode_number(number: u32) -> Vec<u8> {
    number.to_string().into_bytes()
}

pub(super) fn decode_number(bytes: &[u8]) -> Option<u32> {
    str::from_utf8(bytes).ok()?.parse().ok()
}

fn build_value_comparison(encoded_key: &str, value: &[u8]) -> Value {
    json!({ "key": encoded_key, "target": "VALUE", "value": BASE64.encode(value) })
}

fn build_absence_comparison(encoded_key: &str) -> Value {
    json!({ "key": encoded_key, "target": "VERSION", "version": "0" })
}

fn deserialize_bytes<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
    BASE64
        .decode(String::deserialize(deserializer)?.as_bytes())
        .map_err(D::Error::custom)
}

fn deserialize_count<'de, D: Deserializer<'de>>(deserializer: D) -> Result<usize, D::Error> {
    (String::deserialize(deserializer)?.parse()).map_err(D::Error::custom)
}

fn deserialize_key<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    String::from_utf8(deserialize_bytes(deserializer)?).map_err(D::Error::custom)
}
