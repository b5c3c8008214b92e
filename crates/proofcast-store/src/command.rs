//! The operator's latest commands with their times, which order them after a restore or an outage.

use crate::record::NO_LIMIT;
use crate::{Store, StoreError, Table};

/// The starts and ends of eight matches.
const MAX_MATCH_COMMAND_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommandRecord {
    pub unix_ms: u64,
    pub kind: CommandKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommandKind {
    Match { number: u32, has_ended: bool },
    Drain { group_hash: u64, is_draining: bool },
}

impl CommandRecord {
    /// The result is valid in a file name, and has no dot.
    pub(crate) fn format_text(self) -> String {
        let (name, subject, flag) = match self.kind {
            CommandKind::Match { number, has_ended } => ("match", number.into(), has_ended),
            CommandKind::Drain {
                group_hash,
                is_draining,
            } => ("drain", group_hash, is_draining),
        };
        format!("{name}-{subject}-{flag}-{}", self.unix_ms)
    }

    pub(crate) fn parse_text(text: &str) -> Option<Self> {
        let [name, subject, flag, unix_ms] = Vec::from_iter(text.split('-'))[..] else {
            return None;
        };
        let kind = match name {
            "match" => CommandKind::Match {
                number: subject.parse().ok()?,
                has_ended: flag.parse().ok()?,
            },
            "drain" => CommandKind::Drain {
                group_hash: subject.parse().ok()?,
                is_draining: flag.parse().ok()?,
            },
            _ => return None,
        };
        let unix_ms = unix_ms.parse().ok()?;
        Some(Self { unix_ms, kind })
    }

    pub(crate) fn implies(self, other: Self) -> bool {
        use CommandKind::{Drain, Match};
        match (self.kind, other.kind) {
            (
                Match { number, has_ended },
                Match {
                    number: other_number,
                    has_ended: has_other_ended,
                },
            ) => {
                has_ended == has_other_ended
                    && number >= other_number
                    && self.unix_ms >= other.unix_ms
            }
            (
                Drain {
                    group_hash,
                    is_draining,
                },
                Drain {
                    group_hash: other_hash,
                    is_draining: is_other_draining,
                },
            ) => {
                group_hash == other_hash
                    && (self.unix_ms, is_draining) >= (other.unix_ms, is_other_draining)
            }
            _ => false,
        }
    }

    pub(crate) fn write_to(self, store: &mut dyn Store) -> Result<(), StoreError> {
        // The keys of the oldest matches sort first, so only they are trimmed.
        let key = match self.kind {
            CommandKind::Match { number, has_ended } => format!("{number:010}/{has_ended}"),
            CommandKind::Drain { group_hash, .. } => format!("drain/{group_hash:x}"),
        };
        store.put_record(Table::Commands, &key, self.format_text().as_bytes())?;
        let drain_count = (read_commands(store)?.iter())
            .filter(|command| matches!(command.kind, CommandKind::Drain { .. }))
            .count();
        store.trim_records(Table::Commands, drain_count + MAX_MATCH_COMMAND_COUNT)
    }
}

fn read_commands(store: &mut dyn Store) -> Result<Vec<CommandRecord>, StoreError> {
    let rows = store.list_records(Table::Commands, "", NO_LIMIT)?;
    let texts = rows
        .iter()
        .filter_map(|(_, text)| str::from_utf8(text).ok());
    Ok(texts.filter_map(CommandRecord::parse_text).collect())
}
