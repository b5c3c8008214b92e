"""A second proof checker, written from docs/protocol.md alone.

Usage: proof_checker.py PROOF_FILE LINK
"""

import hashlib
import re
import struct
import sys
from enum import IntEnum
from pathlib import Path
from typing import NamedTuple

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

PROOF_HEADER = struct.Struct(">7sB B32s64s II32s64s 32sBQ32s64s H")
MANIFEST_HEADER = struct.Struct(">QQqHHB")
EXTENSION_HEADER = struct.Struct(">QB")
MAGIC = b"PCPROOF"
MANIFEST_VERSION = 1
ATTESTATION_VERSION = 2
EXTENSION_VERSION_OFFSET = 2
MAX_PROOF_SIZE = 2048
MAX_CHUNK_COUNT = 64
PACKETS_PER_CHUNK = 7
ENTRY_SIZE = 16
SIGNATURE_SIZE = 64
SPLITTER_ROLE = 1
CHUNK_KIND = 0
MANIFEST_KIND = 1
ADDRESS_PATTERN = r"[^/,\s]+:[0-9]+"
NAME_PATTERN = r"[a-z0-9](?:[a-z0-9._-]{0,62}[a-z0-9])?"
# The stream of a rendition above the lowest has a suffix, which no link has.
PROOF_NAME_PATTERN = rf"(?:{NAME_PATTERN})?(?:~[1-5])?"
LINK_PATTERN = (
    rf"proofcast://{ADDRESS_PATTERN}(?:,{ADDRESS_PATTERN}){{0,63}}"
    rf"/([0-9a-fA-F]{{64}})(?:/{NAME_PATTERN})?/*(?:#\S*)?"
)


class Tag(IntEnum):
    CERTIFICATE = 1
    EPOCH = 2
    MANIFEST = 3
    RELAY = 4
    CONTENT = 5
    ATTESTATION = 6
    STREAM = 7


class Verdict(NamedTuple):
    peer_id: str
    chunk_number: int


class InvalidProofError(ValueError):
    """A step of the proof check failed."""


def verify_proof(proof: bytes, root_key: bytes) -> Verdict:
    """Return the verdict of `proof` under `root_key`, or raise InvalidProofError."""
    if not PROOF_HEADER.size <= len(proof) <= MAX_PROOF_SIZE:
        raise InvalidProofError(f"proof length {len(proof)} is out of range")
    (
        magic, version, role, splitter_key, certificate_signature,
        epoch, lineage, epoch_key, epoch_signature,
        peer_id, kind, chunk_number, digest, relay_signature, evidence_length,
    ) = PROOF_HEADER.unpack_from(proof)  # fmt: skip
    evidence = proof[PROOF_HEADER.size :]
    expiry_field, stream = b"", root_key
    if version - EXTENSION_VERSION_OFFSET in (MANIFEST_VERSION, ATTESTATION_VERSION):
        version -= EXTENSION_VERSION_OFFSET
        expiry_field, stream = parse_extension(evidence[evidence_length:], root_key)
        evidence = evidence[:evidence_length]
    if magic != MAGIC or version not in (MANIFEST_VERSION, ATTESTATION_VERSION):
        raise InvalidProofError(f"unknown magic {magic!r} or version {version}")
    if kind not in (CHUNK_KIND, MANIFEST_KIND):
        raise InvalidProofError(f"unknown kind {kind}")
    if evidence_length != len(evidence):
        raise InvalidProofError(f"evidence_length is {evidence_length}, expected {len(evidence)}")
    if role != SPLITTER_ROLE:
        raise InvalidProofError(f"certificate role is {role}, expected {SPLITTER_ROLE}")
    if chunk_number >> 32 != epoch:
        raise InvalidProofError(f"chunk {chunk_number} is not in epoch {epoch}")

    fields = bytes([role]) + splitter_key + expiry_field
    statement = encode_statement(Tag.CERTIFICATE, root_key, fields)
    if not is_valid_signature(root_key, statement, certificate_signature):
        raise InvalidProofError("invalid CERTIFICATE signature")
    relay_fields = epoch_key + struct.pack(">BQ", kind, chunk_number) + digest
    for tag, key, fields, signature in (
        (Tag.EPOCH, splitter_key, struct.pack(">II", epoch, lineage) + epoch_key, epoch_signature),
        (Tag.RELAY, peer_id, relay_fields, relay_signature),
    ):
        if not is_valid_signature(key, encode_statement(tag, stream, fields), signature):
            raise InvalidProofError(f"invalid {tag.name} signature")

    entries = parse_genuine_manifest(evidence, stream, epoch_key, chunk_number)
    if version == ATTESTATION_VERSION:
        fields = peer_id + struct.pack(">BQ", kind, chunk_number) + digest + relay_signature
        statement = encode_statement(Tag.ATTESTATION, stream, fields)
        if len(evidence) != SIGNATURE_SIZE or not is_valid_signature(
            epoch_key, statement, evidence
        ):
            raise InvalidProofError("invalid ATTESTATION signature")
    elif kind == CHUNK_KIND:
        if entries is None:
            raise InvalidProofError("the evidence is not a genuine manifest")
        offset = (chunk_number & 63) * ENTRY_SIZE
        if entries[offset : offset + ENTRY_SIZE] == digest[:ENTRY_SIZE]:
            raise InvalidProofError("the manifest lists the digest")
    else:
        if digest != compute_digest(stream, kind, chunk_number, evidence):
            raise InvalidProofError("the digest is not that of the evidence")
        if entries is not None:
            raise InvalidProofError("the relayed manifest is genuine")
    return Verdict(peer_id.hex(), chunk_number)


def parse_extension(extension: bytes, root_key: bytes) -> tuple[bytes, bytes]:
    """Return the expiry field of the Certificate statement, and the stream."""
    if len(extension) < EXTENSION_HEADER.size:
        raise InvalidProofError(f"extension length {len(extension)} is too small")
    expiry, name_length = EXTENSION_HEADER.unpack_from(extension)
    name = extension[EXTENSION_HEADER.size :]
    is_valid = re.fullmatch(PROOF_NAME_PATTERN.encode(), name) if name else expiry != 0
    if len(name) != name_length or not is_valid:
        raise InvalidProofError(f"invalid extension {extension!r}")
    return extension[:8] if expiry else b"", compute_stream(root_key, name)


def compute_stream(root_key: bytes, name: bytes) -> bytes:
    if not name:
        return root_key
    return hashlib.sha256(encode_statement(Tag.STREAM, root_key, name)).digest()


def parse_stream_key(link: str) -> bytes:
    match = re.fullmatch(LINK_PATTERN, link.removeprefix("\ufeff").strip())
    if match is None:
        raise ValueError(f"invalid stream link {link!r}")
    return bytes.fromhex(match[1])


def parse_genuine_manifest(
    manifest: bytes, stream: bytes, epoch_key: bytes, chunk_number: int
) -> bytes | None:
    """Return the concatenated entries, or None if `manifest` is not genuine for `chunk_number`."""
    body, signature = manifest[:-SIGNATURE_SIZE], manifest[-SIGNATURE_SIZE:]
    if len(body) < MANIFEST_HEADER.size:
        return None
    block_number, _, _, _, packet_count, parity_count = MANIFEST_HEADER.unpack_from(body)
    chunk_count = -(-packet_count // PACKETS_PER_CHUNK) + parity_count
    entries = body[MANIFEST_HEADER.size :]
    is_genuine = (
        chunk_count <= MAX_CHUNK_COUNT
        and len(entries) == chunk_count * ENTRY_SIZE
        and block_number == chunk_number >> 6
        and is_valid_signature(epoch_key, encode_statement(Tag.MANIFEST, stream, body), signature)
    )
    return entries if is_genuine else None


def compute_digest(stream: bytes, kind: int, chunk_number: int, payload: bytes) -> bytes:
    fields = struct.pack(">BQ", kind, chunk_number) + payload
    return hashlib.sha256(encode_statement(Tag.CONTENT, stream, fields)).digest()


def encode_statement(tag: Tag, stream: bytes, fields: bytes) -> bytes:
    return b"proofcast" + bytes([tag, 1]) + stream + fields


def is_valid_signature(key: bytes, message: bytes, signature: bytes) -> bool:
    """Verify with libsodium, which enforces all three signature rules of the protocol."""
    try:
        VerifyKey(key).verify(message, signature)
    except BadSignatureError:
        return False
    return True


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    try:
        print(verify_proof(Path(sys.argv[1]).read_bytes(), parse_stream_key(sys.argv[2])))
    except (OSError, ValueError) as error:
        sys.exit(f"error: {error}")
