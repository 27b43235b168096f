"""Requests between nodes: those within one cluster, and the poll that crosses clusters."""

from __future__ import annotations

import asyncio
import random
from collections.abc import Iterable, Mapping, Sequence

from refbank.errors import RefbankError
from refbank.protocol.identity import (
    CLUSTER_ID_HEADER,
    ClusterIdentity,
    format_cluster,
)
from refbank.protocol.messages import Member
from refbank.protocol.node_tokens import Audience
from refbank.protocol.transport import ClusterGuard, ForeignNodeError, Transport
from refbank.server.cluster.catalog import FEATURE_LEVEL, Catalog
from refbank.server.cluster.features import FEATURE_LEVEL_HEADER
from refbank.server.config import NodeConfig
from refbank.server.identity.join_decision import IdentityReport
from refbank.server.identity.label import load_identity

IDENTITY_PATH = "/internal/identity"
POLL_TIMEOUT_SECONDS = 2.0
# After a cluster-wide outage, the only peers that can prove a disk stale may start last.
LATE_PEER_WAIT_SECONDS = 4.0
_SITE_SAMPLE_SIZE = 8  # of each poll, so that a large site's traffic grows linearly


class _OwnClusterGuard:
    def __init__(self, identity: ClusterIdentity) -> None:
        self.cluster_id = identity.cluster_id

    def check_node(self, url: str, observed: ClusterIdentity) -> None:
        if observed.cluster_id != self.cluster_id:
            raise ForeignNodeError(
                f"{url} belongs to {format_cluster(observed)}, not to cluster_id={self.cluster_id}"
            )


def create_transport(
    config: NodeConfig, catalog: Catalog, guard: ClusterGuard | None = None
) -> Transport:
    keyring, initial_ids = config.read_keyring(), {m.url: m.node_id for m in config.members}

    def create_headers(url: str) -> Mapping[str, str]:
        node_id = catalog.node_ids_by_url.get(url) or initial_ids.get(url, "")
        return {
            **keyring.create_headers(Audience(node_id, url)),
            FEATURE_LEVEL_HEADER: str(FEATURE_LEVEL),
        }

    return Transport(create_headers, config.ca_certificate, guard, is_node=True)


def create_node_transport(config: NodeConfig, catalog: Catalog) -> Transport:
    """Return a transport to which every node of another cluster is unreachable."""
    return create_transport(config, catalog, _OwnClusterGuard(load_identity(config)))


class IdentityPoller:
    """Asks the voters for their identities; a scoring node that reaches none asks its site."""

    def __init__(self, config: NodeConfig, catalog: Catalog) -> None:
        self._config, self.transport = config, create_transport(config, catalog)

    async def _request_report(self, member: Member, own: IdentityReport) -> IdentityReport | None:
        headers = {}
        if own.identity is not None and not own.is_provisional:
            headers[CLUSTER_ID_HEADER] = own.identity.cluster_id  # for the peer's status
        try:
            return await self.transport.request_json(
                member.url,
                "GET",
                IDENTITY_PATH,
                IdentityReport,
                headers=headers,
                timeout_seconds=POLL_TIMEOUT_SECONDS,
            )
        except RefbankError:
            return None

    async def _request_reports(
        self, members: Iterable[Member], own: IdentityReport
    ) -> dict[str, IdentityReport]:
        by_url = {m.url: m for m in members if m.node_id != self._config.node_id}
        pending = {
            asyncio.create_task(self._request_report(member, own)): member.node_id
            for member in by_url.values()
        }
        reports: dict[str, IdentityReport] = {}
        try:
            while pending and not any(report.has_quorum for report in reports.values()):
                done, _ = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                for task in done:
                    node_id = pending.pop(task)
                    if (report := task.result()) is not None:
                        reports[node_id] = report
        finally:
            for task in pending:
                task.cancel()
        return reports

    async def collect_reports(
        self, members: Sequence[Member], own: IdentityReport
    ) -> dict[str, IdentityReport]:
        """Return the reports by node ID, with `own`. Ends early at one that has a quorum.

        The bundle's members are asked too, since a restore on the original bundles starts there.
        """
        member, members = self._config.member, [*self._config.members, *members]
        reports = await self._request_reports((m for m in members if m.is_voter), own)
        if not reports and member.group is None:
            site = list({m for m in members if m.site == member.site and not m.is_voter})
            sample = random.sample(site, min(len(site), _SITE_SAMPLE_SIZE))
            reports = await self._request_reports(sample, own)
        return {**reports, member.node_id: own}
