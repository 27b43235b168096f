"""The vector IDs of a part type's newest removals, as its signed head carries them. No I/O.

Whoever learns of a removal from a head can then guard its rows, even if an outage withholds the
list of all removed rows.
"""

from __future__ import annotations

from collections.abc import Sequence

import msgspec

from refbank.protocol.id_ranges import IdRanges

# Each head and each node's catalog has the notices. A retraction takes about 20 of those bytes.
_MAX_NOTICE_COUNT, _MAX_RANGE_BYTES = 16, 4096


class RemovalNotice(msgspec.Struct, frozen=True, array_like=True):
    """The removals of one transaction, and the `RemovalPosition` before it."""

    previous_revision: int
    previous_retracted_version: int
    ranges: bytes  # encoded IdRanges


class _Marker(msgspec.Struct, frozen=True):
    epoch: str | None  # Revisions of different epochs are not comparable.
    notices: tuple[RemovalNotice, ...]


def decode_notices(marker: bytes, epoch: str | None) -> tuple[RemovalNotice, ...]:
    """Return the notices of the last writes of a removal marker, oldest first and without a gap.

    A marker of release 0.6.0, of a recovery or of another epoch has none.
    """
    if not marker.startswith(b"{"):
        return ()
    decoded = msgspec.json.decode(marker, type=_Marker)
    return decoded.notices if decoded.epoch == epoch else ()


def encode_notices(notices: Sequence[RemovalNotice], epoch: str | None) -> bytes:
    """Return a removal marker with as many of the last `notices` as fit."""
    kept = list(notices[-_MAX_NOTICE_COUNT:])
    while sum(len(notice.ranges) for notice in kept) > _MAX_RANGE_BYTES:
        del kept[0]
    return msgspec.json.encode(_Marker(epoch, tuple(kept)))


def unite_notices(notices: Sequence[RemovalNotice]) -> IdRanges:
    ranges = IdRanges()
    for notice in notices:
        ranges |= IdRanges.decode(notice.ranges)
    return ranges
