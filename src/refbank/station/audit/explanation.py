"""Joins a stored verdict with the origin of the bank rows that decided it."""

from __future__ import annotations

import msgspec

from refbank.client.sync_client import Client
from refbank.errors import NotFoundError, RefbankError
from refbank.protocol.ledger import ContributionRecord
from refbank.station.audit.records import VerdictRecord

_TIMEOUT_SECONDS = 10.0


class CoveringPart(msgspec.Struct, frozen=True, kw_only=True):
    """An approved part whose rows are nearest to unusual patches. An upload may name no part."""

    vector_ids: tuple[int, ...]
    contribution: ContributionRecord  # with the origin of the first of those rows


class Explanation(msgspec.Struct, frozen=True, kw_only=True):
    verdict: VerdictRecord
    summary: str
    contribution: ContributionRecord | None = None  # that holds the nearest row
    trace_error: str | None = None  # why `contribution` is unknown
    covering_parts: tuple[CoveringPart, ...] = ()  # of a pass; the one with the most rows first


def summarize_verdict(record: VerdictRecord) -> str:
    if record.outcome == "not_inspected":
        return f"The part was not inspected: {record.reason}"
    threshold = f"the threshold {record.threshold:.6g} of version {record.version}"
    if record.score is None:
        return (
            f"The part passed: none of its {record.patch_count} patches was beyond {threshold}. "
            "With above_threshold_only, no smaller distance is computed."
        )
    result, relation = ("passed", "within") if record.outcome == "pass" else ("failed", "beyond")
    return (
        f"The part {result}: its worst patch, at index {record.worst_patch_index}, was "
        f"{record.score:.6g} from bank row {record.nearest_vector_id}, {relation} {threshold}."
    )


def _check_history(client: Client, part_type: str, record: VerdictRecord) -> None:
    """Raise unless the record's vector IDs still name the same rows.

    A restore and a new part type of the same name reuse vector IDs, but never version numbers.
    """
    identity = client.fetch_cluster_identity(timeout_seconds=_TIMEOUT_SECONDS)
    lineage = [item.cluster_id for item in identity.list_lineage()]
    if record.cluster_id not in (None, *lineage):
        raise NotFoundError(f"the verdict is from another cluster: cluster_id={record.cluster_id}")
    try:
        client.get_manifest(part_type, record.version, timeout_seconds=_TIMEOUT_SECONDS)
    except NotFoundError as error:
        raise NotFoundError(
            f"a restore or a deletion has removed version={record.version} ({error})"
        ) from error


def _group_by_part(traces: dict[int, ContributionRecord]) -> tuple[CoveringPart, ...]:
    groups: dict[tuple[str, object], list[int]] = {}
    for vector_id, trace in traces.items():
        origin, receipt = trace.origin, trace.receipt
        key = (origin.batch_id, origin.approved_at) if origin else receipt.contribution_id
        groups.setdefault((receipt.station_id, key), []).append(vector_id)
    return tuple(
        CoveringPart(vector_ids=tuple(ids), contribution=traces[ids[0]])
        for ids in sorted(groups.values(), key=len, reverse=True)
    )


def explain_verdict(client: Client | None, part_type: str, record: VerdictRecord) -> Explanation:
    """Without a reachable cluster, the explanation lacks the row's origin and says why."""
    explanation = Explanation(verdict=record, summary=summarize_verdict(record))
    if record.nearest_vector_id is None:
        return explanation
    try:
        if client is None:
            raise NotFoundError("no client configuration was given")
        _check_history(client, part_type, record)
        traces = {
            vector_id: client.trace_vector(
                part_type, vector_id, from_quorum=False, timeout_seconds=_TIMEOUT_SECONDS
            )
            for vector_id in {record.nearest_vector_id, *record.covering_vector_ids}
        }
    except RefbankError as error:
        return msgspec.structs.replace(explanation, trace_error=str(error))
    return msgspec.structs.replace(
        explanation,
        contribution=traces[record.nearest_vector_id],
        covering_parts=_group_by_part({key: traces[key] for key in record.covering_vector_ids}),
    )
