"""A voter's proof of a head's age. A node that relays it can neither change nor replay it."""

from __future__ import annotations

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from refbank.protocol.channels import ChannelName, VersionPointer
from refbank.protocol.heads import HeadStatement
from refbank.protocol.identity import get_cluster_id
from refbank.protocol.signatures import SigningKey, verify_signature


class ConfirmedState(msgspec.Struct, frozen=True, kw_only=True):
    """The quorum's version by its digest, and its last removal. Release 0.6.0 ignores both."""

    digest: str
    epoch: str | None
    removal_revision: int
    signatures: tuple[str, ...] = ()  # of the whole HeadConfirmation


class HeadConfirmation(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A quorum's head was at most `version`, `age_seconds` before a voter signed the nonce.

    With `is_for_stable`, that holds only for its `stable`.
    """

    version: int
    age_seconds: float
    signatures: tuple[str, ...]  # one for each key that issues valid tokens
    is_for_stable: bool = False
    state: ConfirmedState | None = None


def _encode_content(nonce: str, head: HeadStatement, claim: HeadConfirmation) -> bytes:
    subject = nonce, get_cluster_id(head.cluster), head.part_type.part_type_id
    suffix = ["stable"] if claim.is_for_stable else []
    fields = [*subject, claim.version, claim.age_seconds, *suffix]
    if state := claim.state:
        fields += [state.digest, state.epoch, state.removal_revision]
    return msgspec.msgpack.encode(fields)


def sign_confirmation(
    keys: Sequence[SigningKey],
    nonce: str,
    head: HeadStatement,
    age_seconds: float,
    channel: ChannelName = "latest",
) -> HeadConfirmation:
    def sign_claim(claim: HeadConfirmation) -> tuple[str, ...]:
        content = _encode_content(nonce, head, claim)
        return tuple(key.sign_message("confirmation", content) for key in keys)

    pointer = head.get_pointer(channel)
    claim = HeadConfirmation(
        version=pointer.version,
        age_seconds=age_seconds,
        signatures=(),
        is_for_stable=pointer.version < head.version,
    )
    state = ConfirmedState(
        digest=pointer.digest, epoch=head.epoch, removal_revision=head.removal_revision or 0
    )
    state = replace(state, signatures=sign_claim(replace(claim, state=state)))
    return replace(claim, signatures=sign_claim(claim), state=state)


def verify_confirmation(
    public_key: str,
    nonce: str,
    head: HeadStatement,
    confirmation: HeadConfirmation,
    channel: ChannelName = "latest",
) -> bool:
    """Return whether `confirmation` answers `nonce`, and `head` has all that it confirms."""
    is_for_channel = channel == "stable" or not confirmation.is_for_stable
    pointer, state = head.get_pointer(channel), confirmation.state
    if not is_for_channel or not 0 <= confirmation.version <= pointer.version:
        return False
    if state is None and head.needs_confirmed_state:
        return False
    if state is not None and (
        (confirmation.version == pointer.version and state.digest != pointer.digest)
        or state.epoch != head.epoch
        or state.removal_revision > (head.removal_revision or 0)
    ):
        return False
    content = _encode_content(nonce, head, confirmation)
    return any(
        verify_signature(public_key, "confirmation", content, signature)
        for signature in (state or confirmation).signatures[:2]
    )


def get_confirmed_digest(confirmation: HeadConfirmation, pointer: VersionPointer) -> str | None:
    """`confirmation` is verified for the head of `pointer`, which need not descend from it."""
    if confirmation.version == pointer.version:
        return pointer.digest
    return None if confirmation.state is None else confirmation.state.digest
