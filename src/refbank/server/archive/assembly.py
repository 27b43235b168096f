"""Makes a draft's bases and deltas from this node's own contribution blobs.

Every node of the group has the float32 rows already, so only the other arrays cross a link: about
a sixth of a base, and a hundredth of a delta. The segment's digest verifies the result.
See journal/overlapping-steps.md.
"""

from __future__ import annotations

import asyncio
import functools
import logging
import time
from collections.abc import Callable, Sequence
from contextlib import aclosing, closing

import numpy as np

from refbank.banks.local_rows import HEADER_BYTES, find_row_arrays
from refbank.banks.segments import decode_segment_header
from refbank.banks.store import PartTypeStore
from refbank.banks.tasks import Leaf, create_leaf_table
from refbank.banks.vector_reader import VectorReader
from refbank.errors import RefbankError, UnavailableError
from refbank.lateness import EXPECTED_BYTES_PER_SECOND, Deadline
from refbank.protocol.messages import PartType
from refbank.replication.downloads import RemoteBlob
from refbank.server.concurrency import SingleFlight
from refbank.storage.blobs import BlobWriter
from refbank.vectors import VectorIds

MIN_ASSEMBLED_BYTES = 2**21  # A smaller segment costs less than the further round trips.
_READ_BYTES, _WRITE_BYTES = 2**26, 2**20
# Of the blobs that it reads whole, for each row of the bank's change.
_MAX_SOURCE_ROW_RATIO = 4
_CACHED_SECONDS = 30.0  # for which a blob that has been read is assumed to be in the page cache

logger = logging.getLogger(__name__)


async def _copy_range(remote: RemoteBlob, writer: BlobWriter, start: int, stop: int) -> None:
    if start < stop:
        buffer = bytearray()
        async with aclosing(remote.read_chunks(start, stop)) as chunks:
            async for chunk in chunks:
                buffer += chunk
                if len(buffer) >= _WRITE_BYTES:
                    await asyncio.to_thread(writer.write, memoryview(buffer))
                    buffer = bytearray()
        await asyncio.to_thread(writer.write, memoryview(buffer))


async def _copy_rows(reader: VectorReader, writer: BlobWriter, vector_ids: VectorIds) -> None:
    """Raise UnavailableError if this node's disk is slower than a download would be."""

    def copy_block(block_ids: VectorIds) -> float:
        started_at = time.monotonic()
        vectors = reader.read_vectors(block_ids)
        read_seconds = time.monotonic() - started_at
        writer.write(vectors.reshape(-1).view(np.uint8).data)
        return read_seconds

    row_bytes, seconds, deadline = 4 * reader.dimension, 0.0, Deadline(0.0)
    size = max(_READ_BYTES // row_bytes, 1)
    for start in range(0, len(vector_ids), size):
        if deadline.is_late(seconds):
            raise UnavailableError(f"reading {start} local rows took {seconds:.1f} s")
        seconds += await asyncio.to_thread(copy_block, vector_ids[start : start + size])
        deadline.record_progress(size * row_bytes / EXPECTED_BYTES_PER_SECOND, seconds)


class SegmentAssembler:
    def __init__(self, store: PartTypeStore) -> None:
        self._store, self._assemblies = store, SingleFlight()
        self._read_at: dict[str, float] = {}  # by contribution blob

    def _load_page_cache(self, leaves: Sequence[Leaf]) -> None:
        """A base has its rows in random order, so each could otherwise cost a disk access."""
        now = time.monotonic()
        self._read_at = {
            d: at for d, at in self._read_at.copy().items() if now - at < _CACHED_SECONDS
        }
        for leaf in leaves:
            if leaf.blob not in self._read_at:
                with closing(self._store.blobs.open_blob(leaf.blob)) as file:
                    for _ in file.read_chunks():
                        pass
                self._read_at[leaf.blob] = now

    def _open_reader(
        self, part_type: PartType, leaves: Sequence[Leaf], vector_ids: VectorIds
    ) -> VectorReader | None:
        """Return None if the rows are too sparse in their blobs. It blocks."""
        table = self._store.history.get_table()
        table = table[: table["first_vector_id"].searchsorted(leaves[0].first_vector_id)]
        blobs, extension = self._store.blobs, create_leaf_table(leaves)
        reader = VectorReader(blobs, table, part_type.dimension, extension=extension)
        sources = reader.list_leaves(np.sort(vector_ids))
        max_count = _MAX_SOURCE_ROW_RATIO * part_type.shard_count * len(vector_ids)
        if sum(leaf.row_count for leaf in sources) > max_count:
            return None
        self._load_page_cache(sources)
        return reader

    async def _write_segment(
        self, part_type: PartType, digest: str, leaves: Sequence[Leaf], remote: RemoteBlob
    ) -> None:
        started_at = time.monotonic()
        kind, extents, size = decode_segment_header(await remote.read_bytes(0, HEADER_BYTES))
        if size != remote.size or (arrays := find_row_arrays(kind, extents)) is None:
            return
        ids, vectors = arrays
        content = await remote.read_bytes(ids.start, ids.stop)
        vector_ids = np.frombuffer(content, "<i8", len(content) // 8)
        reader = await asyncio.to_thread(self._open_reader, part_type, leaves, vector_ids)
        if reader is None:
            return
        with closing(await asyncio.to_thread(self._store.blobs.create_writer)) as writer:
            await _copy_range(remote, writer, 0, vectors.start)
            await _copy_rows(reader, writer, vector_ids)
            await _copy_range(remote, writer, vectors.stop, size)
            await asyncio.to_thread(writer.commit, digest)
        fields = {"part_type": part_type.name, "seconds": round(time.monotonic() - started_at, 3)}
        logger.info("assembled a segment", extra={"fields": fields | {"byte_count": size}})

    async def wait_for_segments(self, digests: Sequence[str]) -> None:
        """Return once none of `digests` is being assembled."""
        running = self._assemblies.tasks
        if tasks := [running[key] for d in digests if (key := f"assembly of {d}") in running]:
            await asyncio.wait(tasks)

    async def assemble_segments(
        self,
        part_type: PartType,
        digests: Sequence[str],
        leaves: Sequence[Leaf],
        open_remote: Callable[[str], RemoteBlob],
    ) -> None:
        """Try to store the absent `digests` durably. The caller downloads those that remain.

        `leaves` are the unpublished contributions, whose blobs this node has.
        """

        async def assemble_segment(digest: str) -> None:
            try:
                if await asyncio.to_thread(self._store.blobs.find_missing, [digest]):
                    await self._write_segment(part_type, digest, leaves, open_remote(digest))
            except RefbankError as error:
                logger.info("downloading segment %s; its assembly failed: %s", digest, error)

        tasks = [
            self._assemblies.start_task(f"assembly of {d}", functools.partial(assemble_segment, d))
            for d in digests
        ]
        await asyncio.gather(*map(asyncio.shield, tasks))
