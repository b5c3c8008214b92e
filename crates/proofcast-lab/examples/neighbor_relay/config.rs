//! A run's parameters.

/// Milliseconds.
pub type Time = f64;
pub const RING_SIZE: usize = 32;
pub const DEADLINE: Time = 2000.0;
pub const WARMUP: Time = 12_000.0;

pub struct Config {
    /// False: rotating relays, announcements and requests. True: fixed roots, and a parent per stripe that pushes.
    pub uses_parents: bool,
    pub degree: usize,
    pub data_stripe_count: usize,
    pub parity_stripe_count: usize,
    pub relays_per_stripe: usize,
    pub tick: Time,
    /// Chunks that a member asks of one neighbor at a time, per block.
    pub request_size: u32,
    /// What a member may take from all its neighbors together, in multiples of the stream.
    pub quota: f64,
    /// Extra chunks requested per block before it is urgent.
    pub margin: f64,
    pub announces_everything: bool,
    pub has_origin: bool,
    pub fetches_whole_blocks: bool,
    pub has_demotion: bool,
    pub has_redispatch: bool,
    pub has_window: bool,
    pub attacks: Vec<String>,
    pub duration: Time,
}
