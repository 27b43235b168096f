"""The tree along which nodes' states travel, and the changes that its edges carry. No I/O."""

from __future__ import annotations

import secrets
from collections.abc import Mapping, Sequence
from typing import Generic, TypeVar

import msgspec

from refbank.protocol.messages import Member

T = TypeVar("T")
Cursor = tuple[str, int]  # a table's incarnation and its number of changes

INITIAL_CURSOR: Cursor = ("", 0)
MAX_CHILD_COUNT = 16
_PARENT_COUNT = 2  # so that the failure of one node hides no other


def _sort_non_voters(members: Sequence[Member]) -> list[Member]:
    """Central scoring nodes come first, because a burst of uploads delays the storage nodes'
    replies, and plants come last. The order is total, so no cycle can form.
    """
    central_sites = {m.site for m in members if m.group is not None}
    others = [m for m in members if not m.voting]
    others.sort(key=lambda m: (m.site not in central_sites, m.group is not None))
    return others


def _get_parent_indices(index: int) -> range:
    first_index = _PARENT_COUNT * (index // MAX_CHILD_COUNT - 1)
    return range(first_index, first_index + _PARENT_COUNT)


def list_descendant_ids(members: Sequence[Member], node_id: str) -> set[str]:
    """Return the nodes below the non-voting node `node_id`."""
    others, indices = _sort_non_voters(members), set[int]()
    for index, member in enumerate(others):
        if member.node_id == node_id or not indices.isdisjoint(_get_parent_indices(index)):
            indices.add(index)
    return {others[index].node_id for index in indices} - {node_id}


def list_parents(members: Sequence[Member], node_id: str) -> list[Member]:
    """Return the voters for the first nodes, and a pair of earlier nodes for each later one."""
    others = _sort_non_voters(members)
    index = next((i for i, member in enumerate(others) if member.node_id == node_id), 0)
    if index < MAX_CHILD_COUNT:
        return [m for m in members if m.voting]
    return [others[parent_index] for parent_index in _get_parent_indices(index)]


class TableChanges(msgspec.Struct, Generic[T], frozen=True, kw_only=True):
    cursor: Cursor
    is_complete: bool
    values: dict[str, T | None]  # None: deleted


class VersionedTable(Generic[T]):
    """A mapping that can list its changes since a cursor."""

    def __init__(self) -> None:
        self._incarnation, self._change_count = secrets.token_hex(8), 0
        self._change_numbers: dict[str, int] = {}
        self.values: Mapping[str, T] = {}

    def replace_values(self, values: Mapping[str, T]) -> bool:
        """Return whether anything has changed."""
        changed = [
            key for key in {*values, *self.values} if values.get(key) != self.values.get(key)
        ]
        self._change_count += bool(changed)
        self._change_numbers.update(dict.fromkeys(changed, self._change_count))
        self.values = values
        return bool(changed)

    def list_changes(self, cursor: Cursor) -> TableChanges[T]:
        count = cursor[1] if cursor[0] == self._incarnation else 0
        return TableChanges(
            cursor=(self._incarnation, self._change_count),
            is_complete=count == 0,
            values={k: self.values.get(k) for k, n in self._change_numbers.items() if n > count},
        )


class TableReplica(Generic[T]):
    """A copy of another node's `VersionedTable`."""

    def __init__(self) -> None:
        self.cursor = INITIAL_CURSOR
        self.values: dict[str, T] = {}

    def apply_changes(self, changes: TableChanges[T]) -> None:
        """Ignore changes that arrive late, or that extend a copy which this one is not."""
        if changes.cursor[0] == self.cursor[0]:
            if changes.cursor <= self.cursor:
                return
            values = self.values | changes.values
        elif changes.is_complete:
            values = changes.values
        else:
            return
        self.values = {key: value for key, value in values.items() if value is not None}
        self.cursor = changes.cursor
