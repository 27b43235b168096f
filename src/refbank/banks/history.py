"""The index of the committed chain of versions.

Queries read compact tables in memory, and take full records from verified ledger chunks, so no
file can change an answer. A log of checksummed frames, one per version, only speeds up opening.
Loading stops at the first invalid frame; the caller then appends the later versions again. A
frame and its offset depend only on the chain, so several processes can write the same log.
"""

from __future__ import annotations

import bisect
import contextlib
import functools
import os
import threading
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from refbank.banks.contributions import CONTRIBUTION_DTYPE, ContributionTable, compute_digest_key
from refbank.errors import ConflictError
from refbank.protocol.ledger import ContributionRecord, LedgerChunk, LedgerEntry, Retraction
from refbank.protocol.manifests import Manifest
from refbank.protocol.messages import StationStatus

# Part of the file name and of every checksum: a release ignores the logs of other formats.
HISTORY_FORMAT_VERSION = 1
_CHECKSUM_BYTES = 16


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


def compute_id_key(contribution_id: str) -> bytes:
    return blake3(contribution_id.encode(errors="replace")).digest(16)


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
        self._versions: list[VersionDigests] = []
        self._station_indices: dict[str, int] = {}
        self._buffer = np.empty(0, CONTRIBUTION_DTYPE)
        self._table = self._buffer  # the used prefix of the buffer
        self._log_size = 0
        self._load_log()

    # The log

    def _compute_checksum(self, payload: bytes) -> bytes:
        previous = self._versions[-1].manifest if self._versions else ""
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
        start = len(self._table)
        end = start + len(frame.contributions) // CONTRIBUTION_DTYPE.itemsize
        if end > len(self._buffer):
            self._buffer = np.empty(2 * end, CONTRIBUTION_DTYPE)
            self._buffer[:start].view(np.uint8)[:] = self._table.view(np.uint8)
        self._buffer[start:end].view(np.uint8)[:] = np.frombuffer(frame.contributions, np.uint8)
        self._table = self._buffer[:end]
        for index in frame.retracted_indices:
            self._table["retracted_version"][index] = frame.digests.version
        for station_id in frame.new_stations:
            self._station_indices[station_id] = len(self._station_indices)
        self._versions.append(frame.digests)

    def discard_versions(self) -> None:
        """Empty the index, after a disaster recovery has dropped the end of the chain."""
        with self._lock:
            self.path.unlink(missing_ok=True)
            self._versions, self._station_indices, self._log_size = [], {}, 0
            self._table = self._buffer = np.empty(0, CONTRIBUTION_DTYPE)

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
            retracted_indices = []
            if chunk.retractions:
                keys = np.concatenate([self._table["id_key"], table["id_key"]])
                retracted_indices = find_retracted_indices(keys, chunk.retractions)
            digests = VersionDigests(
                manifest.version, manifest.digest, manifest.ledger, manifest.row_changes
            )
            frame = _Frame(digests, new_stations, table.tobytes(), retracted_indices)
            self._write_frame(frame)
            self._apply_frame(frame)

    # Versions

    def _count_versions(self, max_version: int) -> int:
        return bisect.bisect_right(self._versions, max_version, key=lambda item: item.version)

    def list_versions(
        self, after_version: int = 0, max_version: int | None = None
    ) -> list[VersionDigests]:
        end = None if max_version is None else self._count_versions(max_version)
        return self._versions[self._count_versions(after_version) : end]

    def get_head(self) -> tuple[int, str] | None:
        return next(((item.version, item.manifest) for item in self._versions[-1:]), None)

    def get_manifest_digest(self, version: int) -> str | None:
        return next((item.manifest for item in self.list_versions(version - 1, version)), None)

    def list_manifest_digests(self, limit: int, max_version: int | None = None) -> list[str]:
        """Return the newest `limit` digests up to `max_version`, newest first."""
        return [item.manifest for item in self.list_versions(0, max_version)[::-1][:limit]]

    def list_permanent_blobs(self, after_version: int = 0) -> list[str]:
        """Return the manifests, ledger chunks, row changes and contributions of later versions."""
        with self._lock:
            versions, table = self.list_versions(after_version), self._table
        digests = [d for item in versions for d in (item.manifest, item.ledger, item.row_changes)]
        digests += map(bytes.hex, table["blob"][table["version"] > after_version].tolist())
        return list(dict.fromkeys(digests))

    # Contributions

    def get_table(self) -> ContributionTable:
        """Return the head's contribution table. Later versions can set `retracted_version`."""
        with self._lock:
            return self._table

    def _read_version_chunk(self, version: int) -> LedgerChunk:
        return self._read_chunk(self._versions[self._count_versions(version) - 1].ledger)

    def _read_records(
        self, rows: ContributionTable, max_version: int | None = None
    ) -> list[ContributionRecord]:
        records = []
        fields = rows[["first_vector_id", "version", "retracted_version"]].tolist()
        for first_vector_id, version, retracted_version in fields:
            entries = self._read_version_chunk(version).entries
            entry = entries[
                bisect.bisect_left(entries, first_vector_id, key=lambda e: e.first_vector_id)
            ]
            receipt, retraction = entry.contribution.receipt, None
            if retracted_version and (max_version is None or retracted_version <= max_version):
                with self._lock:
                    retractions = self._read_version_chunk(retracted_version).retractions
                retraction = next(
                    item for item in retractions if item.contribution_id == receipt.contribution_id
                )
            records.append(
                ContributionRecord(
                    receipt=receipt,
                    residual_radius=entry.contribution.residual_radius,
                    version=version,
                    first_vector_id=first_vector_id,
                    novelty=entry.novelty,
                    retraction=retraction,
                    retracted_version=retracted_version if retraction else None,
                )
            )
        return records

    def _select_station(self, station_id: str) -> ContributionTable:
        table = self.get_table()
        is_selected = table["station_index"] == self._station_indices.get(station_id, -1)
        rows: ContributionTable = table[is_selected]
        return rows

    def find_duplicate(
        self, station_id: str, sequence: int, digest: str
    ) -> list[ContributionRecord]:
        """Return the station's contributions that have this `sequence` or this `digest`."""
        rows = self._select_station(station_id)
        key = np.uint64(compute_digest_key(digest))
        records = self._read_records(
            rows[(rows["sequence"] == sequence) | (rows["digest_key"] == key)]
        )
        return [r for r in records if r.receipt.sequence == sequence or r.receipt.digest == digest]

    def get_contribution(self, contribution_id: str) -> ContributionRecord | None:
        table = self.get_table()
        records = self._read_records(table[table["id_key"] == compute_id_key(contribution_id)])
        return next((r for r in records if r.receipt.contribution_id == contribution_id), None)

    def trace_vector(self, vector_id: int) -> ContributionRecord | None:
        table = self.get_table()
        first_ids, row_counts = table["first_vector_id"], table["row_count"]
        index = bisect.bisect_right(first_ids, vector_id) - 1
        if index < 0 or vector_id >= int(first_ids[index] + row_counts[index]):
            return None
        return self._read_records(table[index : index + 1])[0]

    def list_contributions(
        self, version: int, station_id: str | None, after_vector_id: int, limit: int
    ) -> list[ContributionRecord]:
        """Return records as of `version`, in ledger order, with a higher `first_vector_id`."""
        rows = self.get_table() if station_id is None else self._select_station(station_id)
        start = bisect.bisect_right(rows["first_vector_id"], after_vector_id)
        end = bisect.bisect_right(rows["version"], version)
        return self._read_records(rows[start:end][:limit], version)

    def list_station_changes(
        self, station_id: str, after_version: int, contribution_ids: Sequence[str]
    ) -> list[ContributionRecord]:
        """Return the station's records that a later version adds or retracts, or that are named."""
        rows = self._select_station(station_id)
        id_keys = np.array([compute_id_key(item) for item in contribution_ids], "S16")
        is_changed = np.maximum(rows["version"], rows["retracted_version"]) > after_version
        return self._read_records(rows[is_changed | np.isin(rows["id_key"], id_keys)])

    def list_recent_contributions(
        self, station_ids: Iterable[str], since: float
    ) -> list[ContributionRecord]:
        """Return the stations' records whose `acknowledged_at` is at least `since`."""
        table = self.get_table()
        rows = table[table["acknowledged_at"] >= since]
        indices = [self._station_indices.get(station_id, -1) for station_id in station_ids]
        return self._read_records(rows[np.isin(rows["station_index"], indices)])

    def list_station_ids(self) -> list[str]:
        """Return the stations in the order of their indices."""
        with self._lock:
            return list(self._station_indices)

    def list_stations(self) -> list[StationStatus]:
        with self._lock:
            table, station_ids = self._table, list(self._station_indices)
        indices = table["station_index"]
        sequences, times = np.zeros(len(station_ids), np.int64), np.zeros(len(station_ids))
        np.maximum.at(sequences, indices, table["sequence"])
        np.maximum.at(times, indices, table["acknowledged_at"])
        columns: Iterable[tuple[str, int, int, float]] = zip(
            station_ids,
            np.bincount(indices).tolist(),
            sequences.tolist(),
            times.tolist(),
            strict=True,
        )
        return [
            StationStatus(
                station_id=station_id,
                contribution_count=count,
                last_sequence=sequence,
                last_acknowledged_at=acknowledged_at,
            )
            for station_id, count, sequence, acknowledged_at in sorted(columns)
        ]


def find_retracted_indices(
    id_keys: NDArray[np.bytes_], retractions: Sequence[Retraction]
) -> list[int]:
    """Return the index in `id_keys` of the contribution that each retraction names."""
    indices = []
    for retraction in retractions:
        matches = np.flatnonzero(id_keys == compute_id_key(retraction.contribution_id))
        if len(matches) != 1:
            raise ConflictError(
                f"the retraction of contribution_id={retraction.contribution_id!r} matches "
                f"{len(matches)} ledger entries; expected 1"
            )
        indices.append(int(matches[0]))
    return indices
