"""Decides whether a part type fits into another storage group."""

from __future__ import annotations

import asyncio
import contextlib

import msgspec

from refbank.banks.disk_space import estimate_base_bytes, estimate_removal_disk_bytes
from refbank.errors import ConflictError, RefbankError
from refbank.protocol.messages import Member, PartType
from refbank.quorum import compute_majority
from refbank.server.cluster.coordinator import Coordinator

DISK_USAGE_PATH = "/internal/part-types/{part_type}/disk-usage"
_CALL_TIMEOUT_SECONDS, _FIRST_TIMEOUT_SECONDS = 5.0, 0.5


class DiskUsage(msgspec.Struct, frozen=True):
    stored_bytes: int  # of the part type's files on the node
    free_bytes: int  # for uploads, after the running moves


async def _request_usage(
    coordinator: Coordinator, member: Member, name: str, timeout_seconds: float
) -> DiskUsage | None:
    """Return None if the node is down. For one that does not answer, its heartbeat stands in."""
    peers = coordinator.peers
    if (state := peers.get_state(member)) is None:
        return None
    try:
        path = DISK_USAGE_PATH.format(part_type=name)
        body = await peers.call_peer(member, "GET", path, timeout_seconds=timeout_seconds)
        usage = msgspec.json.decode(body, type=DiskUsage)
    except RefbankError:
        moves = coordinator.catalog.moves.values()
        arrivals = (m for m in moves if m.state != "complete" and m.target == member.group)
        arriving_bytes = sum(move.byte_count or 0 for move in arrivals)
        usage = DiskUsage(0, max((state.upload_space_bytes or 0) - arriving_bytes, 0))
    return DiskUsage(usage.stored_bytes, usage.free_bytes * state.can_write)


async def check_move_space(coordinator: Coordinator, part_type: PartType, group: str) -> int:
    """Return the size of the part type's files. Raise ConflictError unless `group` has room."""
    with contextlib.suppress(ConflictError):  # A stalled target node delays only a refusal.
        return await _check_space(coordinator, part_type, group, _FIRST_TIMEOUT_SECONDS)
    return await _check_space(coordinator, part_type, group, _CALL_TIMEOUT_SECONDS)


async def _check_space(
    coordinator: Coordinator, part_type: PartType, group: str, target_timeout_seconds: float
) -> int:
    catalog, name, dimension = coordinator.catalog, part_type.name, part_type.dimension
    sources, targets = catalog.list_group(part_type.group), catalog.list_group(group)
    usages = await asyncio.gather(
        *(_request_usage(coordinator, m, name, _CALL_TIMEOUT_SECONDS) for m in sources),
        *(_request_usage(coordinator, m, name, target_timeout_seconds) for m in targets),
    )
    byte_count = max((usage.stored_bytes for usage in usages[: len(sources)] if usage), default=0)
    removal_bytes = 0
    if (head := catalog.heads.get(name)) is not None:
        if not byte_count:  # The target then stops its copy when it runs out of space.
            byte_count = (4 * dimension + 8) * head.vector_count
            byte_count += estimate_base_bytes(head.row_count, dimension)
        removal_bytes = estimate_removal_disk_bytes(dimension, head.row_count, head.vector_count)
    # The files of an earlier attempt need no new space.
    sizes = sorted(u.free_bytes + u.stored_bytes for u in usages[len(sources) :] if u)
    if len(sizes) < (majority_count := compute_majority(len(targets))):
        raise ConflictError(f"group={group!r} has no live majority; first start its nodes")
    if (free_bytes := sizes[-majority_count]) <= byte_count + removal_bytes:
        raise ConflictError(
            f"part_type={name!r} needs {(byte_count + removal_bytes) / 1e6:,.0f} MB, but a "
            f"majority of group={group!r} has {free_bytes / 1e6:,.0f} MB free for uploads, after "
            "its running moves"
        )
    return byte_count
