"""A node's or a station's copy of one part type's list of removed rows. No I/O."""

from __future__ import annotations

import functools
from dataclasses import dataclass, field

import msgspec

from refbank.protocol.id_ranges import IdRanges
from refbank.protocol.removed_rows import (
    Lineage,
    RemovalPosition,
    RemovedRowsStatement,
    SignedRemovedRows,
    read_rows_statement,
)


class StoredRemovedRows(msgspec.Struct, frozen=True, kw_only=True):
    signed: SignedRemovedRows | None
    signed_ranges: bytes
    other_ranges: bytes


@dataclass(frozen=True)
class RemovedRowList:
    """It only grows: it keeps the rows of lists that a restore or a recovery has lost.

    Those remain valid, because a cluster never issues a lost vector ID again.
    """

    signed: SignedRemovedRows | None = None  # the newest list
    signed_ranges: IdRanges = field(default_factory=IdRanges)
    ranges: IdRanges = field(default_factory=IdRanges)  # the union of all lists

    @classmethod
    def decode(cls, stored: StoredRemovedRows) -> RemovedRowList:
        signed_ranges = IdRanges.decode(stored.signed_ranges)
        ranges = signed_ranges | IdRanges.decode(stored.other_ranges)
        return cls(stored.signed, signed_ranges, ranges)

    def encode(self) -> StoredRemovedRows:
        return StoredRemovedRows(
            signed=self.signed,
            signed_ranges=self.signed_ranges.encode(),
            other_ranges=(self.ranges - self.signed_ranges).encode(),
        )

    @functools.cached_property
    def statement(self) -> RemovedRowsStatement | None:
        return None if self.signed is None else read_rows_statement(self.signed)

    @property
    def position(self) -> RemovalPosition | None:
        return None if self.statement is None else self.statement.position

    @functools.cached_property
    def _has_lost_removals(self) -> bool:
        """Whether `ranges` names rows that the cluster of the newest list has not removed."""
        if self.statement is None or self.ranges is self.signed_ranges:
            return False
        return bool(self.ranges - self.signed_ranges - IdRanges(self.statement.skipped_bounds))

    def may_be_in_version(self, lineage: Lineage, version: int) -> bool:
        """Return False if `version` of `lineage` is known to hold none of `ranges`."""
        if (statement := self.statement) is None or not self.ranges:
            return False
        return (
            statement.clean_version is None
            or version < statement.clean_version
            or statement.position.lineage != lineage
            or self._has_lost_removals
        )

    def add_list(self, signed: SignedRemovedRows, signed_ranges: IdRanges) -> RemovedRowList:
        """Return the union with a verified list, which may come from a lagging node.

        Raises ValueError unless `signed` names `signed_ranges`.
        """
        statement = read_rows_statement(signed)
        if statement.digest != signed_ranges.digest:
            raise ValueError(
                f"the removed rows have digest={signed_ranges.digest}; expected {statement.digest}"
            )
        ranges, own, new = self.ranges | signed_ranges, self.position, statement.position
        if own and own.lineage == new.lineage and not own.is_reached_by(new):
            assert self.signed is not None
            signed, signed_ranges = self.signed, self.signed_ranges
        if ranges.digest == self.ranges.digest:
            ranges = self.ranges  # Search views are cached by the identity of this object.
        is_equal = ranges.digest == signed_ranges.digest
        return RemovedRowList(signed, ranges if is_equal else signed_ranges, ranges)
