"""Finds the past versions on which a threshold was lowest, from which an import takes its cap."""

from __future__ import annotations

import collections
import heapq
import itertools

from refbank.protocol.limits import PAGE_SIZE
from refbank.station.part_type_client import PartTypeClient

_MAX_COUNT_PER_CAUSE = 4  # A node has to rebuild the index of each old version that is scored.
_MAX_RADIUS_RATIO = 0.99  # of a version and the next one, if that has displaced many rows


def list_versions_before_removals(
    bank: PartTypeClient, after_version: int, version: int
) -> list[int]:
    """Return, of the versions between the two, those before the largest and the latest removals.

    Only a removal of rows raises a threshold: a retraction, a withdrawal, or a displacement from
    a full bank, which raises the coverage radius.
    """
    if version <= after_version + 1:
        return []
    client, part_type, seconds = bank.client, bank.part_type, bank.timeout_seconds
    removed_counts: collections.Counter[int] = collections.Counter()
    for record in client.list_contributions(part_type, version, timeout_seconds=seconds):
        removed_counts[(record.retracted_version or 0) - 1] += record.receipt.row_count
        removed_counts[(record.withdrawn_version or 0) - 1] += len(record.withdrawn_vector_ids)
    limit = min(version - after_version + 1, PAGE_SIZE)
    manifests = client.list_manifests(part_type, limit, timeout_seconds=seconds)
    radius_ratios = {
        older.version: older.coverage_radius / newer.coverage_radius
        for newer, older in itertools.pairwise(manifests)
        if after_version < older.version < version
        and older.coverage_radius < _MAX_RADIUS_RATIO * newer.coverage_radius
    }
    retracting = [number for number in removed_counts if after_version < number < version]
    return sorted(
        {
            *heapq.nlargest(_MAX_COUNT_PER_CAUSE, retracting),
            *heapq.nlargest(_MAX_COUNT_PER_CAUSE, retracting, key=removed_counts.__getitem__),
            *heapq.nsmallest(_MAX_COUNT_PER_CAUSE, radius_ratios, key=radius_ratios.__getitem__),
        }
    )
