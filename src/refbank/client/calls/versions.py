"""The calls that read published versions: manifests, rows and blobs."""

from __future__ import annotations

import asyncio
from collections.abc import Callable

import numpy as np
from blake3 import blake3

from refbank.client.calls.base import BaseCalls, create_message
from refbank.errors import UnavailableError
from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS as TIMEOUT
from refbank.protocol.connection import format_path
from refbank.protocol.limits import (
    DOWNLOAD_PAGE_BYTES,
    validate_digest,
)
from refbank.protocol.manifests import Manifest, decode_manifest
from refbank.protocol.npy import decode_array
from refbank.protocol.packs import PackSummary
from refbank.protocol.scores import ScoreQuery
from refbank.vectors import VectorIds, Vectors


def format_version_path(part_type: str, version: int | None, name: str) -> str:
    number = create_message(ScoreQuery, version=version).version
    return format_path(part_type, "versions", number or "head", name)


class VersionCalls(BaseCalls):
    async def get_manifest(
        self, part_type: str, version: int | None = None, *, timeout_seconds: float = TIMEOUT
    ) -> Manifest:
        """Return the manifest of `version`; by default that of the head, read from a quorum."""
        path = format_version_path(part_type, version, "manifest")
        return decode_manifest(await self._connection.request_bytes("GET", path, timeout_seconds))

    async def list_manifests(
        self,
        part_type: str,
        limit: int = 100,
        *,
        max_version: int | None = None,
        timeout_seconds: float = TIMEOUT,
    ) -> list[Manifest]:
        """Return the newest `limit` manifests up to `max_version`, newest first."""
        path = format_path(part_type, "versions")
        query = {"limit": limit} | ({} if max_version is None else {"max_version": max_version})
        return await self._request("GET", path, list[Manifest], timeout_seconds, query=query)

    async def export_vectors(
        self,
        part_type: str,
        version: int | None = None,
        *,
        report_progress: Callable[[int], object] = lambda row_count: None,
        timeout_seconds: float = TIMEOUT,
    ) -> Vectors:
        """Return the rows of a version by ascending vector ID. Progress restarts the timeout."""
        manifest = await self.get_manifest(part_type, version, timeout_seconds=timeout_seconds)
        path = format_version_path(part_type, manifest.version, "vectors")
        vectors = np.empty((manifest.row_count, manifest.dimension), np.float32)
        limit = DOWNLOAD_PAGE_BYTES // (4 * manifest.dimension)
        for offset in range(0, manifest.row_count, limit):
            query = {"offset": offset, "limit": limit}
            body = await self._connection.request_bytes(
                "GET", path, timeout_seconds, restart_timeout_on_progress=True, query=query
            )
            vectors[offset : offset + limit] = decode_array(body)
            report_progress(min(offset + limit, manifest.row_count))
        return vectors

    async def _request_ids(
        self, path: str, timeout_seconds: float, restart_timeout_on_progress: bool, **query: int
    ) -> VectorIds:
        body = await self._connection.request_bytes(
            "GET",
            path,
            timeout_seconds,
            restart_timeout_on_progress=restart_timeout_on_progress,
            query=query,
        )
        return decode_array(body).astype(np.int64)

    async def export_vector_ids(
        self, part_type: str, version: int | None = None, *, timeout_seconds: float = TIMEOUT
    ) -> VectorIds:
        """Return the ascending vector IDs of a version's rows, as in `export_vectors`."""
        path = format_version_path(part_type, version, "vector-ids")
        return await self._request_ids(path, timeout_seconds, restart_timeout_on_progress=True)

    async def list_removed_vector_ids(
        self,
        part_type: str,
        *,
        after_version: int,
        version: int,
        restart_timeout_on_progress: bool = False,
        timeout_seconds: float = TIMEOUT,
    ) -> VectorIds:
        """Return the rows that any version above `after_version`, up to `version`, removed."""
        path = format_version_path(part_type, version, "removed-vector-ids")
        return await self._request_ids(
            path, timeout_seconds, restart_timeout_on_progress, after_version=int(after_version)
        )

    async def list_packs(
        self, part_type: str, *, timeout_seconds: float = TIMEOUT
    ) -> list[PackSummary]:
        """Return one node's packs of old blobs, which `download_blob` also reads."""
        path = format_path(part_type, "packs")
        return await self._request("GET", path, list[PackSummary], timeout_seconds)

    async def download_blob(
        self,
        part_type: str,
        digest: str,
        write: Callable[[bytes], object],
        *,
        timeout_seconds: float = TIMEOUT,
    ) -> None:
        """Pass a stored blob to `write` in pages; raise afterwards if its digest differs."""
        path = format_path(part_type, "blobs", validate_digest(digest))
        await self._download_pages(path, digest, write, timeout_seconds)

    async def _download_pages(
        self, path: str, digest: str, write: Callable[[bytes], object], timeout_seconds: float
    ) -> None:
        hasher, offset = blake3(), 0
        while True:
            query = {"offset": offset}
            page = await self._connection.request_bytes(
                "GET", path, timeout_seconds, restart_timeout_on_progress=True, query=query
            )
            hasher.update(page)
            await asyncio.to_thread(write, page)
            offset += len(page)
            if len(page) < DOWNLOAD_PAGE_BYTES:
                break
        if hasher.hexdigest() != digest:
            raise UnavailableError(f"the download of blob {digest} was corrupt")
