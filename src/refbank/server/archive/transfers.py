"""Fetches the blobs of one part type from other nodes."""

from __future__ import annotations

import asyncio
import functools
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from typing import TypeVar, TypeVarTuple

import msgspec
from blake3 import blake3

from refbank.banks.packing import select_missing_packs, summarize_packs
from refbank.concurrency import gather_or_cancel
from refbank.errors import NotFoundError, RefbankError, UnavailableError
from refbank.protocol.limits import MAX_CONTRIBUTION_BYTES
from refbank.protocol.messages import Member
from refbank.protocol.packs import PackSummary
from refbank.replication.downloads import (
    Download,
    RemoteBlob,
    compute_max_blob_bytes,
    retry_while_pending,
)
from refbank.replication.reconstruction import Reconstructor
from refbank.server.archive.blob_download import BlobTooLargeError, write_blob
from refbank.server.archive.chunk_transfers import ChunkTransfers
from refbank.server.archive.downloader import Downloader
from refbank.server.archive.small_blobs import (
    MAX_SMALL_BLOB_COUNT,
    SMALL_BLOBS_PATH,
    store_small_blobs,
)
from refbank.server.chunks.download import NoChunksError
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6, FEATURE_LEVEL_0_7
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.distribution_tree import list_plant_nodes
from refbank.server.cluster.peers import rank_members
from refbank.server.concurrency import Signal, SingleFlight
from refbank.storage.blobs import BlobStore, MissingBlobError, run_with_blobs
from refbank.system.cores import count_available_cores

T = TypeVar("T")
Ts = TypeVarTuple("Ts")

_CONCURRENT_TRANSFER_COUNT = 8
_CONCURRENT_PACK_COUNT = 4
_SMALL_BLOB_TIMEOUT_SECONDS = 30.0
_BUNDLE_TIMEOUT_SECONDS = 2.0  # after which each blob is fetched by itself, from any node
_CHUNK_SOURCE_COUNT = 3  # of the holders
# A replica reads a blob in one response, which saves connections, unless that would occupy its
# event loop, or the storage nodes would send too much to all replicas together.
_MIN_WHOLE_BYTES, _MAX_WHOLE_BYTES, _MAX_TOTAL_WHOLE_BYTES = 2**19, 2**22, 2**25
_MANY_BLOB_COUNT = 512  # If more are missing, copying packs is likely to be faster.


class BlobFetcher:
    def __init__(
        self, part_type: str, blobs: BlobStore, coordinator: Coordinator, downloader: Downloader
    ) -> None:
        self._part_type, self._blobs, self._downloader = part_type, blobs, downloader
        self._catalog, self._peers = coordinator.catalog, coordinator.peers
        self._transfers = SingleFlight()
        self._source_ids: dict[asyncio.Task[None], str | None] = {}  # of the running fetches
        self.local_sources: list[BlobStore] = []  # of stopped nodes on this machine; asked first
        # Outside the storage group's sites, transfers resume and can be read while they arrive.
        self.downloads: dict[str, Download] = {}
        self.progress = Signal()
        self.chunks = ChunkTransfers(part_type, blobs, coordinator, self.progress)
        thread_count = max(count_available_cores() // 2, 1)
        self._reconstructor = Reconstructor(blobs, self.fetch_blobs, thread_count)

    @property
    def _is_holder(self) -> bool:
        return self._peers.member.group in self._catalog.list_holding_groups(self._part_type)

    def is_fetching(self, digest: str) -> bool:
        return f"fetch of {digest}" in self._transfers.tasks

    def start_fetch(self, digest: str, source_id: str | None = None) -> asyncio.Task[None]:
        """Return the task that fetches `digest`. `progress` is notified when it has ended."""
        key = f"fetch of {digest}"
        running = self._transfers.tasks.get(key)
        # Two mergers' drafts can share a blob, and the first one's link may be very slow.
        has_other_source = running and source_id not in (None, self._source_ids.get(running))
        if has_other_source and not self._list_plant_nodes():
            key += f" from {source_id}"
        if key not in self._transfers.tasks:
            fetch = functools.partial(self._fetch_blob, digest, source_id)
            task = self._transfers.start_task(key, fetch)
            self._source_ids[task] = source_id
            task.add_done_callback(self._source_ids.pop)
            task.add_done_callback(lambda _: self.progress.notify())
        return self._transfers.tasks[key]

    async def install_pack(self, digest: str, source_id: str | None = None) -> None:
        await self.fetch_blobs([digest], source_id)
        with suppress(FileNotFoundError):  # It is installed already.
            await asyncio.to_thread(self._blobs.install_pack, digest)

    async def _copy_listed_packs(self, summaries: list[PackSummary], source_id: str | None) -> None:
        remaining = iter(await asyncio.to_thread(select_missing_packs, self._blobs, summaries))

        async def copy_remaining() -> None:
            for digest in remaining:
                with suppress(MissingBlobError):
                    await self.install_pack(digest, source_id)

        await gather_or_cancel(copy_remaining() for _ in range(_CONCURRENT_PACK_COUNT))

    async def _copy_packs(self) -> None:
        for source in self.local_sources:
            await self._copy_listed_packs(await asyncio.to_thread(summarize_packs, source), None)
        if not self._is_holder:
            return
        own_id = self._peers.member.node_id
        members = [m for m in self._catalog.list_holders(self._part_type) if m.node_id != own_id]
        path = f"/internal/part-types/{self._part_type}/packs"
        for member in rank_members(list(filter(self._peers.get_state, members)) or members, path):
            with suppress(RefbankError):  # It is down, or runs a release without packs.
                body = await self._peers.call_peer(member, "GET", path)
                summaries = msgspec.json.decode(body, type=list[PackSummary])
                await self._copy_listed_packs(summaries, member.node_id)

    async def copy_packs(self) -> None:
        """Copy the group's packs whose blobs this node lacks. A failure only costs time."""
        await asyncio.shield(self._transfers.start_task("copying of packs", self._copy_packs))

    async def find_missing_blobs(self, digests: Iterable[str]) -> list[str]:
        """Return the absent blobs. If there are many, first copy the packs that hold them."""
        if not (digests := list(digests)):
            return []
        missing = await asyncio.to_thread(self._blobs.find_missing, digests)
        if len(missing) > _MANY_BLOB_COUNT:
            await self.copy_packs()
            missing = await asyncio.to_thread(self._blobs.find_missing, missing)
        return missing

    async def _fetch_small_blobs(self, missing: list[str], source_id: str | None) -> list[str]:
        """Try one request to a node of this storage group. Return the blobs that remain."""
        if source_id is None or self.local_sources or not 1 < len(missing) <= MAX_SMALL_BLOB_COUNT:
            return missing
        source, peers = self._catalog.members.get(source_id), self._peers
        if (
            self._catalog.feature_level < FEATURE_LEVEL_0_6
            or source is None
            or source == peers.member
            or source.group is None
            or (source.group, source.site) != (peers.member.group, peers.member.site)
            or peers.is_slow(source)
        ):
            return missing
        path = SMALL_BLOBS_PATH.format(part_type=self._part_type)
        try:
            body = await peers.call_peer(
                source, "POST", path, message=missing, timeout_seconds=_BUNDLE_TIMEOUT_SECONDS
            )
            return await asyncio.to_thread(store_small_blobs, self._blobs, body, missing)
        except (RefbankError, msgspec.DecodeError):
            return missing

    async def fetch_blobs(self, digests: Iterable[str], source_id: str | None = None) -> None:
        """Store each absent blob durably, asking `source_id` first. Raises MissingBlobError."""
        missing = await self._fetch_small_blobs(await self.find_missing_blobs(digests), source_id)
        remaining, errors = iter(missing), []

        async def fetch_remaining() -> None:
            for digest in remaining:
                try:
                    await asyncio.shield(self.start_fetch(digest, source_id))
                except MissingBlobError as error:
                    errors.append(error)

        worker_count = min(len(missing), _CONCURRENT_TRANSFER_COUNT)
        await asyncio.gather(*(fetch_remaining() for _ in range(worker_count)))
        if errors:
            raise errors[0]

    async def run_with_blobs(
        self, operation: Callable[[], Awaitable[T]], source_id: str | None = None
    ) -> T:
        fetch_blobs = functools.partial(self.fetch_blobs, source_id=source_id)
        return await run_with_blobs(operation, fetch_blobs)

    async def read_locally(self, function: Callable[[*Ts], T], *arguments: *Ts) -> T:
        """Like `run_with_blobs`, for a blocking function, which runs in a thread."""
        return await self.run_with_blobs(lambda: asyncio.to_thread(function, *arguments))

    async def read_remote_blob(self, digest: str) -> bytes:
        """Return another node's copy of a small blob without storing it."""
        path = f"/internal/part-types/{self._part_type}/blobs/{digest}"
        for member, _ in self._list_sources(digest, None):
            with suppress(UnavailableError, NotFoundError):
                content = await self._peers.call_peer(
                    member, "GET", path, timeout_seconds=_SMALL_BLOB_TIMEOUT_SECONDS
                )
                if blake3(content).hexdigest() == digest:
                    return content
        raise MissingBlobError(digest)

    def _list_sources(self, digest: str, source_id: str | None) -> list[tuple[Member, bool]]:
        """Return the nodes to ask, each with whether it should fetch the blob on our behalf."""
        own, group = self._peers.member, self._catalog.list_holders(self._part_type)
        named = [m for m in self._catalog.list_members() if m.node_id == source_id]
        holders = named + rank_members([m for m in group if m not in named], digest + own.node_id)
        if self._is_holder and (move := self._catalog.moves.get(self._part_type)):
            # After a disaster, a node of the former group may have the last copy.
            holders += [m for m in self._catalog.list_group(move.source) if m not in holders]
        writable = self._peers.list_writable(holders)
        # A slow node that is named may be the only one that has the blob.
        holders.sort(
            key=lambda m: (
                self._peers.get_state(m) is None,
                m not in writable,
                self._peers.is_slow(m) and m not in named,
            )
        )
        sources = [(member, False) for member in holders if member.node_id != own.node_id]
        # In a plant, one node fetches each blob over the WAN link and passes it on.
        relay = next(iter(self._peers.list_writable(self._list_plant_nodes())), own)
        return sources if relay.node_id == own.node_id else [(relay, True), *sources]

    def _list_other_urls(self, member: Member, digest: str) -> list[str]:
        """Return where a late download from `member` may continue."""
        holders = [m for m, is_relay in self._list_sources(digest, None) if not is_relay]
        holders = [
            m for m in holders if m.group in self._catalog.list_holding_groups(self._part_type)
        ]
        return [m.url for m in holders if m != member and self._peers.get_state(m)]

    def _list_plant_nodes(self) -> list[Member]:
        part_type, site = self._catalog.part_types.get(self._part_type), self._peers.member.site
        if part_type is None or self._is_holder:
            return []
        return list_plant_nodes(self._catalog.list_members(), part_type, site)

    async def _fetch_blob(self, digest: str, source_id: str | None) -> None:
        for source in self.local_sources:
            with suppress(MissingBlobError):
                await asyncio.to_thread(self._blobs.write, source.read_chunks(digest))
                return None
        download = self._download
        if self._list_plant_nodes():
            self.downloads[digest] = Download(self._blobs, digest, self.progress.notify)
            download = self._resume_download
        try:
            for member, is_relay in self._list_sources(digest, source_id):
                if await asyncio.to_thread(self._blobs.__contains__, digest):
                    return None
                with suppress(UnavailableError, NotFoundError):
                    try:
                        call = download(member, digest, is_relay)
                        return await self._peers.watch_call(member, call)
                    except BlobTooLargeError as error:
                        return await self._download_large_blob(member, digest, error.size_bytes)
        finally:
            self.downloads.pop(digest, None)
        raise MissingBlobError(digest)

    async def _resume_download(self, member: Member, digest: str, is_relay: bool) -> None:
        path = f"/internal/part-types/{self._part_type}/blobs/{digest}?relay={int(is_relay)}"
        part_type = self._catalog.part_types[self._part_type]
        head = self._catalog.heads.get(self._part_type)
        max_bytes = await asyncio.to_thread(
            compute_max_blob_bytes, part_type, self._blobs, head.digest if head else ""
        )
        remote = RemoteBlob(self._downloader.transport, member.url, path, max_bytes)
        if not is_relay:
            remote.other_urls, remote.rates = (
                self._list_other_urls(member, digest),
                self._downloader.rates,
            )
        download = self.downloads[digest]
        if is_relay:
            await retry_while_pending(lambda: download.fetch_blob(remote))
        else:
            await self._reconstructor.fetch_blob(download, remote)

    @property
    def _is_cache(self) -> bool:
        return self._part_type in self._catalog.part_types and not self._is_holder

    def _compute_max_whole_bytes(self) -> int:
        if not self._is_cache:
            return MAX_CONTRIBUTION_BYTES
        states = filter(None, map(self._peers.get_state, self._catalog.list_members()))
        count = sum(self._part_type in s.loaded or self._part_type in s.loading for s in states)
        return min(max(_MAX_TOTAL_WHOLE_BYTES // (count or 1), _MIN_WHOLE_BYTES), _MAX_WHOLE_BYTES)

    async def _download_whole_blob(
        self, member: Member, digest: str, max_bytes: int | None
    ) -> None:
        await write_blob(
            self._downloader.transport,
            [member.url, *self._list_other_urls(member, digest)],
            f"/internal/part-types/{self._part_type}/blobs/{digest}",
            self._blobs.directory,
            digest,
            self._downloader.rates,
            max_bytes,
        )

    async def _download(self, member: Member, digest: str, is_relay: bool) -> None:
        await self._download_whole_blob(member, digest, self._compute_max_whole_bytes())

    def _sends_chunks(self, member: Member) -> bool:
        state = self._peers.get_state(member)
        return (state or self._catalog).feature_level >= FEATURE_LEVEL_0_7

    def _list_chunk_holders(self, member: Member, digest: str) -> list[Member]:
        """Return `member`, which has the blob, and other holders that may have it soon."""
        peers = self._peers
        holders = [m for m, is_relay in self._list_sources(digest, None) if not is_relay]
        holders = [m for m in holders if peers.get_state(m) and not peers.is_slow(m)]
        others = [m for m in holders if m != member and self._sends_chunks(m)]
        return [member, *others[: _CHUNK_SOURCE_COUNT - 1]]

    async def _download_large_blob(self, member: Member, digest: str, size_bytes: int) -> None:
        downloader, directory = self._downloader, self._blobs.directory
        admit = functools.partial(
            downloader.admit_large_blob, directory, size_bytes, is_cache=self._is_cache
        )

        async def download_chunks() -> None:
            async with admit():
                list_holders = functools.partial(self._list_chunk_holders, member, digest)
                await self.chunks.fetch_blob(digest, downloader.transport, list_holders)

        if self._sends_chunks(member):
            key = f"download of the chunks of {digest}"
            with suppress(NoChunksError):
                return await asyncio.shield(self._transfers.start_task(key, download_chunks))
        async with admit():
            call = self._download_whole_blob(member, digest, None)
            return await self._peers.watch_call(member, call)
