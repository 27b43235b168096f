"""One-time codes, with which a PC fetches its client configuration from a storage node.

The code gives an ID and a key. The cluster gets only the ID and the encrypted bundle, so it still
stores no token. The decryption also proves the bundle's origin to a PC that knows no certificate.
"""

from __future__ import annotations

import re
import secrets
from typing import Annotated

import msgspec
from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec import Meta

from refbank.errors import AuthenticationError, InvalidInputError

ENROLLMENT_PATH = "/v1/enrollments/{enrollment_id}"
REDEMPTION_PATH = ENROLLMENT_PATH + "/redemption"
VALID_SECONDS = 7 * 86_400
_ALPHABET = "ABCDEFGHJKLMNPQRSTUVWXYZ23456789"  # without those that look alike
_GROUP_COUNT, _GROUP_LENGTH = 4, 5  # 100 bits
_NONCE_BYTES = 12


class ClientBundle(msgspec.Struct, frozen=True, kw_only=True):
    """The content of client.toml and ca.crt."""

    endpoints: tuple[str, ...]
    token: str
    site: str | None
    certificate: bytes | None


class Enrollment(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    credential_id: str
    encrypted_bundle: Annotated[bytes, Meta(min_length=_NONCE_BYTES, max_length=2**16)]


def create_code() -> str:
    groups = (map(secrets.choice, [_ALPHABET] * _GROUP_LENGTH) for _ in range(_GROUP_COUNT))
    return "-".join(map("".join, groups))


def _derive_bytes(code: str, purpose: str) -> bytes:
    characters, length = re.sub(r"[\s-]", "", code).upper(), _GROUP_COUNT * _GROUP_LENGTH
    if not re.fullmatch(f"[{_ALPHABET}]{{{length}}}", characters):
        raise InvalidInputError(
            f"the code must have {length} letters and digits, without 0, O, 1 or I"
        )
    return blake3(characters.encode(), derive_key_context=f"refbank enrollment {purpose}").digest()


def derive_enrollment_id(code: str) -> str:
    return _derive_bytes(code, "ID").hex()


def encrypt_bundle(code: str, bundle: ClientBundle) -> bytes:
    nonce = secrets.token_bytes(_NONCE_BYTES)
    return nonce + AESGCM(_derive_bytes(code, "key")).encrypt(
        nonce, msgspec.json.encode(bundle), None
    )


def decrypt_bundle(code: str, encrypted: bytes) -> ClientBundle:
    nonce, ciphertext = encrypted[:_NONCE_BYTES], encrypted[_NONCE_BYTES:]
    try:
        content = AESGCM(_derive_bytes(code, "key")).decrypt(nonce, ciphertext, None)
    except InvalidTag as error:
        raise AuthenticationError(
            "the answer is not from the cluster that issued the code"
        ) from error
    return msgspec.json.decode(content, type=ClientBundle)
