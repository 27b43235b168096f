"""The cluster that a client talks to: the first one that answers, or a descendant of it."""

from __future__ import annotations

from refbank.errors import UnavailableError
from refbank.protocol.identity import ClusterIdentity, classify_cluster, describe_foreign_cluster
from refbank.protocol.transport import ForeignNodeError


class ClusterTracker:
    """Implements `ClusterGuard`."""

    def __init__(self) -> None:
        self.identity: ClusterIdentity | None = None

    @property
    def cluster_id(self) -> str | None:
        return None if self.identity is None else self.identity.cluster_id

    def check_node(self, url: str, observed: ClusterIdentity) -> None:
        known = self.identity
        if known is None:
            self.identity = observed
            return
        relation = classify_cluster(known, observed)
        if relation == "foreign":
            raise ForeignNodeError(
                f"{url} belongs to {describe_foreign_cluster(known, observed)}, the cluster that "
                "this client has used; if the cluster was rebuilt, create a new client"
            )
        if relation == "descendant":
            self.identity = observed
            # The node has refused the request, which named the previous cluster.
            raise UnavailableError(f"the cluster was restored as cluster_id={observed.cluster_id}")
        if observed.restored_at_ms > known.restored_at_ms:
            self.identity = observed
