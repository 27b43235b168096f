"""Reads the file `deletion`, in which a station of release 0.5.0 recorded its part type's deletion.

A cluster of that release gave a name's first ID again if a restore had lost the deletion. The new
part type must not get the deleted rows as resends. Random IDs make new records unnecessary.
"""

from __future__ import annotations

import contextlib
from pathlib import Path

import msgspec

from refbank.client.sync_client import Client
from refbank.errors import NotFoundError
from refbank.protocol.identity import ClusterIdentity, classify_cluster
from refbank.protocol.part_type_ids import NEW_DIRECTORY_ADVICE
from refbank.station.state_files import read_state_file


class Deletion(msgspec.Struct, frozen=True, kw_only=True):
    cluster: ClusterIdentity | None
    name: str
    version: int  # A ledger that starts at or below it is the deleted part type's.


def read_deletion(directory: Path) -> Deletion | None:
    return read_state_file(directory / "deletion", Deletion)


def check_deletion(deletion: Deletion, client: Client, timeout_seconds: float) -> None:
    """Raise NotFoundError unless a restore has loaded the deleted part type's history."""
    cluster, name = client.get_cluster_identity(), deletion.name
    if cluster is None or classify_cluster(deletion.cluster, cluster) == "foreign":
        return
    with contextlib.suppress(NotFoundError):  # The part type has no version yet.
        oldest = client.list_contributions(name, limit=1, timeout_seconds=timeout_seconds)
        if any(record.version and record.version <= deletion.version for record in oldest):
            return
    raise NotFoundError(
        f"part_type={name!r} was deleted before a restore, and the name now belongs to another "
        f"part type. A Station that is meant to use it needs {NEW_DIRECTORY_ADVICE}"
    )
