"""Connects a node to the metadata store that its configuration names."""

from __future__ import annotations

import ssl
from collections.abc import Callable, Sequence

from refbank.protocol.messages import Member
from refbank.server.cluster import keys
from refbank.server.cluster.peers import rank_members
from refbank.server.config import NodeConfig
from refbank.server.identity.label import load_identity
from refbank.storage.etcd_store import EtcdStore
from refbank.storage.metadata import MetadataStore
from refbank.storage.sqlite_guard import RevisionMarks
from refbank.storage.sqlite_process import DetachedSqliteStore

GetMembers = Callable[[], Sequence[Member]]


def create_ssl_context(config: NodeConfig) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=config.ca_certificate)
    context.load_cert_chain(config.certificate, config.private_key)
    return context


def list_etcd_endpoints(node_id: str, members: Sequence[Member]) -> list[str]:
    """Return the voters' client URLs: that of `node_id` first, then in an order of its own."""
    ranked = sorted(rank_members(members, node_id), key=lambda member: member.node_id != node_id)
    return [m.etcd_client_url for m in ranked if m.is_voter and m.etcd_client_url]


def create_revision_marks(config: NodeConfig) -> RevisionMarks:
    assert config.sqlite_file is not None
    cluster_id = load_identity(config).cluster_id
    return RevisionMarks(config.sqlite_file, config.node_id, keys.CLUSTER_ID, cluster_id)


def open_metadata_store(config: NodeConfig, get_members: GetMembers) -> MetadataStore:
    if config.metadata == "sqlite":
        assert config.sqlite_file is not None
        return DetachedSqliteStore(config.sqlite_file, create_revision_marks(config))
    return EtcdStore(
        lambda: list_etcd_endpoints(config.node_id, get_members()), create_ssl_context(config)
    )
