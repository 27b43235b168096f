"""The label that names the cluster of a data directory, and the checks that need no peer."""

from __future__ import annotations

from pathlib import Path

import msgspec

from refbank.errors import ConflictError
from refbank.formats import decode_record
from refbank.protocol.identity import (
    ClusterIdentity,
    compute_authority_digest,
    format_cluster,
    get_cluster_id,
)
from refbank.server.cluster.catalog import CATALOG_FILE_NAME, Catalog
from refbank.server.config import BOOTSTRAP_MARKER_NAME, NodeConfig
from refbank.server.identity.ballots import AcceptorState
from refbank.system.files import (
    clear_directory,
    create_directory,
    read_checked_file,
    sync_directory,
    write_checked_file,
)

LABEL_FILE_NAME = "cluster"
LABEL_FORMAT_VERSION = 1
# The same fields. Each makes the releases before it refuse the disk, whose data they would misread.
LABEL_FORMAT_VERSION_0_6, LABEL_FORMAT_VERSION_0_7 = 2, 3
FOREIGN_DISK_ADVICE = "nothing in it was changed; move it away and start with an empty directory"
# Not imported from their owners, which import this module.
_PROGRESS_FILE_NAME, _ETCD_DIRECTORY_NAME = "progress", "etcd"


class Label(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = LABEL_FORMAT_VERSION
    deployment_id: str | None = None  # of the bundle that wrote the label
    identity: ClusterIdentity | None = None  # None: the disk has joined no cluster
    # The identity was taken from a peer, and its cluster has not had a quorum since.
    is_provisional: bool = False
    acceptor: AcceptorState = AcceptorState()


def read_label(directory: Path) -> Label | None:
    path = directory / LABEL_FILE_NAME
    if (content := read_checked_file(path)) is None:
        return None
    versions = (LABEL_FORMAT_VERSION, LABEL_FORMAT_VERSION_0_6, LABEL_FORMAT_VERSION_0_7)
    return decode_record(content, Label, versions, str(path))


def write_label(directory: Path, label: Label) -> None:
    write_checked_file(directory / LABEL_FILE_NAME, msgspec.json.encode(label))


def derive_upgraded_identity(config: NodeConfig) -> ClusterIdentity:
    """Return the identity of a cluster that release 0.2.0 created.

    Every node derives the same one without a quorum, so they can be upgraded one at a time.
    """
    return ClusterIdentity(
        cluster_id=config.read_secrets().upgraded_cluster_id,
        authority_digest=compute_authority_digest(config.ca_certificate),
        created_at_ms=0,
    )


def _list_identities(directory: Path) -> dict[str, ClusterIdentity | None]:
    """Return what each file says, the label first. None is the state of release 0.2.0."""
    identities: dict[str, ClusterIdentity | None] = {}
    if (label := read_label(directory)) and label.identity:
        identities[LABEL_FILE_NAME] = label.identity
    if (catalog := Catalog(directory / CATALOG_FILE_NAME, ())).has_members_record:
        identities[CATALOG_FILE_NAME] = catalog.identity
    if (label := read_label(directory / _ETCD_DIRECTORY_NAME)) and label.identity:
        identities[_ETCD_DIRECTORY_NAME] = label.identity
    return identities


def belongs_to_cluster(data_directory: Path, identity: ClusterIdentity) -> bool:
    """Return False if any state in `data_directory` is that of another cluster."""
    cluster_ids = map(get_cluster_id, _list_identities(data_directory).values())
    return all(map(identity.includes_state, cluster_ids))


def has_storage_state(config: NodeConfig) -> bool:
    return (config.data_directory / _PROGRESS_FILE_NAME).exists()


def is_cache_only(config: NodeConfig) -> bool:
    """Return whether everything in the data directory can be fetched again."""
    return config.member.group is None and not has_storage_state(config)


def load_label(config: NodeConfig) -> Label:
    """Return the disk's label. Other state replaces one that is absent or corrupt."""
    directory = config.data_directory
    if (label := read_label(directory)) and label.identity:
        return label
    if identities := _list_identities(directory):
        identity = next(filter(None, identities.values()), None) or derive_upgraded_identity(config)
        deployment_id = None if identity.is_upgraded else config.deployment_id
        return Label(deployment_id=deployment_id, identity=identity)
    if has_storage_state(config) and not (directory / LABEL_FILE_NAME).exists():
        identity = derive_upgraded_identity(config)
        return Label(deployment_id=config.deployment_id, identity=identity, is_provisional=True)
    if label is not None and label.deployment_id == config.deployment_id:
        return label
    return Label(deployment_id=config.deployment_id)


def load_identity(config: NodeConfig) -> ClusterIdentity:
    """Return the identity of the disk's cluster. A disk without one counts as upgraded."""
    return load_label(config).identity or derive_upgraded_identity(config)


def check_own_disk(config: NodeConfig) -> None:
    """Raise ConflictError if the data directory mixes clusters, or is not the bundle's."""
    directory, label = config.data_directory, load_label(config)
    if (identity := label.identity) is None:
        return
    for name, other in _list_identities(directory).items():
        if not identity.includes_state(get_cluster_id(other)):
            raise ConflictError(
                f"data_directory={directory} belongs to cluster_id={identity.cluster_id}, but its "
                f"entry {name!r} belongs to {format_cluster(other)}; {FOREIGN_DISK_ADVICE}"
            )
    # A cache may be that of an ancestor, which only the peers can tell.
    if label.deployment_id == config.deployment_id or label.is_provisional or is_cache_only(config):
        return
    # Without a label or a marker, the operator has pointed a new bundle at old data on purpose.
    if read_label(directory) is not None or (directory / BOOTSTRAP_MARKER_NAME).exists():
        raise ConflictError(
            f"data_directory={directory} belongs to another cluster, cluster_id="
            f"{identity.cluster_id} with deployment_id={label.deployment_id}, but this bundle has "
            f"deployment_id={config.deployment_id}; {FOREIGN_DISK_ADVICE}"
        )


def label_etcd_directory(directory: Path, identity: ClusterIdentity) -> None:
    if read_label(directory) is None:
        create_directory(directory)
        write_label(directory, Label(identity=identity))


def discard_cluster_state(config: NodeConfig) -> None:
    """Prepare a cache or a provisional disk for another cluster. Repeatable after a crash."""
    directory = config.data_directory
    if is_cache_only(config):
        clear_directory(directory / "part-types")
    # Without its progress record, a storage node catches up before it votes.
    paths = [directory / CATALOG_FILE_NAME, directory / _PROGRESS_FILE_NAME]
    paths += [directory / _ETCD_DIRECTORY_NAME / LABEL_FILE_NAME, *directory.glob("last-state-*")]
    for path in paths:
        path.unlink(missing_ok=True)
    sync_directory(directory)
