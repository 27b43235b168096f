"""The removals that versions record, signed by the cluster. No I/O.

Any holder can present them to a cluster that has lost them, and none can forge them.
"""

from __future__ import annotations

from collections.abc import Iterable
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from refbank.protocol.identity import ClusterIdentity
from refbank.protocol.limits import MAX_SEQUENCE
from refbank.protocol.removals import StoredRemoval
from refbank.protocol.signatures import SigningKey, verify_signature

_NonNegative = Annotated[int, Meta(ge=0, le=MAX_SEQUENCE)]


class RemovalStatement(msgspec.Struct, frozen=True, kw_only=True):
    """`version` or one of its ancestors has recorded each of `removals`, or if it is 0 the tail."""

    cluster: ClusterIdentity
    part_type_id: str
    version: int
    digest: str  # of that version's manifest
    removals: tuple[StoredRemoval, ...]


class SignedRemovals(msgspec.Struct, frozen=True, kw_only=True):
    statement: str  # a RemovalStatement as JSON
    signature: str


class RemovalQuery(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    after_version: _NonNegative
    offset: _NonNegative = 0  # removals to skip in the first version that has any
    max_version: _NonNegative


class RemovalPage(msgspec.Struct, frozen=True, kw_only=True):
    """`after_version` and `offset` are those of the next query."""

    signed: SignedRemovals | None  # None if no queried version has removals
    after_version: int
    offset: int = 0


class RemovalCheck(msgspec.Struct, frozen=True, kw_only=True):
    """What a cluster has done with presented removals.

    - present: its history has the statement's version, and so all earlier removals too.
    - pending: it has recorded them again, and a later version will apply some.
    - repeated: `version` lacks their rows. Others apply when their contribution is resent.
    - ignored: the signing key or cluster is unknown, or the part type ID is another.
    """

    outcome: Literal["present", "pending", "repeated", "ignored"]
    version: int = 0
    lacks_removals: bool = False  # They are ignored, but claim a history that the cluster shares.


def sign_removals(key: SigningKey, statement: RemovalStatement) -> SignedRemovals:
    encoded = msgspec.json.encode(statement)
    signature = key.sign_message("removals", encoded)
    return SignedRemovals(statement=encoded.decode(), signature=signature)


def verify_removals(public_keys: Iterable[str], signed: SignedRemovals) -> RemovalStatement | None:
    """Return None unless one of `public_keys` verifies the signature."""
    encoded = signed.statement.encode()
    if any(verify_signature(key, "removals", encoded, signed.signature) for key in public_keys):
        return msgspec.json.decode(encoded, type=RemovalStatement)
    return None
