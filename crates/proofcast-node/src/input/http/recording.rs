//! Continues a response with a `Content-Length` at the byte at which it was interrupted.

use std::io::{Cursor, Read};

use proofcast_media::PACKET_SIZE;
use ring::digest::{Context, SHA256};
use ureq::Body;
use ureq::http::{HeaderMap, HeaderValue, Response, StatusCode, header};

use super::client::{Client, HttpError};

/// Two checkpoints are this fraction of their offset apart, so a live response differs at an early one.
const CHECKPOINT_DIVISOR: u64 = 16;
const MAX_CHECKPOINT_INTERVAL: u64 = 256 * 1024;

/// A response that differs within this size is passed on whole, and a later one from near the difference.
const MAX_HELD_SIZE: usize = 16 * 1024 * 1024;

/// A response that repeats this much is the recording, so a range request that has failed is sent again.
const RANGE_RETRY_OFFSET: u64 = 1024 * 1024;

/// A resource with a `Content-Length`, and how far it has been read.
#[derive(Clone)]
pub(super) struct Recording {
    headers: HeaderMap,
    size: u64,
    offset: u64,
    /// Of the bytes before `offset`.
    hasher: Context,
    /// Ascending offsets, each with the checksum of the bytes before it.
    checkpoints: Vec<(u64, u64)>,
}

pub(super) enum ResponseStart {
    /// The data continues the recording that was requested.
    Continuation,
    /// The data begins a resource, which is live if it is no recording.
    NewResource(Option<Box<Recording>>),
}

pub(super) struct OpenBody {
    pub(super) start: ResponseStart,
    pub(super) reader: Box<dyn Read>,
}

/// Requests the rest of `interrupted` by range if the origin supports that, or else the whole resource.
/// Some live origins announce a length and ranges too, so only bytes that equal the recording's are
/// skipped. `report_progress` is called while they are.
pub(super) fn open_body(
    client: &Client,
    interrupted: Option<&Recording>,
    report_progress: &dyn Fn(),
) -> Result<OpenBody, HttpError> {
    let mut may_retry_range = true;
    loop {
        let result = interrupted.map_or(Ok(None), |recording| recording.request_remainder(client));
        let retries_range = result.is_err() && std::mem::take(&mut may_retry_range);
        let (head, body) = match result {
            Ok(Some(response)) if response.status() == StatusCode::PARTIAL_CONTENT => {
                return Ok(OpenBody {
                    start: ResponseStart::Continuation,
                    reader: Box::new(response.into_body().into_reader()),
                });
            }
            Ok(Some(response)) => response.into_parts(),
            _ => client.send_request(&HeaderMap::new())?.into_parts(),
        };
        let size = body.content_length().filter(|&size| size > 0);
        let mut reader = body.into_reader();
        let mut new_recording = size.map(|size| Recording::new(head.headers, size));
        let mut held_bytes = Vec::new();
        if let Some((recording, skipped)) = interrupted.zip(new_recording.as_mut())
            && recording.size == skipped.size
        {
            let end_offset = match retries_range {
                true => RANGE_RETRY_OFFSET,
                false => u64::MAX,
            };
            match recording.skip_repeat(&mut reader, skipped, end_offset, report_progress)? {
                Repeat::Complete => {
                    return Ok(OpenBody {
                        start: ResponseStart::Continuation,
                        reader: Box::new(reader),
                    });
                }
                Repeat::Unfinished => continue,
                Repeat::Diverged(bytes) => held_bytes = bytes,
            }
        }
        return Ok(OpenBody {
            start: ResponseStart::NewResource(new_recording.map(Box::new)),
            reader: Box::new(Cursor::new(held_bytes).chain(reader)),
        });
    }
}

/// How far a response repeats a recording.
enum Repeat {
    Complete,
    /// It has no difference in the part that was compared.
    Unfinished,
    /// With the bytes that were read and not skipped.
    Diverged(Vec<u8>),
}

impl Recording {
    fn new(headers: HeaderMap, size: u64) -> Self {
        Self {
            headers,
            size,
            offset: 0,
            hasher: Context::new(&SHA256),
            checkpoints: Vec::new(),
        }
    }

    pub(super) fn record_data(&mut self, mut data: &[u8]) {
        while !data.is_empty() {
            let last_offset = self.checkpoints.last().map_or(0, |(offset, _)| *offset);
            let next_offset = last_offset
                + (last_offset / CHECKPOINT_DIVISOR)
                    .clamp(PACKET_SIZE as u64, MAX_CHECKPOINT_INTERVAL);
            let part;
            (part, data) = data.split_at(data.len().min((next_offset - self.offset) as usize));
            self.hasher.update(part);
            self.offset += part.len() as u64;
            if self.offset == next_offset {
                (self.checkpoints).push((next_offset, compute_checksum(&self.hasher)));
            }
        }
    }

    /// Compares `reader` with this recording, up to its offset or to `end_offset`. Bytes that are
    /// no longer held are recorded in `skipped`.
    fn skip_repeat(
        &self,
        reader: &mut impl Read,
        skipped: &mut Recording,
        end_offset: u64,
        report_progress: &dyn Fn(),
    ) -> Result<Repeat, HttpError> {
        let (mut hasher, mut read_size, mut held_bytes) = (Context::new(&SHA256), 0, Vec::new());
        let end = (self.offset, compute_checksum(&self.hasher));
        for &(offset, expected) in self.checkpoints.iter().chain([&end]) {
            if read_size >= end_offset {
                return Ok(Repeat::Unfinished);
            }
            if held_bytes.len() >= MAX_HELD_SIZE {
                skipped.record_data(&held_bytes);
                held_bytes.clear();
            }
            let mut part_reader = reader.by_ref().take(offset - read_size);
            let size = (part_reader.read_to_end(&mut held_bytes)).map_err(HttpError::Read)?;
            hasher.update(&held_bytes[held_bytes.len() - size..]);
            if compute_checksum(&hasher) != expected {
                return Ok(Repeat::Diverged(held_bytes));
            }
            read_size = offset;
            report_progress();
        }
        Ok(Repeat::Complete)
    }

    /// Returns the bytes from `self.offset` on with status 206, or a whole resource. Returns `None`
    /// if the origin announces no ranges, or sends one of another resource.
    fn request_remainder(&self, client: &Client) -> Result<Option<Response<Body>>, HttpError> {
        let Self { offset, size, .. } = *self;
        if (self.headers.get(header::ACCEPT_RANGES)).is_none_or(|unit| unit != "bytes") {
            return Ok(None);
        }
        let range = HeaderValue::try_from(format!("bytes={offset}-")).expect("the range is ASCII");
        let response = client.send_request(&HeaderMap::from_iter([(header::RANGE, range)]))?;
        let is_unchanged = [header::ETAG, header::LAST_MODIFIED].iter().all(|name| {
            (response.headers().get(name)).is_none_or(|value| self.headers.get(name) == Some(value))
        });
        let is_remainder = (response.headers().get(header::CONTENT_RANGE))
            .is_some_and(|range| *range == format!("bytes {offset}-{}/{size}", size - 1));
        let is_whole = response.status() != StatusCode::PARTIAL_CONTENT;
        Ok((is_whole || (is_unchanged && is_remainder)).then_some(response))
    }
}

fn compute_checksum(hasher: &Context) -> u64 {
    let digest = hasher.clone().finish();
    u64::from_be_bytes(*digest.as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
}
