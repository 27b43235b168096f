"""The secrets in a cluster directory's authority/, and the secret file of each node."""

from __future__ import annotations

import secrets
from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import msgspec

from refbank.errors import ConflictError
from refbank.protocol import credentials
from refbank.protocol.holder_lists import endorse_key
from refbank.protocol.messages import Credential, Member
from refbank.protocol.signatures import SigningKey
from refbank.server.keyring import (
    SECRET_FORMAT_VERSION,
    NodeSecrets,
    derive_scorer_credential,
    derive_upgraded_cluster_id,
    read_node_secrets,
)
from refbank.system.files import (
    create_directory,
    read_checked_file,
    write_checked_file,
    write_file_atomically,
)

# "shared": every node has the secret, as in release 0.2.0. "rotating": that one and a new one are
# both valid. "private": only the secret of the storage nodes is.
SecretState = Literal["shared", "rotating", "private"]


def outlives_shared_secret(credential: Credential) -> bool:
    """An administrator's token does not, since the shared secret and its ID reproduce it.

    A token with rights names the key of the shared secret.
    """
    has_rights = credential.part_types is not None or credential.may_replicate
    return credential.role in ("station", "reader") and not has_rights


class ClusterKeys:
    """`cluster.secret` holds the signing secret. `keys.json` is a storage node's secret file."""

    def __init__(self, directory: Path) -> None:
        self._secret_path, self._keys_path = directory / "cluster.secret", directory / "keys.json"
        self._ending_path = directory / "ending-credentials"

    def _read_secrets(self) -> NodeSecrets:
        return read_node_secrets(self._keys_path if self._keys_path.exists() else self._secret_path)

    def _write_secrets(self, stored: NodeSecrets) -> None:
        write_file_atomically(self._keys_path, msgspec.json.encode(stored))
        write_file_atomically(self._secret_path, f"{stored.cluster_secret}\n".encode())

    def rewrite_files(self) -> None:
        """Complete a write that was interrupted between `keys.json` and `cluster.secret`."""
        if self._keys_path.exists():
            self._write_secrets(self._read_secrets())

    def get_state(self) -> SecretState:
        if not self._keys_path.exists():
            return "shared"
        return "rotating" if self._read_secrets().shared_secret else "private"

    def read_signing_key(self) -> SigningKey:
        return SigningKey(self._read_secrets().cluster_secret or "")

    def create_secret(self) -> None:
        cluster_secret = secrets.token_hex(32)
        create_directory(self._secret_path.parent)
        self._write_secrets(
            NodeSecrets(
                format_version=SECRET_FORMAT_VERSION,
                upgraded_cluster_id=derive_upgraded_cluster_id(cluster_secret),
                cluster_secret=cluster_secret,
            )
        )

    def issue_admin_token(self, members: Sequence[Member]) -> str:
        """Record the credential too: a node with a secret file from after this call lists it."""
        credential, stored = credentials.create_credential("admin", "admin"), self._read_secrets()
        self._write_secrets(msgspec.structs.replace(stored, first_administrator=credential))
        urls = credentials.list_storage_urls(members)
        return credentials.sign_token(self.read_signing_key(), credential, storage_urls=urls)

    def begin_rotation(self, issued: Sequence[Credential]) -> None:
        """Create the new secret, and record the tokens of `issued` that stay valid."""
        stored = self._read_secrets()
        assert self.get_state() == "shared" and stored.shared_secret
        tokens = [
            credentials.sign_legacy_token(stored.shared_secret, credential)
            for credential in issued
            if outlives_shared_secret(credential) and not credential.revoked
        ]
        ending = [c for c in issued if not (c.revoked or outlives_shared_secret(c))]
        write_checked_file(self._ending_path, msgspec.json.encode(ending))
        cluster_secret = secrets.token_hex(32)
        public_key = SigningKey(cluster_secret).public_key
        self._write_secrets(
            msgspec.structs.replace(
                stored,
                cluster_secret=cluster_secret,
                key_endorsement=endorse_key(SigningKey(stored.shared_secret), public_key),
                carried_token_digests=frozenset(map(credentials.compute_token_digest, tokens)),
            )
        )

    def read_ending_credentials(self) -> list[Credential]:
        """Return those from before `begin_rotation` whose tokens end with the shared secret."""
        content = read_checked_file(self._ending_path) or b"[]"
        return msgspec.json.decode(content, type=list[Credential])

    def finish_rotation(self) -> None:
        self._write_secrets(msgspec.structs.replace(self._read_secrets(), shared_secret=None))

    def check_new_member(self, member: Member) -> None:
        if member.is_scoring_only and self.get_state() != "private":
            raise ConflictError(
                f"node_id={member.node_id!r} would receive the secret of release 0.2.0, which "
                "signs any token; complete `refbank cluster rotate-secret` before adding a "
                "scoring-only node"
            )

    def encode_secret_file(self, member: Member) -> bytes:
        if self.get_state() == "shared":
            return self._secret_path.read_bytes()
        stored = self._read_secrets()
        if member.is_scoring_only:
            key, holder_secret = self.read_signing_key(), secrets.token_hex(32)
            token = credentials.sign_token(
                key,
                derive_scorer_credential(key.public_key, member.node_id),
                holder_key=SigningKey(holder_secret).public_key,
            )
            stored = msgspec.structs.replace(
                stored, cluster_secret=None, token=token, holder_secret=holder_secret
            )
        return msgspec.json.encode(stored) + b"\n"
