"""Returns to a cluster the acknowledged uploads that only a backup or an old disk still has."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Callable, Iterable, Sequence

from refbank.client.async_client import AsyncClient
from refbank.errors import ContributionRejectedError, HeldForReviewError, NotFoundError
from refbank.protocol.backups import UploadState
from refbank.protocol.ledger import Contribution
from refbank.storage.blobs import BlobStore, MissingBlobError


def _read_intact_blob(stores: Iterable[BlobStore], digest: str) -> bytes | memoryview:
    for blobs in stores:
        blobs.keeps_corrupt_files = True
        with contextlib.suppress(MissingBlobError):
            return blobs.read(digest)
    return b""


async def _is_lost(client: AsyncClient, name: str, contribution_id: str) -> bool:
    try:
        await client.get_contribution(name, contribution_id)
    except ContributionRejectedError:
        return False
    except (NotFoundError, HeldForReviewError):
        return True
    return False


async def return_lost_uploads(
    client: AsyncClient,
    name: str,
    uploads: Sequence[Contribution],
    open_stores: Callable[[], Sequence[BlobStore]],
    *,
    as_orphans: bool,
) -> dict[Contribution, UploadState]:
    """Return the new states of those `uploads` that the ledger lacked.

    One without an intact blob in `open_stores()` becomes an orphan, so that the status names it.
    """
    states = dict[Contribution, UploadState]()
    lost = [u for u in uploads if await _is_lost(client, name, u.receipt.contribution_id)]
    stores = await asyncio.to_thread(open_stores) if lost else ()
    for upload in sorted(lost, key=lambda item: item.receipt.acknowledged_at):
        content = await asyncio.to_thread(_read_intact_blob, stores, upload.blob)
        states[upload] = await client.restore_upload(name, upload, content, as_orphan=as_orphans)
    return states
