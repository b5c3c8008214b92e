//! A block as an HTTP body: a header with its epoch certificate and manifest, then one record for
//! each data chunk. Their sizes are fixed, so a byte range selects chunks.

use std::ops::Range;

use bytes::{BufMut, Bytes};

use super::BodyError;
use crate::wire::{Malformed, Reader, decode_message, encode_message};
use crate::{
    BlockId, BlockKey, CHUNK_SIZE, Content, ContentKind, EpochCertificate, Manifest, SealedBlock,
    StreamId,
};

/// The format version follows it.
const MAGIC: [u8; 7] = *b"PCBLOCK";
const PLAIN_VERSION: u8 = 2;

/// The same layout, with an AEAD tag in each record.
const ENCRYPTED_VERSION: u8 = 3;

/// Fits the certificate of a stream with the longest name, and a manifest of 64 chunks.
const HEADER_SIZE: usize = 1_440;

/// A body with a well-formed header, whose signatures and records have not been checked.
#[derive(Clone, Debug)]
pub struct BlockObject {
    certificate: EpochCertificate,
    manifest: Manifest,
    is_encrypted: bool,
    records: Bytes,
}

/// The part of a block that one request asks for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockFetch {
    pub block: BlockId,
    /// Indices of data chunks, at least one. `None` selects the manifest and every data chunk.
    pub chunks: Option<Range<usize>>,
}

impl BlockObject {
    /// Returns the body of `block`, whose epoch `certificate` certifies.
    pub fn encode(certificate: &EpochCertificate, block: &SealedBlock) -> Bytes {
        let mut body = MAGIC.to_vec();
        body.push(match block.is_encrypted() {
            true => ENCRYPTED_VERSION,
            false => PLAIN_VERSION,
        });
        for field in [&encode_message(certificate), &block.manifest] {
            body.put_u16(field.len() as u16);
            body.put_slice(field);
        }
        assert!(body.len() <= HEADER_SIZE, "the fields fit HEADER_SIZE");
        body.resize(HEADER_SIZE, 0);
        body.reserve_exact(block.data_count() * get_record_size(block.is_encrypted()));
        for chunk in &block.chunks[..block.data_count()] {
            body.put_slice(chunk.payload());
        }
        body.into()
    }

    pub fn parse(body: &Bytes) -> Result<Self, Malformed> {
        let (header, records) = (body.split_at_checked(HEADER_SIZE))
            .ok_or(Malformed("the body is shorter than the header of a block"))?;
        Reader::read_all(header, |reader| {
            let is_encrypted = match (reader.read_array()?, reader.read_u8()?) {
                (MAGIC, PLAIN_VERSION) => false,
                (MAGIC, ENCRYPTED_VERSION) => true,
                _ => {
                    return Err(Malformed(
                        "the body is not a block of format version 2 or 3",
                    ));
                }
            };
            let object = Self {
                is_encrypted,
                certificate: decode_message(read_field(reader)?)?,
                manifest: Manifest::parse(Bytes::copy_from_slice(read_field(reader)?))?,
                records: body.slice_ref(records),
            };
            reader.read_remainder();
            Ok(object)
        })
    }

    pub fn certificate(&self) -> &EpochCertificate {
        &self.certificate
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }
}

impl BlockFetch {
    pub fn for_whole_block(block: BlockId) -> Self {
        Self {
            block,
            chunks: None,
        }
    }

    /// Returns the bytes to request, or `None` for the whole body. The last record may be short, so
    /// the range may end after the body.
    pub fn get_byte_range(&self, is_encrypted: bool) -> Option<Range<usize>> {
        let get_offset = |index| HEADER_SIZE + index * get_record_size(is_encrypted);
        (self.chunks.as_ref()).map(|chunks| get_offset(chunks.start)..get_offset(chunks.end))
    }

    /// Returns the requested contents, unverified, the manifest first. `body` is the requested byte
    /// range, or the whole object from a server that ignores `Range`. Only a range needs `is_encrypted`.
    pub fn decode_response(
        &self,
        stream: StreamId,
        body: &Bytes,
        is_encrypted: bool,
    ) -> Result<Vec<Content>, BodyError> {
        let (mut record_size, mut contents) = (get_record_size(is_encrypted), Vec::new());
        let (records, available) = match &self.chunks {
            // A record starts with an MPEG-TS sync byte, or is ciphertext.
            Some(chunks) if !body.starts_with(&MAGIC) => (body.clone(), chunks.clone()),
            _ => {
                let BlockObject {
                    manifest,
                    records,
                    is_encrypted,
                    ..
                } = BlockObject::parse(body)?;
                record_size = get_record_size(is_encrypted);
                let tag_byte_count = manifest.data_count() * (record_size - CHUNK_SIZE);
                if manifest.header().block != self.block {
                    return Err(BodyError::WrongBlock);
                } else if records.len() != manifest.length() + tag_byte_count {
                    return Err(BodyError::WrongLength);
                } else if self.chunks.is_none() {
                    let (number, payload) =
                        (self.block.get_chunk_number(0), manifest.as_bytes().clone());
                    contents.push(Content::new(stream, ContentKind::Manifest, number, payload));
                }
                (records, 0..manifest.data_count())
            }
        };
        let requested = self.chunks.as_ref().unwrap_or(&available).clone();
        if records.len().div_ceil(record_size) != available.len() || requested.end > available.end {
            return Err(BodyError::WrongLength);
        }
        let indexed_records = available.zip(records.chunks(record_size));
        for (index, record) in indexed_records.filter(|(index, _)| requested.contains(index)) {
            let number = self.block.get_chunk_number(index);
            let payload = records.slice_ref(record);
            contents.push(Content::new(stream, ContentKind::Chunk, number, payload));
        }
        Ok(contents)
    }
}

fn get_record_size(is_encrypted: bool) -> usize {
    CHUNK_SIZE + usize::from(is_encrypted) * BlockKey::TAG_SIZE
}

fn read_field<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8], Malformed> {
    let length = reader.read_u16()?;
    reader.read_bytes(length.into())
}
