"""Verifies every file of a blob store at a bounded rate."""

from __future__ import annotations

import asyncio
import logging
import random

import numpy as np

from refbank.storage.blobs import BlobStore, CorruptBlobError, MissingBlobError
from refbank.storage.packs import decode_digests

_BYTES_PER_SECOND = 30 * 2**20
_FILES_PER_SECOND = 500
_BATCH_FILE_COUNT = 64

logger = logging.getLogger(__name__)


def _check_blobs(
    blobs: BlobStore, digests: list[str], part_type: str, is_loose: bool, errors: list[str]
) -> float:
    """Check and remove items of `digests` for up to a second's budget; return the used seconds."""
    seconds = 0.0
    while digests and seconds < 1:
        digest = digests.pop()
        try:
            size = blobs.measure_loose_blob(digest) if is_loose else blobs.measure_blob(digest)
            if size is not None:
                seconds += size / _BYTES_PER_SECOND + 1 / _FILES_PER_SECOND
                blobs.check_blob(digest)
        except CorruptBlobError:
            logger.warning("blob %s of part_type=%s was corrupt", digest, part_type)
        except MissingBlobError:
            continue  # Garbage collection has deleted it since the listing.
        except OSError as error:  # It says nothing about the content, so the file stays.
            errors.append(f"checking {blobs.get_path(digest)} failed: {error}")
    return seconds


async def scrub_store(blobs: BlobStore, part_type: str, *, is_paced: bool = True) -> list[str]:
    """Make each corrupt copy count as absent, for the repair. Return the other read errors."""
    errors: list[str] = []

    async def check_blobs(digests: list[str], *, is_loose: bool) -> None:
        while digests:
            seconds = await asyncio.to_thread(
                _check_blobs, blobs, digests, part_type, is_loose, errors
            )
            await asyncio.sleep(seconds if is_paced else 0)

    # The order is random, so that frequent restarts leave no blob unverified.
    loose = await asyncio.to_thread(blobs.list_digests_compactly)
    batches = [loose[i : i + _BATCH_FILE_COUNT] for i in range(0, len(loose), _BATCH_FILE_COUNT)]
    items = [*batches, *(await asyncio.to_thread(blobs.packs.read_index)).names]
    random.shuffle(items)
    for item in items:
        if isinstance(item, np.ndarray):
            await check_blobs(decode_digests(item), is_loose=True)
        else:
            await check_blobs([str(item)], is_loose=False)
    return errors
