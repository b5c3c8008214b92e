//! Scenarios, link model, attackers and history checker.

pub mod attack;
pub mod scenario;
