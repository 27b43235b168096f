"""The catalog's values for a wait for copies; see protocol/copy_waits.py."""

from __future__ import annotations

from collections.abc import Iterable, Mapping

import msgspec

from refbank.protocol.copy_waits import CopyWait, HolderNode, StoredWait, summarize_holders
from refbank.server.cluster import keys
from refbank.storage.metadata import Record


def decode_copy_wait(records: Mapping[str, Record], name: str) -> StoredWait:
    record = records.get(keys.COPY_WAITS + name)
    return msgspec.json.decode(record.value, type=StoredWait) if record else None


def decode_awaited_nodes(records: Mapping[str, Record]) -> tuple[HolderNode, ...] | None:
    """Return None until a restore has finished, or a recovery has begun a wait."""
    record = records.get(keys.AWAITED_NODES)
    return msgspec.json.decode(record.value, type=tuple[HolderNode, ...]) if record else None


def encode_awaited_nodes(nodes: Iterable[HolderNode]) -> dict[str, bytes]:
    return {keys.AWAITED_NODES: msgspec.json.encode(sorted(set(nodes)))}


def decode_listed_nodes(records: Mapping[str, Record]) -> set[HolderNode]:
    record = records.get(keys.LISTED_NODES)
    return msgspec.json.decode(record.value, type=set[HolderNode]) if record else set()


def encode_listed_nodes(nodes: Iterable[HolderNode]) -> dict[str, bytes]:
    return {keys.LISTED_NODES: msgspec.json.encode(sorted(set(nodes)))}


def encode_restored_wait(
    records: Mapping[str, Record], name: str, *, awaits_copies: bool
) -> dict[str, bytes]:
    """Return the puts that create a lost part type's wait. `records` covers both lists of nodes.

    Each listed node is awaited again, since it has only presented the other part types' copies.
    """
    awaited = decode_awaited_nodes(records)
    if nodes := sorted(decode_listed_nodes(records).union(awaited or ())):
        wait = CopyWait() if awaits_copies else summarize_holders((), nodes)
        return encode_wait_boundary(name, wait) | encode_awaited_nodes(nodes)
    if awaits_copies:
        return encode_wait_boundary(name, CopyWait())
    return {} if awaited is None else {keys.COPY_WAITS + name: msgspec.json.encode(None)}


def encode_wait_boundary(name: str, wait: StoredWait) -> dict[str, bytes]:
    """Return the puts that start or end a wait.

    The removal marker makes each station need a list of removed rows, which no node sends during
    the wait. At the end, it outdates every list that lacks a presented removal.
    """
    return {
        keys.COPY_WAITS + name: msgspec.json.encode(wait),
        keys.REMOVAL_MARKERS + name: b"1",
    }
