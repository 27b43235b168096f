"""A running node's identity: refuses other clusters' requests, and notices when one prevails."""

from __future__ import annotations

import asyncio
import logging
import math
import time
from collections.abc import Iterator

from refbank.errors import ForeignClusterError
from refbank.protocol.identity import ClusterIdentity, encode_identity
from refbank.protocol.messages import Problem
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_7
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.config import NodeConfig
from refbank.server.identity.join_decision import IdentityReport, decide_join
from refbank.server.identity.label import (
    LABEL_FORMAT_VERSION_0_6,
    LABEL_FORMAT_VERSION_0_7,
    Label,
    is_cache_only,
    load_identity,
    load_label,
    read_label,
    write_label,
)
from refbank.server.identity.poller import IdentityPoller

_POLL_INTERVAL_SECONDS = 0.5
# While a voter of its cluster is live, a scoring node relies mostly on that voter's polls.
_RELAXED_INTERVAL_SECONDS = 10.0
_PROBLEM_LIFETIME_SECONDS = 10.0

logger = logging.getLogger(__name__)


class IdentityMonitor:
    def __init__(self, config: NodeConfig, coordinator: Coordinator) -> None:
        self._config, self._coordinator = config, coordinator
        self._catalog, self._peers = coordinator.catalog, coordinator.peers
        self._identity = load_identity(config)
        self._is_provisional = load_label(config).is_provisional
        self._saved_label = read_label(config.data_directory)
        self._is_cache_only = is_cache_only(config)
        self._foreign_nodes: dict[str, tuple[str, float]] = {}
        self.is_superseded = False  # Another cluster prevails; the node must restart into the gate.

    def get_identity(self) -> ClusterIdentity:
        recorded = self._catalog.identity
        if recorded is not None and recorded.restored_at_ms > self._identity.restored_at_ms:
            self._identity = recorded
        return self._identity

    def format_header(self) -> str:
        identity = self.get_identity()
        return encode_identity(identity, self._catalog.list_lineage_signatures(identity))

    def create_report(self) -> IdentityReport:
        return IdentityReport(
            identity=self.get_identity(),
            is_provisional=self._is_provisional,
            has_quorum=self._peers.has_quorum(),
            epoch=self._catalog.position[0],
        )

    def record_peer(self, node_id: str, cluster_id: str) -> None:
        """Remember for the status that a member has called from another cluster."""
        if node_id in self._catalog.members and cluster_id != self._identity.cluster_id:
            self._foreign_nodes[node_id] = (cluster_id, time.monotonic())

    def check_caller(self, cluster_id: str) -> None:
        if cluster_id != self._identity.cluster_id:
            raise ForeignClusterError(
                f"node {self._config.node_id} belongs to cluster_id={self._identity.cluster_id}, "
                f"but the request is for cluster_id={cluster_id}"
            )

    def list_problems(self) -> Iterator[Problem]:
        for node_id, (cluster_id, called_at) in self._foreign_nodes.items():
            member = self._catalog.members.get(node_id)
            is_recent = time.monotonic() - called_at < _PROBLEM_LIFETIME_SECONDS
            if is_recent and member is not None and self._peers.get_state(member) is None:
                advice = "restart it with an empty data directory"
                if member.is_scoring_only:
                    advice = (
                        "if this cluster is being restored from that one's backup, keep the data "
                        "directory, which holds retractions: the node joins when the restore is "
                        "complete. Otherwise move the directory away and restart the node"
                    )
                message = (
                    f"its disk belongs to cluster_id={cluster_id}, not to cluster_id="
                    f"{self._identity.cluster_id}; {advice}"
                )
                yield Problem("foreign_node", node_id, message)

    async def update_labels(self) -> None:
        """Keep the disk's label current, and label the store of an upgraded cluster."""
        has_quorum = self._peers.has_quorum()
        is_upgraded = self._catalog.feature_level >= FEATURE_LEVEL_0_7
        label = Label(
            format_version=LABEL_FORMAT_VERSION_0_7 if is_upgraded else LABEL_FORMAT_VERSION_0_6,
            deployment_id=self._config.deployment_id,
            identity=self.get_identity(),
            is_provisional=self._is_provisional and not has_quorum,
        )
        if label != self._saved_label:
            await asyncio.to_thread(write_label, self._config.data_directory, label)
            self._saved_label, self._is_provisional = label, label.is_provisional
        own = self._peers.member
        is_unlabeled = self._catalog.has_members_record and self._catalog.identity is None
        if is_unlabeled and has_quorum and own.is_voter and self._peers.list_admitted([own]):
            await self._coordinator.write_catalog({}, {})  # Any write labels the store.

    def _is_poll_due(self, elapsed_seconds: float) -> bool:
        if self._peers.has_quorum():
            return False
        sees_voter = any(map(self._peers.get_state, self._catalog.list_voters()))
        is_relaxed = sees_voter and not self._peers.member.is_voter
        return not is_relaxed or elapsed_seconds > _RELAXED_INTERVAL_SECONDS

    async def wait_until_superseded(self) -> None:
        """Return once another cluster prevails. While its own has a quorum, none can."""
        poller, polled_at = IdentityPoller(self._config, self._catalog), -math.inf
        try:
            while not self.is_superseded:
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
                if not self._is_poll_due(time.monotonic() - polled_at):
                    continue
                polled_at = time.monotonic()
                reports = await poller.collect_reports(
                    self._catalog.list_members(), self.create_report()
                )
                decision = decide_join(
                    self._config.node_id,
                    {**reports, self._config.node_id: self.create_report()},
                    {voter.node_id for voter in self._catalog.list_voters()},
                    is_cache_only=self._is_cache_only,
                )
                if decision.identity is not None:
                    self.is_superseded = True
                    logger.warning(
                        "the peers run cluster_id=%s; restarting", decision.identity.cluster_id
                    )
        finally:
            await poller.transport.close()
