"""Decides from the peers' reports whether a node's cluster is the one that runs. No I/O."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Collection, Mapping
from typing import Literal

import msgspec

from refbank.protocol.identity import ClusterIdentity, classify_cluster
from refbank.quorum import is_majority


class IdentityReport(msgspec.Struct, frozen=True, kw_only=True):
    identity: ClusterIdentity | None  # None: the disk has joined no cluster
    is_provisional: bool = False
    has_quorum: bool = False  # the node sees a majority of its cluster's voters admitted
    epoch: int = 0  # Unix milliseconds of the last disaster recovery


class JoinDecision(msgspec.Struct, frozen=True):
    """`serve`: run on the disk's state. `join`: discard it, and run in the cluster of `identity`.
    `refuse`: the disk is foreign to that cluster. `wait`: no cluster is known or confirmed."""

    action: Literal["serve", "join", "refuse", "wait"]
    identity: ClusterIdentity | None = None


def find_prevailing_cluster(
    reports: Mapping[str, IdentityReport], voter_ids: Collection[str]
) -> tuple[ClusterIdentity, bool] | None:
    """Return the cluster that runs at the members' URLs, and whether a majority confirms it.

    Without a majority, the one that was created, restored or recovered last prevails.
    """
    clusters: defaultdict[str, list[tuple[ClusterIdentity, str]]] = defaultdict(list)
    for node_id, report in reports.items():
        if report.identity is not None:
            clusters[report.identity.cluster_id].append((report.identity, node_id))

    def rank_cluster(cluster_id: str) -> tuple[bool, bool, bool, int, str]:
        entries = clusters[cluster_id]
        confirmed_node_ids = {
            node_id for _, node_id in entries if not reports[node_id].is_provisional
        }
        has_majority = is_majority(len(confirmed_node_ids.intersection(voter_ids)), len(voter_ids))
        has_quorum = any(reports[node_id].has_quorum for _, node_id in entries)
        return (
            has_quorum or has_majority,
            has_quorum,
            bool(confirmed_node_ids),
            max(max(identity.started_at_ms, reports[n].epoch) for identity, n in entries),
            cluster_id,
        )

    if not clusters:
        return None
    is_confirmed, *_, cluster_id = max(map(rank_cluster, clusters))
    identities = (identity for identity, _ in clusters[cluster_id])
    return max(identities, key=lambda identity: identity.restored_at_ms), is_confirmed


def decide_join(
    node_id: str,
    reports: Mapping[str, IdentityReport],
    voter_ids: Collection[str],
    *,
    is_cache_only: bool,
    needs_confirmation: bool = False,
    is_identity_known: bool = True,
) -> JoinDecision:
    """`reports` includes this node's own.

    Args:
        is_cache_only: the disk holds nothing that cannot be fetched again.
        needs_confirmation: silence is not enough to serve, since the disk looks foreign.
        is_identity_known: False for a disk of release 0.2.0 under a later cluster's bundle.
    """
    own = reports[node_id]
    if (prevailing := find_prevailing_cluster(reports, voter_ids)) is None:
        return JoinDecision("wait")
    identity, is_confirmed = prevailing
    if own.identity is not None and own.identity.cluster_id == identity.cluster_id:
        return JoinDecision("wait" if needs_confirmation and not is_confirmed else "serve")
    if own.identity is None or own.is_provisional:
        return JoinDecision("join", identity)
    relation = classify_cluster(own.identity if is_identity_known else None, identity)
    may_adopt = is_cache_only and is_confirmed and relation == "descendant"
    return JoinDecision("join" if may_adopt else "refuse", identity)
