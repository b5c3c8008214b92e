"""Differential tests of proof_checker against `proofcast verify-proof`."""

import hashlib
import itertools
import re
import struct
import subprocess
import tarfile
import tempfile
import unittest
from collections.abc import Callable

from nacl import bindings
from nacl.signing import SigningKey

from proof_checker import (
    ATTESTATION_VERSION,
    CHUNK_KIND,
    MAGIC,
    MANIFEST_HEADER,
    MANIFEST_KIND,
    MANIFEST_VERSION,
    InvalidProofError,
    Tag,
    Verdict,
    compute_digest,
    encode_statement,
    parse_stream_key,
    verify_proof,
)
from support import BINARY, REPOSITORY

FIXTURES = REPOSITORY / "crates/proofcast-proto/tests/fixtures"
FIXTURE_PROOFS = [(FIXTURES / f"version_{version}.proof").read_bytes() for version in (1, 2, 3, 4)]
FIXTURE_LINK = (FIXTURES / "version_1.link").read_text().strip()
ROOT_KEY, SPLITTER_KEY, EPOCH_KEY, PEER_KEY = (SigningKey(bytes([i]) * 32) for i in range(71, 75))
STREAM = bytes(ROOT_KEY.verify_key)
PEER_ID = bytes(PEER_KEY.verify_key)
LINK = f"proofcast://127.0.0.1:7000/{STREAM.hex()}"
EPOCH = 1_900_000_000
CHUNK_NUMBER = EPOCH << 32 | 9 << 6 | 2
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
IDENTITY_POINT = (1).to_bytes(32, "little")
ORDER_TWO_POINT = (2**255 - 20).to_bytes(32, "little")


class ProofCheckerTest(unittest.TestCase):
    def assert_validity(self, proof: bytes, expected: bool, link: str = LINK) -> None:
        """Assert that both checkers return one verdict, whose validity is `expected`."""
        try:
            verdict = verify_proof(proof, parse_stream_key(link))
        except InvalidProofError:
            verdict = None
        with tempfile.NamedTemporaryFile(buffering=0) as file:
            file.write(proof)
            command = [BINARY, "verify-proof", file.name, "--link", link]
            result = subprocess.run(command, capture_output=True, text=True, check=False)
        match = re.search(r"peer (\w{64}) .* chunk (\d+)", result.stdout)
        self.assertEqual(verdict is not None, expected, proof.hex())
        self.assertEqual(result.returncode, 0 if expected else 1, result.stderr + proof.hex())
        self.assertEqual(Verdict(match[1], int(match[2])) if match else None, verdict)

    def test_fixture_is_valid_only_for_its_stream(self) -> None:
        for fixture in FIXTURE_PROOFS:
            self.assert_validity(fixture, True, FIXTURE_LINK)
            self.assert_validity(fixture, False)

    def test_fixture_is_valid_with_the_link_of_any_stream_of_its_broadcaster(self) -> None:
        for fixture in FIXTURE_PROOFS:
            self.assert_validity(fixture, True, f"{FIXTURE_LINK}/other")

    def test_proofs_from_a_rendition_of_a_ladder_are_valid(self) -> None:
        path = REPOSITORY / "crates/proofcast/tests/fixtures/site-0.3.0-sqlite.tar.gz"
        with tarfile.open(path) as site:
            files = {entry.name: file.read() for entry in site if (file := site.extractfile(entry))}
        proofs = [content for name, content in files.items() if name.endswith(".proof")]
        self.assertTrue(any(proof.endswith(b"~1") for proof in proofs))
        for proof in proofs:
            self.assert_validity(proof, True, files["stream.link"].decode())

    def test_extension_cannot_be_added_removed_or_replaced(self) -> None:
        for fixture, expiry, name in itertools.product(FIXTURE_PROOFS, (0, 1), (b"", b"other")):
            version = 2 - fixture[7] % 2
            body = fixture[8 : 348 + int.from_bytes(fixture[346:348], "big")]
            proof = MAGIC + bytes([version]) + body
            self.assert_validity(proof, proof == fixture, FIXTURE_LINK)
            extension = struct.pack(">QB", expiry, len(name)) + name
            proof = MAGIC + bytes([version + 2]) + body + extension
            self.assert_validity(proof, False, FIXTURE_LINK)

    def test_link_is_normalized(self) -> None:
        link = f"\ufeff proofcast://[::1]:1,localhost:2/{STREAM.hex().upper()}//\r\n"
        self.assert_validity(build_proof(build_manifest()), True, link)

    def test_bit_flip_in_any_fixture_byte_is_invalid(self) -> None:
        for fixture in FIXTURE_PROOFS:
            for offset in range(len(fixture)):
                proof = bytearray(fixture)
                proof[offset] ^= 1 << offset % 8
                self.assert_validity(bytes(proof), False, FIXTURE_LINK)

    def test_resized_fixture_is_invalid(self) -> None:
        for fixture in FIXTURE_PROOFS:
            for length in (0, 7, 8, 347, 348, len(fixture) - 1, len(fixture) + 1, 2049):
                self.assert_validity(fixture[:length].ljust(length, b"\0"), False, FIXTURE_LINK)

    def test_fixture_is_valid_only_with_its_version(self) -> None:
        for fixture, version in itertools.product(FIXTURE_PROOFS, range(6)):
            proof = MAGIC + bytes([version]) + fixture[8:]
            self.assert_validity(proof, proof == fixture, FIXTURE_LINK)

    def test_unreduced_scalar_is_invalid_in_every_signature(self) -> None:
        for fixture in FIXTURE_PROOFS:
            for end in (105, 209, 346, 348 + int.from_bytes(fixture[346:348], "big")):
                proof = bytearray(fixture)
                scalar = int.from_bytes(proof[end - 32 : end], "little") + GROUP_ORDER
                proof[end - 32 : end] = scalar.to_bytes(32, "little")
                self.assert_validity(bytes(proof), False, FIXTURE_LINK)

    def test_attestation_needs_the_epoch_key_and_the_same_relay_signature(self) -> None:
        for kind in (CHUNK_KIND, MANIFEST_KIND, 2):
            fields = build_proof(b"", kind)[209:346]
            other_fields = build_proof(b"", kind, b"other")[209:346]
            for key, tag, attested, padding, expected in (
                (EPOCH_KEY, Tag.ATTESTATION, fields, b"", kind != 2),
                (EPOCH_KEY, Tag.ATTESTATION, fields, b"\0", False),
                (EPOCH_KEY, Tag.ATTESTATION, other_fields, b"", False),
                (EPOCH_KEY, Tag.ATTESTATION, fields[:-64] + bytes(64), b"", False),
                (EPOCH_KEY, Tag.MANIFEST, fields, b"", False),
                (SPLITTER_KEY, Tag.ATTESTATION, fields, b"", False),
            ):
                evidence = sign_fields(key, tag, attested)[-64:] + padding
                proof = build_proof(evidence, kind, version=ATTESTATION_VERSION)
                self.assert_validity(proof, expected)

    def test_chunk_is_forged_unless_listed_at_its_index(self) -> None:
        manifest = build_manifest()
        self.assert_validity(build_proof(manifest), True)
        for index, expected in ((0, False), (3, False), (4, True), (63, True)):
            number = CHUNK_NUMBER & ~63 | index
            proof = build_proof(manifest, payload=b"genuine", chunk_number=number)
            self.assert_validity(proof, expected)

    def test_signed_proof_with_wrong_role_kind_or_epoch_is_invalid(self) -> None:
        self.assert_validity(build_proof(build_manifest(), role=2), False)
        self.assert_validity(build_proof(build_manifest(), kind=2), False)
        number = CHUNK_NUMBER + (1 << 32)
        manifest = build_manifest(block_number=number >> 6)
        self.assert_validity(build_proof(manifest, chunk_number=number), False)

    def test_manifest_is_either_evidence_or_a_forgery(self) -> None:
        for manifest, is_genuine in (
            (build_manifest(), True),
            (build_manifest(0, 0), True),
            (build_manifest(0, 3), True),
            (build_manifest(448, 0), True),
            (build_manifest(1, 63), True),
            (build_manifest(449, 0), False),
            (build_manifest(448, 1), False),
            (build_manifest(block_number=(CHUNK_NUMBER >> 6) + 1), False),
            (build_manifest(key=SPLITTER_KEY), False),
            (build_manifest(padding=bytes(16)), False),
            (build_manifest()[:-1], False),
            (b"", False),
            (bytes(1700), False),
        ):
            self.assert_validity(build_proof(manifest), is_genuine)
            self.assert_validity(build_proof(manifest, MANIFEST_KIND, manifest), not is_genuine)
            self.assert_validity(build_proof(manifest, MANIFEST_KIND, b"other"), False)

    def test_signed_proof_above_size_limit_is_invalid(self) -> None:
        self.assert_validity(build_proof(bytes(1701), MANIFEST_KIND, bytes(1701)), False)

    def test_small_order_points_are_invalid(self) -> None:
        self.assert_validity(build_scalar_proof(multiply_base(5), 5, 7)[0], True)
        self.assert_validity(build_scalar_proof(multiply_base(5), 5, 0)[0], False)
        self.assert_validity(build_scalar_proof(IDENTITY_POINT, 0, 7)[0], False)

    def test_equation_is_cofactorless(self) -> None:
        mixed_order_key = bindings.crypto_core_ed25519_add(multiply_base(5), ORDER_TWO_POINT)
        for parity in (0, 1):
            candidates = (build_scalar_proof(mixed_order_key, 5, i) for i in itertools.count(1))
            proof = next(proof for proof, challenge in candidates if challenge % 2 == parity)
            self.assert_validity(proof, parity == 0)


def sign_fields(key: SigningKey, tag: Tag, fields: bytes) -> bytes:
    return fields + key.sign(encode_statement(tag, STREAM, fields)).signature


def build_manifest(
    packet_count: int = 15,
    parity_count: int = 1,
    block_number: int = CHUNK_NUMBER >> 6,
    key: SigningKey = EPOCH_KEY,
    padding: bytes = b"",
) -> bytes:
    body = MANIFEST_HEADER.pack(block_number, 188, -5, 170, packet_count, parity_count)
    for index in range((packet_count + 6) // 7 + parity_count):
        body += compute_digest(STREAM, CHUNK_KIND, block_number << 6 | index, b"genuine")[:16]
    return sign_fields(key, Tag.MANIFEST, body + padding)


def build_proof(
    evidence: bytes,
    kind: int = CHUNK_KIND,
    payload: bytes = b"forged",
    chunk_number: int = CHUNK_NUMBER,
    role: int = 1,
    version: int = MANIFEST_VERSION,
    peer_id: bytes = PEER_ID,
    sign_relay: Callable[[bytes], bytes] = lambda message: PEER_KEY.sign(message).signature,
) -> bytes:
    epoch_key = bytes(EPOCH_KEY.verify_key)
    content = struct.pack(">BQ", kind, chunk_number)
    content += compute_digest(STREAM, kind, chunk_number, payload)
    return (
        MAGIC
        + bytes([version])
        + sign_fields(ROOT_KEY, Tag.CERTIFICATE, bytes([role]) + bytes(SPLITTER_KEY.verify_key))
        + sign_fields(SPLITTER_KEY, Tag.EPOCH, struct.pack(">II", EPOCH, EPOCH - 1) + epoch_key)
        + peer_id
        + content
        + sign_relay(encode_statement(Tag.RELAY, STREAM, epoch_key + content))
        + struct.pack(">H", len(evidence))
        + evidence
    )


def multiply_base(scalar: int) -> bytes:
    if scalar == 0:
        return IDENTITY_POINT
    return bindings.crypto_scalarmult_ed25519_base_noclamp(scalar.to_bytes(32, "little"))


def build_scalar_proof(peer_id: bytes, secret: int, nonce: int) -> tuple[bytes, int]:
    """Return a proof whose Relay signature uses the scalars `secret` and `nonce`, and its `k`."""
    challenge = 0

    def sign_relay(message: bytes) -> bytes:
        nonlocal challenge
        commitment = multiply_base(nonce)
        digest = hashlib.sha512(commitment + peer_id + message).digest()
        challenge = int.from_bytes(digest, "little") % GROUP_ORDER
        return commitment + ((nonce + challenge * secret) % GROUP_ORDER).to_bytes(32, "little")

    return build_proof(build_manifest(), peer_id=peer_id, sign_relay=sign_relay), challenge
