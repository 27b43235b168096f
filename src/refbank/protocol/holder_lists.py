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


class HolderStatement(msgspec.Struct, frozen=True, kw_only=True):
    cluster: ClusterIdentity
    epoch_id: str
    part_type_id: str
    station_ids: tuple[str, ...]
    revoked_ids: tuple[str, ...]  # of credentials


class SignedHolders(msgspec.Struct, frozen=True, kw_only=True):
    statement: str  # a HolderStatement as JSON
    signature: str


class HolderUpdate(msgspec.Struct, frozen=True, kw_only=True):
    """The station has presented its heads and its removals in the epoch `epoch_id`."""

    epoch_id: Annotated[str, Meta(max_length=200)]
    signature: Annotated[str, Meta(max_length=256)] | None = None  # of its stored list
    signed: SignedHolders | None = None  # that list, if the cluster may have lost some of it
    needs_current_list: bool = False  # Otherwise, its stations may be those of a minute ago.


class HolderReply(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    signed: SignedHolders | None = None  # None if the station has this list
    head: SignedHead | None = None  # after a presented list, which can reopen the wait for copies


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
