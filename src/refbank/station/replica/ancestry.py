"""Follows a version's chain of manifests back to an earlier version."""

from __future__ import annotations

import asyncio

from refbank.banks.store import read_manifest
from refbank.errors import UnavailableError
from refbank.protocol.manifests import Manifest
from refbank.protocol.retention import is_recent_version
from refbank.replication.source import BlobSource
from refbank.storage.blobs import BlobStore


async def fetch_chain(
    blobs: BlobStore, source: BlobSource, head: Manifest, version: int, digest: str
) -> list[Manifest]:
    """Return the versions after `version` and `digest`, newest first.

    Raise UnavailableError unless that is a recent ancestor of `head`.
    """
    chain = [head]
    while is_recent_version(chain[-1], head, len(chain) - 1):
        if (previous_digest := chain[-1].previous_digest) == digest:
            return chain
        if previous_digest is None or chain[-1].version <= version + 1:
            raise UnavailableError(
                f"version={head.version} does not descend from the station's version={version}"
            )
        await source.fetch_blobs([previous_digest])
        chain.append(await asyncio.to_thread(read_manifest, blobs, previous_digest))
    raise UnavailableError(f"version={head.version} is far from version={version}")
