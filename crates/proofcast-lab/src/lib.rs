//! Scenarios, link model, attackers and history checker.

pub mod attack;
pub mod history;
pub mod link;
pub mod plan;
pub mod random;
pub mod scenario;
pub mod source;
pub mod time;
