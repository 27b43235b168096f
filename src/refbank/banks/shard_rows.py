"""Reads a shard's float32 rows from its segments on disk, which are its row files.

A row's checksum is computed while its whole segment is verified against the digest that the signed
manifest names. Each later read copies the row to private memory, and compares that checksum.
"""

from __future__ import annotations

import errno
import os
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from refbank.banks.contributions import CHECKSUM_MULTIPLIERS
from refbank.errors import InvalidInputError, UnavailableError
from refbank.search import Cancellation
from refbank.storage.blobs import BlobStore
from refbank.storage.file_reads import (
    ReadRequest,
    read_ranges,
)
from refbank.vectors import VectorIds, Vectors

FILE_SHIFT = 47  # A location is a file's index above these bits, and a byte offset in them.


class DamagedRowsError(UnavailableError):
    """A row file is absent, truncated or corrupt. Its subscriber fetches it again."""


def compute_checksums(rows: Vectors) -> NDArray[np.uint64]:
    multipliers = CHECKSUM_MULTIPLIERS[: rows.shape[1]]
    checksums: NDArray[np.uint64] = np.einsum("ij,j->i", rows.view(np.uint32), multipliers)
    return checksums


@dataclass(frozen=True)
class RowTable:
    """Where each row is stored, in ascending order of `ids`. An ID may occur several times."""

    ids: VectorIds
    locations: NDArray[np.int64]
    checksums: NDArray[np.uint64]

    @classmethod
    def merge(cls, tables: Sequence[RowTable]) -> RowTable:
        """Sort the rows of `tables`, which may be in any order."""
        ids = np.concatenate([np.empty(0, np.int64), *(table.ids for table in tables)])
        locations = np.concatenate([ids[:0], *(table.locations for table in tables)])
        checksums = np.concatenate([np.empty(0, np.uint64), *(t.checksums for t in tables)])
        order = np.argsort(ids)
        return cls(ids[order], locations[order], checksums[order])


def _check_free_descriptor(path: str) -> None:
    """The kernel that reads rows returns no errno."""
    try:
        os.close(os.open(path, os.O_RDONLY))
    except OSError as error:
        if error.errno in (errno.EMFILE, errno.ENFILE):
            raise UnavailableError(f"cannot open {path}: {error.strerror}") from error


class RowReader:
    """The reads of one blob store. Thread-safe. No file stays open between two reads."""

    def __init__(self, blobs: BlobStore) -> None:
        self.blobs, self._directory = blobs, os.fspath(blobs.directory)

    def register_source(self, source: ShardRows) -> None:
        """Each source calls it, for a subclass that keeps their files from deletion."""

    def yield_thread(self) -> None:
        """A loader calls it between blocks, for a subclass whose process also scores."""

    def _run_request(self, request: ReadRequest, cancellation: Cancellation) -> int:
        return read_ranges(request)

    def read_locations(
        self,
        digests: Sequence[str],
        locations: NDArray[np.int64],
        dimension: int,
        cancellation: Cancellation,
    ) -> Vectors:
        """Return the unverified rows at the ascending `locations`."""
        paths = [f"{self._directory}{os.sep}{digest}" for digest in digests]
        files, offsets = np.divmod(locations, 1 << FILE_SHIFT)
        request = ReadRequest.create(paths, files, offsets, 4 * dimension)
        if (failed_file := self._run_request(request, cancellation)) >= 0:
            _check_free_descriptor(paths[failed_file])
            raise self.report_damage(digests[failed_file])
        return request.buffer.view(np.float32).reshape(-1, dimension)

    def report_damage(self, digest: str) -> UnavailableError:
        return DamagedRowsError(
            f"the rows in {self.blobs.get_path(digest)} are unreadable or corrupt, until that file "
            "has been fetched again"
        )


@dataclass(frozen=True, eq=False)
class ShardRows:
    """Implements `RowSource`. Versions share `base`, so an update copies only `deltas`."""

    files: RowReader
    digests: Sequence[str]  # of the base and the deltas
    dimension: int
    base: RowTable
    deltas: RowTable

    def __post_init__(self) -> None:
        self.files.register_source(self)

    def get_arrays(self) -> dict[str, NDArray[Any]]:
        tables = {"base": self.base, "deltas": self.deltas}
        return {f"{k}_{n}": array for k, t in tables.items() for n, array in vars(t).items()}

    @classmethod
    def from_arrays(
        cls,
        files: RowReader,
        digests: Sequence[str],
        dimension: int,
        arrays: Mapping[str, NDArray[Any]],
    ) -> ShardRows:
        base, deltas = (
            RowTable(*(arrays[f"{kind}_{name}"] for name in ("ids", "locations", "checksums")))
            for kind in ("base", "deltas")
        )
        return cls(files, digests, dimension, base, deltas)

    def locate_rows(self, row_ids: VectorIds) -> tuple[NDArray[np.int64], NDArray[np.uint64]]:
        """Return each row's location, or -1, and its checksum. Removed rows are found too."""
        locations, checksums = np.full(len(row_ids), -1, np.int64), np.empty(len(row_ids), "u8")
        for table in self.deltas, self.base:
            if len(table.ids):
                positions = np.searchsorted(table.ids[:-1], row_ids)
                is_found = table.ids[positions] == row_ids
                locations[is_found] = table.locations[positions[is_found]]
                checksums[is_found] = table.checksums[positions[is_found]]
        return locations, checksums

    def read_rows(self, row_ids: VectorIds, cancellation: Cancellation) -> Vectors:
        locations, checksums = self.locate_rows(row_ids)
        order = np.argsort(locations)
        if locations[order[0]] < 0:
            raise InvalidInputError(f"no segment of the shard has row_id={row_ids[order[0]]}")
        stored = self.files.read_locations(
            self.digests, locations[order], self.dimension, cancellation
        )
        if len(corrupt := np.flatnonzero(compute_checksums(stored) != checksums[order])):
            raise self.files.report_damage(self.digests[locations[order[corrupt[0]]] >> FILE_SHIFT])
        rows = np.empty_like(stored)
        rows[order] = stored
        return rows
