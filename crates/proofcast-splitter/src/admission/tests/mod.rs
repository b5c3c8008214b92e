//! Admission without tickets, at the default size of 40 teams of 500. Each attack runs twice: it
//! must succeed with `prefix_fairness` off, and fail with it on. `--nocapture` prints the figures.

mod ban_growth;
mod capacity;
mod group;
mod reports;
mod team_share;
