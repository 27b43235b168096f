"""P2: versions are immutable and numbered, and never go backwards."""

from __future__ import annotations

import itertools
from collections import defaultdict
from collections.abc import Iterator

from refbank.testing.history.events import ManifestRead, Publication, ResizeCall, Score, Snapshot
from refbank.testing.history.model import PartTypeHistory, Timeline, Violation, list_versions


def check_immutability(history: PartTypeHistory) -> Iterator[Violation]:
    """One number has one digest and one content, and each version extends the previous one."""
    digests: dict[int, set[str | None]] = defaultdict(set)
    events: list[Score | ManifestRead] = [
        *history.list_events(Score),
        *history.list_events(ManifestRead),
    ]
    for event in events:
        digests[event.version].add(event.digest)
    restores = history.list_version_skips()
    previous_versions = {restore.first_version: restore.last_version for restore in restores}
    for snapshot in history.list_events(Snapshot):
        manifest = snapshot.manifest
        digests[manifest.version].add(manifest.digest)
        previous_version = previous_versions.get(manifest.version, manifest.version - 1)
        digests[previous_version].add(manifest.previous_digest)
        last = history.snapshots[manifest.version]
        for field in ("manifest", "contributions", "vector_ids", "vectors_digest"):
            if getattr(snapshot, field) != getattr(last, field):
                yield Violation("P2", f"{field} of version={manifest.version} changed")
    manifests = [history.snapshots[version].manifest for version in sorted(history.snapshots)]
    if len(parameters := {(manifest.dimension, manifest.epsilon) for manifest in manifests}) > 1:
        yield Violation("P2", f"(dimension, epsilon) has the values {parameters}")
    requested_capacities = {call.capacity for call in history.list_events(ResizeCall)}
    for previous, manifest in itertools.pairwise(manifests):
        if manifest.capacity not in (previous.capacity, *requested_capacities):
            yield Violation("P2", f"version={manifest.version} has an unrequested capacity")
    for version, observed in digests.items():
        if len(observed - {None}) > 1:
            yield Violation("P2", f"version={version} has the digests {observed - {None}}")
    versions = {*list_versions(max(digests, default=0), restores), *digests} - {0}
    if missing := versions - history.snapshots.keys():
        yield Violation("history", f"{len(missing)} versions from {min(missing)} have no snapshot")


def check_monotonicity(history: PartTypeHistory) -> Iterator[Violation]:
    """A session's scores never go below its floor, nor the head below any observed version.

    Every version raises the floor of `latest`, and only its own unnamed ones that of `stable`.
    """
    scores = history.list_events(Score)
    events: list[Score | Publication] = [*scores, *history.list_events(Publication)]
    by_session = defaultdict(list)
    for event in events:
        by_session[event.session, "latest"].append((event.recorded_at, event.version))
    for score in scores:
        if score.channel == "stable":
            version = score.version if score.requested_version is None else 0
            by_session[score.session, "stable"].append((score.recorded_at, version))
    floors = {session: Timeline(observations) for session, observations in by_session.items()}
    for score in scores:
        floor = floors[score.session, score.channel].get_version_before(score.started_at)
        prefix = f"session={score.session} got version={score.version} at {score.recorded_at:.3f}"
        if score.requested_version is None and score.version < floor:
            yield Violation("P2", f"{prefix}, after version={floor}")
        if score.requested_version not in (None, score.version):
            yield Violation("P2", f"{prefix}; it requested version={score.requested_version}")
    observed = Timeline(
        [(event.recorded_at, event.version) for event in events]
        + [(read.recorded_at, read.version) for read in history.list_events(ManifestRead)]
    )
    for read in history.head_reads:
        if read.version < (floor := observed.get_version_before(read.started_at)):
            yield Violation(
                "P2",
                f"the head was version={read.version} at {read.started_at:.3f}, after a client "
                f"had observed version={floor}",
            )
