"""The directory that defines a cluster. Only its owner can read any file in it.

cluster.toml            the metadata store and the members that have a bundle
client.toml, ca.crt     the first administrator's client configuration
authority/              the authority's private key and the cluster secret
member-changes          the removed nodes, and an addition that is not complete
nodes/<node_id>/        a bundle: all that one node needs, with relative paths
metadata.sqlite, logs/  used only by nodes that run in this directory
"""

from __future__ import annotations

import contextlib
import secrets
import shutil
from collections.abc import Mapping, Sequence
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

import msgspec

from refbank.deployment.cluster_keys import ClusterKeys
from refbank.deployment.topology import MetadataKind, check_members, choose_listen_host, get_host
from refbank.errors import ConflictError, InvalidInputError, NotFoundError
from refbank.formats import FormatHeader, check_format_version
from refbank.protocol.config_files import ClientConfig, read_config_file, read_text_file
from refbank.protocol.credentials import read_public_key
from refbank.protocol.limits import validate_name
from refbank.protocol.messages import Member
from refbank.server.config import BOOTSTRAP_MARKER_NAME, read_node_config
from refbank.server.network.certificates import (
    NODE_LIFETIME,
    KeyPair,
    create_authority,
    is_matching_pair,
    issue_node_certificate,
    read_certificates,
    renew_node_certificate,
)
from refbank.system.files import create_directory, replace_file, write_file_atomically

CLUSTER_FORMAT_VERSION = 1
_ENTRY_NAMES = ("cluster.toml", "client.toml", "ca.crt", "authority", "nodes", "metadata.sqlite")


class ClusterDescription(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format_version: int
    metadata: MetadataKind
    members: tuple[Member, ...]
    deployment_id: str | None = None  # None if release 0.2.0 wrote the directory


def _convert_to_toml(value: Any) -> Any:
    """TOML has no null: None fields are omitted, and a member without a group gets ""."""
    if isinstance(value, Member):
        value = msgspec.structs.asdict(value) | {"group": value.group or ""}
    elif isinstance(value, msgspec.Struct):
        value = msgspec.structs.asdict(value)
    if isinstance(value, dict):
        return {key: _convert_to_toml(item) for key, item in value.items() if item is not None}
    return list(map(_convert_to_toml, value)) if isinstance(value, list | tuple) else value


def write_config_file(path: Path, config: object) -> None:
    """Write a struct or dict as TOML, readable by the owner alone."""
    write_file_atomically(path, msgspec.toml.encode(_convert_to_toml(config), enc_hook=str))


def _list_admin_endpoints(members: Sequence[Member]) -> list[str]:
    """An endpoint receives the whole token, so no scoring-only node is among them."""
    return [member.url for member in members if not member.is_scoring_only]


class ClusterDirectory:
    def __init__(self, path: Path | str) -> None:
        self.path = Path(path).absolute()
        self.client_config_path = self.path / "client.toml"
        self.ca_certificate_path = self.path / "ca.crt"
        self._description_path = self.path / "cluster.toml"
        self._authority_key_path = self.path / "authority" / "ca.key"
        self.keys = ClusterKeys(self.path / "authority")

    def get_bundle_directory(self, node_id: str) -> Path:
        return self.path / "nodes" / validate_name(node_id, "node_id")

    def get_config_path(self, node_id: str) -> Path:
        return self.get_bundle_directory(node_id) / "node.toml"

    def get_log_path(self, node_id: str) -> Path:
        return self.path / "logs" / f"{validate_name(node_id, 'node_id')}.log"

    @property
    def has_cluster(self) -> bool:
        return self._description_path.exists()

    def read_description(self) -> ClusterDescription:
        if not self.has_cluster:
            raise NotFoundError(f"directory={self.path} holds no cluster")
        path = self._description_path
        header = read_config_file(path, FormatHeader)
        check_format_version(header.format_version, CLUSTER_FORMAT_VERSION, str(path))
        return read_config_file(path, ClusterDescription)

    def create_cluster(
        self, members: Sequence[Member], metadata: MetadataKind, *, trusts_any_url: bool = False
    ) -> None:
        """Write a new cluster's keys, bundles and client configuration; overwrite nothing.

        With `trusts_any_url`, clients send the administrator's whole token to every endpoint.
        """
        check_members(members)
        # It becomes cluster.toml last. Until then, all other entries are from an interrupted call.
        draft_path = self.path / "cluster.toml.incomplete"
        is_interrupted = draft_path.exists() and not self.has_cluster
        for path in filter(Path.exists, (self.path / name for name in _ENTRY_NAMES)):
            if not is_interrupted:
                raise ConflictError(f"{path} exists; a new cluster needs a directory without one")
            if path.is_dir():
                shutil.rmtree(path)
        create_directory(self.path)
        write_file_atomically(draft_path, b"")
        authority = create_authority()
        self.keys.create_secret()
        admin_token = self.keys.issue_admin_token(() if trusts_any_url else members)
        write_file_atomically(self._authority_key_path, authority.private_key)
        write_file_atomically(self.ca_certificate_path, authority.certificate)
        description = ClusterDescription(
            format_version=CLUSTER_FORMAT_VERSION,
            metadata=metadata,
            members=tuple(members),
            deployment_id=secrets.token_hex(8),
        )
        for member in members:
            data_directory = self._write_bundle(member, description)
            if member.group is not None:
                write_file_atomically(data_directory / BOOTSTRAP_MARKER_NAME, b"")
        client_config = ClientConfig(
            endpoints=tuple(_list_admin_endpoints(members)),
            token=admin_token,
            ca_certificate=Path(self.ca_certificate_path.name),
        )
        write_config_file(self.client_config_path, client_config)
        write_config_file(draft_path, description)
        replace_file(draft_path, self._description_path)

    def owns_client_config(self, path: Path) -> bool:
        """Return whether the configuration is this cluster's. A restored one may reuse URLs."""
        config = read_config_file(path, ClientConfig)
        urls = {member.url for member in self.read_description().members}
        if config.ca_certificate and any(url.rstrip("/") in urls for url in config.endpoints):
            own_paths = [self.ca_certificate_path]
            if self.client_config_path.exists():
                own_config = read_config_file(self.client_config_path, ClientConfig)
                own_paths += filter(None, [own_config.ca_certificate])
            trusted = read_certificates(config.ca_certificate)
            return any(trusted & read_certificates(own_path) for own_path in own_paths)
        with contextlib.suppress(FileNotFoundError):  # authority/ may be kept offline.
            return read_public_key(config.token) == self.keys.read_signing_key().public_key
        return False

    def add_member_endpoints(self, config: ClientConfig) -> ClientConfig:
        """A personal configuration may list only nodes that have been, or are being, removed."""
        urls = [*config.endpoints, *_list_admin_endpoints(self.read_description().members)]
        return msgspec.structs.replace(config, endpoints=tuple(dict.fromkeys(urls)))

    def check_new_member(self, member: Member) -> None:
        """Raise unless the keys for the bundle of `member` are readable and valid."""
        self._read_authority()
        self.keys.check_new_member(member)
        self.keys.encode_secret_file(member)

    def check_bundles(self) -> None:
        """Raise unless every member's bundle is in this directory."""
        for member in self.read_description().members:
            if not (directory := self.get_bundle_directory(member.node_id)).is_dir():
                raise NotFoundError(
                    f"{directory} does not exist; copy the bundle of node_id={member.node_id!r} "
                    "back there, without its data directory"
                )

    def add_node_bundle(self, member: Member, *, is_planned: bool = False) -> Path:
        """Write the bundle of a node that joins later, and return its directory.

        The bundle has no bootstrap marker. The caller registers the node with `add_member`.
        `is_planned` means that existing files of the bundle are from an interrupted call.
        """
        description = self.read_description()
        members = [*description.members, member]
        check_members(members)
        bundle_directory = self.get_bundle_directory(member.node_id)
        if bundle_directory.exists() and not is_planned:
            raise ConflictError(f"{bundle_directory} exists; choose another node_id")
        self._write_bundle(member, msgspec.structs.replace(description, members=tuple(members)))
        self._write_members(members)
        return bundle_directory

    def remove_member(self, node_id: str) -> None:
        """Leave `node_id` out of later bundles and local starts. Its own bundle stays."""
        description = self.read_description()
        members = [member for member in description.members if member.node_id != node_id]
        self._write_members(members)

    def update_members(self, current_members: Sequence[Member]) -> None:
        """Record the roles of promoted spares, and the removed members that a restore revived."""
        description, current = self.read_description(), {m.node_id: m for m in current_members}
        members = [current.get(member.node_id, member) for member in description.members]
        members += [
            member
            for member in current_members
            if member not in members and self.get_config_path(member.node_id).exists()
        ]
        if tuple(members) != description.members:
            self._write_members(members)

    def _update_client_config(self, **changes: object) -> None:
        path, endpoints = (
            self.client_config_path,
            _list_admin_endpoints(self.read_description().members),
        )
        config: dict[str, Any] = {"ca_certificate": self.ca_certificate_path.name}
        if path.exists():
            config = read_config_file(path, dict[str, Any])
        write_config_file(path, {**config, "endpoints": endpoints, **changes})

    def update_client_endpoints(self) -> None:
        """Make the administrator's client configuration list the current members."""
        if self.client_config_path.exists():  # It may have been deleted with its revoked token.
            self._update_client_config()

    def renew_admin_token(self) -> None:
        token = self.keys.issue_admin_token(self.read_description().members)
        self._update_client_config(token=token)

    def rewrite_secret_files(self) -> None:
        """Bring the secret file in each member's bundle up to date with `keys`."""
        self.keys.rewrite_files()
        for member in self.read_description().members:
            directory = self.get_bundle_directory(member.node_id)
            path = directory / "node.secret"
            path = path if path.exists() else directory / "cluster.secret"
            write_file_atomically(path, self.keys.encode_secret_file(member))

    def update_node_config(self, node_id: str, overrides: Mapping[str, object]) -> None:
        """Set fields of a node's configuration; None restores a field's default."""
        path = self.get_config_path(node_id)
        write_config_file(path, {**read_config_file(path, dict[str, Any]), **overrides})
        read_node_config(path)

    def renew_certificate(self, node_id: str, lifetime: timedelta = NODE_LIFETIME) -> datetime:
        """Extend the certificate in the node's bundle, and return its new expiry."""
        path = self.get_bundle_directory(node_id) / "node.crt"
        return renew_node_certificate(self._read_authority(), path, lifetime)

    def _read_authority(self) -> KeyPair:
        certificate_path, key_path = self.ca_certificate_path, self._authority_key_path
        pair = KeyPair(read_text_file(certificate_path).encode(), read_text_file(key_path).encode())
        if not is_matching_pair(pair):
            raise InvalidInputError(
                f"{key_path} is not the key of the certificate {certificate_path}"
            )
        return pair

    def _write_members(self, members: Sequence[Member]) -> None:
        description = msgspec.structs.replace(self.read_description(), members=tuple(members))
        write_config_file(self._description_path, description)

    def _write_bundle(self, member: Member, description: ClusterDescription) -> Path:
        """Return the node's new data directory."""
        authority, members, metadata = (
            self._read_authority(),
            description.members,
            description.metadata,
        )
        key_pair = issue_node_certificate(authority, member.node_id, [get_host(member)])
        config = {
            "node_id": member.node_id,
            "deployment_id": description.deployment_id,
            "listen_host": choose_listen_host(get_host(member)),
            "data_directory": "data",
            "metadata": metadata,
            "sqlite_file": "../../metadata.sqlite" if metadata == "sqlite" else None,
        }
        directory = self.get_bundle_directory(member.node_id)
        create_directory(directory / "data")
        secret_name = "node.secret" if member.is_scoring_only else "cluster.secret"
        for field, name, content in (
            ("secret_file", secret_name, self.keys.encode_secret_file(member)),
            ("ca_certificate", "ca.crt", authority.certificate),
            ("certificate", "node.crt", key_pair.certificate),
            ("private_key", "node.key", key_pair.private_key),
        ):
            write_file_atomically(directory / name, content)
            config[field] = name
        write_config_file(self.get_config_path(member.node_id), {**config, "members": members})
        return directory / "data"
