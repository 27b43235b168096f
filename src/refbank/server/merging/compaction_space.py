"""Reserves the disk space of new shard bases, on the node that builds them and on each receiver."""

from __future__ import annotations

import asyncio
import time
from collections.abc import Mapping

from refbank.banks.disk_space import InsufficientSpaceError, estimate_base_bytes
from refbank.errors import ConflictError, RefbankError
from refbank.protocol.messages import Member
from refbank.server.archive.archive import Archive
from refbank.server.archive.disk_account import DiskAccount, SpaceRequest, Writer
from refbank.server.cluster.peers import Peers
from refbank.server.concurrency import start_background_task
from refbank.server.scoring.placement import Placement

_CALL_TIMEOUT_SECONDS = 5.0


class CompactionSpace:
    def __init__(self, peers: Peers, placement: Placement, account: DiskAccount) -> None:
        self._peers, self._placement, self._account = peers, placement, account
        self._holders: dict[tuple[str, Writer], set[Member]] = {}

    async def _request_space(self, member: Member, name: str, request: SpaceRequest) -> str:
        if member == self._peers.member:
            return self._account.reserve_bytes(name, request, time.monotonic())
        try:
            reply = await self._peers.call_peer(
                member,
                "PUT",
                f"/internal/part-types/{name}/disk-reservation",
                message=request,
                timeout_seconds=_CALL_TIMEOUT_SECONDS,
            )
        except RefbankError:  # One slow node must not stop compactions, so its report decides.
            state = self._peers.get_state(member)
            free_bytes = state.upload_space_bytes if state else None
            if free_bytes is not None and free_bytes < request.byte_count:
                return f"the disk has {free_bytes / 1e6:,.0f} MB for uploads"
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
