"""`refbank status`."""

from __future__ import annotations

import time
from collections.abc import Iterable
from typing import Annotated

import typer

from refbank.cli.options import DEFAULT_CONFIG, ConfigOption, JsonOption, open_client
from refbank.cli.output import format_time, format_value, print_json, print_records
from refbank.protocol.messages import ClusterStatus, NodeStatus, PartTypeStatus, Problem


def _format_state(node: NodeStatus, problems: Iterable[Problem]) -> str:
    if not node.live:
        return "down"
    if not node.can_write:
        return "cannot write"
    if not node.admitted:
        return "catching up"
    # A broken link has the subject "A->B".
    is_named = any(node.member.node_id in problem.subject.split("->") for problem in problems)
    return "has a problem" if is_named else "up"


def _list_silent_storage_nodes(status: ClusterStatus) -> list[str]:
    ids = {p.subject for p in status.problems if p.kind in ("node_down", "node_not_reporting")}
    return [n.member.node_id for n in status.nodes if n.member.group and n.member.node_id in ids]


def _compute_pending_seconds(status: PartTypeStatus) -> int | None:
    if status.oldest_pending_at is None:
        return None
    return max(round(time.time() - status.oldest_pending_at), 0)


def _format_share(share: float | None) -> str | None:
    return None if share is None else f"{share:.1%}"


def print_status(
    timeout_seconds: Annotated[float, typer.Option(min=0, help="Limit for the request.")] = 10.0,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Show problems, the nodes, each part type's version, backlog and load, and the stations."""
    with open_client(config) as client:
        status = client.get_status(timeout_seconds=timeout_seconds)
        identity = client.get_cluster_identity()
    if as_json:
        print_json(status)
        return
    if status.problems:
        print_records(
            {
                "Problem": lambda p: p.kind,
                "Subject": lambda p: p.subject,
                "Details": lambda p: p.message,
            },
            status.problems,
        )
        print()
    else:
        print("Problems: none")
    if identity is not None:
        sources = [ancestor.cluster_id or "a backup of 0.2.0" for ancestor in identity.ancestors]
        print(f"Cluster ID: {', restored from '.join([identity.cluster_id, *sources[:1]])}")
    print("Quorum: yes\n" if status.has_quorum else "Quorum: NO; publishing waits\n")
    print_records(
        {
            "Node": lambda n: n.member.node_id,
            "State": lambda n: _format_state(n, status.problems),
            "URL": lambda n: n.member.url,
            "Site": lambda n: n.member.site,
            "Group": lambda n: n.member.group,
            "Voting": lambda n: n.member.voting,
            "Shards": lambda n: sum(map(len, n.loaded_shards.values())) if n.live else None,
            "MiB": lambda n: n.resident_bytes // 2**20 or None,
            "Release": lambda n: n.release,
        },
        status.nodes,
    )
    print()
    print_records(
        {
            "Part type": lambda p: p.part_type.name + " (retired)" * p.part_type.is_retired,
            "Version": lambda p: p.version,
            "Stable": lambda p: (
                f"{p.stable_version or p.version}" + " (manual)" * (p.promotion_policy == "manual")
            ),
            "Published": lambda p: format_time(p.published_at),
            "Rows": lambda p: p.row_count,
            "Radius": lambda p: p.coverage_radius,
            "Pending": lambda p: p.pending_count,
            "Oldest s": _compute_pending_seconds,
            "Replicas": lambda p: p.live_replica_count,
            "Parts/s on nodes": lambda p: round(p.parts_per_second, 1),
            "p99 ms": lambda p: p.latency_p99_seconds and round(1000 * p.latency_p99_seconds, 1),
        },
        status.part_types,
    )
    for item in status.part_types:
        if item.merge is not None and item.merge.row_count is not None:
            print(format_value(f"Merging {item.part_type.name}: {item.merge.describe()}"))
    if not status.has_quorum:
        print("Pending and held uploads are unknown without a quorum.")
    if silent_ids := _list_silent_storage_nodes(status):
        print(f"Stations and their problems may be missing: no report of {', '.join(silent_ids)}.")
    if stations := [(p.part_type.name, s) for p in status.part_types for s in p.stations]:
        print()
        print_records(
            {
                "Station": lambda item: item[1].station_id,
                "Part type": lambda item: item[0],
                "Scoring": lambda item: item[1].scoring,
                "Loaded version": lambda item: item[1].loaded_version,
                "Threshold": lambda item: item[1].threshold,
                "Failed": lambda item: _format_share(item[1].reject_rate),
                "Uninspected": lambda item: _format_share(item[1].uninspected_share),
                "Release": lambda item: item[1].release or "<=0.5.0",
                "Reported": lambda item: format_time(item[1].reported_at),
                "Reason": lambda item: item[1].scoring_reason,
            },
            stations,
        )
    if exposed := [(n, *item) for n in status.nodes for item in n.exposed_credentials.items()]:
        print("\nScoring-only nodes have received these tokens, which can write; reissue them.")
        print_records(
            {
                "Holder": lambda item: item[2],
                "Credential ID": lambda item: item[1],
                "Received by": lambda item: item[0].member.node_id,
            },
            exposed,
        )
