"""The tree along which nodes' states travel, and the changes that its edges carry. No I/O."""

from __future__ import annotations

import itertools
import secrets
from collections.abc import Iterable, Iterator, Mapping, Sequence

import msgspec

from refbank.protocol.messages import Member
from refbank.server.cluster.node_state import LoadedShards, NodeState
from refbank.server.mappings import apply_item_changes, list_changed_keys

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


class StateChanges(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    cursor: Cursor
    is_complete: bool
    values: dict[str, NodeState | None]  # by node ID; None: deleted
    # For some of `values`, whose `loaded` is then empty: its changes. None: no longer loaded.
    loaded_changes: dict[str, dict[str, LoadedShards | None]] = {}


class _LoadedHistory:
    """The number of the table's change at which each of one node's banks last changed."""

    def __init__(self, first_number: int) -> None:
        self.first_number = first_number
        self._numbers: dict[str, int] = {}  # in ascending order

    def record_changes(self, names: Iterable[str], number: int) -> None:
        for name in names:
            self._numbers.pop(name, None)
            self._numbers[name] = number

    def list_names(self, after_number: int) -> Iterator[str]:
        numbers = self._numbers
        return itertools.takewhile(lambda name: numbers[name] > after_number, reversed(numbers))


class StateTable:
    """Nodes' states. It can list their changes since a cursor."""

    def __init__(self) -> None:
        self._incarnation, self._change_count = secrets.token_hex(8), 0
        self._change_numbers: dict[str, int] = {}
        self._histories: dict[str, _LoadedHistory] = {}
        self.values: Mapping[str, NodeState] = {}

    def replace_values(self, values: Mapping[str, NodeState]) -> bool:
        """Return whether anything has changed."""
        changed = [
            key for key in {*values, *self.values} if values.get(key) != self.values.get(key)
        ]
        self._change_count += bool(changed)
        for key in changed:
            self._change_numbers[key] = self._change_count
            if key in values and key in self.values:
                names = list_changed_keys(self.values[key].loaded, values[key].loaded)
                self._histories[key].record_changes(names, self._change_count)
            else:
                self._histories[key] = _LoadedHistory(self._change_count)
        self.values = values
        return bool(changed)

    def list_changes(self, cursor: Cursor, *, splits_loaded: bool) -> StateChanges:
        """Without `splits_loaded`, which release 0.5.0 needs, each changed state is whole."""
        count = cursor[1] if cursor[0] == self._incarnation else 0
        values = {k: self.values.get(k) for k, n in self._change_numbers.items() if n > count}
        loaded_changes = {}
        for key, state in values.items() if splits_loaded else ():
            if state is not None and (history := self._histories[key]).first_number <= count:
                loaded_changes[key] = {n: state.loaded.get(n) for n in history.list_names(count)}
                values[key] = msgspec.structs.replace(state, loaded={})
        return StateChanges(
            cursor=(self._incarnation, self._change_count),
            is_complete=count == 0,
            values=values,
            loaded_changes=loaded_changes,
        )


class StateReplica:
    """A copy of another node's `StateTable`."""

    def __init__(self) -> None:
        self.cursor = INITIAL_CURSOR
        self.values: dict[str, NodeState] = {}

    def apply_changes(self, changes: StateChanges) -> None:
        """Ignore changes that arrive late, or that extend a copy which this one is not."""
        if changes.cursor[0] == self.cursor[0]:
            if changes.cursor <= self.cursor:
                return
            values = self.values | changes.values
        elif changes.is_complete:
            values = changes.values
        else:
            return
        for key, loaded_changes in changes.loaded_changes.items():
            if (state := values.get(key)) is None or key not in self.values:
                self.cursor = INITIAL_CURSOR
                return
            loaded = apply_item_changes(self.values[key].loaded, loaded_changes)
            values[key] = msgspec.structs.replace(state, loaded=loaded)
        self.values = {key: value for key, value in values.items() if value is not None}
        self.cursor = changes.cursor
