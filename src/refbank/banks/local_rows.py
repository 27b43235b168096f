"""Finds the manifests and rows that a store of replica blobs holds, without loading a shard."""

from __future__ import annotations

import contextlib
import os
from collections.abc import Collection, Iterator
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from refbank.banks.segments import ArrayExtent, decode_segment_header
from refbank.banks.shards import BASE_KIND, DELTA_KIND
from refbank.errors import InvalidInputError, UnavailableError
from refbank.protocol.manifests import Manifest, decode_manifest
from refbank.storage.blob_files import suppress_media_errors
from refbank.storage.blobs import BlobStore
from refbank.storage.file_reads import ReadRequest, read_ranges
from refbank.vectors import VectorIds, Vectors

HEADER_BYTES = 2**13  # holds any segment's header
ID_ARRAY_NAMES = {BASE_KIND: "row_ids", DELTA_KIND: "added"}
_MANIFEST_PREFIX = b'{"format_version":'
_MAX_MANIFEST_BYTES = 2**22
_READ_ROW_COUNT = 2**14


def _read_prefixes(blobs: BlobStore) -> Iterator[tuple[Path, bytes]]:
    """Skip unreadable files, so that nothing is assembled from their rows."""
    for path in (blobs.get_path(digest) for digest in blobs.list_digests() if digest in blobs):
        with contextlib.suppress(FileNotFoundError), suppress_media_errors():
            with path.open("rb") as file:
                prefix = file.read(HEADER_BYTES)
            yield path, prefix


def list_stored_manifests(blobs: BlobStore) -> list[Manifest]:
    """Return the intact manifests in `blobs`, newest first."""
    manifests = []
    for path, prefix in _read_prefixes(blobs):
        with contextlib.suppress(FileNotFoundError, InvalidInputError), suppress_media_errors():
            if prefix.startswith(_MANIFEST_PREFIX) and path.stat().st_size < _MAX_MANIFEST_BYTES:
                manifests.append(manifest := decode_manifest(path.read_bytes()))
                if manifest.blob_digest != path.name:
                    manifests.pop()
    return sorted(manifests, key=lambda manifest: -manifest.version)


def find_row_arrays(
    kind: str, extents: dict[str, ArrayExtent]
) -> tuple[ArrayExtent, ArrayExtent] | None:
    """Return a shard segment's IDs and their vectors; None for any other segment."""
    ids, vectors = extents.get(ID_ARRAY_NAMES.get(kind, "")), extents.get("vectors")
    if ids is None or vectors is None or (ids.dtype, vectors.dtype) != ("<i8", "<f4"):
        return None
    is_valid = len(vectors.shape) == 2 and ids.shape == vectors.shape[:1] and min(vectors.shape)
    return (ids, vectors) if is_valid else None


class LocalRows:
    """The rows in a store's segments. They are not verified, so check what is made from them."""

    def __init__(self, blobs: BlobStore, kinds: Collection[str], dimension: int) -> None:
        self._blobs, self._dimension = blobs, dimension
        self._segments: list[tuple[Path, ArrayExtent]] = []
        id_arrays = [np.empty(0, np.int64)]
        for path, prefix in _read_prefixes(blobs):
            with contextlib.suppress(FileNotFoundError, InvalidInputError), suppress_media_errors():
                kind, extents, size = decode_segment_header(prefix)
                arrays = find_row_arrays(kind, extents) if kind in kinds else None
                if arrays and arrays[1].shape[1] == dimension and path.stat().st_size == size:
                    ids, vectors = arrays
                    id_arrays.append(np.fromfile(path, "<i8", ids.shape[0], offset=ids.start))
                    self._segments.append((path, vectors))
        # A row's number counts through all segments.
        self._first_numbers = np.cumsum([len(ids) for ids in id_arrays])
        self._ids, self._numbers = np.unique(np.concatenate(id_arrays), return_index=True)

    def contains_rows(self, ids: VectorIds) -> NDArray[np.bool_]:
        if len(self._ids) == 0:
            return np.zeros(len(ids), np.bool_)
        return np.equal(self._ids[np.searchsorted(self._ids[:-1], ids)], ids)

    def read_vectors(self, ids: VectorIds) -> Vectors:
        """Every ID must be present. Raises UnavailableError if its segment has been deleted."""
        numbers = self._numbers[np.searchsorted(self._ids, ids)]
        order = np.argsort(numbers)
        result = np.empty((len(ids), self._dimension), np.float32)
        files = np.searchsorted(self._first_numbers, numbers[order], "right") - 1
        starts = np.array([vectors.start for _, vectors in self._segments], np.int64)
        row_bytes, paths = 4 * self._dimension, [os.fspath(path) for path, _ in self._segments]
        for start in range(0, len(ids), _READ_ROW_COUNT):
            targets, target_files = (a[start : start + _READ_ROW_COUNT] for a in (order, files))
            positions = numbers[targets] - self._first_numbers[target_files]
            request = ReadRequest.create(
                paths, target_files, starts[target_files] + row_bytes * positions, row_bytes
            )
            if (failed_file := read_ranges(request)) >= 0:
                self._blobs.verify(self._segments[failed_file][0].name)  # A retry then skips it.
                raise UnavailableError(f"cannot read the rows in {paths[failed_file]}")
            result[targets] = request.buffer.view(np.float32).reshape(len(targets), -1)
        return result
