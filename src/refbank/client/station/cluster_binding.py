"""The cluster that a state directory belongs to."""

from __future__ import annotations

import logging
import threading
from pathlib import Path

from refbank.client.station.state_files import read_state_file, write_state_file
from refbank.client.sync_client import Client
from refbank.errors import ForeignClusterError
from refbank.protocol.identity import ClusterIdentity, classify_cluster, describe_foreign_cluster

logger = logging.getLogger(__name__)


class ClusterBinding:
    """Thread-safe. It follows restores, and refuses any other cluster."""

    def __init__(self, directory: Path, client: Client, fallback: ClusterIdentity | None) -> None:
        """`fallback` stands in for a missing or corrupt file."""
        self._path, self._client, self._lock = directory / "cluster", client, threading.Lock()
        self.identity = read_state_file(self._path, ClusterIdentity) or fallback

    def is_foreign(self, observed: ClusterIdentity | None) -> bool:
        return classify_cluster(self.identity, observed) == "foreign"

    def store_identity(self, identity: ClusterIdentity) -> None:
        write_state_file(self._path, identity)
        self.identity = identity

    def check_identity(self, observed: ClusterIdentity | None) -> None:
        """Adopt the cluster that has just answered, or raise ForeignClusterError."""
        if observed == self.identity:
            return
        with self._lock:
            if self.identity is not None and self.is_foreign(observed):
                message = (
                    f"state_directory={self._path.parent} belongs to another cluster: the client "
                    f"reaches {describe_foreign_cluster(self.identity, observed)}; correct the "
                    "client's endpoints, or restore a backup into that cluster"
                )
                if observed is not None:
                    message += f", or pass adopt_cluster_id={observed.cluster_id!r} to Station"
                raise ForeignClusterError(message)
            if observed is not None:
                logger.info("the station belongs to cluster_id=%s", observed.cluster_id)
                self.store_identity(observed)

    def check_cluster(self, timeout_seconds: float) -> None:
        """Ask a node for its identity, which needs no quorum, and check it."""
        self.check_identity(self._client.fetch_cluster_identity(timeout_seconds=timeout_seconds))

    def check_known_cluster(self, timeout_seconds: float) -> None:
        """Like `check_cluster`, but send a request only while the client's cluster is foreign.

        A cluster is foreign until its restore is complete.
        """
        observed = self._client.get_cluster_identity()
        if observed is not None and self.is_foreign(observed):
            self.check_cluster(timeout_seconds)
