"""A Client's VersionSource, for use from the replica's own event loop."""

from __future__ import annotations

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from refbank.client.async_client import AsyncClient
from refbank.errors import UnavailableError
from refbank.protocol.heads import SignedHead
from refbank.replication.source import HeadNotice, VersionSource
from refbank.station.part_type_client import PartTypeClient
from refbank.storage.blobs import BlobStore

T = TypeVar("T")


class ClientSource:
    def __init__(
        self,
        bank: PartTypeClient,
        observe_head: Callable[[SignedHead], None],
        blobs: BlobStore,
    ) -> None:
        self._observe_head = observe_head
        self._client, self._bank, self._blobs = bank.client, bank, blobs
        self._source: VersionSource | None = None

    async def _call_source(self, call: Callable[[VersionSource], Awaitable[T]]) -> T:
        async def run_call(client: AsyncClient) -> T:
            if self._source is None:
                self._source = client.create_version_source(
                    self._bank.part_type,
                    self._blobs,
                    lambda: self._bank.part_type_id,
                    self._bank.channel,
                )
            return await call(self._source)

        try:
            return await asyncio.wrap_future(self._client.submit_call(run_call))
        except asyncio.CancelledError:
            if (task := asyncio.current_task()) is not None and task.cancelling():
                raise
            raise UnavailableError("the station's Client was closed") from None

    async def wait_for_head(self, known_version: int | None, wait_seconds: float) -> HeadNotice:
        notice = await self._call_source(lambda s: s.wait_for_head(known_version, wait_seconds))
        if notice.signed is not None:
            self._observe_head(notice.signed)
        return notice

    async def fetch_blobs(self, digests: Iterable[str]) -> None:
        await self._call_source(lambda source: source.fetch_blobs(digests))
