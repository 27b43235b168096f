"""Gives a new local cluster the secret files and the first token of release 0.2.0."""

from __future__ import annotations

import msgspec

from refbank.deployment.cluster_directory import write_config_file
from refbank.protocol.credentials import create_credential, sign_legacy_token
from refbank.testing.local_cluster import LocalCluster


def share_secret(cluster: LocalCluster) -> str:
    """Return the secret that every node now has. Call it before the first start."""
    authority_directory = cluster.directory.path / "authority"
    (authority_directory / "keys.json").unlink()
    cluster.directory.rewrite_secret_files()
    secret = (authority_directory / "cluster.secret").read_text().strip()
    cluster.admin_token = sign_legacy_token(secret, create_credential("admin", "admin"))
    config = msgspec.toml.decode(cluster.client_config_path.read_bytes())
    write_config_file(cluster.client_config_path, {**config, "token": cluster.admin_token})
    return secret
