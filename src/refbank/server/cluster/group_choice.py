"""Chooses the storage group of a new part type."""

from __future__ import annotations

from collections import Counter

from refbank.errors import InvalidInputError
from refbank.protocol.layout_rules import choose_group, count_group_nodes
from refbank.quorum import compute_majority
from refbank.server.cluster.coordinator import Coordinator


def measure_free_bytes(coordinator: Coordinator, group: str) -> int | None:
    """Return the space for uploads on a majority of `group`, or None if that is unknown."""
    members = coordinator.catalog.list_group(group)
    states = filter(None, map(coordinator.peers.get_state, members))
    sizes = [s.upload_space_bytes * s.can_write for s in states if s.upload_space_bytes is not None]
    count = compute_majority(len(members))
    return sorted(sizes)[-count] if len(sizes) >= count else None


def select_group(coordinator: Coordinator, named_group: str | None, bank_bytes: int) -> str:
    """Return `named_group`, or else the best group for a bank of `bank_bytes` at full capacity."""
    members = coordinator.catalog.list_members()
    groups = sorted(count_group_nodes(members))
    if named_group is not None and named_group not in groups:
        raise InvalidInputError(
            f"group={named_group!r:.80} has no storage node; expected one of {', '.join(groups)}"
        )
    if named_group is not None or len(groups) == 1:
        return named_group or groups[0]
    used_bytes = Counter(dict.fromkeys(groups, bank_bytes))
    for part_type in coordinator.catalog.part_types.values():
        used_bytes[part_type.group] += 4 * part_type.capacity * part_type.dimension
    sizes = {group: measure_free_bytes(coordinator, group) for group in groups}
    free_bytes = {group: size for group, size in sizes.items() if size is not None}
    return choose_group(members, used_bytes, free_bytes)
