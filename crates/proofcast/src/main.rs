//! Live video relay that proves forgers guilty and expels them.

fn main() {}
