"""The parts of a draft that any node of the storage group can compute. This module does not import
Numba.

A subtask names all of its input, so a node needs no earlier subtask, and repeating one is harmless.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from typing import Protocol

import msgspec
from blake3 import blake3

from refbank.banks.tasks import Leaf
from refbank.protocol.manifests import ShardLayout

ID_LIST_KIND = "merge-ids"


class VectorList(msgspec.Struct, frozen=True, array_like=True):
    """Vector IDs, with the contributions that hold their vectors."""

    vector_ids: bytes  # int64
    leaves: list[Leaf]


class StoredRows(msgspec.Struct, frozen=True, array_like=True):
    """The rows of a temporary index."""

    blob: str  # an ID list whose array "vector_list" is an encoded `VectorList`
    query_count: float


class SearchSubtask(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    """Its result is the queries' float64 distances, followed by their int64 nearest rows."""

    dimension: int
    keeps_rows: bool  # in the temporary indexes
    node_count: int  # that share the search
    shards: tuple[ShardLayout, ...]  # of the draft's base
    row_sets: list[int | StoredRows]  # A number is an index of `shards`.
    removed_ids: str  # an ID list with one array for each of `row_sets`, named by its index
    retained_blobs: list[str]  # of the `StoredRows` that later subtasks may name
    queries: VectorList
    bounds: bytes  # float64
    excludes_self: bool


class IndexSubtask(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    """Its result is the encoded list of the `ShardLayout` of each new base."""

    dimension: int
    shard_rows: list[VectorList]
    sample: VectorList


class Subtask(msgspec.Struct, frozen=True):
    """Only workers decode the body, a `SearchSubtask` or an `IndexSubtask`."""

    blobs: list[str]  # that it reads
    body: bytes


class SubtaskResult(msgspec.Struct, frozen=True):
    blobs: list[str]  # that it has written
    body: bytes
    checksum: bytes  # A wrong distance would give a wrong certificate.

    @classmethod
    def create(cls, subtask_body: bytes, body: bytes, blobs: Sequence[str] = ()) -> SubtaskResult:
        return cls(list(blobs), body, blake3(blake3(subtask_body).digest() + body).digest())

    def answers(self, subtask: Subtask) -> bool:
        return self.checksum == self.create(subtask.body, self.body).checksum


class DraftProgress(msgspec.Struct, frozen=True):
    row_count: int
    inserted_count: int  # in this draft
    radius: float  # the distance from the bank at which rows were last inserted
    is_certified: bool = False


class NewBase(msgspec.Struct, frozen=True):
    digest: str


class Group(Protocol):
    """The storage group, as the worker that builds a draft sees it."""

    @property
    def node_count(self) -> int:
        """The nodes that may run subtasks, this one included."""

    def run_subtasks(
        self, subtasks: Sequence[Subtask], run_locally: Callable[[int], None]
    ) -> dict[int, bytes]:
        """Return by index the result of each subtask for which `run_locally` was not called.

        They start in order, and none should take longer than its predecessor.
        """

    def report_progress(self, progress: DraftProgress | NewBase) -> None:
        """Several threads may call it."""


class _SingleNode:
    node_count = 1

    def run_subtasks(
        self, subtasks: Sequence[Subtask], run_locally: Callable[[int], None]
    ) -> dict[int, bytes]:
        for index in range(len(subtasks)):
            run_locally(index)
        return {}

    def report_progress(self, progress: DraftProgress | NewBase) -> None:
        """Nobody follows the draft."""


SINGLE_NODE: Group = _SingleNode()
