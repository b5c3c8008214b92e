//! Converts the viewer's output for the page's player.

use proofcast_remux::PlayerRemuxer;
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
#[derive(Default)]
pub struct Remuxer(PlayerRemuxer);

#[wasm_bindgen]
impl Remuxer {
    #[wasm_bindgen(constructor)]
    pub fn new() -> Self {
        Self::default()
    }

    /// Consumes whole `packets`, and returns whole records.
    pub fn push(&mut self, packets: &[u8], boundary: u8) -> Vec<u8> {
        self.0.mark_boundary(boundary.into());
        self.0.push(packets)
    }
}
