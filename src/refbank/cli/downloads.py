"""Copies a cluster's blobs into a local blob store."""

from __future__ import annotations

import contextlib
from collections.abc import Callable

from refbank.client.sync_client import Client
from refbank.storage.blobs import BlobStore


def download_missing_blob(
    client: Client,
    part_type: str,
    blobs: BlobStore,
    digest: str,
    *,
    verify: bool = True,
    report_progress: Callable[[], None] = lambda: None,
) -> None:
    """Download the blob unless it is present and, with `verify`, intact."""

    def write_page(page: bytes) -> None:
        writer.write(page)
        report_progress()

    if not (blobs.verify(digest) if verify else digest in blobs):
        with contextlib.closing(blobs.create_writer()) as writer:
            client.download_blob(part_type, digest, write_page)
            writer.commit(digest)
    report_progress()
