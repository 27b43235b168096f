"""What a storage node tells the receivers of a blob: its chunk digests, and each other's IDs."""

from __future__ import annotations

import asyncio
import random
import time
from collections.abc import Mapping, Sequence
from contextlib import closing
from dataclasses import dataclass, field

import msgspec

from refbank.banks.replica_blobs import is_replica_blob
from refbank.errors import InvalidInputError
from refbank.protocol.messages import Member
from refbank.server.chunks.digests import (
    MIN_BLOB_BYTES,
    ChunkLayout,
    ChunkTree,
    compute_chunk_digest,
)
from refbank.server.concurrency import start_background_task
from refbank.storage.blobs import BlobStore, CorruptBlobError

OFFER_PATH = "/internal/part-types/{part_type}/blobs/{digest}/chunk-offer"

_LIFETIME_SECONDS = 120.0  # of a tree, whose computation also checks this node's copy
_LISTED_PEER_COUNT = 8
# Of the receivers that start together, this many read from the storage nodes at once. They fill
# those links, and each further connection would only cost CPU time and cause duplicates.
_DIRECT_RECEIVER_COUNT, _START_WINDOW_SECONDS = 8, 5.0


class ChunkOffer(msgspec.Struct, frozen=True):
    tree: ChunkTree
    is_replica_blob: bool  # Only then may a receiver pass it on to a scoring-only node.
    peer_ids: tuple[str, ...] = ()  # other receivers at the caller's site, in order of preference
    is_direct: bool = True  # False if the caller should first rely on its peers


def create_offer(blobs: BlobStore, digest: str) -> ChunkOffer:
    """Raises MissingBlobError, also for a corrupt copy, which then counts as absent. Blocks."""
    with closing(blobs.open_blob(digest)) as file:
        if file.size < MIN_BLOB_BYTES:
            raise InvalidInputError(f"blob {digest} has {file.size} bytes, which is one chunk")
        layout = ChunkLayout(file.size)
        chunk_digests = [
            compute_chunk_digest(file.read_range(offset, length) or b"\0", offset)
            for offset, length in map(layout.get_range, range(layout.chunk_count))
        ]
    if not (tree := ChunkTree(layout.size, b"".join(chunk_digests))).matches_blob(digest):
        blobs.check_blob(digest)
        raise CorruptBlobError(digest)
    return ChunkOffer(tree, is_replica_blob(blobs, digest))


def select_peers(receivers: Sequence[Member], caller: Member) -> list[Member]:
    """`receivers` are in order of arrival, and include `caller`.

    Its predecessor comes first, which connects all of a site. Random others shorten the paths.
    """
    index = receivers.index(caller)
    peers = [m for m in (*receivers[index + 1 :], *receivers[:index]) if m.site == caller.site]
    others = peers[:-1]
    return peers[-1:] + random.sample(others, min(len(others), _LISTED_PEER_COUNT - 1))


def is_direct_receiver(arrival_times: Mapping[Member, float], caller: Member) -> bool:
    arrived_at = arrival_times[caller]
    earlier_count = sum(
        member.site == caller.site and arrived_at - _START_WINDOW_SECONDS < at < arrived_at
        for member, at in arrival_times.items()
    )
    return earlier_count < _DIRECT_RECEIVER_COUNT


@dataclass
class _Entry:
    offer: asyncio.Task[ChunkOffer]
    receivers: dict[Member, float] = field(default_factory=dict)  # with the time of arrival


class ChunkOffers:
    """Those of one part type. They are only in memory, and a lost list only costs time."""

    def __init__(self, blobs: BlobStore) -> None:
        self._blobs = blobs
        self._entries: dict[str, _Entry] = {}

    async def get_offer(self, digest: str, caller: Member | None) -> ChunkOffer:
        """A `caller` gets peers, and is named to other callers."""
        if (entry := self._entries.get(digest)) is None:
            creation = asyncio.to_thread(create_offer, self._blobs, digest)
            entry = _Entry(start_background_task(creation, f"hashing the chunks of {digest}"))
            entry.offer.add_done_callback(lambda task: self._schedule_removal(digest, task))
            self._entries[digest] = entry
        if caller is not None:
            entry.receivers.pop(caller, None)
            entry.receivers[caller] = time.monotonic()
        offer = await asyncio.shield(entry.offer)
        if caller is None:
            return offer
        return msgspec.structs.replace(
            offer,
            peer_ids=tuple(peer.node_id for peer in select_peers(list(entry.receivers), caller)),
            is_direct=is_direct_receiver(entry.receivers, caller),
        )

    def _schedule_removal(self, digest: str, task: asyncio.Task[ChunkOffer]) -> None:
        seconds = 0.0 if task.cancelled() or task.exception() else _LIFETIME_SECONDS
        task.get_loop().call_later(seconds, self._entries.pop, digest)
