//! Scenarios, link model, attackers and history checker.
