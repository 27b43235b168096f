"""Adds up a part type's stored counts for a query."""

from __future__ import annotations

import math
from collections.abc import Iterator

from refbank.errors import InvalidInputError
from refbank.protocol.verdicts import (
    HOUR_SECONDS,
    MAX_COUNT_ROW_COUNT,
    OUTCOMES,
    CountQuery,
    CountRow,
    VerdictCounts,
)
from refbank.server.verdicts.store import HOUR_LIMIT, Column, CountStore
from refbank.server.verdicts.table import CountTable, Integers

_MAX_READ_BYTES = 2**25  # of compressed tables; a few seconds of work

_Key = tuple[int, int, str, str]  # as GROUP_KEYS; 0 or "" if the query does not group by it


def select_hours(since: float | None, until: float | None, first_hour: int) -> range:
    """Return the hours from `first_hour` on that overlap the range."""
    start = max(int((since or 0) // HOUR_SECONDS), first_hour)
    return range(start, HOUR_LIMIT if until is None else math.ceil(until / HOUR_SECONDS))


def _choose_column(query: CountQuery) -> Column:
    keys = query.get_group_keys()
    has_site = "site" in keys or query.site is not None
    has_version = "version" in keys or query.version is not None
    if "station_id" in keys or query.station_id is not None or (has_site and has_version):
        return "details"
    return "by_site" if has_site else "by_version"


def _read_blobs(
    store: CountStore, part_type_id: str, query: CountQuery, hours: range
) -> Iterator[tuple[int, bytes | None]]:
    column = _choose_column(query)
    if column != "details" or query.version is None:
        yield from store.read_blobs(part_type_id, hours, column)
        return
    for hour, blob in store.read_blobs(part_type_id, hours, "by_version"):
        if blob is not None and query.version in CountTable.decode(blob).versions:
            yield from store.read_blobs(part_type_id, range(hour, hour + 1), column)


def _create_row(key: _Key, counters: list[int]) -> CountRow:
    return CountRow(
        hour=key[0] or None,
        version=key[1] or None,
        site=key[2] or None,
        station_id=key[3] or None,
        pass_count=counters[0],
        fail_count=counters[1],
        not_inspected_count=counters[2],
        score_counts=tuple(counters[len(OUTCOMES) :]),
    )


def aggregate_counts(
    store: CountStore, part_type_id: str, query: CountQuery, hours: range
) -> VerdictCounts:
    keys, sums, byte_count, details_since = query.get_group_keys(), dict[_Key, Integers](), 0, None
    for hour, blob in _read_blobs(store, part_type_id, query, hours):
        if blob is None:
            details_since = (hour + 1) * HOUR_SECONDS
            break
        table = CountTable.decode(blob).select_rows(query.version, query.site, query.station_id)
        table, start = table.sum_by(keys), hour * HOUR_SECONDS * ("hour" in keys)
        rows = zip(
            table.source_indices.tolist(), table.versions.tolist(), table.counters, strict=True
        )
        for index, version, counters in rows:
            station_id, _, site = table.sources[index]
            key = (start, version, site, station_id)
            sums[key] = sums[key] + counters if key in sums else counters
        if (byte_count := byte_count + len(blob)) > _MAX_READ_BYTES or len(
            sums
        ) > MAX_COUNT_ROW_COUNT:
            raise InvalidInputError(
                f"the query gives over {MAX_COUNT_ROW_COUNT} rows, or reads over {_MAX_READ_BYTES} "
                f"bytes; group by fewer keys, or pass since={(hour + 1) * HOUR_SECONDS} or later"
            )
    result = [_create_row(key, sums[key].tolist()) for key in sorted(sums)]
    return VerdictCounts(rows=result, details_since=details_since)
