"""Shard segments: a serialized index as the base, and deltas of added and removed rows."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from refbank.banks.row_changes import subtract_ids
from refbank.banks.segments import Arrays, encode_segment, read_segment, write_segment
from refbank.errors import InvalidInputError
from refbank.protocol.manifests import ShardLayout
from refbank.search import CPU_BACKEND, ExactIndex, SearchBackend, search_indexes
from refbank.storage.blobs import BlobStore
from refbank.vectors import VectorIds, Vectors

BASE_KIND = "shard-base"
DELTA_KIND = "shard-delta"
SAMPLE_IDS_NAME = "sample_ids"


@dataclass(frozen=True)
class LoadedShard:
    layout: ShardLayout
    index: ExactIndex  # its row IDs are vector IDs


def build_base(
    read_vectors: Callable[[VectorIds], Vectors],
    row_ids: VectorIds,
    sample_ids: VectorIds,
    thread_count: int,
) -> ExactIndex:
    """Index the ascending `row_ids` for queries like the rows `sample_ids`.

    The result does not depend on `thread_count`, so a subscriber can repeat the call.
    """
    return ExactIndex.build(
        read_vectors(row_ids),
        row_ids=row_ids,
        thread_count=thread_count,
        query_sample=read_vectors(sample_ids),
    )


def find_corrupt_rows(
    index: ExactIndex, row_ids: VectorIds, vectors: Vectors, thread_count: int
) -> NDArray[np.bool_]:
    """Return which of the rows `index` has altered, or does not find in a search."""
    is_altered = (index.get_vectors(row_ids) != vectors).any(axis=1)
    # Under an upper bound of 0, a row is found only if all its stored bounds hold.
    distances, _ = search_indexes(
        [index], vectors, upper_bounds=np.zeros(len(row_ids)), thread_count=thread_count
    )
    is_corrupt: NDArray[np.bool_] = is_altered | (distances != 0)
    return is_corrupt


def encode_base(index: ExactIndex, sample_ids: VectorIds | None) -> list[bytes | memoryview]:
    """With the `sample_ids` of `build_base`, the segment names all that it was built from."""
    sample = {} if sample_ids is None else {SAMPLE_IDS_NAME: sample_ids}
    return encode_segment(BASE_KIND, index.get_arrays() | sample)


def write_base(
    blobs: BlobStore, index: ExactIndex, sample_ids: VectorIds | None = None
) -> ShardLayout:
    digest = blobs.write(encode_base(index, sample_ids))
    return ShardLayout(base=digest, row_count=index.row_count, base_row_count=index.row_count)


def write_delta(
    blobs: BlobStore,
    layout: ShardLayout,
    added_vectors: Vectors,
    added_ids: VectorIds,
    removed_ids: VectorIds,
) -> ShardLayout:
    """Return `layout` with one more delta."""
    digest = write_segment(
        blobs, DELTA_KIND, vectors=added_vectors, added=added_ids, removed=removed_ids
    )
    return ShardLayout(
        base=layout.base,
        deltas=(*layout.deltas, digest),
        row_count=layout.row_count + len(added_ids) - len(removed_ids),
        base_row_count=layout.base_row_count,
        changed_row_count=layout.changed_row_count + len(added_ids) + len(removed_ids),
    )


def compute_net_changes(deltas: Sequence[Arrays]) -> tuple[VectorIds, VectorIds, NDArray[np.intp]]:
    """Return the added and removed IDs, and the former's positions among all added rows."""
    added, removed = (np.concatenate([d[name] for d in deltas]) for name in ("added", "removed"))
    ids, positions, inverse = np.unique(
        np.concatenate([added, removed]), return_index=True, return_inverse=True
    )
    balances = np.bincount(inverse, np.repeat([1, -1], [len(added), len(removed)]), len(ids))
    return ids[balances > 0], ids[balances < 0], positions[balances > 0]


def combine_deltas(
    blobs: BlobStore, digests: Sequence[str]
) -> tuple[Vectors, VectorIds, VectorIds]:
    """Return the net effect of consecutive deltas: added vectors, their IDs and removed IDs."""
    deltas = [read_segment(blobs, digest, DELTA_KIND) for digest in digests]
    added_ids, removed_ids, positions = compute_net_changes(deltas)
    return np.concatenate([delta["vectors"] for delta in deltas])[positions], added_ids, removed_ids


def read_shard_ids(blobs: BlobStore, layout: ShardLayout) -> VectorIds:
    """Return the ascending vector IDs of the shard's rows, without indexing its deltas."""
    ids = ExactIndex.from_arrays(read_segment(blobs, layout.base, BASE_KIND)).get_row_ids()
    if not layout.deltas:
        return ids
    _, added_ids, removed_ids = combine_deltas(blobs, layout.deltas)
    return np.sort(np.append(subtract_ids(ids, removed_ids), added_ids))


def load_shard(
    blobs: BlobStore,
    layout: ShardLayout,
    previous: LoadedShard | None = None,
    thread_count: int = 1,
    backend: SearchBackend = CPU_BACKEND,
) -> LoadedShard:
    """Load `layout` into private memory. If `previous` is a prefix of it, read only the rest."""
    if previous is not None and previous.layout.is_prefix_of(layout):
        index, deltas = previous.index, layout.deltas[len(previous.layout.deltas) :]
    else:
        index = backend.load_index(read_segment(blobs, layout.base, BASE_KIND))
        deltas = layout.deltas
    if deltas:
        index = backend.update_index(
            index, *combine_deltas(blobs, deltas), thread_count=thread_count
        )
    if index.row_count != layout.row_count:
        raise InvalidInputError(
            f"the shard with base={layout.base} has {index.row_count} rows; "
            f"expected row_count={layout.row_count}"
        )
    return LoadedShard(layout, index)
