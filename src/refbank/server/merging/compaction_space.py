"""Reserves the disk space of new shard bases, on the node that builds them and on each receiver."""

from __future__ import annotations

import asyncio
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Literal

import msgspec

from refbank.banks.disk_space import InsufficientSpaceError, check_spare_space, estimate_base_bytes
from refbank.errors import ConflictError, RefbankError
from refbank.protocol.messages import Member
from refbank.server.archive.archive import Archive
from refbank.server.cluster.peers import Peers
from refbank.server.concurrency import start_background_task
from refbank.server.scoring.placement import Placement

Writer = Literal["compaction", "merge", "resize"]

_EXPIRY_SECONDS = 1800.0  # of a reservation whose builder has failed without releasing it
_CALL_TIMEOUT_SECONDS = 5.0


class SpaceRequest(msgspec.Struct, frozen=True, kw_only=True):
    """It replaces the part type's earlier reservation for the same writer."""

    writer: Writer
    byte_count: int  # 0 releases it


class DiskReservations:
    """This node's space that bases are about to take. Uploads are not limited by it."""

    def __init__(self, data_directory: Path, *, stores_uploads: bool = True) -> None:
        self._directory, self._stores_uploads = data_directory, stores_uploads
        self._reservations: dict[tuple[str, Writer], tuple[int, float]] = {}  # bytes, expiry time

    def count_reserved_bytes(self, now: float) -> int:
        return sum(size for size, end in self._reservations.values() if now < end)

    def reserve_bytes(self, part_type: str, request: SpaceRequest, now: float) -> str:
        """Return the reason for a refusal, or "" if the space is reserved."""
        self._reservations.pop(key := (part_type, request.writer), None)
        if request.byte_count:
            reserved_bytes = self.count_reserved_bytes(now)
            try:
                check_spare_space(
                    self._directory,
                    reserved_bytes + request.byte_count,
                    stores_uploads=self._stores_uploads,
                )
            except InsufficientSpaceError as error:
                return str(error)
            self._reservations[key] = request.byte_count, now + _EXPIRY_SECONDS
        return ""


class CompactionSpace:
    def __init__(self, peers: Peers, placement: Placement, data_directory: Path) -> None:
        self._peers, self._placement = peers, placement
        self.reservations = DiskReservations(
            data_directory, stores_uploads=not peers.member.is_scoring_only
        )
        self._holders: dict[tuple[str, Writer], set[Member]] = {}

    async def _request_space(self, member: Member, name: str, request: SpaceRequest) -> str:
        if member == self._peers.member:
            return self.reservations.reserve_bytes(name, request, time.monotonic())
        try:
            reply = await self._peers.call_peer(
                member,
                "PUT",
                f"/internal/part-types/{name}/disk-reservation",
                message=request,
                timeout_seconds=_CALL_TIMEOUT_SECONDS,
            )
        except RefbankError:  # It is unreachable, or runs a release without reservations.
            return ""
        return reply.decode()

    async def reserve_space(
        self,
        archive: Archive,
        writer: Writer,
        shard_bytes: Mapping[int, int],
        *,
        is_written: bool = False,
    ) -> None:
        """Reserve the bases' sizes on each live node that stores them, until `release_space`.

        With `is_written`, this node has them already. Raises InsufficientSpaceError.
        """
        name = archive.name
        sizes = {
            member: sum(shard_bytes.get(shard, 0) for shard in shards)
            for member, shards in self._placement.get_replicas(name).items()
        } | dict.fromkeys(archive.list_group(), sum(shard_bytes.values()))
        if is_written:
            sizes[self._peers.member] = 0
        members = [member for member in sizes if self._peers.get_state(member)]
        self._holders.setdefault((name, writer), set()).update(members)
        refusals = await asyncio.gather(
            *(
                self._request_space(m, name, SpaceRequest(writer=writer, byte_count=sizes[m]))
                for m in members
            )
        )
        if reasons := [f"on {m.node_id}, {r}" for m, r in zip(members, refusals, strict=True) if r]:
            self.release_space(name, writer)
            raise InsufficientSpaceError("; ".join(reasons))

    async def reserve_bank(self, archive: Archive, writer: Writer, row_count: int) -> None:
        """Like `reserve_space`, for all bases of a bank of `row_count` rows."""
        dimension, shard_count = archive.part_type.dimension, archive.part_type.shard_count
        shard_bytes = estimate_base_bytes(row_count, dimension) // shard_count
        await self.reserve_space(archive, writer, dict.fromkeys(range(shard_count), shard_bytes))

    async def check_capacity(self, archive: Archive, capacity: int) -> None:
        """Raise ConflictError if `capacity` enlarges the bank beyond the nodes' free space."""
        if (head := await archive.read_head()) is None:
            return
        manifest = await archive.read_manifest(head.digest)
        if (row_count := min(manifest.vector_count, capacity)) > manifest.capacity:
            try:
                await self.reserve_bank(archive, "resize", row_count)
            except InsufficientSpaceError as error:
                raise ConflictError(
                    f"a bank with capacity={capacity} does not fit: {error}"
                ) from error
            self.release_space(archive.name, "resize")

    def release_space(self, name: str, writer: Writer) -> None:
        request = SpaceRequest(writer=writer, byte_count=0)
        for member in self._holders.pop((name, writer), ()):
            start_background_task(self._request_space(member, name, request), "releasing space")
