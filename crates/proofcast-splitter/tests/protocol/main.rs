//! The state machines and parsers under hostile input, on an in-memory network.

mod ban_replication;
mod ban_retention;
mod block_keys;
mod feed_faults;
mod forgery;
mod group_selection;
mod hostile_gateway;
mod known_faults;
mod leadership;
mod manipulation;
mod match_schedules;
mod matches;
mod member_floods;
mod membership;
mod mutation;
mod network;
mod path_changes;
mod real_encodes;
mod revocation;
mod robustness;
mod shards;
mod short_uplink;
mod signalling;
mod soundness;
mod status;
mod streams;
