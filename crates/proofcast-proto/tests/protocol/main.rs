//! The state machines and parsers under hostile input, on an in-memory network.

mod known_faults;
mod manipulation;
mod mutation;
mod network;
mod robustness;
mod soundness;
