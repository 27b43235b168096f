"""Stores the coverage state as a chain of change sets; the first one starts from no vectors."""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np
from blake3 import blake3

from refbank.banks.segments import read_segment, write_segment
from refbank.coreset import CoverageState
from refbank.errors import InvalidInputError
from refbank.protocol.manifests import Manifest
from refbank.storage.blobs import BlobStore
from refbank.vectors import VectorIds

MAX_CHANGE_SET_COUNT = 16

_KIND = "checkpoint"
_COLUMNS = ("statuses", "covering_ids", "distances")


@dataclass(frozen=True)
class ChangeSet:
    """Holds the entries of `changed_ids`, followed by those of all IDs from `first_new_id`."""

    digest: str
    changed_ids: VectorIds
    first_new_id: int
    entry_count: int


@dataclass(frozen=True)
class Checkpoint:
    state: CoverageState
    change_sets: tuple[ChangeSet, ...] = ()


def compute_binding(rows_digest: str, previous_digest: str | None, ledger: str) -> bytes:
    """Identify the bank and the ledger position. Distances to another bank certify nothing."""
    return blake3(f"{rows_digest}/{previous_digest}/{ledger}".encode()).digest()


def read_checkpoint(blobs: BlobStore, manifest: Manifest) -> Checkpoint:
    count = manifest.vector_count
    state = CoverageState(np.empty(count, np.uint8), np.empty(count, np.int64), np.empty(count))
    change_sets, end, binding = [], 0, b""
    for digest in manifest.checkpoint:
        arrays = read_segment(blobs, digest, _KIND)
        changed_ids, (start, stop) = arrays["changed_ids"].copy(), arrays["new_id_range"].tolist()
        if start != end or stop > count:
            binding = b""
            break
        for name in _COLUMNS:
            getattr(state, name)[changed_ids] = arrays[f"changed_{name}"]
            getattr(state, name)[start:stop] = arrays[f"new_{name}"]
        change_sets.append(ChangeSet(digest, changed_ids, start, len(changed_ids) + stop - start))
        end, binding = stop, arrays["binding"].tobytes()
    expected = compute_binding(manifest.rows_digest, manifest.previous_digest, manifest.ledger)
    if binding != expected or end != count:
        raise InvalidInputError(
            f"the checkpoint of version={manifest.version} belongs to another bank or ledger "
            f"position than rows_digest={manifest.rows_digest}, vector_count={count}"
        )
    return Checkpoint(state, tuple(change_sets))


def write_checkpoint(
    blobs: BlobStore,
    previous: Checkpoint,
    state: CoverageState,
    changed_ids: VectorIds,
    binding: bytes,
) -> tuple[str, ...]:
    """Return the chain for `state`, which differs from `previous` in `changed_ids`.

    A chain that is too long is cut at the first change set that its successors outweigh, and the
    rest is written as one. Each entry is thus rewritten a logarithmic number of times.
    """
    chain = list(previous.change_sets)
    start = previous.state.vector_count if chain else 0
    if len(chain) >= MAX_CHANGE_SET_COUNT:
        sizes = np.array([*(item.entry_count for item in chain), len(changed_ids)])
        is_outweighed = sizes[:-1] <= sizes.sum() - np.cumsum(sizes)[:-1]
        is_outweighed[-1] = True
        cut = int(is_outweighed.argmax())
        changed_ids = np.concatenate([changed_ids, *(item.changed_ids for item in chain[cut:])])
        chain, start = chain[:cut], chain[cut].first_new_id
    changed_ids = np.unique(changed_ids[changed_ids < start])
    digest = write_segment(
        blobs,
        _KIND,
        binding=np.frombuffer(binding, np.uint8),
        changed_ids=changed_ids,
        new_id_range=np.array([start, state.vector_count]),
        **{f"changed_{name}": getattr(state, name)[changed_ids] for name in _COLUMNS},
        **{f"new_{name}": getattr(state, name)[start:] for name in _COLUMNS},
    )
    return (*(item.digest for item in chain), digest)
