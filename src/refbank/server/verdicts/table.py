"""The counts of one part type in one hour, as an array. No I/O."""

from __future__ import annotations

import zlib
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from refbank.protocol.verdicts import COUNTER_COUNT, OUTCOMES, GroupKey, Tally, VerdictSession

Source = tuple[str, int, str]  # the station ID, the series ID and the site
Integers = NDArray[np.int64]


class StationTallies(msgspec.Struct, frozen=True, array_like=True):
    part_type_id: str
    station_id: str
    site: str
    tallies: Sequence[Tally]
    sessions: Sequence[VerdictSession] = ()  # Release 0.6.0 ignores them.


class _EncodedTable(msgspec.Struct, array_like=True):
    sources: list[Source]
    version_deltas: list[int]
    item_bytes: int
    planes: bytes  # by column, then by byte, then by row; that order compresses best


@dataclass(frozen=True)
class CountTable:
    """Each row has the counters of one source and version."""

    sources: Sequence[Source]
    source_indices: Integers  # (row_count,)
    versions: Integers  # (row_count,)
    counters: Integers  # (row_count, COUNTER_COUNT)

    @classmethod
    def from_tallies(cls, tallies: Sequence[tuple[StationTallies, Tally]]) -> CountTable:
        return cls(
            [(item.station_id, tally.series_id, item.site) for item, tally in tallies],
            np.arange(len(tallies), dtype=np.int64),
            np.array([tally.version for _, tally in tallies], np.int64),
            np.array([tally.counters for _, tally in tallies], np.int64),
        )

    @classmethod
    def decode(cls, blob: bytes) -> CountTable:
        encoded = msgspec.msgpack.decode(zlib.decompress(blob), type=_EncodedTable)
        planes = np.frombuffer(encoded.planes, np.uint8)
        planes = planes.reshape(2 + COUNTER_COUNT, encoded.item_bytes, -1)
        columns = planes[:, 0].astype(np.int64)
        for index in range(1, encoded.item_bytes):
            columns |= planes[:, index].astype(np.int64) << 8 * index
        versions = np.cumsum(encoded.version_deltas, dtype=np.int64)
        source_indices = np.cumsum(columns[0])
        version_indices = np.cumsum(columns[1]) % len(versions)
        return cls(encoded.sources, source_indices, versions[version_indices], columns[2:].T)

    def encode(self) -> tuple[bytes, int]:
        """Return the blob and the content's checksum. The rows must be sorted."""
        versions = sorted(set(self.versions.tolist()))
        columns = np.zeros((2 + COUNTER_COUNT, len(self.versions)), np.int64)
        columns[0], columns[1] = self.source_indices, np.searchsorted(versions, self.versions)
        columns[:2, 1:] -= columns[:2, :-1].copy()
        columns[1] %= len(versions)
        columns[2:] = self.counters.T
        item_bytes = max((int(columns.max()).bit_length() + 7) // 8, 1)
        planes = np.stack([(columns >> 8 * i).astype(np.uint8) for i in range(item_bytes)], axis=1)
        deltas = [new - old for old, new in zip([0, *versions], versions, strict=False)]
        content = msgspec.msgpack.encode(
            _EncodedTable(list(self.sources), deltas, item_bytes, planes.tobytes())
        )
        return zlib.compress(content, 1), int.from_bytes(blake3(content).digest(7))

    def count_parts(self) -> int:
        return int(self.counters[:, : len(OUTCOMES)].sum())

    def select_rows(
        self, version: int | None, site: str | None, station_id: str | None
    ) -> CountTable:
        is_selected = np.array(
            [
                station_id in (None, source[0]) and site in (None, source[2])
                for source in self.sources
            ]
        )[self.source_indices]
        if version is not None:
            is_selected &= self.versions == version
        return self._select_mask(is_selected)

    def select_stations(self, station_ids: Collection[str]) -> CountTable:
        is_selected = np.array([source[0] in station_ids for source in self.sources])
        return self._select_mask(is_selected[self.source_indices])

    def _select_mask(self, is_selected: NDArray[np.bool_]) -> CountTable:
        return CountTable(
            self.sources,
            self.source_indices[is_selected],
            self.versions[is_selected],
            self.counters[is_selected],
        )

    def sum_by(self, keys: Collection[GroupKey]) -> CountTable:
        """Add up the rows that agree in `keys`. The other keys become "" or 0."""
        has_station, has_site = "station_id" in keys, "site" in keys
        sources = [(name * has_station, 0, site * has_site) for name, _, site in self.sources]
        versions = self.versions * ("version" in keys)
        return _reduce_rows(
            CountTable(sources, self.source_indices, versions, self.counters), np.add
        )


def _reduce_rows(table: CountTable, operation: np.ufunc) -> CountTable:
    """Sort the sources and rows, and combine the rows of one source and version."""
    sources = sorted(set(table.sources))
    new_indices = {source: index for index, source in enumerate(sources)}
    indices = np.array([new_indices[s] for s in table.sources], np.int64)[table.source_indices]
    order = np.lexsort((table.versions, indices))
    indices, versions = indices[order], table.versions[order]
    is_first = np.ones(len(order), bool)
    is_first[1:] = (indices[1:] != indices[:-1]) | (versions[1:] != versions[:-1])
    starts = is_first.nonzero()[0]
    counters = operation.reduceat(table.counters[order], starts)
    return CountTable(sources, indices[starts], versions[starts], counters)


def merge_tables(tables: Iterable[CountTable]) -> CountTable:
    """Return the maxima of each series and version, so order and repetitions have no effect."""
    sources, indices, versions, counters = list[Source](), [], [], []
    for table in tables:
        indices.append(table.source_indices + len(sources))
        sources += table.sources
        versions.append(table.versions)
        counters.append(table.counters)
    # A station may have repeated a series after a change of its site.
    sites = {(name, series_id): site for name, series_id, site in sorted(sources)}
    sources = [(name, series_id, sites[name, series_id]) for name, series_id, _ in sources]
    united = CountTable(sources, *map(np.concatenate, (indices, versions, counters)))
    return _reduce_rows(united, np.maximum)
