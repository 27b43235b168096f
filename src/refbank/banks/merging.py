"""What a merge worker process runs: the tasks of the merge tree, and the draft at its root.

Both functions only add blobs, so they can be repeated after a crash or a MissingBlobError.
"""

from __future__ import annotations

import functools
import math
from collections.abc import Sequence
from dataclasses import replace
from itertools import zip_longest
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from refbank.banks.bases import BaseWriter
from refbank.banks.checkpoints import Checkpoint, compute_binding, read_checkpoint, write_checkpoint
from refbank.banks.compaction import BankLayout, Compaction
from refbank.banks.coverage import score_vectors
from refbank.banks.division import DividedSearcher, write_divided_bases
from refbank.banks.draft_ledger import DraftLedger, list_vector_ids
from refbank.banks.layout import LayoutWriter
from refbank.banks.residuals import compute_residual_bound
from refbank.banks.row_changes import (
    compute_rows_digest,
    replay_row_changes,
    subtract_ids,
    write_row_changes,
)
from refbank.banks.runs import StoredRun
from refbank.banks.segments import read_segment, write_segment
from refbank.banks.shard_cache import cache_shard, fits_memory, load_indexes, retain_shards
from refbank.banks.store import PartTypeStore, open_blob_store, read_manifest
from refbank.banks.subtask_worker import drop_temporary_indexes
from refbank.banks.subtasks import SINGLE_NODE, DraftProgress, Group
from refbank.banks.tasks import MergeTask, create_leaf_table
from refbank.banks.vector_reader import VectorReader
from refbank.coreset import (
    CoverageState,
    Summary,
    create_leaf_summary,
    merge_summaries,
    recompute_state,
    reduce_subtree,
    repair_bank,
)
from refbank.coreset.compilation import compile_kernels as compile_coreset_kernels
from refbank.errors import ConflictError, InvalidInputError
from refbank.failpoints import trigger_failpoint
from refbank.protocol.ledger import Contribution, Removal, Retraction, Withdrawal
from refbank.protocol.manifests import (
    MANIFEST_FORMAT_VERSION,
    Manifest,
    ShardLayout,
    decode_manifest,
    encode_manifest,
)
from refbank.protocol.messages import PartType
from refbank.protocol.records import LedgerRecord
from refbank.protocol.stations import UNKNOWN_RESIDUAL_RADIUS
from refbank.search import ExactIndex, compile_kernels
from refbank.storage.blobs import BlobStore
from refbank.vectors import Distances, VectorIds

_OUTPUT_KIND = "merge-output"
_MAX_INDEX_VALUE_COUNT = 2**27  # of one build, whose rows are in memory twice; for large banks

_open_store = functools.lru_cache(maxsize=1)(PartTypeStore)


def _encode_base_digest(digest: str | None) -> NDArray[np.uint8]:
    return np.frombuffer(bytes.fromhex(digest or ""), np.uint8)


def load_kernels() -> None:
    """Do a new worker's part of a first merge that needs no input."""
    compile_kernels()
    compile_coreset_kernels()


def run_merge_task(
    directory: Path, task: MergeTask, child_outputs: Sequence[str], thread_count: int
) -> str:
    """Return the digest of the task's output: its summary, and the scores of its own leaves."""
    drop_temporary_indexes()
    blobs = open_blob_store(directory)
    base = read_manifest(blobs, task.base_digest) if task.base_digest else None
    threshold = base.coverage_radius if base else 0.0
    table = create_leaf_table(task.leaves)
    reader = VectorReader(blobs, table, task.dimension, thread_count)
    vector_ids = list_vector_ids(table[:0] if child_outputs else table)
    indexes = (
        load_indexes(blobs, base.shards, task.dimension, thread_count)
        if base and not child_outputs
        else []
    )
    distances, nearest_ids = score_vectors(indexes, reader, vector_ids, thread_count)
    options = reader, task.capacity, threshold, thread_count, task.max_reduced_count
    if child_outputs:
        children = [
            Summary.from_arrays(read_segment(blobs, d, _OUTPUT_KIND)) for d in child_outputs
        ]
        summary = merge_summaries(children, *options)
    else:
        parts = np.split(distances, np.cumsum(table["row_count"])[:-1])
        leaves = [
            create_leaf_summary(leaf.first_vector_id, part)
            for leaf, part in zip(task.leaves, parts, strict=True)
        ]
        summary = reduce_subtree(leaves, *options)
    return write_segment(
        blobs,
        _OUTPUT_KIND,
        base_digest=_encode_base_digest(task.base_digest),
        scored_ids=vector_ids,
        scored_distances=distances,
        scored_nearest_ids=nearest_ids,
        **summary.get_arrays(),
    )


def _read_task_outputs(
    blobs: BlobStore, digests: Sequence[str], base: Manifest | None, new_ids: VectorIds
) -> tuple[Distances, VectorIds, Summary]:
    """Return the distances and nearest rows of `new_ids` in `base`, and the root's summary."""
    base_digest = base.digest if base else None
    parts = []
    for digest in digests:
        output = read_segment(blobs, digest, _OUTPUT_KIND)
        if not np.array_equal(output["base_digest"], _encode_base_digest(base_digest)):
            raise InvalidInputError(f"task output {digest} is not for base_digest={base_digest}")
        parts.append([output[f"scored_{n}"].copy() for n in ("ids", "distances", "nearest_ids")])
    ids, distances, nearest_ids = map(np.concatenate, zip(*parts, strict=True))
    if not np.array_equal(ids, new_ids):
        raise InvalidInputError(
            f"task_outputs score {len(ids)} vectors; expected the {len(new_ids)} new ones in order"
        )
    return distances, nearest_ids, Summary.from_arrays(output)


def _list_level_radii(root: Summary | None, capacity: int, coverage_radius: float) -> list[float]:
    """If the root's summary exceeds the capacity, the repair was the top level's reduction."""
    if root is None:
        return []
    *radii, top_radius = root.level_radii.tolist()
    return [*radii, coverage_radius if len(root.vector_ids) > capacity else top_radius]


def _can_adopt(compaction: Compaction, store: PartTypeStore, base: Manifest) -> bool:
    """After a disaster recovery, a vector ID of a lost version may name another vector."""
    source = compaction.source
    return (
        source.version <= base.version
        and store.history.get_manifest_digest(source.version) == source.digest
        and not compaction.is_superseded_by(base)
    )


def build_draft(
    directory: Path,
    part_type: PartType,
    base: Manifest | None,
    version: int,
    contributions: Sequence[Contribution],
    retractions: Sequence[Retraction],
    task_outputs: Sequence[str],
    created_at: float,
    thread_count: int,
    *,
    withdrawals: Sequence[Withdrawal] = (),
    removals: Sequence[Removal] = (),
    records: Sequence[LedgerRecord] = (),
    recompute: bool = False,
    compaction: Compaction | None = None,
    may_compact: bool = True,
    max_combined_bytes: float = math.inf,
    duplicate_radius: float = 0.0,
    min_vector_id: int = 0,
    group: Group = SINGLE_NODE,
) -> Manifest:
    """Write a certified draft of `version` and return its manifest.

    `base` is the committed head, or an earlier draft of `version`. `task_outputs` are those of
    the planned tree in post-order; without them, the new vectors are scored here. With
    `recompute`, no recomputable blob of `base` is read, at the cost of scoring the whole history.
    The draft adopts `compaction`, unless `base` supersedes it or does not descend from its source.
    With `may_compact`, a draft that changes much of the bank writes new bases instead of deltas.
    It rewrites at most `max_combined_bytes` of the earlier deltas.
    `removals` and `records` are only listed; the draft applies `retractions` and `withdrawals`.
    `duplicate_radius` is the largest residual radius of the uploads that have no ledger entry.
    The new vectors, and those of all later versions, get IDs of at least `min_vector_id`.
    `group` shares the work, and does not affect the result.
    """
    drop_temporary_indexes()
    store = _open_store(directory)
    blobs = store.blobs
    try:
        ledger = DraftLedger(
            store,
            base,
            version,
            contributions,
            retractions,
            withdrawals,
            min_vector_id,
            removals,
            records,
        )
    except ConflictError:
        _open_store.cache_clear()  # It may hold versions that a disaster recovery gave up.
        raise
    reader = VectorReader(blobs, ledger.committed, part_type.dimension, thread_count, ledger.added)
    load_shards = functools.partial(
        load_indexes, blobs, dimension=part_type.dimension, thread_count=thread_count
    )
    write_run = functools.partial(StoredRun.write, blobs)
    if base is None:
        indexes, checkpoint = [], Checkpoint(CoverageState.create_empty())
    elif recompute:
        retain_shards([])
        ids = replay_row_changes(blobs, base)
        index = ExactIndex.build(reader.read_vectors(ids), row_ids=ids, thread_count=thread_count)
        retracted_ids = ledger.list_earlier_retracted_ids()
        state = recompute_state(
            index, reader, ledger.list_earlier_id_ranges(), retracted_ids, write_run, thread_count
        )
        indexes, checkpoint = [index], Checkpoint(state)
    else:
        indexes = load_shards(base.shards)
        checkpoint = read_checkpoint(blobs, base)

    # New vectors that are already retracted are not scored.
    new_count, live_ids = ledger.next_vector_id - ledger.first_new_id, ledger.new_live_ids
    distances, nearest_ids, proposal = np.full(new_count, np.inf), np.full(new_count, -1), None
    live = live_ids - ledger.first_new_id
    if task_outputs:
        distances[live], nearest_ids[live], proposal = _read_task_outputs(
            blobs, task_outputs, base, live_ids
        )
    else:
        distances[live], nearest_ids[live] = score_vectors(indexes, reader, live_ids, thread_count)
    shards = base.shards if base and not recompute else ()
    is_large = not fits_memory(min(part_type.capacity, ledger.vector_count), part_type.dimension)
    receive_shard = None if is_large else cache_shard
    bases = BaseWriter(blobs, part_type.dimension, reader.read_vectors, thread_count, receive_shard)

    def write_bases(shard_ids: Sequence[VectorIds], sample_ids: VectorIds) -> list[ShardLayout]:
        indexes.clear()  # so that the old and the new bases are not in memory together
        retain_shards([])
        return write_divided_bases(group, bases, reader, shard_ids, sample_ids)

    writer = LayoutWriter(
        blobs,
        part_type,
        reader.read_vectors,
        thread_count,
        write_bases,
        may_compact=may_compact,
        max_combined_bytes=max_combined_bytes,
    )
    searcher = DividedSearcher(
        group, blobs, part_type, reader, shards, indexes, thread_count, keeps_rows=not is_large
    )
    early_layouts: dict[str, BankLayout] = {}  # by the digest of their rows

    def index_bank(ids: VectorIds) -> list[ExactIndex] | None:
        """Write the draft's bases before the repair searches its rows, if it gets new ones."""
        if base and (
            recompute
            or compaction
            or early_layouts
            or not writer.replaces_layout(base, len(ids) - base.row_count, len(ids))
        ):
            return None
        layout = early_layouts[compute_rows_digest(ids)] = writer.create_layout(ids)
        searcher.use_shards(layout.shards, new_indexes := load_shards(layout.shards))
        return new_indexes

    result = repair_bank(
        replace(checkpoint.state, vector_count=ledger.first_new_id),
        indexes,
        reader,
        distances,
        nearest_ids,
        proposal,
        capacity=part_type.capacity,
        epsilon=part_type.epsilon,
        retracted_vector_ids=ledger.new_retracted_ids,
        write_run=write_run,
        thread_count=thread_count,
        searcher=searcher,
        max_index_row_count=_MAX_INDEX_VALUE_COUNT // part_type.dimension if is_large else math.inf,
        report_progress=lambda progress: group.report_progress(DraftProgress(*progress)),
        index_bank=index_bank,
    )
    searcher.use_shards([], [])  # so that it keeps no index in memory
    trigger_failpoint("draft-after-repair")

    row_ids = result.state.get_member_ids()
    rows_digest = compute_rows_digest(row_ids)
    changes = result.state.compare_members(checkpoint.state)
    group.report_progress(
        DraftProgress(len(row_ids), len(changes[0]), result.coverage_radius, is_certified=True)
    )
    if rows_digest in early_layouts:
        layout = early_layouts[rows_digest]
    elif base is None or recompute or early_layouts:
        layout = writer.create_layout(row_ids)
    elif compaction and _can_adopt(compaction, store, base):
        indexes.clear()
        layout = writer.adopt_compaction(base, compaction, load_shards, row_ids)
    else:
        layout = writer.update_layout(base, [i.get_row_ids() for i in indexes], row_ids, *changes)
    retain_shards(layout.shards)
    trigger_failpoint("draft-after-shards")

    # A withheld patch whose cover was retracted is at most this much farther from the bank.
    nonempty = base  # An empty bank has no distances, so the next one with rows measures its gap.
    while nonempty is not None and nonempty.row_count == 0:
        previous = nonempty.previous_digest
        nonempty = store.read_manifest(previous) if previous else None
    retraction_gap = nonempty.retraction_gap if nonempty else 0.0
    if len(row_ids) and len(removed_ids := ledger.list_removed_ids(nonempty)):
        new_indexes = load_shards(layout.shards)
        gaps, _ = score_vectors(new_indexes, reader, removed_ids, thread_count, top_count=1)
        retraction_gap += float(np.nanmax(gaps))
    filter_threshold = (result.separation or 0.0) if len(row_ids) == part_type.capacity else 0.0
    residual = compute_residual_bound(
        np.append(ledger.list_residual_radii(), duplicate_radius),
        np.append(ledger.is_retracted, False),
        nonempty,
        filter_threshold,
        retraction_gap,
    )

    parent = ledger.parent
    previous_digest = parent.digest if parent else None
    if parent is not base:
        parent_ids = replay_row_changes(blobs, parent) if parent else row_ids[:0]
        changes = subtract_ids(row_ids, parent_ids), subtract_ids(parent_ids, row_ids)
    chunk_digest = blobs.write([ledger.encode_chunk(distances)])
    binding = compute_binding(rows_digest, previous_digest, chunk_digest)
    level_radii = zip_longest(
        base.level_radii if base and base.version == version else (),
        _list_level_radii(proposal, part_type.capacity, result.coverage_radius),
        fillvalue=0.0,
    )
    manifest = Manifest(
        format_version=MANIFEST_FORMAT_VERSION,
        part_type=part_type.name,
        version=version,
        previous_digest=previous_digest,
        created_at=created_at,
        dimension=part_type.dimension,
        capacity=part_type.capacity,
        row_count=len(row_ids),
        rows_digest=rows_digest,
        contribution_count=len(ledger.is_retracted),
        vector_count=ledger.vector_count,
        skipped_vector_id_count=ledger.skipped_id_count,
        coverage_radius=result.coverage_radius,
        separation=result.separation,
        epsilon=part_type.epsilon,
        certified_factor=result.certified_factor,
        level_radii=tuple(map(max, level_radii)),
        filter_threshold=filter_threshold,
        residual_radius=residual.radius
        if len(row_ids) or not residual.radius
        else UNKNOWN_RESIDUAL_RADIUS,
        raw_patch_factor=residual.compute_raw_patch_factor(
            result.coverage_radius, filter_threshold
        ),
        retraction_gap=retraction_gap,
        ledger=chunk_digest,
        row_changes=write_row_changes(blobs, parent, row_ids, *changes),
        router=layout.router,
        shards=layout.shards,
        checkpoint=write_checkpoint(blobs, checkpoint, result.state, binding),
        router_row_count=layout.router_row_count,
        router_change_count=layout.router_change_count,
    )
    trigger_failpoint("draft-before-manifest")
    encoded = encode_manifest(manifest)
    blobs.write([encoded])
    return decode_manifest(encoded)
