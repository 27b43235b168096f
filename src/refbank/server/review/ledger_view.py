"""A part type's acknowledged rows, published or not, and which of them are removed."""

from __future__ import annotations

import numpy as np
from numpy.typing import NDArray

from refbank.banks.contributions import ContributionTable
from refbank.banks.history import compute_id_key
from refbank.banks.vector_reader import VectorReader
from refbank.protocol.ledger import LedgerEntry
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_head
from refbank.server.ledger.snapshot import LedgerSnapshot, list_ledger_keys
from refbank.server.ledger.tail import Tail
from refbank.vectors import VectorIds


def _get_next_vector_id(table: ContributionTable) -> int:
    return int(table[-1]["first_vector_id"] + table[-1]["row_count"]) if len(table) else 0


def _find_vector_ids(first_ids: VectorIds, sizes: VectorIds, positions: VectorIds) -> VectorIds:
    """Return the IDs at `positions` of the concatenated ranges with `first_ids` and `sizes`."""
    ends = sizes.cumsum()
    owners = ends.searchsorted(positions, "right")
    vector_ids: VectorIds = first_ids[owners] + positions - (ends - sizes)[owners]
    return vector_ids


async def read_tail(archive: Archive, *, with_records: bool = False) -> Tail:
    """Resolve the tail, and bring the history up to that instant's head."""
    name = archive.name
    reads = [keys.HEADS + name, *list_ledger_keys(name)]
    reads += [keys.format_record_prefix(name)] if with_records else []
    result = await archive.coordinator.transact(reads=reads)
    await archive.catch_up(decode_head(result.records, name))
    return await archive.fetcher.read_locally(
        lambda: LedgerSnapshot(archive.store, name, result).resolve_tail()
    )


class LedgerView:
    """The rows of `tail` get the vector IDs that follow the history's."""

    def __init__(self, archive: Archive, tail: Tail) -> None:
        history = archive.store.history
        self.committed = table = history.get_table()
        self.first_unpublished_id = _get_next_vector_id(table)
        entries, self._next_id = [], self.first_unpublished_id
        for contribution in tail.contributions:
            # A version that was committed since the read of `tail` already lists some.
            if (
                not 0
                <= history.find_indices([contribution.receipt.contribution_id])[0]
                < len(table)
            ):
                entry = LedgerEntry(contribution=contribution, first_vector_id=self._next_id)
                entries.append(entry)
                self._next_id += contribution.receipt.row_count
        self.added, _ = history.create_extension(entries, 0)
        self.station_ids = list(
            dict.fromkeys(
                history.list_station_ids() + [e.contribution.receipt.station_id for e in entries]
            )
        )
        self.station_indices = {name: index for index, name in enumerate(self.station_ids)}
        self.added["station_index"] = [
            self.station_indices[entry.contribution.receipt.station_id] for entry in entries
        ]
        self.reader = VectorReader(
            archive.store.blobs, table, archive.part_type.dimension, extension=self.added
        )
        self._retracted_keys = np.array(list(map(compute_id_key, tail.retracted_ids)), "S16")
        self.withdrawn_ids = history.list_withdrawn_ids(
            history.retracted_version, requested_only=True
        )
        published_count = len(self.withdrawn_ids)
        contribution_ids = [item.contribution_id for item in tail.withdrawals]
        owners = history.find_draft_indices(contribution_ids, len(table), self.added)
        for owner, item in zip(owners, tail.withdrawals, strict=True):
            row = table[owner] if owner < len(table) else self.added[owner - len(table)]
            self.withdrawn_ids += (row["first_vector_id"] + np.array(item.row_indices)).tolist()
        self.pending_withdrawn_ids = set(self.withdrawn_ids[published_count:])

    def _is_retracted(self, rows: ContributionTable) -> NDArray[np.bool_]:
        is_pending = np.isin(rows["id_key"], self._retracted_keys)
        return np.asarray(is_pending | (rows["retracted_version"] > 0), np.bool_)

    def exclude_retracted(self, rows: ContributionTable) -> ContributionTable:
        return rows[~self._is_retracted(rows)]

    def _find_owners(self, vector_ids: VectorIds) -> ContributionTable:
        """Return the contribution of each of the ascending `vector_ids`."""
        parts = np.split(vector_ids, [vector_ids.searchsorted(self.first_unpublished_id)])
        return np.concatenate(
            [
                table[table["first_vector_id"].searchsorted(ids, "right") - 1]
                for table, ids in zip((self.committed, self.added), parts, strict=True)
            ]
        )

    def list_retracted(self) -> ContributionTable:
        return np.concatenate([t[self._is_retracted(t)] for t in (self.committed, self.added)])

    def list_withdrawn(self) -> list[tuple[np.void, list[int]]]:
        """Return the contributions that have withdrawals, with their ascending withdrawn IDs."""
        vector_ids = np.unique(np.array(self.withdrawn_ids, np.int64))
        owners = self._find_owners(vector_ids := vector_ids[vector_ids < self._next_id])
        starts = np.flatnonzero(np.diff(owners["first_vector_id"], prepend=-1))
        groups = np.split(vector_ids, starts)[1:]
        return [(owners[start], ids.tolist()) for start, ids in zip(starts, groups, strict=True)]

    def find_first_id(self, version: int) -> int:
        """Return the lowest vector ID that no version before `version` lists."""
        later = self.committed[self.committed["version"].searchsorted(version) :]
        return int(later[0]["first_vector_id"]) if len(later) else self.first_unpublished_id

    def list_newest_ids(self, count: int) -> VectorIds:
        """Return the ascending IDs of the last `count` rows, live or not."""
        rows = np.concatenate([self.committed[-count:], self.added])
        total = int(rows["row_count"].sum())
        positions = np.arange(max(total - count, 0), total)
        return _find_vector_ids(rows["first_vector_id"], rows["row_count"], positions)

    def sample_live_ids(self, count: int) -> VectorIds:
        """Return the ascending IDs of up to `count` rows, drawn uniformly from the live ones."""
        tables = (self.committed, self.added)
        sizes = np.concatenate([t["row_count"] * ~self._is_retracted(t) for t in tables])
        first_ids = np.concatenate([t["first_vector_id"] for t in tables])
        total = int(sizes.sum())
        positions = np.sort(np.random.default_rng(0).choice(total, min(total, count), False))
        vector_ids = _find_vector_ids(first_ids, sizes, positions)
        return np.setdiff1d(vector_ids, np.array(self.withdrawn_ids, np.int64))

    def select_live_ids(self, vector_ids: VectorIds) -> VectorIds:
        """Return those ascending `vector_ids` that exist and are not removed."""
        vector_ids = vector_ids[(vector_ids >= 0) & (vector_ids < self._next_id)]
        owners = self._find_owners(vector_ids)
        row_indices = vector_ids - owners["first_vector_id"]
        exists = (row_indices >= 0) & (row_indices < owners["row_count"])
        is_retracted = self._is_retracted(owners)
        is_withdrawn = np.isin(vector_ids, self.withdrawn_ids)
        live_ids: VectorIds = vector_ids[exists & ~is_retracted & ~is_withdrawn]
        return live_ids
