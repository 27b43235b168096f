"""Finds the past versions on which a threshold was lowest, from which an import takes its cap."""

from __future__ import annotations

import itertools
from collections.abc import Sequence

from refbank.protocol.limits import PAGE_SIZE
from refbank.protocol.manifests import Manifest
from refbank.station.part_type_client import PartTypeClient

_MAX_RADIUS_RATIO = 0.99  # of a version and a later one, if many rows were displaced in between


def _list_manifests(bank: PartTypeClient, first_version: int, last_version: int) -> list[Manifest]:
    """Return those of the range, oldest first. The head may be far beyond it."""
    manifests: list[Manifest] = []
    max_version, end = None, last_version  # Nodes of 0.6.0 answer only the first request.
    while True:
        limit = min(end - first_version + 1, PAGE_SIZE)
        page = bank.client.list_manifests(
            bank.part_type, limit, max_version=max_version, timeout_seconds=bank.timeout_seconds
        )
        manifests += [item for item in page if first_version <= item.version <= end]
        if len(page) < limit or page[-1].version <= first_version:
            return manifests[::-1]
        max_version = end = min(end, page[-1].version - 1)


def _find_displaced_versions(manifests: Sequence[Manifest]) -> set[int]:
    """Return the versions after which the coverage radius has risen, at once or in small steps."""
    versions, lowest = set(), None
    for older, newer in itertools.pairwise(manifests):
        if lowest is None or older.coverage_radius <= lowest.coverage_radius:
            lowest = older
        if lowest.coverage_radius < _MAX_RADIUS_RATIO * newer.coverage_radius:
            versions |= {lowest.version, older.version}
            lowest = None
    return versions


def list_versions_before_removals(
    bank: PartTypeClient, after_version: int, version: int
) -> list[int]:
    """Return, of the versions between the two, those just before a removal of rows.

    Only a removal of rows raises a threshold: a retraction, a withdrawal, or a displacement from
    a full bank, which raises the coverage radius.
    """
    if version <= after_version + 1:
        return []
    client, part_type, seconds = bank.client, bank.part_type, bank.timeout_seconds
    removing_versions = set()
    for record in client.list_contributions(part_type, version, timeout_seconds=seconds):
        removing_versions |= {record.retracted_version or 0, record.withdrawn_version or 0}
    manifests = _list_manifests(bank, after_version, version)
    numbers = {number - 1 for number in removing_versions} | _find_displaced_versions(manifests)
    # A record names only the last version of a split retraction, or of several withdrawals.
    numbers |= {
        older.version
        for older, newer in itertools.pairwise(manifests)
        if older.retraction_gap < newer.retraction_gap
    }
    return sorted(number for number in numbers if after_version < number < version)
