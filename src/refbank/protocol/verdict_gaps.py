"""Finds the verdicts that a station has issued, but no longer stores. No I/O.

Each opening of a station is a session, which numbers its verdicts from 1. The station and the
cluster both remember the issued numbers. See journal/numbered-verdicts.md.
"""

from __future__ import annotations

import math
import time
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

import msgspec

from refbank.protocol.verdicts import TrailExtent, VerdictFilter, VerdictRange, VerdictSession

CLOCK_TOLERANCE_SECONDS = 5.0  # A measured offset includes the latency of a reply.
ORDER_TOLERANCE_SECONDS = 1.0  # Concurrent calls read the clock before they get their numbers.


def join_ranges(earlier: VerdictRange | None, later: VerdictRange) -> VerdictRange:
    """Return the range of two disjoint sets of one session's verdicts."""
    if earlier is None:
        return later
    is_ordered = later.first_at >= earlier.last_at - ORDER_TOLERANCE_SECONDS and (
        not later.min_version or later.min_version >= earlier.max_version
    )
    return VerdictRange(
        first_number=min(earlier.first_number, later.first_number),
        last_number=max(earlier.last_number, later.last_number),
        count=earlier.count + later.count,
        first_at=min(earlier.first_at, later.first_at),
        last_at=max(earlier.last_at, later.last_at),
        min_version=min(filter(None, (earlier.min_version, later.min_version)), default=0),
        max_version=max(earlier.max_version, later.max_version),
        is_ordered=earlier.is_ordered and later.is_ordered and is_ordered,
    )


def unite_sessions(sessions: Iterable[VerdictSession]) -> list[VerdictSession]:
    """Return the sessions, oldest first. The order and repetitions of copies have no effect."""
    united: dict[str, VerdictSession] = {}
    for new in sessions:
        pair = (new, united.get(new.session_id, new))
        offsets = [offset for item in pair for offset in item.clock_offsets or ()]
        ranges = [item.verdicts for item in pair if item.verdicts]
        united[new.session_id] = msgspec.structs.replace(
            new,
            verdicts=max(ranges, key=msgspec.structs.astuple, default=None),
            is_closed=any(item.is_closed for item in pair),
            had_power_loss=any(item.had_power_loss for item in pair),
            has_successor=any(item.has_successor for item in pair),
            clock_offsets=(min(offsets), max(offsets)) if offsets else None,
            reported_at=max(item.reported_at for item in pair),
        )
    return sorted(united.values(), key=lambda item: (item.opened_at, item.session_id))


def _format_time(unix_seconds: float) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(min(max(unix_seconds, 0), 2**36)))


@dataclass(frozen=True)
class _Gap:
    """Where verdicts may be missing. The bounds are inclusive, and by the station's clock."""

    description: str
    first_at: float
    last_at: float
    min_version: int
    max_version: float

    def overlaps_filter(self, selection: VerdictFilter) -> bool:
        return (
            self.first_at <= self.last_at
            and (selection.since is None or selection.since <= self.last_at)
            and (selection.until is None or selection.until > self.first_at)
            and (not selection.version or self.min_version <= selection.version <= self.max_version)
        )


def _create_loss(first: VerdictRange, last: VerdictRange, count: int, *, is_after: bool) -> _Gap:
    """The lost verdicts are up to the end of `last`, and in `first`, or with `is_after` past it."""
    first_at = first.last_at - ORDER_TOLERANCE_SECONDS if is_after else first.first_at
    description = (
        f"it has evicted or lost {count} verdicts from {_format_time(first_at)} to "
        f"{_format_time(last.last_at)}, or its PC was replaced"
    )
    min_version = first.max_version if is_after else first.min_version
    return _Gap(description, first_at, last.last_at, min_version, last.max_version)


def _find_losses(issued: VerdictRange, stored: VerdictRange | None) -> Iterator[_Gap]:
    if stored is None:
        yield _create_loss(issued, issued, issued.count, is_after=False)
        return
    if count := stored.last_number - stored.count:
        yield _create_loss(issued, stored if issued.is_ordered else issued, count, is_after=False)
    if (count := issued.last_number - stored.last_number) > 0:
        first = stored if issued.is_ordered else issued
        yield _create_loss(first, issued, count, is_after=issued.is_ordered)


def _create_unknown_end(
    session: VerdictSession, known: VerdictRange | None, later: Sequence[VerdictSession]
) -> _Gap:
    """Later verdicts of `session` would be before the first of the `later` sessions."""
    first_at = (known.last_at if known else session.opened_at) - ORDER_TOLERANCE_SECONDS
    last_at = min((s.opened_at for s in later if s.opened_at >= first_at), default=math.inf)
    min_version = known.max_version if known else 0
    versions = (s.verdicts.min_version for s in later if s.verdicts)
    max_version = min((v for v in versions if v >= max(min_version, 1)), default=math.inf)
    cause = "its PC has stopped abruptly" if session.had_power_loss else "it has lost records"
    description = f"{cause}, so its last verdicts after {_format_time(first_at)} may be missing"
    return _Gap(description, first_at, last_at, min_version, max_version)


def _find_gaps(
    sessions: Sequence[VerdictSession], extents: Sequence[TrailExtent]
) -> Iterator[_Gap]:
    known_ids = {session.session_id for extent in extents for session in extent.sessions}
    ranges = [item for extent in extents for item in extent.stored_ranges.items()]
    stored_ranges = dict(sorted(ranges, key=lambda item: item[1].count))
    for index, session in enumerate(sessions):
        issued, stored = session.verdicts, stored_ranges.get(session.session_id)
        lacks_newest = (issued.last_number if issued else 0) > (stored.last_number if stored else 0)
        if newest := issued if lacks_newest else stored:
            yield from _find_losses(newest, stored)
        is_unknown = stored is None and session.session_id not in known_ids
        if not session.is_closed and (session.had_power_loss or lacks_newest or is_unknown):
            yield _create_unknown_end(session, newest, sessions[index + 1 :])


def describe_gap(
    selection: VerdictFilter,
    extents: Sequence[TrailExtent],
    reported_sessions: Iterable[VerdictSession] = (),
) -> str | None:
    """Say why a station's records may not cover `selection`. Each of its PCs has an extent."""
    for extent in extents:
        is_later_version = (extent.oldest_version or math.inf) < (selection.version or 0)
        oldest_at = extent.oldest_at or 0.0
        if extent.has_evicted and not is_later_version and oldest_at >= (selection.since or 0):
            return f"it has evicted its verdicts up to {_format_time(oldest_at)}, or lost them"
        if extent.dropped_count and not extent.sessions:  # Release 0.6.0 has no numbers.
            return f"its disk has failed to store {extent.dropped_count} verdicts"
    sessions = unite_sessions([*reported_sessions, *(s for e in extents for s in e.sessions)])
    gaps = (gap for gap in _find_gaps(sessions, extents) if gap.overlaps_filter(selection))
    return next((gap.description for gap in gaps), None)


def describe_clock_error(
    selection: VerdictFilter, sessions: Iterable[VerdictSession]
) -> str | None:
    """Say why a verdict whose true time is in the selected range may be dated outside of it."""
    for session in sessions:
        if (issued := session.verdicts) is None or session.clock_offsets is None:
            continue
        bounds = zip((selection.since, selection.until), session.clock_offsets, strict=True)
        for (bound, offset), sign in zip(bounds, (-1, 1), strict=True):
            if bound is not None and sign * offset > CLOCK_TOLERANCE_SECONDS:
                first_at, last_at = sorted((bound, bound + offset))
                description = (
                    f"its clock was up to {abs(offset):.0f} s {'ahead' if sign > 0 else 'behind'}; "
                    "extend the range by that"
                )
                first_at, last_at = max(first_at, issued.first_at), min(last_at, issued.last_at)
                gap = _Gap(description, first_at, last_at, issued.min_version, issued.max_version)
                if gap.overlaps_filter(VerdictFilter(version=selection.version)):
                    return description
    return None
