"""Makes a segment from rows that are already here, so that only new rows cross a plant's link.

A compaction's bases and a combined delta hold no new row. In order of preference, a segment is
rebuilt from its row IDs by a plant's node; assembled from local rows, with codes that are computed
from those or else downloaded; or downloaded whole. The result always has the segment's digest.
See journal/distribution-compaction.md.
"""

from __future__ import annotations

import asyncio
import contextlib
import functools
import logging
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable
from contextlib import aclosing, closing
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from refbank.banks.local_rows import HEADER_BYTES, LocalRows, find_row_arrays, list_stored_manifests
from refbank.banks.segments import ArrayExtent, decode_segment_header
from refbank.banks.shards import BASE_KIND, DELTA_KIND, SAMPLE_IDS_NAME, build_base, encode_base
from refbank.banks.store import read_manifest
from refbank.errors import InvalidInputError, UnavailableError
from refbank.protocol.manifests import Manifest
from refbank.replication.downloads import Download, RemoteBlob, WrongBytesError
from refbank.replication.threads import run_at_low_priority
from refbank.search.cpu.format.derived_arrays import DERIVED_NAMES, MODEL_NAMES, derive_arrays
from refbank.storage.blobs import BlobStore
from refbank.system.memory import read_available_memory_bytes, release_free_memory
from refbank.system.priority import yield_to_live_parts
from refbank.vectors import VectorIds, Vectors

_MIN_SEGMENT_BYTES = 2**17  # a smaller one costs less than the extra round trips
_ANCESTOR_COUNT = 2  # those whose deltas the storage nodes still keep
_MAX_RUN_COUNT = 256  # of local rows; each costs a round trip for the bytes that follow it
_REBUILD_MEMORY_RATIO = 4  # free memory over the segment's size; a rebuild peaks at about half
_MISMATCH_SECONDS = 3600.0  # after a rebuild with another digest, none is tried for this long
_DERIVATION_MEMORY_RATIO = 2  # free memory over the size of a base's codes
_SAMPLE_BYTES = 2**12  # of each computed array are compared with the remote one
_CHUNK_BYTES = 2**20  # Each is copied under the GIL, and a live part's reads queue behind it.

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class _Segment:
    """What a remote segment's header says. It is untrusted until the digest has been checked."""

    kind: str
    size: int
    ids: ArrayExtent
    vectors: ArrayExtent
    extents: dict[str, ArrayExtent]  # of all arrays


class _LocalRange(NamedTuple):
    """Bytes of a segment that need no download. All offsets count from the segment's start."""

    start: int
    stop: int
    read_bytes: Callable[[int, int], bytes]


async def _read_range(remote: RemoteBlob, start: int, stop: int) -> bytes:
    content = await remote.read_bytes(start, stop) if start < stop else b""
    if len(content) != stop - start:
        raise WrongBytesError(f"{remote.url} sent {len(content)} bytes; expected {stop - start}")
    return content


async def _read_ids(remote: RemoteBlob, extent: ArrayExtent) -> VectorIds:
    if extent.dtype != "<i8":
        raise WrongBytesError(f"{remote.url} sent IDs of dtype={extent.dtype}")
    return np.frombuffer(await _read_range(remote, extent.start, extent.stop), "<i8")


def _select_local_runs(is_local: NDArray[np.bool_], row_bytes: int) -> NDArray[np.intp]:
    """Return the ascending (start, stop) of the runs of local rows that amortize a round trip."""
    runs = np.flatnonzero(np.diff(is_local, prepend=False, append=False)).reshape(-1, 2)
    lengths = runs[:, 1] - runs[:, 0]
    longest = np.sort(np.argsort(-lengths)[:_MAX_RUN_COUNT])
    return runs[longest[row_bytes * lengths[longest] >= _MIN_SEGMENT_BYTES]]


def _list_row_ranges(
    segment: _Segment, ids: VectorIds, is_local: NDArray[np.bool_], rows: LocalRows
) -> list[_LocalRange]:
    first_byte, row_bytes = segment.vectors.start, 4 * segment.vectors.shape[1]

    def read_bytes(start: int, stop: int) -> bytes:
        row, skipped_bytes = divmod(start - first_byte, row_bytes)
        vectors = rows.read_vectors(ids[row : -((first_byte - stop) // row_bytes)])
        return vectors.reshape(-1).view(np.uint8)[skipped_bytes:][: stop - start].tobytes()

    runs = first_byte + row_bytes * _select_local_runs(is_local, row_bytes)
    return [_LocalRange(start, stop, read_bytes) for start, stop in runs.tolist()]


def _wrap_array(extent: ArrayExtent, array: NDArray[np.uint8]) -> _LocalRange:
    first = extent.start
    return _LocalRange(first, extent.stop, lambda a, b: array[a - first : b - first].tobytes())


async def _derive_code_ranges(
    remote: RemoteBlob, segment: _Segment, ids: VectorIds, rows: LocalRows
) -> list[_LocalRange]:
    """Encode `rows` in the base's cells. Return nothing if its writer encodes them otherwise."""
    extents = segment.extents
    code_bytes = segment.size - (segment.vectors.stop - segment.vectors.start)
    if not extents.keys() >= {*MODEL_NAMES, *DERIVED_NAMES} or (
        _DERIVATION_MEMORY_RATIO * code_bytes > read_available_memory_bytes()
    ):
        return []
    model = {n: await _read_range(remote, extents[n].start, extents[n].stop) for n in MODEL_NAMES}
    sizes = {name: extents[name].stop - extents[name].start for name in DERIVED_NAMES}

    def read_vectors(block_ids: VectorIds) -> Vectors:
        yield_to_live_parts()
        return rows.read_vectors(block_ids)

    arguments = model, sizes, ids, segment.vectors.shape[1], read_vectors
    arrays = {name: np.frombuffer(content, np.uint8) for name, content in model.items()}
    try:
        derived = await run_at_low_priority(functools.partial(derive_arrays, *arguments))
        for name, array in derived.items():
            start, sample = extents[name].start, array[:_SAMPLE_BYTES].tobytes()
            if await _read_range(remote, start, start + len(sample)) != sample:
                raise InvalidInputError(f"its array {name!r} differs from the computed one")
        arrays |= derived
    except InvalidInputError as error:
        logger.warning("downloading the codes of %s: %s", remote.path, error)
    return [_wrap_array(extents[name], array) for name, array in arrays.items()]


async def _assemble_chunks(
    remote: RemoteBlob, size: int, ranges: Iterable[_LocalRange], offset: int
) -> AsyncGenerator[bytes]:
    """Yield the segment from `offset`, and request only the bytes outside `ranges`."""
    for start, stop, read_bytes in [*sorted(ranges, key=lambda r: r[:2]), (size, size, None)]:
        if offset < start:
            async with aclosing(remote.read_chunks(offset, start)) as chunks:
                async for chunk in chunks:
                    yield chunk
        for first in range(max(start, offset), stop, _CHUNK_BYTES):
            assert read_bytes is not None
            read = functools.partial(read_bytes, first, min(first + _CHUNK_BYTES, stop))
            yield await run_at_low_priority(read)
        offset = max(offset, stop)


class Reconstructor:
    def __init__(
        self,
        blobs: BlobStore,
        fetch_blobs: Callable[[Iterable[str]], Awaitable[None]],
        thread_count: int | None = None,
    ) -> None:
        """Only a plant's node has a `thread_count`, with which it rebuilds bases."""
        self._blobs, self._fetch_blobs, self._thread_count = blobs, fetch_blobs, thread_count
        self._rebuild_lock, self._rebuilds_after = asyncio.Lock(), 0.0

    async def fetch_blob(
        self, download: Download, remote: RemoteBlob, *, is_nearby: bool = False
    ) -> None:
        """Like `download.fetch_blob`. From a node that `is_nearby`, only a base is worth making."""
        prefix = await remote.read_bytes(0, HEADER_BYTES)
        if len(prefix) == remote.size and download.written_bytes == 0:
            return await download.fetch_blob(remote, functools.partial(_yield_rest, prefix))
        if (segment := _parse_segment(prefix, remote.size)) is None:
            return await download.fetch_blob(remote)
        if is_nearby and segment.kind != BASE_KIND:
            return await download.fetch_blob(remote)
        kinds = [DELTA_KIND]
        if segment.kind == BASE_KIND:
            kinds.append(BASE_KIND)
            if not await self._fetch_skipped_deltas():
                return await download.fetch_blob(remote)
        ids, dimension = await _read_ids(remote, segment.ids), segment.vectors.shape[1]
        rows = await run_at_low_priority(lambda: LocalRows(self._blobs, kinds, dimension))
        is_local = await run_at_low_priority(lambda: rows.contains_rows(ids))
        if is_local.all() and await self._rebuild_base(download, remote, segment, ids, rows):
            return None
        if not is_local.any():
            return await download.fetch_blob(remote)
        ranges = _list_row_ranges(segment, ids, is_local, rows)
        ranges.append(_wrap_array(segment.ids, ids.view(np.uint8)))
        if is_local.all() and not is_nearby:
            ranges += await _derive_code_ranges(remote, segment, ids, rows)
        assemble = functools.partial(_assemble_chunks, remote, segment.size, ranges)
        return await download.fetch_blob(remote, assemble)

    async def _fetch_skipped_deltas(self) -> bool:
        """Fetch the rows that reached the old bases before the compaction.

        Return whether an earlier version's bases are here at all.
        """
        blobs = self._blobs
        stored = await asyncio.to_thread(list_stored_manifests, blobs)

        def has_bases(manifest: Manifest) -> bool:
            return all(shard.base in blobs for shard in manifest.shards)

        if not await asyncio.to_thread(any, map(has_bases, stored)):
            return False
        manifests = stored[:1]
        with contextlib.suppress(UnavailableError):  # They may have left retention.
            # These repeat the rows of the last skipped deltas, which are then assembled from them.
            await self._fetch_blobs([d for shard in stored[0].shards for d in shard.deltas])
            while len(manifests) <= _ANCESTOR_COUNT and (digest := manifests[-1].previous_digest):
                if await asyncio.to_thread(has_bases, manifests[-1]):
                    break
                await self._fetch_blobs([digest])
                manifests.append(await asyncio.to_thread(read_manifest, blobs, digest))
            shards = await asyncio.to_thread(
                lambda: [s for item in manifests for s in item.shards if s.base in blobs]
            )
            await self._fetch_blobs([digest for shard in shards for digest in shard.deltas])
        return True

    async def _rebuild_base(
        self,
        download: Download,
        remote: RemoteBlob,
        segment: _Segment,
        ids: VectorIds,
        rows: LocalRows,
    ) -> bool:
        """Return whether the base is stored. Another release may encode it otherwise."""
        thread_count = self._thread_count
        if (
            not thread_count
            or SAMPLE_IDS_NAME not in segment.extents
            or time.monotonic() < self._rebuilds_after
        ):
            return False
        sample_ids = await _read_ids(remote, segment.extents[SAMPLE_IDS_NAME])
        if not rows.contains_rows(sample_ids).all():
            return False

        def rebuild_base() -> None:
            release_free_memory()  # what earlier rebuilds and deltas have left adds to the peak
            index = build_base(rows.read_vectors, np.sort(ids), sample_ids, thread_count)
            with closing(self._blobs.create_writer()) as writer:
                for chunk in encode_base(index, sample_ids):
                    writer.write(chunk)
                writer.commit(download.digest)

        async with self._rebuild_lock:
            started_at = time.monotonic()
            lacks_memory = read_available_memory_bytes() < _REBUILD_MEMORY_RATIO * segment.size
            if lacks_memory or started_at < self._rebuilds_after:
                return False
            try:
                await run_at_low_priority(rebuild_base)
            except (UnavailableError, InvalidInputError) as error:
                logger.warning(
                    "downloading base %s; its rebuild failed: %s", download.digest, error
                )
                self._rebuilds_after = time.monotonic() + _MISMATCH_SECONDS
                return False
        logger.info("rebuilt base %s in %.1f s", download.digest, time.monotonic() - started_at)
        await asyncio.to_thread(download.partial.discard)
        await run_at_low_priority(release_free_memory)
        return True


async def _yield_rest(content: bytes, offset: int) -> AsyncGenerator[bytes]:
    yield content[offset:]


def _parse_segment(prefix: bytes, size: int | None) -> _Segment | None:
    with contextlib.suppress(InvalidInputError):
        kind, extents, expected_size = decode_segment_header(prefix)
        if (arrays := find_row_arrays(kind, extents)) and expected_size == size:
            segment = _Segment(kind, expected_size, *arrays, extents)
            return segment if segment.size >= _MIN_SEGMENT_BYTES else None
    return None
