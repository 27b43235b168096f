"""Answers subscribers' long polls from the catalog, and says which blobs they may fetch."""

from __future__ import annotations

import asyncio
from collections import defaultdict

from refbank.errors import NotFoundError, UnavailableError
from refbank.protocol.channels import ChannelName
from refbank.protocol.heads import read_statement, sign_head
from refbank.protocol.manifests import Manifest, list_replica_blobs
from refbank.protocol.messages import Member, PartType
from refbank.protocol.part_type_ids import check_not_retired
from refbank.protocol.replication import HeadQuery, HeadResponse, Source
from refbank.protocol.retention import RETAINED_VERSION_COUNT, is_recent_version
from refbank.protocol.signatures import SigningKey
from refbank.server.archive.archive import Archive
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.distribution_tree import list_sources
from refbank.server.concurrency import Signal

_CATALOG_LAG_SECONDS = 2.0  # another node may have announced a head that this one learns soon
_LIVE_MEMBERS_SECONDS = 1.0


class HeadFeed:
    """A subscriber costs no call to another node and no read of the metadata store."""

    def __init__(self, coordinator: Coordinator) -> None:
        self._catalog, self._peers = coordinator.catalog, coordinator.peers
        self._signals: defaultdict[str, Signal] = defaultdict(Signal)
        self._changes = self._catalog.watch_part_types()
        self._announced_digests: dict[str, object] = {}
        self._offers: dict[tuple[str, ChannelName], dict[str, Manifest]] = {}  # recent manifests
        self._live_members: tuple[float, list[Member]] = (-_LIVE_MEMBERS_SECONDS, [])
        self._coordinator = coordinator
        self._catalog.add_removal_listener(lambda name: self._signals[name].notify())

    async def announce_heads(self) -> None:
        """Wake only the subscribers of the part types whose channels have moved."""
        for name in self._changes.take_names():
            head = self._catalog.heads.get(name)
            digests = head and (head.digest, self._catalog.get_separate_stable(name))
            if self._announced_digests.get(name) != digests:
                self._announced_digests[name] = digests
                if name in self._signals:
                    self._signals[name].notify()

    def _list_live_members(self) -> list[Member]:
        now = asyncio.get_running_loop().time()
        if now - self._live_members[0] >= _LIVE_MEMBERS_SECONDS:
            self._live_members = now, self._peers.list_admitted(self._catalog.list_members())
        return self._live_members[1]

    def list_sources(
        self, part_type: PartType, site: str | None, subscriber_key: str
    ) -> tuple[Source, ...]:
        live_members, members = self._list_live_members(), self._catalog.list_members()
        sources = list_sources(live_members, members, part_type, site, subscriber_key)
        return tuple(Source(member.url, member.site) for member in sources)

    async def wait_for_head(
        self,
        part_type: PartType,
        query: HeadQuery,
        subscriber_key: str,
        previous_key: SigningKey | None = None,
    ) -> HeadResponse:
        """`previous_key` signs for a subscriber whose token is from before a secret rotation."""
        name, catalog, known_version = part_type.name, self._catalog, query.known_version
        if known_version is not None:
            await self._signals[name].wait_until(
                lambda: (
                    catalog.part_types.get(name) != part_type
                    or catalog.get_channel_pointer(name, query.channel).version > known_version
                ),
                query.wait_seconds,
            )
        part_type = await self._coordinator.find_part_type_by_id(name, query.part_type_id)
        check_not_retired(part_type)
        pointer = catalog.get_channel_pointer(name, query.channel)
        if (signed := catalog.get_signed_head(name)) is None:
            raise UnavailableError(f"this node has no signed head of part_type={name!r} yet")
        if previous_key is not None:
            signed = sign_head(previous_key, read_statement(signed))
        return HeadResponse(
            part_type=part_type,
            version=pointer.version,
            digest=pointer.digest,
            signed=signed,
            age_seconds=catalog.get_age_seconds(),
            sources=self.list_sources(part_type, query.site, subscriber_key),
        )

    async def _is_offered(self, archive: Archive, digest: str) -> bool:
        has_stable = self._catalog.get_separate_stable(archive.name) is not None
        return (
            has_stable and await self._is_in_channel(archive, digest, "stable")
        ) or await self._is_in_channel(archive, digest, "latest")

    async def _is_in_channel(self, archive: Archive, digest: str, channel: ChannelName) -> bool:
        known, offers = self._offers.get((archive.name, channel), {}), dict[str, Manifest]()
        head_digest = self._catalog.get_channel_pointer(archive.name, channel).blob_digest
        manifest_digest: str | None = head_digest
        is_offered = False
        while manifest_digest and not is_offered:
            manifest = known.get(manifest_digest) or await archive.read_manifest(manifest_digest)
            depth, offers[manifest_digest] = len(offers), manifest
            digests, manifest_digest = [manifest.blob_digest], manifest.previous_digest
            if depth < RETAINED_VERSION_COUNT:
                digests += [manifest.row_changes, *list_replica_blobs(manifest)]
            elif channel == "latest" and is_recent_version(manifest, offers[head_digest], depth):
                digests += [manifest.row_changes, *manifest.list_deltas()]
            else:  # This manifest shows a replica that its version is not recent.
                manifest_digest = None
            is_offered = digest in digests
        if not offers.keys() <= known.keys():
            self._offers[archive.name, channel] = offers
        return is_offered

    async def check_blob_is_offered(self, archive: Archive, digest: str) -> None:
        """Raise NotFoundError unless a replica of a recent, committed version needs the blob."""
        signal = self._signals[archive.name]
        count = signal.count
        if await self._is_offered(archive, digest):
            return
        await signal.wait_after(count, _CATALOG_LAG_SECONDS)
        if not await self._is_offered(archive, digest):
            raise NotFoundError(
                f"blob {digest} is no manifest or retained segment of a recent version of a "
                f"channel of part_type={archive.name!r}"
            )
