"""The cluster that a state directory belongs to."""

from __future__ import annotations

import dataclasses
import logging
from pathlib import Path

from refbank.errors import ForeignClusterError
from refbank.protocol.identity import (
    ClusterIdentity,
    classify_cluster,
    describe_foreign_cluster,
    format_cluster,
    is_earlier_sibling,
)
from refbank.station.disk_worker import DiskWorker
from refbank.station.floor import VersionFloor
from refbank.station.part_type_client import PartTypeClient
from refbank.station.state_files import read_state_file, write_state_file

logger = logging.getLogger(__name__)


class ClusterBinding:
    """Thread-safe. It follows restores, and refuses any other cluster."""

    def __init__(
        self,
        directory: Path,
        bank: PartTypeClient,
        floor: VersionFloor,
        fallback: ClusterIdentity | None,
    ) -> None:
        """`fallback` stands in for a missing or corrupt file."""
        self._path, self._bank, self._floor = directory / "cluster", bank, floor
        self._writer = DiskWorker("store the cluster's identity")
        self.identity = read_state_file(self._path, ClusterIdentity) or fallback
        self._former_path = directory / "former-clusters"
        self._former_ids = read_state_file(self._former_path, list[str]) or []
        self.is_refused = False  # the last check found a foreign cluster
        self._replacement: str | None = None  # describes the cluster that has replaced this one

    def close(self) -> None:
        self._writer.shutdown()

    def store_identity(self, identity: ClusterIdentity) -> None:
        logger.info("the station belongs to cluster_id=%s", identity.cluster_id)
        if self.identity is not None and self.identity.cluster_id != identity.cluster_id:
            self._former_ids = [*self._former_ids, self.identity.cluster_id]
            write_state_file(self._former_path, self._former_ids)
        write_state_file(self._path, identity)
        self.identity, self._replacement = identity, None

    def may_be_later(self, observed: ClusterIdentity | None) -> bool:
        """Return whether only the clocks say that `observed` precedes the station's cluster."""
        return (
            self.identity is not None
            and observed is not None
            and observed.cluster_id not in self._former_ids
            and is_earlier_sibling(self.identity, observed)
        )

    def record_replacement(self, description: str | None) -> None:
        """Until None, an answer from the station's cluster is no proof that it is still in use:
        a plant's node that is cut off may outlive it."""
        self._replacement = description
        self.is_refused = self.is_refused or description is not None

    def _refuse_cluster(self, observed: ClusterIdentity, description: str) -> None:
        self.is_refused = True
        raise ForeignClusterError(
            f"state_directory={self._path.parent} belongs to another cluster: the client reaches "
            f"{description}; correct the client's endpoints, or restore a backup into that "
            f"cluster, or pass adopt_cluster_id={observed.cluster_id!r} to Station"
        )

    def _check_lineage(self, observed: ClusterIdentity) -> None:
        if self.identity and classify_cluster(self.identity, observed) == "foreign":
            self._refuse_cluster(observed, describe_foreign_cluster(self.identity, observed))

    def _adopt_identity(self, observed: ClusterIdentity) -> None:
        self._check_lineage(observed)  # Another thread may have adopted a cluster meanwhile.
        self.store_identity(observed)

    def check_identity(
        self, observed: ClusterIdentity | None, timeout_seconds: float | None = None
    ) -> None:
        """Adopt the cluster that has just answered, if any, or raise ForeignClusterError."""
        if observed is not None and observed != self.identity:
            self._check_lineage(observed)
            self._writer.run_operation(lambda: self._adopt_identity(observed), timeout_seconds)
        if (replacement := self._replacement) is not None:
            raise ForeignClusterError(replacement)
        self.is_refused = False

    def check_cluster(self, timeout_seconds: float) -> None:
        """Ask a node for its identity, and check it."""
        bank = dataclasses.replace(self._bank, timeout_seconds=timeout_seconds)
        observed = bank.client.fetch_cluster_identity(timeout_seconds=timeout_seconds)
        # State of release 0.2.0 has no identity, but only a rebuilt cluster is below its floor.
        is_unrelated = self.identity is None and not observed.ancestors
        if is_unrelated and self._floor.is_above_head(bank):
            description = f"{format_cluster(observed)}, which lacks versions that the station saw"
            self._refuse_cluster(observed, description)
        self.check_identity(observed, timeout_seconds)
        bank.part_type_binding.bind_part_type(timeout_seconds)
