"""The signed list of the vector IDs that a part type's acknowledged removals name. No I/O.

A signed head names a `RemovalPosition`, and a list at that position or a later one has all removals
up to that head, whether or not a version has applied them.
"""

from __future__ import annotations

import functools
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Annotated

import msgspec
from msgspec import Meta

from refbank.protocol.heads import HeadStatement, SignedHead
from refbank.protocol.id_ranges import IdRanges
from refbank.protocol.identity import get_cluster_id
from refbank.protocol.messages import Text
from refbank.protocol.removal_notices import unite_notices
from refbank.protocol.replication import MAX_HEAD_WAIT_SECONDS, Source
from refbank.protocol.signatures import SigningKey, verify_signature
from refbank.protocol.signed_removals import SignedRemovals

REMOVED_ROWS_RESOURCE = "replica/removed-rows"
Lineage = tuple[str | None, str, str | None]  # a cluster ID, a part type ID and an epoch
Digest = Annotated[str, Meta(max_length=64)]


class RemovalPosition(msgspec.Struct, frozen=True, kw_only=True):
    """A point in one part type's sequence of removals. The numbers are those of HeadStatement."""

    cluster_id: str | None
    part_type_id: str
    epoch: str | None  # None if the cluster has a node of release 0.5.0, and so offers no list
    revision: int
    retracted_version: int

    @classmethod
    def from_head(cls, head: HeadStatement) -> RemovalPosition:
        return cls(
            cluster_id=get_cluster_id(head.cluster),
            part_type_id=head.part_type.part_type_id,
            epoch=None if head.removal_revision is None else head.epoch,
            revision=head.removal_revision or 0,
            retracted_version=head.retracted_version or 0,
        )

    @property
    def lineage(self) -> Lineage:
        """Only positions of one lineage are comparable."""
        return self.cluster_id, self.part_type_id, self.epoch

    def is_reached_by(self, other: RemovalPosition | None) -> bool:
        """Return whether a list at `other` is at least as new."""
        if other is None or other.lineage != self.lineage:
            return self.revision == 0 and self.retracted_version == 0
        return other.retracted_version >= self.retracted_version and other.revision >= self.revision


@dataclass(frozen=True)
class HeadRemovals:
    """What a head says of removals: `ranges` has those after `start`, up to `position`."""

    start: RemovalPosition
    position: RemovalPosition
    ranges: IdRanges

    @classmethod
    def from_head(cls, head: HeadStatement) -> HeadRemovals:
        start = position = RemovalPosition.from_head(head)
        for first in head.removal_notices[:1]:
            start = msgspec.structs.replace(
                position,
                revision=first.previous_revision,
                retracted_version=first.previous_retracted_version,
            )
        return cls(start, position, unite_notices(head.removal_notices))


class RemovedRowsStatement(msgspec.Struct, frozen=True, kw_only=True):
    position: RemovalPosition
    digest: str  # of the whole list, as IdRanges
    # It and its descendants hold no listed row. None while a removal awaits its merge.
    clean_version: int | None
    clean_digest: str | None = None  # of that version; None from a node of release 0.6.0
    # The `IdRanges.bounds` of the IDs that restores and recoveries have skipped. They are not in
    # the list, which its holders keep for good: a restore of a newer backup brings their rows back.
    skipped_bounds: tuple[int, ...] = ()
    # The newest removals that no version records. Vector IDs would not suffice to repeat them,
    # since a cluster that has gone back in time unnoticed issues those again.
    unpublished: SignedRemovals | None = None
    # The `IdRanges.bounds` of the near copies that await a review, and of the kept ones.
    copy_bounds: tuple[int, ...] = ()
    kept_bounds: tuple[int, ...] = ()


class SignedRemovedRows(msgspec.Struct, frozen=True, kw_only=True):
    statement: str  # a RemovedRowsStatement as JSON
    signatures: tuple[str, ...]  # one for each key that issues valid tokens


class RemovedRowsQuery(msgspec.Struct, frozen=True, kw_only=True):
    part_type_id: str | None = None
    cursor: Digest | None = None  # of the last response; the node waits while it is current
    digest: Digest | None = None  # of the list that the caller has, for a delta
    wait_seconds: Annotated[float, Meta(ge=0, le=MAX_HEAD_WAIT_SECONDS)] = 0.0
    site: Text | None = None  # the caller's


class RemovedRowsResponse(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Only `cursor` is set if it equals the query's, and the node has the list of its head."""

    cursor: str
    head: SignedHead | None = None
    signed: SignedRemovedRows | None = None  # of the lineage of `head`
    ranges: bytes = b""  # encoded IdRanges: the list of `signed`, or what it adds to the caller's
    is_delta: bool = False
    sources: tuple[Source, ...] = ()  # the nodes that this caller should ask, best first


def sign_removed_rows(
    keys: Iterable[SigningKey], statement: RemovedRowsStatement
) -> SignedRemovedRows:
    encoded = msgspec.json.encode(statement)
    signatures = tuple(key.sign_message("removed-rows", encoded) for key in keys)
    return SignedRemovedRows(statement=encoded.decode(), signatures=signatures)


def read_rows_statement(signed: SignedRemovedRows) -> RemovedRowsStatement:
    """Return the statement without verifying it."""
    return msgspec.json.decode(signed.statement, type=RemovedRowsStatement)


def verify_removed_rows(public_key: str, signed: SignedRemovedRows) -> bool:
    verify = functools.partial(
        verify_signature, public_key, "removed-rows", signed.statement.encode()
    )
    return any(map(verify, signed.signatures[:2]))
