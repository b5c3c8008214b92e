//! Authenticity: one signed manifest vouches for every chunk of a block.

use bytes::{BufMut, Bytes};
use sha2::{Digest, Sha256};

use crate::keys::Domain;
use crate::wire::{Malformed, Message, Reader, Slice};
use crate::{
    BlockId, BlockKey, CHUNK_SIZE, ChunkNumber, MAX_BLOCK_CHUNKS, PACKET_SIZE, PublicKey,
    SecretKey, Signature, StreamId, Time, VerifiedEpoch, erasure,
};

/// A forger needs a second preimage, not a collision, so 128 bits of each digest suffice.
const HASH_SIZE: usize = 16;
const HEADER_SIZE: usize = 29;
const SIGNATURE_SIZE: usize = 64;

/// The top bit of the position field. Stored proofs contain manifests, so the layout cannot grow.
const DISCONTINUITY_FLAG: u64 = 1 << 63;

/// A numbered payload that has not been verified, with the digest that binds it to its stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Content {
    kind: ContentKind,
    number: ChunkNumber,
    payload: Bytes,
    digest: [u8; 32],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum ContentKind {
    Chunk = 0,
    /// The number names the manifest's block. Its index tells the relayed copies apart.
    Manifest = 1,
}

/// Where a block belongs in the stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockHeader {
    pub block: BlockId,
    /// The count of media bytes that precede this block in its timeline.
    pub position: u64,
    /// Whether the source has a gap before or inside this block that the positions do not show.
    pub has_discontinuity: bool,
    /// On the splitter's monotonic clock.
    pub sealed_at: Time,
    /// How long before `sealed_at` the first byte reached the splitter.
    pub age_ms: u16,
}

/// A well-formed manifest whose signature has not been checked.
#[derive(Clone, Debug)]
pub struct Manifest {
    header: BlockHeader,
    length: usize,
    chunk_count: usize,
    bytes: Bytes,
    signature: Signature,
}

/// A manifest signed by its epoch's key. Only verification constructs it.
#[derive(Clone, Debug)]
pub struct VerifiedManifest {
    manifest: Manifest,
    epoch_key: PublicKey,
}

/// A chunk that a verified manifest lists. Only verification constructs it.
#[derive(Clone, Debug)]
pub struct VerifiedChunk(Content);

/// A block as the splitter sends it.
#[derive(Clone, Debug)]
pub struct SealedBlock {
    pub header: BlockHeader,
    pub media: Bytes,
    pub manifest: Bytes,
    /// The data chunks and then the parity chunks.
    pub chunks: Vec<Content>,
    /// The epoch key's signature on each of `chunks`. Empty in a rebuilt block, which serves only repairs.
    pub chunk_signatures: Vec<Signature>,
}

impl Content {
    pub fn new(stream: StreamId, kind: ContentKind, number: ChunkNumber, payload: Bytes) -> Self {
        let digest = Sha256::new()
            .chain_update(Domain::Content.get_prefix())
            .chain_update(stream.to_bytes())
            .chain_update([kind as u8])
            .chain_update(number.0.to_be_bytes())
            .chain_update(&payload)
            .finalize()
            .into();
        Self {
            kind,
            number,
            payload,
            digest,
        }
    }

    /// As [`Self::new`], with a copy of `payload`.
    pub fn from_slice(
        stream: StreamId,
        kind: ContentKind,
        number: ChunkNumber,
        payload: &[u8],
    ) -> Self {
        let create_content = || Self::new(stream, kind, number, Bytes::copy_from_slice(payload));
        #[cfg(feature = "lab")]
        return crate::keys::shared_results::share_content(
            stream,
            kind,
            number,
            payload,
            create_content,
        );
        #[cfg(not(feature = "lab"))]
        create_content()
    }

    pub fn kind(&self) -> ContentKind {
        self.kind
    }

    pub fn number(&self) -> ChunkNumber {
        self.number
    }

    pub fn payload(&self) -> &Bytes {
        &self.payload
    }

    pub fn digest(&self) -> &[u8; 32] {
        &self.digest
    }

    /// Returns whether the key of `epoch` has signed this content, so that a viewer may relay it.
    ///
    /// `signature` is that of a chunk's turn. A held `manifest` of the block saves its verification.
    pub fn is_sealed(
        &self,
        epoch: &VerifiedEpoch,
        signature: Option<&Signature>,
        manifest: Option<&VerifiedManifest>,
    ) -> bool {
        let block = self.number.block();
        let manifest = manifest
            .filter(|manifest| manifest.is_of_epoch(epoch) && manifest.header.block == block);
        match (self.kind, manifest) {
            (ContentKind::Manifest, Some(manifest)) => manifest.bytes == self.payload,
            (ContentKind::Manifest, None) => {
                VerifiedManifest::verify(epoch, block, self.payload.clone()).is_some()
            }
            (ContentKind::Chunk, Some(manifest)) => {
                manifest.lists_digest(self.number, &self.digest)
            }
            (ContentKind::Chunk, None) => signature.is_some_and(|signature| {
                let statement = self.encode_chunk_statement(epoch.stream());
                block.epoch() == epoch.number()
                    && epoch
                        .certificate()
                        .key
                        .verify(&statement, signature)
                        .is_ok()
            }),
        }
    }

    fn encode_chunk_statement(&self, stream: StreamId) -> Vec<u8> {
        Domain::Chunk.encode_statement(stream, &[&self.number.0.to_be_bytes(), &self.digest])
    }
}

impl ContentKind {
    pub(crate) fn from_byte(byte: u8) -> Result<Self, Malformed> {
        match byte {
            0 => Ok(Self::Chunk),
            1 => Ok(Self::Manifest),
            _ => Err(Malformed("unknown content kind")),
        }
    }
}

impl Manifest {
    pub fn parse(bytes: Bytes) -> Result<Self, Malformed> {
        Reader::read_all(&bytes, |reader| {
            let (block, flagged_position) = (BlockId(reader.read_u64()?), reader.read_u64()?);
            let header = BlockHeader {
                block,
                position: flagged_position & !DISCONTINUITY_FLAG,
                has_discontinuity: flagged_position & DISCONTINUITY_FLAG != 0,
                sealed_at: Time::from_micros(reader.read_u64()? as i64),
                age_ms: reader.read_u16()?,
            };
            let length = usize::from(reader.read_u16()?) * PACKET_SIZE;
            let chunk_count = length.div_ceil(CHUNK_SIZE) + usize::from(reader.read_u8()?);
            if chunk_count > MAX_BLOCK_CHUNKS {
                return Err(Malformed("a manifest lists more than 64 chunks"));
            }
            reader.read_bytes(chunk_count * HASH_SIZE)?;
            Ok(Self {
                header,
                length,
                chunk_count,
                bytes: bytes.clone(),
                signature: Signature::read(reader)?,
            })
        })
    }

    pub fn header(&self) -> &BlockHeader {
        &self.header
    }

    /// The count of media bytes in the block.
    pub fn length(&self) -> usize {
        self.length
    }

    pub fn data_count(&self) -> usize {
        self.length.div_ceil(CHUNK_SIZE)
    }

    /// The count of data and parity chunks.
    pub fn chunk_count(&self) -> usize {
        self.chunk_count
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the size of the media in the data chunk at `index`. Only the last one may be short.
    pub fn get_data_size(&self, index: usize) -> usize {
        self.length
            .saturating_sub(index * CHUNK_SIZE)
            .min(CHUNK_SIZE)
    }
}

impl VerifiedManifest {
    /// Returns the manifest if `bytes` are the manifest of `block` under the key of `epoch`.
    pub fn verify(epoch: &VerifiedEpoch, block: BlockId, bytes: Bytes) -> Option<Self> {
        let manifest = Manifest::parse(bytes).ok()?;
        if manifest.header.block != block || block.epoch() != epoch.number() {
            return None;
        }
        let body = &manifest.bytes[..manifest.bytes.len() - SIGNATURE_SIZE];
        let statement = Domain::Manifest.encode_statement(epoch.stream(), &[body]);
        epoch
            .certificate()
            .key
            .verify(&statement, &manifest.signature)
            .ok()?;
        Some(Self {
            manifest,
            epoch_key: epoch.certificate().key,
        })
    }

    /// Returns whether the key of `epoch` has signed this manifest. Equal epoch numbers do not imply it.
    pub fn is_of_epoch(&self, epoch: &VerifiedEpoch) -> bool {
        self.epoch_key == epoch.certificate().key
    }

    /// Returns whether this manifest lists `digest` for `number`.
    pub fn lists_digest(&self, number: ChunkNumber, digest: &[u8; 32]) -> bool {
        number.block() == self.header.block
            && number.index() < self.chunk_count
            && self.bytes[HEADER_SIZE + number.index() * HASH_SIZE..]
                .starts_with(&digest[..HASH_SIZE])
    }

    /// Returns whether `media` is the media of the data chunk at `index`.
    pub fn lists_media(
        &self,
        stream: StreamId,
        block_key: Option<&BlockKey>,
        index: usize,
        media: Bytes,
    ) -> bool {
        let number = self.header.block.get_chunk_number(index);
        let payload = create_payload(block_key, number, media);
        let content = Content::new(stream, ContentKind::Chunk, number, payload);
        self.lists_digest(number, &content.digest)
    }

    /// Verifies `content`, or returns it if this manifest does not list it.
    pub fn verify_chunk(&self, content: Content) -> Result<VerifiedChunk, Content> {
        if self.lists_digest(content.number, &content.digest) {
            Ok(VerifiedChunk(content))
        } else {
            Err(content)
        }
    }
}

impl std::ops::Deref for VerifiedManifest {
    type Target = Manifest;

    fn deref(&self) -> &Manifest {
        &self.manifest
    }
}

impl VerifiedChunk {
    pub fn content(&self) -> &Content {
        &self.0
    }
}

impl SealedBlock {
    /// Splits `media`, which must be whole packets, adds parity, and signs the manifest and each chunk.
    /// `parity_count` is reduced to what fits in the block.
    pub fn seal(
        stream: StreamId,
        epoch_key: &SecretKey,
        header: BlockHeader,
        media: Bytes,
        parity_count: usize,
    ) -> Self {
        Self::seal_with_key(stream, epoch_key, None, header, media, parity_count)
    }

    /// As [`Self::seal`]. With `block_key`, the parity, the manifest and the signatures are those of
    /// the encrypted chunks, so nobody needs that key to verify, relay or repair them.
    pub fn seal_with_key(
        stream: StreamId,
        epoch_key: &SecretKey,
        block_key: Option<&BlockKey>,
        header: BlockHeader,
        media: Bytes,
        parity_count: usize,
    ) -> Self {
        assert!(
            media.len().is_multiple_of(PACKET_SIZE) && media.len() <= MAX_BLOCK_CHUNKS * CHUNK_SIZE,
            "media must be whole packets and fit one block"
        );
        let chunks = create_chunks(stream, block_key, header.block, &media, parity_count);
        let mut manifest = Vec::new();
        manifest.put_u64(header.block.0);
        manifest
            .put_u64(header.position | (DISCONTINUITY_FLAG * u64::from(header.has_discontinuity)));
        manifest.put_i64(header.sealed_at.as_micros());
        manifest.put_u16(header.age_ms);
        manifest.put_u16((media.len() / PACKET_SIZE) as u16);
        manifest.put_u8((chunks.len() - media.len().div_ceil(CHUNK_SIZE)) as u8);
        for chunk in &chunks {
            manifest.put_slice(&chunk.digest[..HASH_SIZE]);
        }
        let signature = epoch_key.sign(&Domain::Manifest.encode_statement(stream, &[&manifest]));
        manifest.put_slice(signature.as_bytes());
        Self {
            header,
            media,
            manifest: manifest.into(),
            chunk_signatures: (chunks.iter())
                .map(|chunk| epoch_key.sign(&chunk.encode_chunk_statement(stream)))
                .collect(),
            chunks,
        }
    }

    /// Returns the block of another process's `manifest`, if `media` is its content.
    pub fn rebuild(
        stream: StreamId,
        block_key: Option<&BlockKey>,
        manifest: &VerifiedManifest,
        media: Bytes,
    ) -> Option<Self> {
        let parity_count = manifest.chunk_count() - manifest.data_count();
        let chunks = create_chunks(
            stream,
            block_key,
            manifest.header.block,
            &media,
            parity_count,
        );
        let is_listed = |chunk: &Content| manifest.lists_digest(chunk.number, &chunk.digest);
        (media.len() == manifest.length() && chunks.iter().all(is_listed)).then(|| Self {
            header: manifest.header,
            media,
            manifest: manifest.bytes.clone(),
            chunks,
            chunk_signatures: Vec::new(),
        })
    }

    pub fn data_count(&self) -> usize {
        self.media.len().div_ceil(CHUNK_SIZE)
    }

    /// An empty block is never encrypted.
    pub fn is_encrypted(&self) -> bool {
        (self.chunks.first())
            .is_some_and(|chunk| chunk.payload.len() > self.media.len().min(CHUNK_SIZE))
    }

    /// Returns the chunk at `index`, or the manifest for `None`.
    pub fn create_content(&self, stream: StreamId, index: Option<usize>) -> Content {
        index.map_or_else(
            || self.create_manifest_content(stream, 0),
            |index| self.chunks[index].clone(),
        )
    }

    /// Returns the turn for `content`, which must be of this block, or `None` if the block lacks its signature.
    pub fn create_turn(&self, content: Content, slice: Slice) -> Option<Message> {
        let signature = match content.kind {
            ContentKind::Chunk => Some(*self.chunk_signatures.get(content.number.index())?),
            ContentKind::Manifest => None,
        };
        Some(Message::Turn {
            content,
            signature,
            slice,
        })
    }

    /// Returns the manifest as the content of relayed copy `copy_index`.
    pub fn create_manifest_content(&self, stream: StreamId, copy_index: usize) -> Content {
        Content::new(
            stream,
            ContentKind::Manifest,
            self.header.block.get_chunk_number(copy_index),
            self.manifest.clone(),
        )
    }
}

fn create_payload(block_key: Option<&BlockKey>, number: ChunkNumber, media: Bytes) -> Bytes {
    match block_key {
        Some(key) => key.encrypt_chunk(number, &media),
        None => media,
    }
}

/// Returns the data chunks of `media`, and then as many of `parity_count` parity chunks as fit.
fn create_chunks(
    stream: StreamId,
    block_key: Option<&BlockKey>,
    block: BlockId,
    media: &Bytes,
    parity_count: usize,
) -> Vec<Content> {
    let data = Vec::from_iter(media.chunks(CHUNK_SIZE).enumerate().map(|(index, chunk)| {
        create_payload(
            block_key,
            block.get_chunk_number(index),
            media.slice_ref(chunk),
        )
    }));
    let parity = erasure::encode_parity(&data, parity_count.min(MAX_BLOCK_CHUNKS - data.len()));
    (data
        .into_iter()
        .chain(parity.into_iter().map(Bytes::from))
        .enumerate())
    .map(|(index, payload)| {
        Content::new(
            stream,
            ContentKind::Chunk,
            block.get_chunk_number(index),
            payload,
        )
    })
    .collect()
}
