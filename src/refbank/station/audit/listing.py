"""Lists a station's verdicts in pages, also from another process while the station runs."""

from __future__ import annotations

import numbers
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import msgspec

from refbank.errors import InvalidInputError
from refbank.protocol.verdict_gaps import ORDER_TOLERANCE_SECONDS, describe_gap
from refbank.protocol.verdicts import TrailExtent, VerdictFilter, VerdictSession
from refbank.station.audit.crash_log import read_unstored_records, read_unstored_verdicts
from refbank.station.audit.records import VerdictRecord
from refbank.station.audit.sessions import NumberedVerdict, extend_ranges, read_sessions
from refbank.station.audit.store import (
    AUDIT_FILE_NAME,
    NumberedRecord,
    count_matching_records,
    read_extent,
    read_id_range,
    read_matching_records,
    read_ranges,
)

# Of one read, during which the writer cannot shorten its log and the process cannot fork.
_SCAN_RECORD_COUNT = 50_000
_OVERLAP_RECORD_COUNT = 1000  # that the station may store between the reads of queue and file


class VerdictPage(list[VerdictRecord]):
    """Newest first. `next_cursor` continues the listing, and is None on the last page.

    `gap` says why selected verdicts may be missing from this page or the earlier ones.
    """

    gap: str | None = None

    def __init__(self, records: Iterable[VerdictRecord], next_cursor: int | None) -> None:
        super().__init__(records)
        self.next_cursor = next_cursor


def _matches_filter(record: VerdictRecord, selection: VerdictFilter) -> bool:
    return (
        selection.part_id in (None, record.part_id)
        and selection.version in (None, record.version)
        and selection.outcome in (None, record.outcome)
        and (selection.since is None or record.inspected_at >= selection.since)
        and (selection.until is None or record.inspected_at < selection.until)
    )


def scan_records(
    directory: Path,
    selection: VerdictFilter,
    batch_size: int,
    cursor: int | None = None,
    queued: Sequence[VerdictRecord] | None = None,
) -> Iterator[list[NumberedRecord]]:
    """Yield the selected records with an ID below `cursor`, newest first. A batch may be empty.

    The unstored records, `queued` or else the logged ones, have the IDs that they will get.
    """
    path = directory / AUDIT_FILE_NAME
    unstored = read_unstored_records(directory) if queued is None else queued
    id_range = read_id_range(path)
    if unstored:
        count = len(unstored) + _OVERLAP_RECORD_COUNT
        moved = {item for _, item in read_matching_records(path, VerdictFilter(), id_range, count)}
        numbered = enumerate((item for item in unstored if item not in moved), id_range.stop)
        batch = [item for item in numbered if cursor is None or item[0] < cursor]
        batch = [item for item in reversed(batch) if _matches_filter(item[1], selection)]
        yield from (batch[start : start + batch_size] for start in range(0, len(batch), batch_size))
    stop = id_range.stop if cursor is None else min(id_range.stop, cursor)
    while stop > (start := id_range.start):
        if selection.part_id is None:  # Otherwise an index finds the records.
            start = max(start, stop - _SCAN_RECORD_COUNT)
        batch = read_matching_records(path, selection, range(start, stop), batch_size)
        stop = batch[-1][0] if len(batch) == batch_size else start
        yield [item for item in batch if _matches_filter(item[1], selection)]


def count_records(directory: Path, selection: VerdictFilter) -> int:
    """Count the selected records, with those within a millisecond of the time range."""
    path = directory / AUDIT_FILE_NAME
    count = sum(_matches_filter(record, selection) for record in read_unstored_records(directory))
    id_range = read_id_range(path)
    if selection == VerdictFilter():
        return count + len(id_range)
    for start in range(0, len(id_range), _SCAN_RECORD_COUNT):
        count += count_matching_records(path, selection, id_range[start:][:_SCAN_RECORD_COUNT])
    return count


def create_extent(
    directory: Path, sessions: Sequence[VerdictSession], unstored: Sequence[NumberedVerdict]
) -> TrailExtent:
    """`sessions` must not be newer than `unstored`."""
    path = directory / AUDIT_FILE_NAME
    return msgspec.structs.replace(
        read_extent(path),
        sessions=tuple(sessions),
        stored_ranges=extend_ranges(read_ranges(path), unstored),
    )


def describe_page_gap(
    page: VerdictPage, selection: VerdictFilter, extent: TrailExtent
) -> str | None:
    """A gap before the oldest record of a page belongs to a later page."""
    if page.next_cursor is not None:
        since = max(selection.since or 0.0, page[-1].inspected_at + ORDER_TOLERANCE_SECONDS)
        if selection.until is not None and since >= selection.until:
            return None
        selection = msgspec.structs.replace(selection, since=since)
    return describe_gap(selection, [extent])


def read_stored_extent(directory: Path) -> TrailExtent:
    """Read the extent in another process than the station's."""
    sessions = read_sessions(directory, has_ended=False)
    return create_extent(directory, sessions, read_unstored_verdicts(directory))


def read_page(
    directory: Path,
    selection: VerdictFilter,
    limit: int,
    cursor: int | None = None,
    queued: Sequence[VerdictRecord] | None = None,
) -> VerdictPage:
    if limit < 1:
        raise InvalidInputError(f"limit={limit}; expected at least 1")
    if cursor is not None and not (isinstance(cursor, numbers.Integral) and cursor >= 1):
        raise InvalidInputError(f"cursor={cursor!r:.80}; expected the next_cursor of a page")
    cursor = cursor and int(cursor)
    limit, found = int(min(limit, 2**62)), list[NumberedRecord]()
    for batch in scan_records(directory, selection, limit + 1, cursor, queued):
        found += batch
        if len(found) > limit:
            break
    next_cursor = found[limit - 1][0] if len(found) > limit else None
    return VerdictPage((record for _, record in found[:limit]), next_cursor)
