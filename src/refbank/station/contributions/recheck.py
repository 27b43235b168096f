"""Brings each withheld patch's covering row up to date with the head of the bank."""

from __future__ import annotations

from typing import Any

import numpy as np
from numpy.typing import NDArray

from refbank.protocol.id_ranges import IdRanges
from refbank.protocol.identity import ClusterIdentity, classify_cluster
from refbank.protocol.manifests import Manifest
from refbank.station.contributions.redundant_patches import (
    NOVEL_DISTANCE,
    choose_distance_floor,
    compute_fallback_distances,
)
from refbank.station.contributions.reference_set import ReferenceSet, Segment
from refbank.station.database import Database
from refbank.station.part_type_client import REQUEST_PATCH_COUNT, PartTypeClient
from refbank.vectors import VectorIds, Vectors

_COMMIT_PATCH_COUNT = 8 * REQUEST_PATCH_COUNT


def invalidate_covers(
    database: Database,
    reference_set: ReferenceSet,
    bank: PartTypeClient,
    head: Manifest | None,
    cluster: ClusterIdentity | None,
    removed_ranges: IdRanges | None,
) -> None:
    """Forget the covering rows that `head` lacks or `removed_ranges` has. Adopt its threshold.

    `cluster` was read before `head`, so the next call notices a restore during this sync.
    """
    properties = database.read_properties()
    checked_version, newest_version = properties.checked_version, properties.newest_version
    # After a restore, a vector ID of the lost versions may name another vector.
    is_restored = cluster is not None and classify_cluster(properties.cluster, cluster) != "same"
    is_lost = is_restored or (
        newest_version is not None and (head is None or not bank.has_version(*newest_version))
    )
    evicted_ids, removed_ranges = np.empty(0, np.int64), removed_ranges or IdRanges()
    if head and newest_version and not is_lost and head.version > checked_version:
        evicted_ids = bank.list_removed_ids(checked_version, head.version)
    stale_ranges = IdRanges.from_ids(evicted_ids) | removed_ranges
    with database.update_properties() as properties:
        array_ids = reference_set.list_array_ids() if is_lost or stale_ranges else []
        for segment in reference_set.read_segments(array_ids):
            coverage = segment.coverage
            is_stale = stale_ranges.contains_ids(coverage["vector_id"]) | is_lost
            is_stale |= stale_ranges.contains_ids(coverage["second_vector_id"])
            if not is_stale.any():
                continue
            is_removed = removed_ranges.contains_ids(coverage["vector_id"][segment.find_withheld()])
            coverage["second_vector_id"][is_stale] = -1
            if is_lost or is_removed.any() or (head and head.filter_threshold == 0):
                reference_set.uncover_patches(segment, np.flatnonzero(is_stale))
            else:  # A full bank evicts rows all the time, and most of their patches stay covered.
                # `vector_id` stays, so that a later removal of that row ends the deferral.
                coverage["distance"][is_stale] = np.inf
                reference_set.write_coverage(segment)
        if is_lost:
            reference_set.evicted_covers.delete_covers()
        elif removed_ranges:
            reference_set.evicted_covers.remove_covers(removed_ranges)
        properties.checked_version = head.version if head else 0
        properties.cluster = cluster
        # Rounded like the stored distances, so that comparisons agree in either precision.
        properties.filter_threshold = float(np.float32(head.filter_threshold if head else 0.0))
        if is_lost:
            properties.newest_version = properties.covering_entry_ids = None


def uncover_reapproved_patches(
    reference_set: ReferenceSet, array_ids: list[int], removed_ids: VectorIds | None
) -> None:
    """A patch is not covered by an equal row among `removed_ids`, or any if None.

    Those rows are about to leave the bank, and their earlier copies are already quarantined.
    """
    if removed_ids is not None and len(removed_ids) == 0:
        return
    removed_ranges = None if removed_ids is None else IdRanges.from_ids(removed_ids)
    for segment in reference_set.read_segments(array_ids):
        coverage = segment.coverage[indices := segment.find_withheld()]
        is_equal = coverage["distance"] == 0
        if removed_ranges is not None:
            is_equal &= removed_ranges.contains_ids(coverage["vector_id"])
        if is_equal.any():
            reference_set.uncover_patches(segment, indices[is_equal])


def _find_nearest_rows(
    bank: PartTypeClient, patches: Vectors, threshold: float, measures_risks: bool
) -> dict[str, NDArray[Any]]:
    """Return the coverage fields of `patches`. Only a covered patch gets further rows."""
    first = bank.score_background_patches(patches)
    fallback_distances, second_ids = np.full(len(patches), np.nan), np.full(len(patches), -1)
    is_covered = first.distances <= threshold
    if measures_risks and threshold > 0 and is_covered.any():
        covered, first_ids = patches[is_covered], first.vector_ids[is_covered]
        floor = choose_distance_floor(threshold, 1 - len(covered) / len(patches))
        second = bank.score_background_patches(covered, first.version, first_ids, floor)
        excluded_ids = np.column_stack([first_ids, second.vector_ids])
        third = bank.score_background_patches(covered, first.version, excluded_ids, floor)
        second_ids[is_covered] = second.vector_ids
        fallback_distances[is_covered] = compute_fallback_distances(
            second.distances, third.distances, threshold
        )
    return {
        "distance": first.distances,
        "vector_id": first.vector_ids,
        "fallback_distance": fallback_distances,
        "second_vector_id": second_ids,
        "is_novel": (first.distances >= NOVEL_DISTANCE * threshold) & (threshold > 0),
    }


def _score_group(
    database: Database,
    reference_set: ReferenceSet,
    bank: PartTypeClient,
    head: Manifest,
    group: list[tuple[Segment, NDArray[np.intp], Vectors]],
    measures_risks: bool,
) -> None:
    patches = np.concatenate([vectors for _, _, vectors in group])
    threshold = database.read_properties().filter_threshold
    results = [
        _find_nearest_rows(bank, patches[i : i + REQUEST_PATCH_COUNT], threshold, measures_risks)
        for i in range(0, len(patches), REQUEST_PATCH_COUNT)
    ]
    fields = {name: np.concatenate([result[name] for result in results]) for name in results[0]}
    newest_version = bank.client.get_floor(bank.part_type)
    with database.update_properties() as properties:
        properties.newest_version = newest_version
        for segment, row_indices, _ in group:
            count = len(row_indices)
            fields["is_novel"][:count] |= segment.coverage["is_novel"][row_indices]
            for name, values in fields.items():
                segment.coverage[name][row_indices], fields[name] = values[:count], values[count:]
            segment.scored_version = head.version
            reference_set.write_scores(segment, properties.filter_threshold)


def score_uncovered(
    database: Database,
    reference_set: ReferenceSet,
    bank: PartTypeClient,
    head: Manifest,
    array_ids: list[int],
    measures_risks: bool,
) -> None:
    """Score the patches that `Segment.find_due` selects, on `head` or a later version.

    A later version is as good, because the next `invalidate_covers` sees every removal after
    `head`. Progress is durable, so an interrupted call is not repeated from the start.
    """
    bank.client.raise_floor(bank.part_type, head.version, head.digest)
    threshold = database.read_properties().filter_threshold
    group: list[tuple[Segment, NDArray[np.intp], Vectors]] = []
    patch_count = 0
    for segment in reference_set.read_segments(array_ids):
        if segment.scored_version == head.version:
            row_indices = segment.find_withheld(float(np.finfo(np.float32).max))
        else:
            row_indices = segment.find_due(threshold, measures_risks)
        if len(row_indices) == 0:
            continue
        if (vectors := reference_set.read_patches(segment.array_id, row_indices)) is not None:
            group.append((segment, row_indices, vectors))
            patch_count += len(vectors)
        if patch_count >= _COMMIT_PATCH_COUNT:
            _score_group(database, reference_set, bank, head, group, measures_risks)
            group, patch_count = [], 0
    if group:
        _score_group(database, reference_set, bank, head, group, measures_risks)
