"""A node's secret file: which tokens the node accepts, which it sends, and whether it can sign."""

from __future__ import annotations

import functools
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from pathlib import Path

import msgspec
from blake3 import blake3

from refbank.errors import AuthenticationError, InvalidInputError
from refbank.formats import decode_record
from refbank.protocol import credentials, node_tokens
from refbank.protocol.config_files import read_text_file
from refbank.protocol.credentials import INVALID_TOKEN_MESSAGE
from refbank.protocol.holder_lists import KeyEndorsement
from refbank.protocol.messages import Credential
from refbank.protocol.node_tokens import NODE_TOKEN_HEADER, Audience
from refbank.protocol.signatures import SigningKey

SECRET_FORMAT_VERSION = 1
_CACHED_TOKEN_COUNT = 32_768  # A verification takes 130 us, and a cached one 0.4 us.


class NodeSecrets(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The content of a node's secret file. That of release 0.2.0 is only the cluster secret."""

    format_version: int
    upgraded_cluster_id: str  # of stored state that has no label
    cluster_secret: str | None = None  # storage nodes and spares only
    # A scoring-only node's own token, and the source of the key that addresses it to a receiver.
    token: str | None = None
    holder_secret: str | None = None
    # The secret of release 0.2.0, which every node had. Whoever holds it is fully trusted.
    shared_secret: str | None = None
    # Tokens of release 0.2.0 that outlive its secret.
    carried_token_digests: frozenset[str] = frozenset()
    # Of the token in the cluster directory's client.toml. None if an earlier release signed it.
    first_administrator: Credential | None = None
    key_endorsement: KeyEndorsement | None = None  # by the shared secret, from its rotation on

    def __repr__(self) -> str:
        return "NodeSecrets(...)"


@dataclass(frozen=True)
class Caller:
    credential: Credential
    audience: Audience | None = None  # of a node's token
    is_scoring_token: bool = False

    @property
    def can_write(self) -> bool:
        """Whether the receiver could repeat the token elsewhere to change stored data."""
        is_writer = self.credential.role in ("station", "reviewer", "admin")
        return is_writer and not self.is_scoring_token


def derive_upgraded_cluster_id(cluster_secret: str) -> str:
    return blake3(f"cluster-id/{cluster_secret}".encode()).hexdigest(8)


def derive_scorer_credential(public_key: str, node_id: str) -> Credential:
    """The ID is not random, so that the cluster can revoke it without the node's bundle."""
    credential_id = blake3(f"scorer/{public_key}/{node_id}".encode()).hexdigest(8)
    return Credential(credential_id=credential_id, role="scorer", subject=node_id)


def read_node_secrets(path: Path) -> NodeSecrets:
    text = read_text_file(path).strip()
    if not text:  # With an empty secret, anyone could sign a token.
        raise InvalidInputError(f"secret_file={path} is empty")
    if not text.startswith("{"):
        return NodeSecrets(
            format_version=SECRET_FORMAT_VERSION,
            upgraded_cluster_id=derive_upgraded_cluster_id(text),
            cluster_secret=text,
            shared_secret=text,
        )
    secrets = decode_record(text.encode(), NodeSecrets, SECRET_FORMAT_VERSION, str(path))
    if not (secrets.cluster_secret or (secrets.token and secrets.holder_secret)):
        raise InvalidInputError(f"secret_file={path} holds neither a cluster secret nor a token")
    return secrets


class Keyring:
    def __init__(self, secrets: NodeSecrets, node_id: str) -> None:
        self._secrets, self.first_administrator = secrets, secrets.first_administrator
        self.key_endorsement = secrets.key_endorsement
        self.signing_key = SigningKey(secrets.cluster_secret) if secrets.cluster_secret else None
        credential = credentials.create_credential("node", node_id)
        self._holder_key = self.signing_key or SigningKey(secrets.holder_secret or "")
        self._token = secrets.token or ""
        if (key := self.signing_key) is not None:
            self._token = credentials.sign_token(key, credential, holder_key=key.public_key)
        self.credential = credentials.read_claims(self._token)
        self.public_key = credentials.read_public_key(self._token) or ""
        self._token_keys, self._legacy_token = {self.public_key}, None
        self.private_keys = [] if key is None else [key]  # one for each issuer of valid tokens
        if secrets.shared_secret:
            self.private_keys.append(shared_key := SigningKey(secrets.shared_secret))
            self._token_keys.add(shared_key.public_key)
            if not self.has_shared_signing_key:  # A peer may not have the new key yet.
                self._legacy_token = credentials.sign_legacy_token(
                    secrets.shared_secret, credential
                )
        self._verify_cached = functools.lru_cache(_CACHED_TOKEN_COUNT)(self._verify_token)
        self.create_headers = functools.lru_cache(4096)(self._create_headers)

    @property
    def trusts_every_node(self) -> bool:
        """Whether the shared secret is still valid, so that peers may sign with either key."""
        return bool(self._secrets.shared_secret)

    @property
    def has_shared_signing_key(self) -> bool:
        """Whether the replacement of the shared secret has not begun."""
        return (
            self.trusts_every_node and self._secrets.shared_secret == self._secrets.cluster_secret
        )

    def get_signing_key(self) -> SigningKey:
        if self.signing_key is None:
            raise AuthenticationError("a scoring-only node has no signing key")
        return self.signing_key

    def issue_token(
        self,
        credential: Credential,
        scoring_urls: Collection[str] = (),
        storage_urls: Collection[str] = (),
    ) -> str:
        has_rights = credential.part_types is not None or credential.may_replicate
        # Only this form can be derived from the credential, and so outlive the shared secret.
        if self.has_shared_signing_key and not has_rights:
            return credentials.sign_legacy_token(self._secrets.shared_secret or "", credential)
        return credentials.sign_token(
            self.get_signing_key(), credential, scoring_urls=scoring_urls, storage_urls=storage_urls
        )

    def _create_headers(self, audience: Audience) -> Mapping[str, str]:
        """Return the headers that authenticate this node to `audience`."""
        token = node_tokens.address_token(self._token, self._holder_key, audience)
        if self._legacy_token is None:
            return {"Authorization": f"Bearer {token}"}
        return {"Authorization": f"Bearer {self._legacy_token}", NODE_TOKEN_HEADER: token}

    def _verify_token(self, token: str) -> Caller:
        if credentials.is_legacy_token(token):
            if credentials.compute_token_digest(token) in self._secrets.carried_token_digests:
                return Caller(credentials.read_claims(token))
            if not self._secrets.shared_secret:
                raise AuthenticationError(INVALID_TOKEN_MESSAGE)
            return Caller(credentials.verify_legacy_token(self._secrets.shared_secret, token))
        if node_tokens.is_addressed_token(token):
            return Caller(*node_tokens.verify_addressed_token(self._token_keys, token))
        credential, claims = credentials.verify_token(self._token_keys, token)
        if claims.holder_key is not None:
            raise AuthenticationError("a node's token is valid only with its receiver's address")
        return Caller(credential, is_scoring_token=credentials.is_scoring_token(token))

    def authenticate_caller(
        self, token: str, headers: Mapping[str, str], own_urls: Collection[str]
    ) -> Caller:
        """`token` is the one in Authorization. The caller checks the revocation list."""
        node_token = headers.get(NODE_TOKEN_HEADER, "")
        if not self.trusts_every_node and node_tokens.is_addressed_token(node_token):
            token = node_token
        caller = self._verify_cached(token.strip())
        if caller.audience is not None and caller.audience.url not in own_urls:
            raise AuthenticationError(
                f"the token is addressed to {caller.audience.url!r:.200}, not to this node"
            )
        return caller
