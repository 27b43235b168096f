"""Recognizes a foreign disk of release 0.2.0, which has no label, by comparing its history."""

from __future__ import annotations

import asyncio
import contextlib

from refbank.errors import NotFoundError, UnavailableError
from refbank.protocol.manifests import decode_manifest
from refbank.protocol.transport import Transport
from refbank.server.cluster.catalog import Catalog, CatalogUpdate

_TIMEOUT_SECONDS = 5.0


def find_catalog_conflict(own: CatalogUpdate, current: CatalogUpdate) -> str | None:
    """Return why the whole catalog `own` is not an earlier state of `current`."""
    if own.position > current.position:
        return f"its catalog has position={own.position}, and the cluster's has {current.position}"
    if own.position[0] < current.position[0]:
        return None  # A recovery has renumbered the revisions.
    for key, record in own.records.items():
        later = current.records.get(key)
        if later is None or (later.revision <= record.revision and later != record):
            return f"the cluster's catalog never had its record {key!r}"
    return None


async def _compare_with_voter(catalog: Catalog, transport: Transport, url: str) -> str | None:
    own = catalog.create_update((0, 0))
    current = await transport.request_json(
        url, "GET", "/internal/catalog", CatalogUpdate, timeout_seconds=_TIMEOUT_SECONDS
    )
    if own is not None and (conflict := find_catalog_conflict(own, current)):
        return conflict
    for name, head in catalog.heads.items():
        path = f"/v1/part-types/{name}/versions/{head.version}/manifest"
        with contextlib.suppress(NotFoundError):  # A recovery may have given the version up.
            body = await transport.request_bytes(url, "GET", path, timeout_seconds=_TIMEOUT_SECONDS)
            if decode_manifest(body).digest != head.digest:
                return f"its version={head.version} of part_type={name!r} has another digest"
    return None


async def find_history_conflict(
    catalog: Catalog, transport: Transport, voter_urls: list[str]
) -> str | None:
    """Return why the disk is foreign. Without a quorum there is no evidence, and None."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(2 * _TIMEOUT_SECONDS):
            for url in voter_urls:
                with contextlib.suppress(UnavailableError):
                    return await _compare_with_voter(catalog, transport, url)
    return None
