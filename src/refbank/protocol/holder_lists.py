"""A part type's stations and the cluster's revocations, signed by the cluster. No I/O.

Each station stores the list, and presents it after a restore or a recovery. That names the holders
and the revocations which are newer than the backup.
"""

from __future__ import annotations

from collections.abc import Iterable
from typing import Annotated

import msgspec
from msgspec import Meta

from refbank.protocol.heads import SignedHead
from refbank.protocol.identity import ClusterIdentity
from refbank.protocol.signatures import SigningKey, verify_signature

MAX_HOLDER_UPDATE_BYTES = 2**23


class KeyEndorsement(msgspec.Struct, frozen=True, kw_only=True):
    """The key before a secret rotation vouches for the next, which an older backup lacks."""

    public_key: Annotated[str, Meta(pattern="^[0-9a-f]{64}$", max_length=64)]
    signature: Annotated[str, Meta(max_length=256)]


class HolderStatement(msgspec.Struct, frozen=True, kw_only=True):
    cluster: ClusterIdentity
    epoch_id: str
    part_type_id: str
    station_ids: tuple[str, ...]
    revoked_ids: tuple[str, ...]  # of credentials
    key_endorsement: KeyEndorsement | None = None


class SignedHolders(msgspec.Struct, frozen=True, kw_only=True):
    statement: str  # a HolderStatement as JSON
    signature: str


class HolderUpdate(msgspec.Struct, frozen=True, kw_only=True):
    """The station has presented its heads and its removals in the epoch `epoch_id`."""

    epoch_id: Annotated[str, Meta(max_length=200)]
    signature: Annotated[str, Meta(max_length=256)] | None = None  # of its stored list
    signed: SignedHolders | None = None  # that list, if the cluster may have lost some of it
    # False if the cluster lacks some of those removals, because no known key has signed them.
    is_complete: bool = True
    needs_current_list: bool = False  # Otherwise, its stations may be those of a minute ago.


class HolderReply(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    signed: SignedHolders | None = None  # None if the station has this list
    head: SignedHead | None = None  # after a presented list, which can reopen the wait for copies
    current_epoch_id: str | None = None  # if the update has named another one, and is ignored


def endorse_key(previous: SigningKey, public_key: str) -> KeyEndorsement:
    signature = previous.sign_message("successor-key", public_key.encode())
    return KeyEndorsement(public_key=public_key, signature=signature)


def verify_endorsement(public_keys: Iterable[str], endorsement: KeyEndorsement) -> bool:
    message, signature = endorsement.public_key.encode(), endorsement.signature
    return any(verify_signature(key, "successor-key", message, signature) for key in public_keys)


def sign_holders(key: SigningKey, statement: HolderStatement) -> SignedHolders:
    encoded = msgspec.json.encode(statement)
    return SignedHolders(statement=encoded.decode(), signature=key.sign_message("holders", encoded))


def read_holders(signed: SignedHolders) -> HolderStatement:
    """Return the statement without verifying it."""
    return msgspec.json.decode(signed.statement, type=HolderStatement)


def verify_holders(public_keys: Iterable[str], signed: SignedHolders) -> HolderStatement | None:
    """Return None unless one of `public_keys` verifies the signature."""
    encoded = signed.statement.encode()
    is_valid = any(verify_signature(k, "holders", encoded, signed.signature) for k in public_keys)
    return read_holders(signed) if is_valid else None
