//! Continues a response with a `Content-Length` at the byte at which it was interrupted.

use std::io::{Cursor, Read};

use ureq::Body;
use ureq::http::{HeaderMap, HeaderValue, Response, StatusCode, header};

use super::client::{Client, HttpError};

/// The first bytes of a recording, which identify it together with its size.
const PREFIX_SIZE: usize = 64 * 1024;

/// A resource with a `Content-Length`, and how far it has been read.
#[derive(Clone)]
pub(super) struct Recording {
    headers: HeaderMap,
    size: u64,
    prefix: Vec<u8>,
    offset: u64,
}

pub(super) enum ResponseStart {
    /// The data continues the recording that was requested.
    Continuation,
    /// The data begins a resource, which is live if it is no recording.
    NewResource(Option<Recording>),
}

pub(super) struct OpenBody {
    pub(super) start: ResponseStart,
    pub(super) reader: Box<dyn Read>,
    /// The first bytes of `reader` that an earlier response has delivered.
    pub(super) repeated_size: u64,
}

/// Requests the rest of `interrupted` by range if the origin supports that, or else the whole resource.
pub(super) fn open_body(
    client: &Client,
    interrupted: Option<&Recording>,
) -> Result<OpenBody, HttpError> {
    let response = match interrupted {
        Some(recording) => recording.request_remainder(client)?,
        None => None,
    };
    let is_remainder = (response.as_ref())
        .is_some_and(|response| response.status() == StatusCode::PARTIAL_CONTENT);
    let (head, body) = match response {
        Some(response) => response.into_parts(),
        None => client.send_request(&HeaderMap::new())?.into_parts(),
    };
    let size = body.content_length().filter(|&size| size > 0);
    let (mut reader, mut prefix) = (body.into_reader(), Vec::new());
    let (start, repeated_size) = if is_remainder {
        (ResponseStart::Continuation, 0)
    } else if let Some(recording) = interrupted
        && size == Some(recording.size)
        && recording.match_prefix(&mut reader, &mut prefix)?
    {
        (ResponseStart::Continuation, recording.offset)
    } else {
        let recording = size.map(|size| Recording {
            headers: head.headers,
            size,
            prefix: Vec::new(),
            offset: 0,
        });
        (ResponseStart::NewResource(recording), 0)
    };
    Ok(OpenBody {
        start,
        reader: Box::new(Cursor::new(prefix).chain(reader)),
        repeated_size,
    })
}

impl Recording {
    pub(super) fn record_data(&mut self, data: &[u8]) {
        let missing_size = PREFIX_SIZE - self.prefix.len();
        self.prefix.extend(data.iter().take(missing_size));
        self.offset += data.len() as u64;
    }

    /// Reads the start of `reader` into `prefix`, and returns whether this recording has the same.
    fn match_prefix(&self, reader: impl Read, prefix: &mut Vec<u8>) -> Result<bool, HttpError> {
        let mut reader = reader.take(self.prefix.len() as u64);
        reader.read_to_end(prefix).map_err(HttpError::Read)?;
        Ok(*prefix == self.prefix)
    }

    /// Returns the bytes from `self.offset` on with status 206, or a whole resource. Returns `None`
    /// if the origin does not serve that range of this recording, and fails if it may do so later.
    fn request_remainder(&self, client: &Client) -> Result<Option<Response<Body>>, HttpError> {
        let Self { offset, size, .. } = *self;
        if (self.headers.get(header::ACCEPT_RANGES)).is_none_or(|unit| unit != "bytes") {
            return Ok(None);
        }
        let range = HeaderValue::try_from(format!("bytes={offset}-")).expect("the range is ASCII");
        let response = match client.send_request(&HeaderMap::from_iter([(header::RANGE, range)])) {
            Err(HttpError::Status(status)) if !is_temporary(status) => return Ok(None),
            result => result?,
        };
        let is_unchanged = [header::ETAG, header::LAST_MODIFIED].iter().all(|name| {
            (response.headers().get(name)).is_none_or(|value| self.headers.get(name) == Some(value))
        });
        let is_remainder = (response.headers().get(header::CONTENT_RANGE))
            .is_some_and(|range| *range == format!("bytes {offset}-{}/{size}", size - 1));
        let is_whole = response.status() != StatusCode::PARTIAL_CONTENT;
        Ok((is_whole || (is_unchanged && is_remainder)).then_some(response))
    }
}

fn is_temporary(status: StatusCode) -> bool {
    matches!(status.as_u16(), 404 | 408 | 429 | 500 | 502..)
}
