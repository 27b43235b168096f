"""Finds the past versions on which a threshold was lowest, from which an import takes its cap."""

from __future__ import annotations

import itertools

from refbank.protocol.limits import PAGE_SIZE
from refbank.station.part_type_client import PartTypeClient

_MAX_RADIUS_RATIO = 0.99  # of a version and the next one, if that has displaced many rows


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
    limit = min(version - after_version + 1, PAGE_SIZE)
    manifests = client.list_manifests(part_type, limit, timeout_seconds=seconds)
    numbers = {number - 1 for number in removing_versions} | {
        older.version
        for newer, older in itertools.pairwise(manifests)
        if older.coverage_radius < _MAX_RADIUS_RATIO * newer.coverage_radius
        # A record names only the last version of a split retraction, or of several withdrawals.
        or older.retraction_gap < newer.retraction_gap
    }
    return sorted(number for number in numbers if after_version < number < version)
