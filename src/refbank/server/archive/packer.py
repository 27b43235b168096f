"""Packs the old permanent blobs of this node's archives, one pack at a time."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import os
from collections.abc import Iterator

from refbank.banks.disk_space import InsufficientSpaceError
from refbank.banks.packing import plan_packs, rewrite_damaged_packs, write_pack
from refbank.protocol.messages import Problem
from refbank.server.archive.archive import Archive
from refbank.server.archive.archives import Archives
from refbank.server.concurrency import Sweep, log_failure
from refbank.storage.blobs import MissingBlobError
from refbank.storage.packs import MAX_PACK_BLOB_COUNT, decode_digests
from refbank.system.memory import release_free_memory
from refbank.timers import scale_timer

PACKING_INTERVAL_SECONDS = scale_timer(5.0)
# Tests and fault campaigns lower the size of a pack, so that short histories have packs too.
PACK_BLOB_COUNT_VARIABLE = "REFBANK_PACK_BLOB_COUNT"
_SWEPT_ARCHIVE_COUNT = 32  # of the unchanged ones, in each round
_BYTES_PER_SECOND = 100 * 2**20  # leaves the disk to acknowledgements

logger = logging.getLogger(__name__)


class Packer:
    def __init__(self, archives: Archives, node_id: str) -> None:
        self._archives, self._node_id = archives, node_id
        self._lacks_space, self._pack_counts = False, dict[str, int]()
        self._states: dict[str, object] = {}  # at each archive's last visit, by part type ID
        self._sweep = Sweep(_SWEPT_ARCHIVE_COUNT)
        self._blob_count = int(os.environ.get(PACK_BLOB_COUNT_VARIABLE, MAX_PACK_BLOB_COUNT))

    def list_problems(self) -> Iterator[Problem]:
        if self._lacks_space:
            message = "packing old blobs would take the data disk's reserve; enlarge the disk"
            yield Problem("packing_lacks_space", self._node_id, message)

    async def pack_archive(self, archive: Archive) -> None:
        blobs = archive.store.blobs
        index = await asyncio.to_thread(blobs.packs.read_index)
        digests = await asyncio.to_thread(archive.unpacked.list_digests)
        # Loading, copying or writing a history's packs frees many arrays of a few megabytes.
        pack_count = len(index.names)
        if pack_count != self._pack_counts.get(archive.part_type_id, 0):
            self._pack_counts[archive.part_type_id] = pack_count
            await asyncio.to_thread(release_free_memory)
        # The repair comes first, so that the new pack has the repaired blobs too.
        if index.damaged and not archive.has_lost_blobs:
            missing = await asyncio.to_thread(blobs.find_missing, decode_digests(digests))
            if not missing:  # Otherwise the damaged pack may have the last copy.
                await asyncio.to_thread(rewrite_damaged_packs, blobs)
        # The newest blobs are read most often, and stay loose.
        if len(old := digests[: -(self._blob_count // 8 + 1)]) < self._blob_count:
            return
        plans = plan_packs(blobs, (digest.tobytes().hex() for digest in old), self._blob_count)
        while sizes := await asyncio.to_thread(next, plans, None):
            with contextlib.suppress(MissingBlobError):  # The next round has its repaired copy.
                await asyncio.to_thread(write_pack, blobs, sizes)
                logger.info("packed %d blobs of part_type=%s", len(sizes), archive.name)
            await asyncio.sleep(sum(sizes.values()) / _BYTES_PER_SECOND)

    async def pack_archives(self) -> None:
        """Visit the archives that have new versions or lost blobs, and the others in turn."""
        lacks_space, archives = False, self._archives.list_opened()
        swept_names = set(self._sweep.take_names(archive.name for archive in archives))
        for archive in archives:
            state = archive.version, archive.store.blobs.loss_count, archive.has_lost_blobs
            if archive.name not in swept_names and self._states.get(archive.part_type_id) == state:
                continue
            try:
                if self._archives.is_stored(archive.name):
                    await self.pack_archive(archive)
                self._states[archive.part_type_id] = state
            except InsufficientSpaceError:
                lacks_space = True
            except (OSError, MissingBlobError) as error:
                log_failure(f"packing of {archive.name}", error)
        self._lacks_space = lacks_space
