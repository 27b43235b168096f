"""Rules for new names and for the sizes of storage groups. No I/O.

They apply to what a change introduces, so a cluster that already breaks one keeps working.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Collection, Mapping, Sequence

from refbank.errors import ConflictError, InvalidInputError
from refbank.protocol.messages import Member

MIN_REDUNDANT_NODE_COUNT = 3  # the smallest set that keeps its majority when one node fails


def normalize_name(name: str) -> str:
    return name.casefold().rstrip(".")


def check_new_name(name: str, existing_names: Collection[str], parameter: str) -> None:
    """Refuse a new `name` that differs from an existing one only by case or a final dot."""
    key = normalize_name(name)
    similar = [other for other in existing_names if normalize_name(other) == key]
    if similar and name not in similar:
        raise InvalidInputError(
            f"{parameter}={name!r} differs from the existing {parameter}={min(similar)!r} only by "
            "case or a final dot; use that spelling, or a distinct name"
        )


def check_member_names(member: Member, others: Sequence[Member]) -> None:
    check_new_name(member.node_id, {other.node_id for other in others}, "node_id")
    check_new_name(member.site, {other.site for other in others}, "site")
    if member.group is not None:
        check_new_name(member.group, count_group_nodes(others), "group")


def count_group_nodes(members: Sequence[Member]) -> Counter[str]:
    return Counter(member.group for member in members if member.group is not None)


def _find_small_sets(members: Sequence[Member]) -> dict[str | None, int]:
    """Return the size of each group, and under None of the voters, that survives no failure."""
    sizes = [*count_group_nodes(members).items(), (None, sum(m.is_voter for m in members))]
    return {key: size for key, size in sizes if size < MIN_REDUNDANT_NODE_COUNT}


def _can_be_redundant(members: Sequence[Member]) -> bool:
    return count_group_nodes(members).total() >= MIN_REDUNDANT_NODE_COUNT


def _describe_set(group: str | None, size: int) -> str:
    name = "the set of voting nodes" if group is None else f"group={group!r}"
    return f"{name} with node_count={size}"


def check_new_cluster(members: Sequence[Member]) -> None:
    for index, member in enumerate(members):
        check_member_names(member, members[:index])
    if _can_be_redundant(members) and (small_sets := _find_small_sets(members)):
        descriptions = " and ".join(_describe_set(*item) for item in small_sets.items())
        raise InvalidInputError(
            f"{descriptions} cannot survive a failure; each storage group and the set of voting "
            f"nodes need at least {MIN_REDUNDANT_NODE_COUNT} nodes"
        )


def check_removal(members: Sequence[Member], removed: Member, *, is_group_used: bool) -> None:
    """Refuse to take the redundancy of one set away while the cluster has the nodes for it."""
    remaining = [member for member in members if member != removed]
    already_small = _find_small_sets(members)
    for group, size in _find_small_sets(remaining).items():
        is_needed = group is None or is_group_used
        if is_needed and group not in already_small and _can_be_redundant(remaining):
            raise ConflictError(
                f"removing node {removed.node_id} would leave {_describe_set(group, size)}, which "
                "cannot survive a failure; first add another node to it, or use "
                "`refbank cluster replace-node`"
            )


def check_move(members: Sequence[Member], source: str, target: str) -> None:
    """Refuse a `target` group that survives no failure, unless `source` is no larger."""
    sizes = count_group_nodes(members)
    if sizes[target] < (min_size := min(sizes[source], MIN_REDUNDANT_NODE_COUNT)):
        raise ConflictError(
            f"{_describe_set(target, sizes[target])} cannot survive a failure; a move from "
            f"group={source!r} needs node_count={min_size}, so first add nodes to it"
        )


def choose_group(
    members: Sequence[Member], used_bytes: Mapping[str, int], free_bytes: Mapping[str, int]
) -> str:
    """Return the group for a new part type: one with free space, and a redundant one if any is.

    Among those, it has the least `used_bytes` (at full capacity) for each of its `free_bytes`. A
    group that `free_bytes` omits counts like the emptiest one.
    """
    sizes, default_bytes = count_group_nodes(members), max([1, *free_bytes.values()])

    def compute_rank(name: str) -> tuple[bool, bool, float, int, str]:
        free = free_bytes.get(name, default_bytes)
        is_small = sizes[name] < MIN_REDUNDANT_NODE_COUNT
        return not free, is_small, used_bytes.get(name, 0) / max(free, 1), -free, name

    return min(sizes, key=compute_rank)
