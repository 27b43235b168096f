"""A voter's proof of a head's age. A node that relays it can neither change nor replay it."""

from __future__ import annotations

from collections.abc import Iterable

import msgspec

from refbank.protocol.channels import ChannelName
from refbank.protocol.heads import HeadStatement
from refbank.protocol.identity import get_cluster_id
from refbank.protocol.signatures import SigningKey, verify_signature


class HeadConfirmation(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A quorum's head was at most `version`, `age_seconds` before a voter signed the nonce.

    With `is_for_stable`, that holds only for its `stable`.
    """

    version: int
    age_seconds: float
    signatures: tuple[str, ...]  # one for each key that issues valid tokens
    is_for_stable: bool = False


def _encode_content(nonce: str, head: HeadStatement, claim: HeadConfirmation) -> bytes:
    subject = nonce, get_cluster_id(head.cluster), head.part_type.part_type_id
    suffix = ["stable"] if claim.is_for_stable else []
    return msgspec.msgpack.encode([*subject, claim.version, claim.age_seconds, *suffix])


def sign_confirmation(
    keys: Iterable[SigningKey],
    nonce: str,
    head: HeadStatement,
    age_seconds: float,
    channel: ChannelName = "latest",
) -> HeadConfirmation:
    version = head.get_pointer(channel).version
    claim = HeadConfirmation(
        version=version,
        age_seconds=age_seconds,
        signatures=(),
        is_for_stable=version < head.version,
    )
    content = _encode_content(nonce, head, claim)
    signatures = tuple(key.sign_message("confirmation", content) for key in keys)
    return msgspec.structs.replace(claim, signatures=signatures)


def verify_confirmation(
    public_key: str,
    nonce: str,
    head: HeadStatement,
    confirmation: HeadConfirmation,
    channel: ChannelName = "latest",
) -> bool:
    """Return whether `confirmation` answers `nonce`, and `head` has all that it confirms."""
    is_for_channel = channel == "stable" or not confirmation.is_for_stable
    if not is_for_channel or not 0 <= confirmation.version <= head.get_pointer(channel).version:
        return False
    content = _encode_content(nonce, head, confirmation)
    return any(
        verify_signature(public_key, "confirmation", content, signature)
        for signature in confirmation.signatures[:2]
    )
