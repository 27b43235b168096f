"""The index of the committed chain of versions.

Queries read compact tables in memory, and take full records from verified ledger chunks, so no
file can change an answer. A log of checksummed frames, one per version, only speeds up opening.
Loading stops at the first invalid frame; the caller then appends the later versions again. A
frame and its offset depend only on the chain, so several processes can write the same log.

No query that an upload or a version needs passes over all contributions.
"""

from __future__ import annotations

import bisect
import contextlib
import functools
import math
import os
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from refbank.banks.contributions import CONTRIBUTION_DTYPE, ContributionTable, compute_digest_key
from refbank.banks.record_index import RecordIndex
from refbank.banks.station_totals import StationTotals
from refbank.banks.tables import GrowingTable, RowIndex, RowIndices
from refbank.errors import ConflictError
from refbank.protocol.ledger import (
    ContributionRecord,
    LedgerChunk,
    LedgerEntry,
    Removal,
    Retraction,
    Withdrawal,
)
from refbank.protocol.manifests import Manifest
from refbank.protocol.messages import StationStatus
from refbank.protocol.records import LedgerRecord
from refbank.protocol.removals import list_chunk_removals
from refbank.storage.packs import DIGEST_DTYPE, Digests

# Part of the file name and of every checksum: a release ignores the logs of other formats.
HISTORY_FORMAT_VERSION = 1
_CHECKSUM_BYTES = 16
_BATCH_VERSION_COUNT = 64
_VERSION_DTYPE = np.dtype([("version", "<i8"), ("digests", DIGEST_DTYPE, 3)])


class VersionDigests(msgspec.Struct, frozen=True, array_like=True, gc=False):
    version: int
    manifest: str
    ledger: str
    row_changes: str


class _Frame(msgspec.Struct, array_like=True, gc=False):
    digests: VersionDigests
    new_stations: list[str]
    contributions: bytes  # a contribution table
    retracted_indices: list[int]
    withdrawals: tuple[tuple[str, int], ...] = ()  # each ID, with the index of its contribution
    removals: tuple[Removal, ...] = ()  # as in the ledger chunk
    resends: tuple[tuple[str, str], ...] = ()  # the contribution IDs of an original and its resend
    records: tuple[LedgerRecord, ...] = ()


def compute_id_key(contribution_id: str) -> bytes:
    return blake3(contribution_id.encode(errors="replace")).digest(16)


def _encode_id_keys(contribution_ids: Iterable[str]) -> NDArray[np.bytes_]:
    return np.array(list(map(compute_id_key, contribution_ids)), "S16")


def _shorten_id_keys(id_keys: NDArray[np.bytes_]) -> NDArray[np.integer]:
    return np.ascontiguousarray(id_keys).view(np.uint32)[::4] >> 1


def _decode_versions(rows: NDArray[np.void]) -> list[VersionDigests]:
    columns = zip(rows["version"].tolist(), rows["digests"].tolist(), strict=True)
    return [VersionDigests(version, *map(bytes.hex, digests)) for version, digests in columns]


def create_table(entries: Sequence[LedgerEntry], version: int) -> ContributionTable:
    """Return the contribution table of `entries`, with every `station_index` 0."""
    rows = [
        (
            entry.first_vector_id,
            (receipt := entry.contribution.receipt).row_count,
            version,
            0,
            receipt.sequence,
            receipt.acknowledged_at,
            entry.contribution.residual_radius,
            compute_id_key(receipt.contribution_id),
            compute_digest_key(receipt.digest),
            0,
            bytes.fromhex(entry.contribution.blob),
        )
        for entry in entries
    ]
    return np.array(rows, CONTRIBUTION_DTYPE)


class History:
    """Thread-safe. Methods that return a ContributionRecord can raise MissingBlobError."""

    def __init__(self, directory: Path, read_chunk: Callable[[str], LedgerChunk]) -> None:
        self.path = directory / f"history-{HISTORY_FORMAT_VERSION}.log"
        self._read_chunk = functools.lru_cache(maxsize=4)(read_chunk)
        self._lock = threading.RLock()
        self.discard_count = 0
        log_bytes = 0
        with contextlib.suppress(OSError):
            log_bytes = self.path.stat().st_size
        self._clear_tables(2 * log_bytes // CONTRIBUTION_DTYPE.itemsize)
        self._load_log()

    def _clear_tables(self, expected_count: int) -> None:
        self._versions = GrowingTable(_VERSION_DTYPE)
        self._contributions = GrowingTable(CONTRIBUTION_DTYPE, expected_count)
        self._head: tuple[int, str] | None = None
        self._station_indices: dict[str, int] = {}
        self._by_id = RowIndex(lambda rows: _shorten_id_keys(rows["id_key"]))
        self._by_station = RowIndex(lambda rows: rows["station_index"])
        self._station_totals = StationTotals()
        self._log_size = 0
        self.vector_count = 0
        self._withdrawal_versions: dict[str, int] = {}  # by withdrawal ID
        self._withdrawing_versions: dict[int, list[int]] = {}  # by first vector ID
        self._removal_versions: list[int] = []  # ascending
        self._listing_versions: dict[str, int] = {}  # of `LedgerChunk.removals`, by removal ID
        self._listed_removals: dict[str, list[Removal]] = {}  # the same, by target
        self._resend_ids: dict[str, list[str]] = {}  # by the original's contribution ID
        self.records = RecordIndex()
        self.retracted_version = 0  # the newest version that records a removal

    # The log

    def _compute_checksum(self, payload: bytes) -> bytes:
        previous = self._head[1] if self._head else ""
        hasher = blake3(f"{HISTORY_FORMAT_VERSION}/{previous}/".encode())
        return hasher.update(payload).digest(_CHECKSUM_BYTES)

    def _load_log(self) -> None:
        decoder = msgspec.msgpack.Decoder(_Frame)
        with contextlib.suppress(OSError), self.path.open("rb") as file:
            file_size = os.fstat(file.fileno()).st_size
            while 0 < (size := int.from_bytes(file.read(4), "little")) < file_size:
                payload = file.read(size)
                if file.read(_CHECKSUM_BYTES) != self._compute_checksum(payload):
                    break
                self._apply_frame(decoder.decode(payload))
                self._log_size = file.tell()

    def _write_frame(self, frame: _Frame) -> None:
        payload = msgspec.msgpack.encode(frame)
        data = len(payload).to_bytes(4, "little") + payload + self._compute_checksum(payload)
        # The log is recomputable: it needs no fsync, and a full disk only shortens it.
        with contextlib.suppress(OSError):
            descriptor = os.open(self.path, os.O_WRONLY | os.O_CREAT, 0o600)
            try:
                os.pwrite(descriptor, data, self._log_size)
            finally:
                os.close(descriptor)
        self._log_size += len(data)

    def _apply_frame(self, frame: _Frame) -> None:
        self._contributions.append_rows(frame.contributions)
        added = np.frombuffer(frame.contributions, CONTRIBUTION_DTYPE)
        self.vector_count += int(added["row_count"].sum())
        table, item = self._contributions.rows, frame.digests
        if indices := frame.retracted_indices:
            table["retracted_version"][indices] = self.retracted_version = item.version
        for withdrawal_id, index in frame.withdrawals:
            self._withdrawal_versions[withdrawal_id] = self.retracted_version = item.version
            first_vector_id = int(table["first_vector_id"][index])
            versions = self._withdrawing_versions.get(first_vector_id, [])
            self._withdrawing_versions[first_vector_id] = sorted({*versions, item.version})
        for removal in frame.removals:
            self._listing_versions[removal.removal_id] = self.retracted_version = item.version
            self._listed_removals.setdefault(removal.target, []).append(removal)
        for original_id, resend_id in frame.resends:
            self._resend_ids.setdefault(original_id, []).append(resend_id)
        self.records.append_version(item.version, frame.records)
        for station_id in frame.new_stations:
            self._station_indices[station_id] = len(self._station_indices)
        digests = bytes.fromhex(item.manifest + item.ledger + item.row_changes)
        self._versions.append_rows(item.version.to_bytes(8, "little") + digests)
        self._head = (item.version, item.manifest)
        if self.retracted_version == item.version:
            self._removal_versions.append(item.version)

    def discard_versions(self) -> None:
        """Empty the index, after a disaster recovery has dropped the end of the chain."""
        with self._lock:
            self.path.unlink(missing_ok=True)
            self._clear_tables(0)
            self.discard_count += 1

    def create_extension(
        self, entries: Sequence[LedgerEntry], version: int
    ) -> tuple[ContributionTable, list[str]]:
        """Return the table of `entries`, and the stations that get the next unused indices."""
        with self._lock:
            indices, known_count = dict(self._station_indices), len(self._station_indices)
        table = create_table(entries, version)
        table["station_index"] = [
            indices.setdefault(entry.contribution.receipt.station_id, len(indices))
            for entry in entries
        ]
        return table, list(indices)[known_count:]

    def append_version(self, manifest: Manifest) -> None:
        """Add the next committed manifest; do nothing if it is already present."""
        with self._lock:
            if self.get_manifest_digest(manifest.version) == manifest.digest:
                return
            head_version, head_digest = self.get_head() or (0, None)
            if manifest.previous_digest != head_digest or manifest.version <= head_version:
                raise ConflictError(
                    f"version={manifest.version} with previous_digest={manifest.previous_digest} "
                    f"does not follow the head, version={head_version} with digest={head_digest}"
                )
            chunk = self._read_chunk(manifest.ledger)
            table, new_stations = self.create_extension(chunk.entries, manifest.version)
            retracted_ids = [item.contribution_id for item in chunk.retractions]
            retracted_indices = self.find_draft_indices(retracted_ids, len(self.get_table()), table)
            digests = VersionDigests(
                manifest.version, manifest.digest, manifest.ledger, manifest.row_changes
            )
            withdrawn_ids = [item.contribution_id for item in chunk.withdrawals]
            indices = self.find_draft_indices(withdrawn_ids, len(self.get_table()), table)
            withdrawals = tuple(
                zip((w.withdrawal_id for w in chunk.withdrawals), indices, strict=True)
            )
            resends = tuple(
                (original_id, entry.contribution.receipt.contribution_id)
                for entry in chunk.entries
                for original_id in entry.contribution.original_ids
            )
            frame = _Frame(
                digests,
                new_stations,
                table.tobytes(),
                retracted_indices,
                withdrawals,
                chunk.removals,
                resends,
                chunk.records,
            )
            self._write_frame(frame)
            self._apply_frame(frame)

    # Versions

    def _select_versions(self, after_version: int, max_version: int | None) -> NDArray[np.void]:
        rows = self._versions.rows
        end = None if max_version is None else bisect.bisect_right(rows["version"], max_version)
        return rows[bisect.bisect_right(rows["version"], after_version) : end]

    def list_versions(
        self, after_version: int = 0, max_version: int | None = None
    ) -> list[VersionDigests]:
        return _decode_versions(self._select_versions(after_version, max_version))

    def list_version_gaps(self, max_version: int) -> list[tuple[int, int]]:
        """Return each pair of successive versions whose numbers are not. The chain starts at 0."""
        versions = np.append(0, self._select_versions(0, max_version)["version"].astype(np.int64))
        indices = np.flatnonzero(np.diff(versions) > 1)
        return [(int(versions[index]), int(versions[index + 1])) for index in indices]

    def get_head(self) -> tuple[int, str] | None:
        return self._head

    def get_manifest_digest(self, version: int) -> str | None:
        return next((item.manifest for item in self.list_versions(version - 1, version)), None)

    def list_manifest_digests(self, limit: int, max_version: int | None = None) -> list[str]:
        """Return the newest `limit` digests up to `max_version`, newest first."""
        rows = self._select_versions(0, max_version)[::-1][:limit]
        return [item.manifest for item in _decode_versions(rows)]

    def iterate_permanent_blobs(self, after_version: int = 0) -> Iterator[tuple[int, Digests]]:
        """Yield the manifests, ledger chunks, row changes and contributions of later versions.

        Each batch comes with its last version. A digest can occur more than once.
        """
        with self._lock:
            versions, table = self._select_versions(after_version, None), self.get_table()
        start = bisect.bisect_right(table["version"], after_version)
        for index in range(0, len(versions), _BATCH_VERSION_COUNT):
            batch = versions[index : index + _BATCH_VERSION_COUNT]
            stop = bisect.bisect_right(table["version"], version := int(batch["version"][-1]))
            yield version, np.concatenate([table["blob"][start:stop], batch["digests"].reshape(-1)])
            start = stop

    def read_records(self, version: int) -> tuple[LedgerRecord, ...]:
        return self._read_version_chunk(version).records

    # Removals

    def list_removal_versions(self, after_version: int, max_version: int) -> list[int]:
        """Return the versions that record a removal, in ascending order."""
        with self._lock:
            versions = self._removal_versions
            return versions[
                bisect.bisect(versions, after_version) : bisect.bisect(versions, max_version)
            ]

    def read_removals(self, version: int) -> list[Removal]:
        """Return what `version` records. A part of a split retraction counts as all of it."""
        return list_chunk_removals(self._read_version_chunk(version))

    def find_listed_removals(self, targets: Iterable[str] | None = None) -> list[Removal]:
        """Return the `LedgerChunk.removals` of all versions that have one of `targets`, or any."""
        with self._lock:
            listed = self._listed_removals
            return [r for t in (listed if targets is None else targets) for r in listed.get(t, ())]

    def list_resend_ids(self, original_id: str) -> list[str]:
        with self._lock:
            return list(self._resend_ids.get(original_id, ()))

    def exclude_recorded(
        self, removals: Sequence[Removal], max_version: float = math.inf
    ) -> list[Removal]:
        """Return the `removals` that no version up to `max_version` lists or applies in full."""
        with self._lock:
            indices = self.find_indices([removal.target for removal in removals]).tolist()
            retracted_versions = self.get_table()["retracted_version"]

        def is_recorded(removal: Removal, index: int) -> bool:
            key = removal.removal_id
            versions = [self._listing_versions.get(key, 0), self._withdrawal_versions.get(key, 0)]
            if removal.kind == "retraction" and index >= 0:
                versions.append(retracted_versions[index])
            return any(0 < version <= max_version for version in versions)

        return [r for r, index in zip(removals, indices, strict=True) if not is_recorded(r, index)]

    # Contributions

    def get_table(self) -> ContributionTable:
        """Return the head's contribution table. Later versions can set `retracted_version`."""
        with self._lock:
            return self._contributions.rows

    def find_indices(self, contribution_ids: Sequence[str]) -> RowIndices:
        """Return the index of each contribution in the table; -1 if it is absent."""
        id_keys = _encode_id_keys(contribution_ids)
        with self._lock:
            table = self.get_table()
            found = self._by_id.find_rows(table, _shorten_id_keys(id_keys))
        indices = dict(zip(table["id_key"][found].tolist(), found.tolist(), strict=True))
        return np.array([indices.get(key, -1) for key in id_keys.tolist()], np.int64)

    def find_draft_indices(
        self, contribution_ids: Sequence[str], committed_count: int, added: ContributionTable
    ) -> list[int]:
        """Return each one's index in the first `committed_count` rows, followed by `added`."""
        if not contribution_ids:
            return []
        added_indices = {key: i for i, key in enumerate(added["id_key"].tolist(), committed_count)}
        indices: list[int] = self.find_indices(contribution_ids).tolist()
        for position, key in enumerate(_encode_id_keys(contribution_ids).tolist()):
            if not 0 <= indices[position] < committed_count:
                if key not in added_indices:
                    raise ConflictError(
                        f"contribution_id={contribution_ids[position]!r} is not in the ledger"
                    )
                indices[position] = added_indices[key]
        return indices

    def find_station_indices(self, station_id: str) -> tuple[ContributionTable, RowIndices]:
        """Return the table, and the ascending indices of the station's contributions in it."""
        with self._lock:
            table, keys = self.get_table(), np.array([self._station_indices.get(station_id, -1)])
            return table, self._by_station.find_rows(table, keys)

    def _read_version_chunk(self, version: int) -> LedgerChunk:
        return self._read_chunk(self.list_versions(version - 1, version)[0].ledger)

    def _index_retractions(self, version: int) -> dict[str, Retraction]:
        with self._lock:  # until the version that has marked a row is listed
            retractions = self._read_version_chunk(version).retractions
        return {item.contribution_id: item for item in retractions}

    def _read_records(
        self, rows: ContributionTable, max_version: int | None = None
    ) -> list[ContributionRecord]:
        records, index_retractions = [], functools.cache(self._index_retractions)
        read_chunk = functools.lru_cache(1)(self._read_version_chunk)
        fields = rows[["first_vector_id", "version", "retracted_version"]].tolist()
        for first_vector_id, version, retracted_version in fields:
            entries = read_chunk(version).entries
            entry = entries[
                bisect.bisect_left(entries, first_vector_id, key=lambda e: e.first_vector_id)
            ]
            receipt, retraction = entry.contribution.receipt, None
            if retracted_version and (max_version is None or retracted_version <= max_version):
                retraction = index_retractions(retracted_version)[receipt.contribution_id]
            record = ContributionRecord(
                receipt=receipt,
                residual_radius=entry.contribution.residual_radius,
                version=version,
                first_vector_id=first_vector_id,
                novelty=entry.novelty,
                retraction=retraction,
                retracted_version=retracted_version if retraction else None,
            )
            if first_vector_id in self._withdrawing_versions:
                record = self._add_withdrawals(record, first_vector_id, max_version)
            records.append(record)
        return records

    def _add_withdrawals(
        self, record: ContributionRecord, first_vector_id: int, max_version: int | None
    ) -> ContributionRecord:
        with self._lock:
            versions = self._withdrawing_versions.get(first_vector_id, [])
        versions = [v for v in versions if max_version is None or v <= max_version]
        applied = [
            (version, item)
            for version in versions
            for item in self._read_version_chunk(version).withdrawals
            if item.contribution_id == record.receipt.contribution_id
        ]
        requested = [pair for pair in applied if not pair[1].is_partial]
        listed = requested if record.retracted_version else applied
        row_indices = sorted({index for _, item in listed for index in item.row_indices})
        return msgspec.structs.replace(
            record,
            withdrawals=tuple(item for _, item in requested),
            withdrawn_vector_ids=tuple(first_vector_id + index for index in row_indices),
            withdrawn_version=max((version for version, _ in requested), default=None),
        )

    def get_withdrawal_version(self, withdrawal: Withdrawal) -> int:
        """Return the version that applies it, or 0."""
        return self._withdrawal_versions.get(withdrawal.withdrawal_id, 0)

    def list_withdrawn_ids(self, max_version: int, *, requested_only: bool = False) -> list[int]:
        """Return the vector IDs that the versions up to `max_version` withdraw, the newest last.

        Without `requested_only`, they include those that an unfinished retraction has removed.
        """
        with self._lock:
            table, versions = self.get_table(), self._withdrawing_versions
            first_ids = sorted(versions, key=lambda first_id: (versions[first_id][-1], first_id))
        records = self._read_records(
            table[table["first_vector_id"].searchsorted(first_ids)], max_version
        )
        if requested_only:
            pairs = zip(first_ids, records, strict=True)
            return [first + i for first, record in pairs for i in record.list_withdrawn_rows()]
        return [vector_id for record in records for vector_id in record.withdrawn_vector_ids]

    def get_blob(self, first_vector_id: int) -> str:
        table = self.get_table()
        row = table[bisect.bisect_left(table["first_vector_id"], first_vector_id)]
        return bytes(row["blob"]).hex()

    def find_duplicate(
        self, station_id: str, sequence: int, digest: str
    ) -> list[ContributionRecord]:
        """Return the station's contributions that have this `sequence` or this `digest`."""
        table, indices = self.find_station_indices(station_id)
        is_match = table["digest_key"][indices] == np.uint64(compute_digest_key(digest))
        is_match |= table["sequence"][indices] == sequence
        records = self._read_records(table[indices[is_match]])
        return [r for r in records if r.receipt.sequence == sequence or r.receipt.digest == digest]

    def find_rows(self, contribution_ids: Sequence[str]) -> ContributionTable:
        """Return the rows of those contributions that the table has, in ledger order."""
        with self._lock:
            indices = np.unique(self.find_indices(contribution_ids))
            rows: ContributionTable = self.get_table()[indices[indices >= 0]]
        return rows

    def find_contributions(self, contribution_ids: Sequence[str]) -> dict[str, ContributionRecord]:
        """Return the records of those contributions that a version lists, by ID."""
        records = self._read_records(self.find_rows(contribution_ids))
        return {record.receipt.contribution_id: record for record in records}

    def get_contribution(self, contribution_id: str) -> ContributionRecord | None:
        return self.find_contributions([contribution_id]).get(contribution_id)

    def trace_vector(self, vector_id: int) -> ContributionRecord | None:
        table = self.get_table()
        first_ids, row_counts = table["first_vector_id"], table["row_count"]
        index = bisect.bisect_right(first_ids, vector_id) - 1
        if index < 0 or vector_id >= int(first_ids[index] + row_counts[index]):
            return None
        return self._read_records(table[index : index + 1])[0]

    def list_contributions(
        self,
        version: int,
        station_id: str | None,
        after_vector_id: int,
        limit: int,
        since: float | None = None,
    ) -> list[ContributionRecord]:
        """Return records as of `version`, in ledger order, with a higher `first_vector_id`.

        `since` is the earliest `acknowledged_at`.
        """
        table = self.get_table()
        start = bisect.bisect_right(table["first_vector_id"], after_vector_id)
        end = bisect.bisect_right(table["version"], version)
        if station_id is None:
            indices = np.arange(start, min(end, start + limit) if since is None else end)
        else:
            table, indices = self.find_station_indices(station_id)
            indices = indices[indices.searchsorted(start) : indices.searchsorted(end)]
        if since is not None:
            indices = indices[table["acknowledged_at"][indices] >= since]
        return self._read_records(table[indices[:limit]], version)

    def list_station_changes(
        self, station_id: str, after_version: int, contribution_ids: Sequence[str]
    ) -> list[ContributionRecord]:
        """Return the station's records that a later version adds or changes, or that are named."""
        table, indices = self.find_station_indices(station_id)
        is_changed = indices >= bisect.bisect_right(table["version"], after_version)
        if self.retracted_version > after_version:
            is_changed |= table["retracted_version"][indices] > after_version
            with self._lock:
                first_ids = [
                    i for i, v in self._withdrawing_versions.items() if v[-1] > after_version
                ]
            is_changed |= np.isin(table["first_vector_id"][indices], first_ids)
        if contribution_ids:
            is_changed |= np.isin(indices, self.find_indices(contribution_ids))
        return self._read_records(table[indices[is_changed]])

    def list_recent_contributions(
        self, station_ids: Iterable[str], since: float
    ) -> list[ContributionRecord]:
        """Return the stations' records whose `acknowledged_at` is at least `since`."""
        with self._lock:
            parts = [self.find_station_indices(station_id)[1] for station_id in station_ids]
            table, indices = self.get_table(), np.concatenate(parts)
        return self._read_records(
            table[np.sort(indices[table["acknowledged_at"][indices] >= since])]
        )

    def list_station_ids(self) -> list[str]:
        """Return the stations in the order of their indices."""
        with self._lock:
            return list(self._station_indices)

    def list_stations(self) -> list[StationStatus]:
        with self._lock:
            return self._station_totals.list_stations(self.get_table(), self.list_station_ids())
