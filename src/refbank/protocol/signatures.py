"""Ed25519 signatures. Keys and signatures are hexadecimal text."""

from __future__ import annotations

from typing import Literal

from blake3 import blake3
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

# Signed with each message, so that a signature for one purpose is invalid for every other.
Purpose = Literal[
    "identity",
    "token",
    "audience",
    "head",
    "catalog",
    "lineage",
    "receipt",
    "confirmation",
    "removals",
    "removed-rows",
    "scoring-urls",
    "storage-urls",
    "holders",
    "successor-key",
]


def _add_purpose(purpose: Purpose, message: bytes) -> bytes:
    return b"refbank %s 1\n%s" % (purpose.encode(), message)


class SigningKey:
    """The private key that `secret` determines."""

    def __init__(self, secret: str) -> None:
        seed = blake3(secret.encode(), derive_key_context="refbank signing key 1").digest()
        self._private_key = Ed25519PrivateKey.from_private_bytes(seed)
        self.public_key = self._private_key.public_key().public_bytes_raw().hex()

    def sign_message(self, purpose: Purpose, message: bytes) -> str:
        return self._private_key.sign(_add_purpose(purpose, message)).hex()


def verify_signature(public_key: str, purpose: Purpose, message: bytes, signature: str) -> bool:
    try:
        key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(public_key))
        key.verify(bytes.fromhex(signature), _add_purpose(purpose, message))
    except (InvalidSignature, ValueError):
        return False
    return True
