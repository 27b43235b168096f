"""How long a station has known of the retractions that its replica lacks. No I/O."""

from __future__ import annotations

from collections.abc import Mapping

from refbank.replication.source import HeadNotice

# Covers a large download, and equals the time within which a retraction is published.
MAX_RETRACTION_LAG_SECONDS = 900.0

# For each retracting version above the replica's, when the station first learned of it.
RetractionTimes = Mapping[int, float]


def add_notice(
    times: RetractionTimes, notice: HeadNotice, loaded_version: int, now: float
) -> dict[int, float]:
    """A head that names no retracting version may be one itself, until a later head names one."""
    named = notice.version if notice.retracted_version is None else notice.retracted_version
    result: dict[int, float] = {}
    for version, known_at in [*times.items(), (named, now)]:
        if version <= notice.version:
            version = min(version, named)
        if version > loaded_version:
            result[version] = min(known_at, result.get(version, known_at))
    required_version = find_required_version(result, now)
    return {version: seconds for version, seconds in result.items() if version >= required_version}


def find_required_version(times: RetractionTimes, now: float) -> int:
    """Return the lowest version on which a part may pass."""
    overdue = (v for v, known_at in times.items() if now - known_at >= MAX_RETRACTION_LAG_SECONDS)
    return max(overdue, default=0)
