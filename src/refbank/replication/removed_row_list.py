"""A node's or a station's copy of one part type's list of removed rows. No I/O."""

from __future__ import annotations

import functools
from dataclasses import dataclass, field, replace

import msgspec

from refbank.protocol.id_ranges import IdRanges
from refbank.protocol.removed_rows import (
    HeadRemovals,
    Lineage,
    RemovalPosition,
    RemovedRowsStatement,
    SignedRemovedRows,
    read_rows_statement,
)

_MAX_LINEAGE_COUNT = 4  # A node that is cut off may answer for an earlier epoch.


class StoredRemovedRows(msgspec.Struct, frozen=True, kw_only=True):
    signed: SignedRemovedRows | None
    signed_ranges: bytes
    other_ranges: bytes
    positions: tuple[RemovalPosition, ...] = ()
    copy_bounds: tuple[int, ...] = ()
    kept_bounds: tuple[int, ...] = ()


@dataclass(frozen=True)
class RemovedRowList:
    """It only grows: it keeps the rows of lists that a restore or a recovery has lost.

    Those remain valid, because a cluster never issues a lost vector ID again.
    """

    signed: SignedRemovedRows | None = None  # the newest list
    signed_ranges: IdRanges = field(default_factory=IdRanges)
    ranges: IdRanges = field(default_factory=IdRanges)  # the union of all lists and notices
    # For each recent lineage, the position up to which `ranges` has every removal.
    positions: tuple[RemovalPosition, ...] = ()
    copies: IdRanges = field(default_factory=IdRanges)  # listed, but neither kept nor in `ranges`
    kept: IdRanges = field(default_factory=IdRanges)

    @classmethod
    def decode(cls, stored: StoredRemovedRows) -> RemovedRowList:
        signed_ranges = IdRanges.decode(stored.signed_ranges)
        ranges = signed_ranges | IdRanges.decode(stored.other_ranges)
        copies, kept = IdRanges(stored.copy_bounds), IdRanges(stored.kept_bounds)
        rows = cls(stored.signed, signed_ranges, ranges, stored.positions, copies, kept)
        return rows._add_position(rows.position) if rows.position else rows

    def encode(self) -> StoredRemovedRows:
        return StoredRemovedRows(
            signed=self.signed,
            signed_ranges=self.signed_ranges.encode(),
            other_ranges=(self.ranges - self.signed_ranges).encode(),
            positions=self.positions,
            copy_bounds=tuple(self.copies.bounds.tolist()),
            kept_bounds=tuple(self.kept.bounds.tolist()),
        )

    @functools.cached_property
    def statement(self) -> RemovedRowsStatement | None:
        return None if self.signed is None else read_rows_statement(self.signed)

    @property
    def position(self) -> RemovalPosition | None:
        return None if self.statement is None else self.statement.position

    @functools.cached_property
    def guarded_ranges(self) -> IdRanges:
        """The rows that no pass may depend on."""
        return self.ranges | self.copies

    def get_revision(self, lineage: Lineage) -> int | None:
        """Return up to which revision of `lineage` it has every removal; None if it has no list."""
        return next((own.revision for own in self.positions if own.lineage == lineage), None)

    def has_removals(self, position: RemovalPosition, version: int = 0) -> bool:
        """Return whether it has all rows of `version` that the removals up to `position` name.

        A merge adds none: the version that publishes a contribution applies its removals. Without
        any revision, only a restore or release 0.5.0 has recorded removals, which versions apply.
        """
        if (revision := self.get_revision(position.lineage)) is None:
            return position.revision == 0 and version >= position.retracted_version
        return revision >= position.revision

    def _add_position(self, position: RemovalPosition) -> RemovedRowList:
        revision = self.get_revision(position.lineage)
        if revision is not None and revision >= position.revision:
            return self
        others = [own for own in self.positions if own.lineage != position.lineage]
        return replace(self, positions=(*others, position)[-_MAX_LINEAGE_COUNT:])

    def add_notices(self, removals: HeadRemovals) -> RemovedRowList:
        """Return the union with the rows that a verified head names; itself if nothing is new."""
        rows, bounds = self, removals.ranges.bounds
        indices = self.ranges.bounds.searchsorted(bounds[::2], "right")
        stop_indices = self.ranges.bounds.searchsorted(bounds[1::2], "left")
        if not ((indices & 1 == 1) & (indices == stop_indices)).all():  # A union takes longer.
            rows = replace(self, ranges=self.ranges | removals.ranges)
        is_continued = removals.position.revision > 0 and self.has_removals(removals.start)
        return rows._add_position(removals.position) if is_continued else rows

    @functools.cached_property
    def _has_lost_removals(self) -> bool:
        """Whether `ranges` names rows that the newest list lacks, as a lost or a later removal."""
        if self.statement is None or self.ranges is self.signed_ranges:
            return False
        return bool(self.ranges - self.signed_ranges - IdRanges(self.statement.skipped_bounds))

    def may_be_in_version(self, lineage: Lineage, version: int) -> bool:
        """Return False if `version` holds no guarded row, provided that it is in the list's chain.

        A number does not prove that: a cluster that has gone back in time issues numbers again.
        """
        if not self.guarded_ranges:
            return False
        return (
            (statement := self.statement) is None
            or statement.clean_version is None
            or bool(self.copies)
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
        signed_ranges = ranges if is_equal else signed_ranges
        kept, copies = self.kept | IdRanges(statement.kept_bounds), self.copies
        if copies or statement.copy_bounds:
            copies = (copies | IdRanges(statement.copy_bounds)) - kept - ranges
        rows = replace(
            self,
            signed=signed,
            signed_ranges=signed_ranges,
            ranges=ranges,
            copies=copies,
            kept=kept,
        )
        return rows._add_position(new)
