"""The deletion of a station's part type, which a restore can lose.

The name's next part type then has the same ID, and would get the deleted rows as resends.
"""

from __future__ import annotations

import contextlib
from pathlib import Path

from refbank.client.sync_client import Client
from refbank.errors import NotFoundError
from refbank.protocol.heads import HeadStatement
from refbank.protocol.identity import classify_cluster
from refbank.station.state_files import read_state_file, write_state_file


class DeletionRecord:
    """Thread-safe."""

    def __init__(self, directory: Path, client: Client) -> None:
        self._path, self._client = directory / "deleted-head", client
        self._head = read_state_file(self._path, HeadStatement)

    def record_deletion(self, head: HeadStatement) -> None:
        """`head` is the last one that the station adopted. Only a name's first ID can recur."""
        if head != self._head and head.part_type.part_type_id == head.part_type.name:
            self._head = head
            with contextlib.suppress(OSError):
                write_state_file(self._path, head)

    def check_part_type(self, timeout_seconds: float) -> None:
        """Raise NotFoundError after a deletion, unless a restore has loaded the deleted history."""
        head, cluster = self._head, self._client.get_cluster_identity()
        if head is None or cluster is None or classify_cluster(head.cluster, cluster) == "foreign":
            return
        name = head.part_type.name
        with contextlib.suppress(NotFoundError):  # It has no version yet.
            oldest = self._client.list_contributions(name, limit=1, timeout_seconds=timeout_seconds)
            if any(record.version and record.version <= head.version for record in oldest):
                return
        raise NotFoundError(
            f"part_type={name!r} was deleted before a restore, and the name now belongs to another "
            "part type. A Station that is meant to use it needs a new state_directory"
        )
