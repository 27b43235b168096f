"""One part type's list of removed rows, as a node sends it: whole, or as a delta. No I/O."""

from __future__ import annotations

import functools
from collections.abc import Mapping

from refbank.protocol.id_ranges import IdRanges
from refbank.protocol.removed_rows import HeadRemovals, SignedRemovedRows
from refbank.replication.removed_row_list import RemovedRowList

_MAX_DELTA_COUNT = 64  # A caller with an older list gets the whole one.


class RemovedRowsOffer:
    """Immutable. Creating one takes time in proportion to the list, so do that on a thread."""

    def __init__(self, rows: RemovedRowList, changes: Mapping[str, IdRanges] | None = None) -> None:
        """`changes` has, oldest first, each earlier list's digest and what the next one added."""
        self.rows, self._changes = rows, dict(changes or {})
        self.stored = rows.encode()
        self._deltas = {rows.signed_ranges.digest: IdRanges().encode()}

    def add_list(self, signed: SignedRemovedRows, ranges: IdRanges) -> RemovedRowsOffer:
        rows, changes = self.rows.add_list(signed, ranges), self._changes
        old, new = self.rows.signed_ranges, rows.signed_ranges
        if old - new:  # A restore or a recovery has lost removals.
            changes = {}
        elif old and old.digest != new.digest:
            changes = dict([*changes.items(), (old.digest, new - old)][-_MAX_DELTA_COUNT:])
        return RemovedRowsOffer(rows, changes)

    def add_notices(self, removals: HeadRemovals) -> RemovedRowsOffer:
        rows = self.rows.add_notices(removals)
        return self if rows is self.rows else RemovedRowsOffer(rows, self._changes)

    def encode_ranges(self, known_digest: str | None) -> tuple[bytes, bool]:
        """Return what a caller with the list `known_digest` needs, and whether that is a delta."""
        if known_digest in self._changes and known_digest not in self._deltas:
            later = list(self._changes.values())[list(self._changes).index(known_digest) :]
            self._deltas[known_digest] = functools.reduce(IdRanges.__or__, later).encode()
        if known_digest in self._deltas:
            return self._deltas[known_digest], True
        return self.stored.signed_ranges, False
