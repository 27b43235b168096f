"""Searches a part type's bank for the live rows that resemble rows which were removed later."""

from __future__ import annotations

import contextlib
from collections.abc import Sequence

import numpy as np

from refbank.errors import NotFoundError
from refbank.protocol.reviews import NearCopy
from refbank.scoring.scorer import create_node_query
from refbank.server.archive.archive import Archive
from refbank.server.review.copy_rule import MIN_SAMPLE_COUNT
from refbank.server.review.copy_screen import SEARCH_OPTIONS, CopyView, ScoreBank
from refbank.server.review.removed_rows import (
    Match,
    RemovedContribution,
    RemovedRows,
    count_block_rows,
)
from refbank.vectors import VectorIds, Vectors

_NEIGHBOR_COUNT = 3  # A search excludes at most two rows. Guarding these reveals any others.

Sample = tuple[VectorIds, Vectors]  # of the live rows


def _add_surrounding_rows(
    view: CopyView, removed: RemovedRows, own_ids: range, matches: dict[int, Match], sample: Sample
) -> dict[int, Match]:
    """`matches` are by vector ID, among a contribution's `own_ids`."""
    sample_ids, sample_rows = sample
    other_rows = sample_rows[
        ~removed.is_suspect & ((sample_ids < own_ids.start) | (sample_ids >= own_ids.stop))
    ]
    removed_ids, found = {match.vector_id for match in matches.values()}, dict[int, Match]()
    step = count_block_rows(sample_rows.shape[1])
    for start in range(0, len(own_ids) if len(other_rows) >= MIN_SAMPLE_COUNT else 0, step):
        vector_ids = view.select_live_ids(np.array(own_ids[start : start + step]))
        rows = view.ledger.reader.read_vectors(vector_ids)
        surrounding = removed.find_surrounding_rows(rows, removed_ids, other_rows)
        found |= {int(vector_ids[index]): match for index, match in surrounding.items()}
    return found | matches


def _match_rows(
    archive: Archive, view: CopyView, removed: RemovedRows, vector_ids: VectorIds, sample: Sample
) -> list[NearCopy]:
    """Return those of the ascending `vector_ids` that are live copies, and precede the removal."""
    vector_ids, copies = view.select_live_ids(vector_ids), []
    vector_ids = vector_ids[vector_ids < view.ledger.first_unpublished_id]
    rows = view.ledger.reader.read_vectors(vector_ids)
    indices = np.array(sorted(removed.find_earlier_copies(rows)), np.intp)
    owners = view.ledger.committed["first_vector_id"].searchsorted(vector_ids[indices], "right")
    for owner in np.unique(owners):
        own_indices = indices[owners == owner]
        record = archive.store.history.trace_vector(int(vector_ids[own_indices[0]]))
        if record is None or record.first_vector_id is None:  # A recovery has discarded it.
            continue
        receipt, version = record.receipt, record.version or 0
        matches = removed.find_earlier_copies(rows[own_indices], version)
        if not (matches := {int(vector_ids[own_indices[i]]): m for i, m in matches.items()}):
            continue
        own_ids = range(record.first_vector_id, record.first_vector_id + receipt.row_count)
        matches = _add_surrounding_rows(view, removed, own_ids, matches, sample)
        for vector_id, match in sorted(matches.items()):
            copies.append(
                NearCopy(
                    vector_id=vector_id,
                    contribution_id=receipt.contribution_id,
                    row_index=vector_id - record.first_vector_id,
                    station_id=receipt.station_id,
                    removed_vector_id=match.vector_id,
                    removed_station_id=match.station_id,
                    distance=match.distance,
                )
            )
    return copies


async def _search_bank(archive: Archive, score_bank: ScoreBank, rows: Vectors) -> VectorIds:
    """Return the IDs of each row's nearest unguarded rows, in the head and in `stable`."""
    part_type, vector_ids = archive.part_type, [np.empty(0, np.int64)]
    queries = [create_node_query(part_type, min_version=archive.version, without_removed_rows=True)]
    if archive.coordinator.catalog.get_separate_stable(archive.name):
        queries.append(create_node_query(part_type, channel="stable", without_removed_rows=True))
    for query in queries:
        found = list[VectorIds]()
        with contextlib.suppress(NotFoundError):  # The bank is empty.
            for _ in range(_NEIGHBOR_COUNT):
                excluded_ids = np.stack(found, axis=1) if found else None
                call = score_bank(part_type, query, rows, excluded_ids, SEARCH_OPTIONS)
                found.append((await call).vector_ids)
        vector_ids += found
    return np.concatenate(vector_ids)


async def search_copies(
    archive: Archive,
    score_bank: ScoreBank,
    view: CopyView,
    removals: Sequence[RemovedContribution],
    sample_ids: VectorIds,
    sample: Vectors,
) -> tuple[list[NearCopy], bool]:
    """Return the copies that `view` does not guard, and whether a repetition may find others.

    That is so if the replica did not know all removed and guarded rows yet, which hide the others.
    """
    read_locally, read_vectors = archive.fetcher.read_locally, view.ledger.reader.read_vectors
    removed = await read_locally(
        lambda: RemovedRows(removals, read_vectors, sample, may_have_copies=True)
    )
    nearest_ids = np.unique(await _search_bank(archive, score_bank, removed.rows))
    vector_ids = np.union1d(sample_ids[removed.is_suspect], nearest_ids)
    copies = await read_locally(
        _match_rows, archive, view, removed, vector_ids, (sample_ids, sample)
    )
    known_ids = nearest_ids[(nearest_ids >= 0) & (nearest_ids < view.ledger.first_unpublished_id)]
    return copies, len(view.select_live_ids(known_ids)) < len(known_ids)
