//! What the worker's JavaScript does for the viewer. Byte slices are valid only during a call.

use wasm_bindgen::prelude::*;

#[wasm_bindgen]
extern "C" {
    /// Implemented in web/src/worker.ts.
    #[wasm_bindgen(typescript_type = "object")]
    pub type Host;

    #[wasm_bindgen(method, js_name = sendToGateway)]
    pub fn send_to_gateway(this: &Host, bytes: &[u8]);

    /// Exactly one of the two ends is the offerer.
    #[wasm_bindgen(method, js_name = openChannel)]
    pub fn open_channel(this: &Host, channel_id: u32, is_offerer: bool);

    #[wasm_bindgen(method, js_name = closeChannel)]
    pub fn close_channel(this: &Host, channel_id: u32);

    #[wasm_bindgen(method, js_name = sendOnChannel)]
    pub fn send_on_channel(this: &Host, channel_id: u32, bytes: &[u8]);

    #[wasm_bindgen(method, js_name = handleSignalling)]
    pub fn handle_signalling(this: &Host, channel_id: u32, text: &str);

    /// `range` is the value of a `Range` header.
    #[wasm_bindgen(method, js_name = startFetch)]
    pub fn start_fetch(this: &Host, request_id: u64, url: &str, range: Option<String>);

    #[wasm_bindgen(method, js_name = playPackets)]
    pub fn play_packets(this: &Host, packets: &[u8], boundary: u8);
}
