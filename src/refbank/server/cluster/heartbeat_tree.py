"""The tree along which nodes' states travel, and the changes that its edges carry. No I/O."""

from __future__ import annotations

import bisect
import secrets
from collections.abc import Iterable, Mapping, Sequence

import msgspec

from refbank.protocol.messages import Member
from refbank.server.cluster.node_state import LoadedShards, NodeState
from refbank.server.mappings import apply_item_changes, list_changed_keys

Cursor = tuple[str, int]  # a table's incarnation and its number of changes

INITIAL_CURSOR: Cursor = ("", 0)
MAX_CHILD_COUNT = 16
# Of one table's banks, or of the catalog, in one heartbeat. It must cross a plant's link in 2.5 s.
MAX_PAGE_BYTES = 2**17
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
    has_more: bool = False  # The banks that have changed after `cursor` follow in the next page.


def _estimate_bytes(name: str, loaded: LoadedShards | None) -> int:
    return len(name) + (40 + 4 * len(loaded.shards) if loaded else 8)


class StateTable:
    """Nodes' states. It can list their changes since a cursor.

    Each change of a loaded bank has its own number, so a page can end within one node's state.
    """

    def __init__(self) -> None:
        self._incarnation, self._change_count = secrets.token_hex(8), 0
        self._change_numbers: dict[str, int] = {}  # of each node's last change
        self._first_numbers: dict[str, int] = {}  # of the change that has added it
        self._bank_numbers: dict[str, dict[str, int]] = {}  # of the last change, by node and name
        self._log: list[tuple[int, str, str]] = []  # those numbers, and some outdated ones
        self.values: Mapping[str, NodeState] = {}

    def _is_current(self, entry: tuple[int, str, str]) -> bool:
        number, key, name = entry
        return self._bank_numbers[key].get(name) == number

    def replace_values(self, values: Mapping[str, NodeState]) -> bool:
        """Return whether anything has changed."""
        changed = [
            key for key in {*values, *self.values} if values.get(key) != self.values.get(key)
        ]
        for key in changed:
            self._change_count += 1
            names: Iterable[str]
            if key in values and key in self.values:
                names = list_changed_keys(self.values[key].loaded, values[key].loaded)
            else:
                self._first_numbers[key], self._bank_numbers[key] = self._change_count, {}
                names = values[key].loaded if key in values else ()
            for name in names:
                self._change_count += 1
                self._bank_numbers[key][name] = self._change_count
                self._log.append((self._change_count, key, name))
            self._change_numbers[key] = self._change_count
        if changed and len(self._log) > 2 * sum(map(len, self._bank_numbers.values())):
            self._log = list(filter(self._is_current, self._log))
        self.values = values
        return bool(changed)

    def _list_page(self, count: int) -> tuple[dict[str, dict[str, LoadedShards | None]], int]:
        """Return the banks that have changed after `count`, by node, and the page's last number."""
        banks: dict[str, dict[str, LoadedShards | None]] = {}
        byte_count = 0
        for index in range(bisect.bisect_left(self._log, (count + 1,)), len(self._log)):
            number, key, name = entry = self._log[index]
            if self._is_current(entry):
                if byte_count >= MAX_PAGE_BYTES:
                    return banks, number - 1
                loaded = banks.setdefault(key, {})[name] = self.values[key].loaded.get(name)
                byte_count += _estimate_bytes(name, loaded)
        return banks, self._change_count

    def list_changes(self, cursor: Cursor, *, splits_loaded: bool) -> StateChanges:
        """Return every changed node, and one page of their banks.

        Without `splits_loaded`, which release 0.5.0 needs, each changed state is whole.
        """
        count = cursor[1] if cursor[0] == self._incarnation else 0
        values = {k: self.values.get(k) for k, n in self._change_numbers.items() if n > count}
        banks, end = self._list_page(count) if splits_loaded else ({}, self._change_count)
        loaded_changes = {}
        for key, state in values.items() if splits_loaded else ():
            if state is not None:
                changes, loaded = banks.get(key, {}), {}
                if self._first_numbers[key] <= count:
                    loaded_changes[key] = changes
                else:
                    loaded = {name: item for name, item in changes.items() if item is not None}
                values[key] = msgspec.structs.replace(state, loaded=loaded)
        return StateChanges(
            cursor=(self._incarnation, end),
            is_complete=count == 0,
            values=values,
            loaded_changes=loaded_changes,
            has_more=end < self._change_count,
        )


class StateReplica:
    """A copy of another node's `StateTable`."""

    def __init__(self) -> None:
        self.cursor = INITIAL_CURSOR
        self.values: dict[str, NodeState] = {}
        self._received: dict[str, NodeState] = {}  # up to `cursor`
        # Until the last page of another table, the banks of the earlier copy fill the gaps.
        self._earlier: dict[str, NodeState] | None = None

    @property
    def is_partial(self) -> bool:
        """Whether banks are missing from the first copy that it receives."""
        return self._earlier == {}

    def _fill_gaps(self, state: NodeState) -> NodeState:
        earlier = (self._earlier or {}).get(state.node_id)
        if earlier is None or earlier.boot_id != state.boot_id:
            return state
        return msgspec.structs.replace(state, loaded=earlier.loaded | state.loaded)

    def apply_changes(self, changes: StateChanges) -> None:
        """Ignore changes that arrive late, or that extend a copy which this one is not."""
        if changes.cursor[0] == self.cursor[0]:
            if changes.cursor <= self.cursor:
                return
            values = self._received | changes.values
        elif changes.is_complete:
            values, self._earlier = dict(changes.values), self.values
        else:
            return
        for key, loaded_changes in changes.loaded_changes.items():
            if (state := values.get(key)) is None or key not in self._received:
                self.cursor = INITIAL_CURSOR
                return
            loaded = apply_item_changes(self._received[key].loaded, loaded_changes)
            values[key] = msgspec.structs.replace(state, loaded=loaded)
        self._received = {key: value for key, value in values.items() if value is not None}
        self.cursor, self._earlier = changes.cursor, self._earlier if changes.has_more else None
        self.values = {key: self._fill_gaps(state) for key, state in self._received.items()}
