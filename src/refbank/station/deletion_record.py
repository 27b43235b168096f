"""The deletion of a station's part type, which a restore can lose.

The name's next part type then has the same ID, and would get the deleted rows as resends.
"""

from __future__ import annotations

import contextlib
from pathlib import Path

import msgspec
from msgspec.structs import replace

from refbank.client.sync_client import Client
from refbank.errors import NotFoundError, UnavailableError
from refbank.protocol.heads import HeadStatement
from refbank.protocol.identity import ClusterIdentity, classify_cluster, get_cluster_id
from refbank.station.state_files import read_state_file, write_state_file


class _Deletion(msgspec.Struct, frozen=True, kw_only=True):
    cluster: ClusterIdentity | None
    name: str
    version: int  # A ledger that starts at or below it is the deleted part type's.


class DeletionRecord:
    """Thread-safe."""

    def __init__(self, directory: Path, client: Client) -> None:
        self._path, self._client = directory / "deletion", client
        self._deletion = read_state_file(self._path, _Deletion)
        self._replacing_cluster_id = ""  # where the name belongs to another part type

    def _store_deletion(self, deletion: _Deletion) -> None:
        if deletion != self._deletion:
            self._deletion = deletion
            with contextlib.suppress(OSError):
                write_state_file(self._path, deletion)

    def record_deletion(self, head: HeadStatement) -> None:
        """`head` is the last one that the station adopted. Only a name's first ID can recur."""
        if head.part_type.part_type_id == (name := head.part_type.name):
            self._store_deletion(_Deletion(cluster=head.cluster, name=name, version=head.version))

    def record_error(self, name: str, error: NotFoundError) -> None:
        """`error` answers a request for the name's first ID. It replaces a missing signed head."""
        if self._deletion is None and (version := error.max_deleted_version) is not None:
            cluster = self._client.get_cluster_identity()
            self._store_deletion(_Deletion(cluster=cluster, name=name, version=version))

    @property
    def needs_check(self) -> bool:
        """Whether the client reaches a restored cluster that `check_part_type` has not accepted."""
        item, cluster = self._deletion, self._client.get_cluster_identity()
        return bool(item and cluster and classify_cluster(item.cluster, cluster) == "descendant")

    def refuse_replacement(self) -> None:
        """Like `check_part_type`, from its last result. No I/O."""
        if self._deletion is None:
            return
        name = self._deletion.name
        if self._replacing_cluster_id == get_cluster_id(self._client.get_cluster_identity()):
            raise NotFoundError(
                f"part_type={name!r} was deleted before a restore, and the name now belongs to "
                "another part type. A Station that is meant to use it needs a new state_directory"
            )
        if self.needs_check:
            raise UnavailableError(
                f"part_type={name!r} was deleted, and the station has not yet checked whether the "
                "restore has loaded its history"
            )

    def check_part_type(self, timeout_seconds: float) -> None:
        """Raise NotFoundError after a deletion, unless a restore has loaded the deleted history."""
        item, cluster = self._deletion, self._client.get_cluster_identity()
        if item is None or cluster is None or classify_cluster(item.cluster, cluster) == "foreign":
            return
        name, is_replaced = item.name, True
        with contextlib.suppress(NotFoundError):  # It has no version yet.
            oldest = self._client.list_contributions(name, limit=1, timeout_seconds=timeout_seconds)
            is_replaced = not any(r.version and r.version <= item.version for r in oldest)
        self._replacing_cluster_id = cluster.cluster_id if is_replaced else ""
        if not is_replaced:  # Stored, so that no later outage prevents verdicts.
            self._store_deletion(replace(item, cluster=cluster))
        self.refuse_replacement()
