"""Stores the coverage state: its runs, then a chain of change sets of the member table.

The first change set starts from no slots. The last one also describes the rest of the state.
"""

from __future__ import annotations

from dataclasses import dataclass
from typing import cast

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from refbank.banks.runs import StoredRun
from refbank.banks.segments import Arrays, read_segment, write_segment
from refbank.coreset.cells import find_compaction_start
from refbank.coreset.state import Assignments, CoverageState, Members, Run
from refbank.errors import InvalidInputError
from refbank.protocol.manifests import Manifest
from refbank.storage.blobs import BlobStore

MAX_CHANGE_SET_COUNT = 16

_KIND = "checkpoint"


class _RunRecord(msgspec.Struct, array_like=True):
    number: int
    live_count: int
    index_digest: str
    entries_offset: int
    entry_count: int


class _Description(msgspec.Struct):
    binding: str
    next_run_number: int
    runs: list[_RunRecord]


@dataclass(frozen=True)
class ChangeSet:
    """Holds each column's values in its `changed_slots`, and in all slots from `first_new_slot`."""

    digest: str
    changed_slots: dict[str, NDArray[np.uint32]]
    first_new_slot: int
    value_count: int


@dataclass(frozen=True)
class Checkpoint:
    state: CoverageState
    change_sets: tuple[ChangeSet, ...] = ()


def compute_binding(rows_digest: str, previous_digest: str | None, ledger: str) -> str:
    """Identify the bank and the ledger position. Distances to another bank certify nothing."""
    return blake3(f"{rows_digest}/{previous_digest}/{ledger}".encode()).hexdigest()


def read_checkpoint(blobs: BlobStore, manifest: Manifest) -> Checkpoint:
    """Read the member table. The runs stay on disk."""
    last = read_segment(blobs, manifest.checkpoint[-1], _KIND)
    description = msgspec.json.decode(last["description"].tobytes(), type=_Description)
    expected = compute_binding(manifest.rows_digest, manifest.previous_digest, manifest.ledger)
    if description.binding != _bind_blobs(expected, manifest.checkpoint[:-1]):
        raise InvalidInputError(
            f"the checkpoint of version={manifest.version} belongs to another bank or ledger "
            f"position than rows_digest={manifest.rows_digest}, ledger={manifest.ledger}"
        )
    members, change_sets = Members.create_free(int(last["new_slot_range"][1])), []
    for digest in manifest.checkpoint[len(description.runs) : -1]:
        change_sets.append(_apply_change_set(members, digest, read_segment(blobs, digest, _KIND)))
    change_sets.append(_apply_change_set(members, manifest.checkpoint[-1], last))
    runs = [
        Run(
            run.number,
            run.live_count,
            StoredRun(blobs, digest, run.index_digest, run.entries_offset, run.entry_count),
        )
        for digest, run in zip(manifest.checkpoint, description.runs, strict=False)
    ]
    state = CoverageState(
        manifest.next_vector_id,
        members,
        Assignments._make(last[f"resident_{name}"].copy() for name in Assignments._fields),
        tuple(runs),
        description.next_run_number,
        last["retracted_ranges"].copy(),
    )
    return Checkpoint(state, tuple(change_sets))


def write_checkpoint(
    blobs: BlobStore, previous: Checkpoint, state: CoverageState, binding: str
) -> tuple[str, ...]:
    """Return the digests of the checkpoint of `state`, whose runs must be `StoredRun`s."""
    chain, arrays = _encode_change_set(previous, state.members)
    readers = [cast(StoredRun, run.reader) for run in state.runs]
    digests = (*(reader.digest for reader in readers), *(item.digest for item in chain))
    records = [
        _RunRecord(run.number, run.live_count, r.index_digest, r.entries_offset, r.entry_count)
        for run, r in zip(state.runs, readers, strict=True)
    ]
    description = _Description(_bind_blobs(binding, digests), state.next_run_number, records)
    digest = write_segment(
        blobs,
        _KIND,
        description=np.frombuffer(msgspec.json.encode(description), np.uint8),
        retracted_ranges=state.retracted_ranges,
        **{f"resident_{name}": column for name, column in state.resident._asdict().items()},
        **arrays,
    )
    return (*digests, digest)


def _bind_blobs(binding: str, digests: tuple[str, ...]) -> str:
    return blake3("/".join([binding, *digests]).encode()).hexdigest()


def _apply_change_set(members: Members, digest: str, arrays: Arrays) -> ChangeSet:
    start, stop = arrays["new_slot_range"].tolist()
    changed_slots = {name: arrays[f"slots_of_{name}"].copy() for name in Members._fields}
    for name, column in members._asdict().items():
        column[changed_slots[name]] = arrays[f"changed_{name}"]
        column[start:stop] = arrays[f"new_{name}"]
    value_count = sum(len(slots) + stop - start for slots in changed_slots.values())
    return ChangeSet(digest, changed_slots, start, value_count)


def _encode_change_set(previous: Checkpoint, members: Members) -> tuple[list[ChangeSet], Arrays]:
    """Return the change sets of `previous` to keep, and the arrays of the one that follows them."""
    chain, combined = list(previous.change_sets), []
    start = len(previous.state.members.vector_ids) if chain else 0
    stop = len(members.vector_ids)
    pairs = zip(members, previous.state.members, strict=True)
    masks = [column[:start] != earlier[:start] for column, earlier in pairs]
    if len(chain) >= MAX_CHANGE_SET_COUNT:
        value_count = sum(int(mask.sum()) + stop - start for mask in masks)
        cut = find_compaction_start([*(item.value_count for item in chain), value_count])
        chain, combined, start = chain[:cut], chain[cut:], chain[cut].first_new_slot
    arrays: Arrays = {"new_slot_range": np.array([start, stop])}
    for name, column, is_changed in zip(Members._fields, members, masks, strict=True):
        for item in combined:
            is_changed[item.changed_slots[name]] = True
        slots = np.flatnonzero(is_changed[:start])
        arrays[f"slots_of_{name}"] = slots.astype(np.uint32)
        arrays[f"changed_{name}"], arrays[f"new_{name}"] = column[slots], column[start:]
    return chain, arrays
