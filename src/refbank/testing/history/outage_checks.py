"""Scoring continues for a client that knows every node, while any node can score."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Sequence

from refbank.testing.history.events import ManifestRead, PartTypeEvent, Refusal, Score

# For failing over, and for other nodes to load the workload's shards.
MAX_OUTAGE_SECONDS = 20


def measure_outages(events: Sequence[PartTypeEvent]) -> dict[str, int]:
    """Return each session's longest run of refusals for one part type, in seconds.

    Only a second counts in which a node answered some client about that part type. So neither a
    cluster that is down nor a machine that is overloaded makes an outage longer.
    """
    answered_seconds = {int(e.recorded_at) for e in events if isinstance(e, Score | ManifestRead)}
    refused_seconds: dict[str, set[int]] = defaultdict(set)
    outages: dict[str, int] = defaultdict(int)
    for event in events:
        if isinstance(event, Score):
            refused_seconds.pop(event.session, None)
        elif isinstance(event, Refusal) and event.can_fail_over:
            seconds = range(int(event.started_at), int(event.recorded_at) + 1)
            refused_seconds[event.session] |= answered_seconds.intersection(seconds)
            count = len(refused_seconds[event.session])
            outages[event.session] = max(outages[event.session], count)
    return outages
