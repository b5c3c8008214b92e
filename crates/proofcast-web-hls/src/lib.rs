//! Packages a tab's stream as HLS. `web/src/hls-source.ts` drives it.

use proofcast_hls::{Packager, Request, Response};
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
#[derive(Default)]
pub struct HlsPackager(Packager);

#[wasm_bindgen]
impl HlsPackager {
    #[wasm_bindgen(constructor)]
    pub fn new() -> Self {
        Self::default()
    }

    /// Consumes whole `packets`.
    pub fn push(&mut self, packets: &[u8], boundary: u8, unix_time_ms: f64) {
        self.0.mark_boundary(boundary.into());
        self.0.push(packets);
        self.0.handle_time(unix_time_ms as i64);
    }

    /// Ends the playlists.
    pub fn finish(&mut self, unix_time_ms: f64) {
        self.0.finish(unix_time_ms as i64);
    }

    /// Returns the body, or nothing if the caller must ask again after the next push. It throws an HTTP status.
    #[wasm_bindgen(js_name = createResponse)]
    pub fn create_response(&self, path: &str, query: &str) -> Result<Option<Vec<u8>>, u16> {
        match Request::parse(path, query).and_then(|request| self.0.create_response(request)) {
            Ok(Response::Pending) => Ok(None),
            Ok(Response::Content { pieces, .. }) => Ok(Some(pieces.concat())),
            Err(error) => Err(error.get_status_code()),
        }
    }
}
