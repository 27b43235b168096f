"""The node's configuration file."""

from __future__ import annotations

from pathlib import Path
from typing import Annotated, Literal
from urllib.parse import urlsplit

import msgspec
from msgspec import Meta

from refbank.errors import InvalidInputError
from refbank.protocol.config_files import read_config_file
from refbank.protocol.limits import validate_name
from refbank.protocol.messages import Member
from refbank.server.keyring import Keyring, NodeSecrets, read_node_secrets
from refbank.system.sockets import is_loopback_host

# `refbank cluster init` writes this empty file into each data directory. It is the only thing
# that permits a node to create a new metadata cluster, and the node removes it once it has joined.
BOOTSTRAP_MARKER_NAME = "bootstrap"
ALL_INTERFACES = ""  # as `listen_host`: those of IPv4 and of IPv6

PositiveInt = Annotated[int, Meta(ge=1)]


class NodeConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Relative paths in the file are relative to the file's directory."""

    node_id: str
    members: tuple[Member, ...]  # this node and the voting nodes at least; metadata supersedes it
    # Shared by the bundles of one `cluster init`; None in those of release 0.2.0.
    deployment_id: str | None = None
    data_directory: Path
    secret_file: Path  # see keyring.py
    # etcd always requires these for mutual TLS; HTTP uses them if this node's URL is https.
    ca_certificate: Path
    certificate: Path
    private_key: Path
    listen_host: str = "127.0.0.1"  # the ports are those in this node's member URLs
    metadata: Literal["sqlite", "etcd"] = "sqlite"
    sqlite_file: Path | None = None
    etcd_program: str = "etcd"
    scoring_thread_count: PositiveInt | None = None  # default: one for each available core
    merge_thread_count: PositiveInt | None = None  # likewise, at the lowest priority
    shard_memory_bytes: PositiveInt | None = None  # default: 70% of the memory; 50% with storage
    replacement_delay_seconds: PositiveInt = 600  # until a spare replaces an unreachable node

    def __post_init__(self) -> None:
        for member in self.members:
            validate_name(member.node_id, "node_id")
            parts = urlsplit(member.url)
            if parts.scheme not in ("http", "https") or not parts.hostname or not parts.port:
                raise InvalidInputError(
                    f"node_id={member.node_id!r} has url={member.url!r}; expected https://HOST:PORT"
                )
        if all(member.node_id != self.node_id for member in self.members):
            raise InvalidInputError(f"members has no entry for node_id={self.node_id!r}")
        if self.metadata == "sqlite" and self.sqlite_file is None:
            raise InvalidInputError('metadata="sqlite" requires sqlite_file')

    @property
    def member(self) -> Member:
        return next(member for member in self.members if member.node_id == self.node_id)

    def read_secrets(self) -> NodeSecrets:
        return read_node_secrets(self.secret_file)

    def read_keyring(self) -> Keyring:
        return Keyring(self.read_secrets(), self.node_id)

    def check_listen_host(self) -> None:
        if urlsplit(self.member.url).scheme == "http" and not is_loopback_host(self.listen_host):
            raise InvalidInputError(
                f"listen_host={self.listen_host!r} is not a loopback address, so tokens would "
                f"travel unencrypted to url={self.member.url!r}; other machines need a cluster "
                "with TLS (`refbank cluster init --tls`)"
            )

    def check_files(self) -> None:
        """Refuse an incomplete bundle. A scoring-only node's secret file serves no other node."""
        for field in ("secret_file", "ca_certificate", "certificate", "private_key"):
            if not (path := getattr(self, field)).read_bytes().strip():
                raise InvalidInputError(f"{field}={path} is empty")
        credential = self.read_keyring().credential
        is_own = self.member.is_scoring_only and credential.subject == self.node_id
        if credential.role == "scorer" and not is_own:
            raise InvalidInputError(
                f"secret_file={self.secret_file} is that of the scoring-only node "
                f"{credential.subject!r}; node_id={self.node_id!r} needs the file of its own bundle"
            )


def format_etcd_urls(node_url: str) -> tuple[str, str]:
    """Return etcd's client and peer URLs, which use the two ports after that of `node_url`."""
    host, _, port = urlsplit(node_url).netloc.rpartition(":")
    return f"https://{host}:{int(port) + 1}", f"https://{host}:{int(port) + 2}"


def read_node_config(path: Path) -> NodeConfig:
    return read_config_file(path, NodeConfig)
