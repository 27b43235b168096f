"""A voter's proof of a head's age. A node that relays it can neither change nor replay it."""

from __future__ import annotations

from collections.abc import Iterable

import msgspec

from refbank.protocol.heads import HeadStatement
from refbank.protocol.identity import get_cluster_id
from refbank.protocol.signatures import SigningKey, verify_signature


class HeadConfirmation(msgspec.Struct, frozen=True, kw_only=True):
    """A quorum's head was at most `version`, `age_seconds` before a voter signed the nonce."""

    version: int
    age_seconds: float
    signatures: tuple[str, ...]  # one for each key that issues valid tokens


def _encode_content(nonce: str, head: HeadStatement, version: int, age_seconds: float) -> bytes:
    content = nonce, get_cluster_id(head.cluster), head.part_type.part_type_id, version, age_seconds
    return msgspec.msgpack.encode(content)


def sign_confirmation(
    keys: Iterable[SigningKey], nonce: str, head: HeadStatement, age_seconds: float
) -> HeadConfirmation:
    content = _encode_content(nonce, head, head.version, age_seconds)
    signatures = tuple(key.sign_message("confirmation", content) for key in keys)
    return HeadConfirmation(version=head.version, age_seconds=age_seconds, signatures=signatures)


def verify_confirmation(
    public_key: str, nonce: str, head: HeadStatement, confirmation: HeadConfirmation
) -> bool:
    """Return whether `confirmation` answers `nonce`, and `head` has all that it confirms."""
    if not 0 <= confirmation.version <= head.version:
        return False
    content = _encode_content(nonce, head, confirmation.version, confirmation.age_seconds)
    return any(
        verify_signature(public_key, "confirmation", content, signature)
        for signature in confirmation.signatures[:2]
    )
