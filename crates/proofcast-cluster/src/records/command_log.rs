//! The operator's latest commands. Their times decide between a store, a spool and a process that disagree.

use serde::{Deserialize, Serialize};

use crate::MatchState;

/// The greater of two commands is the later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DatedCommand {
    /// It exceeds that of every command that the issuer knew, whatever the issuer's clock says.
    pub unix_ms: u64,
    pub effect: CommandEffect,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CommandEffect {
    Match(MatchState),
    Drain { group_hash: u64, is_draining: bool },
}

/// Commands of which none implies another.
#[derive(Default)]
pub struct CommandLog(Vec<DatedCommand>);

impl DatedCommand {
    fn implies(self, other: Self) -> bool {
        use CommandEffect::{Drain, Match};
        match (self.effect, other.effect) {
            (Match(state), Match(other_state)) => {
                state.has_ended == other_state.has_ended && state >= other_state && self >= other
            }
            (
                Drain { group_hash, .. },
                Drain {
                    group_hash: other_hash,
                    ..
                },
            ) => group_hash == other_hash && self >= other,
            _ => false,
        }
    }
}

impl CommandLog {
    pub fn commands(&self) -> &[DatedCommand] {
        &self.0
    }

    /// Returns whether `command` is new.
    pub fn insert_command(&mut self, command: DatedCommand) -> bool {
        let is_new = !self.0.iter().any(|known| known.implies(command));
        if is_new {
            self.0.retain(|known| !command.implies(*known));
            self.0.push(command);
        }
        is_new
    }

    /// Returns a command that is later than all known ones. `unix_ms` is the local wall time.
    pub fn create_command(&self, effect: CommandEffect, unix_ms: u64) -> DatedCommand {
        let times = self.0.iter().map(|known| known.unix_ms.saturating_add(1));
        let unix_ms = times.fold(unix_ms, u64::max);
        DatedCommand { unix_ms, effect }
    }

    /// Returns when the operator put the stream in `state`.
    pub fn find_match_time(&self, state: MatchState) -> Option<u64> {
        (self.list_match_commands())
            .find_map(|(unix_ms, other)| (other == state).then_some(unix_ms))
    }

    /// A command that ran against a restored store has too low a match number to change `state`.
    /// Returns the state that it would have produced, if it is later than the command behind `state`.
    pub fn find_superseding_state(&self, state: MatchState) -> Option<MatchState> {
        let highest = self.list_match_commands().map(|(_, state)| state).max()?;
        let (_, latest) = self.list_match_commands().max()?;
        let next = match latest.has_ended {
            true => state.into_ended(),
            false => state.into_started(),
        };
        (highest == state && next != state).then_some(next)
    }

    fn list_match_commands(&self) -> impl Iterator<Item = (u64, MatchState)> {
        self.0.iter().filter_map(|command| match command.effect {
            CommandEffect::Match(state) => Some((command.unix_ms, state)),
            CommandEffect::Drain { .. } => None,
        })
    }
}
