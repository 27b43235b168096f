"""The identity of a cluster, and how two identities are related."""

from __future__ import annotations

import functools
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Annotated, Literal, TypeVar

import msgspec
from blake3 import blake3

from refbank.errors import UnavailableError
from refbank.formats import DECODE_ERRORS
from refbank.protocol.signatures import SigningKey, verify_signature

CLUSTER_HEADER = "Refbank-Cluster"  # in each response: the node's ClusterIdentity as JSON
CLUSTER_ID_HEADER = "Refbank-Cluster-Id"  # in a request: a node of another cluster refuses it
IDENTITY_PROOF_PATH = "/v1/replica/identity-proof"

T = TypeVar("T")
Relation = Literal["same", "descendant", "foreign"]


class Ancestor(msgspec.Struct, frozen=True, kw_only=True):
    """A cluster whose backup was restored, directly or through other restores."""

    cluster_id: str | None  # None: release 0.2.0 wrote the backup, without an identity
    authority_digest: str | None = None  # of its CA certificate, if known

    def may_equal(self, other: Ancestor) -> bool:
        if self.cluster_id is not None and other.cluster_id is not None:
            return self.cluster_id == other.cluster_id
        return len({self.authority_digest, other.authority_digest} - {None}) <= 1


class ClusterIdentity(msgspec.Struct, frozen=True, kw_only=True):
    """Only `ancestors` and `restored_at_ms` ever change: in a restore, and to follow a sibling."""

    cluster_id: str
    authority_digest: str | None = None
    created_at_ms: int  # Unix time; 0 if release 0.2.0 created the cluster
    ancestors: tuple[Ancestor, ...] = ()  # the source of the last restore first
    restored_at_ms: int = 0

    @property
    def is_upgraded(self) -> bool:
        """Whether stored state without an identity can belong to this cluster."""
        return self.created_at_ms == 0

    @property
    def started_at_ms(self) -> int:
        return max(self.created_at_ms, self.restored_at_ms)

    def includes_state(self, cluster_id: str | None) -> bool:
        """Return whether state with this label is the cluster's. Release 0.2.0 wrote none."""
        return self.is_upgraded if cluster_id is None else cluster_id == self.cluster_id

    def list_lineage(self) -> tuple[Ancestor, ...]:
        """Return the ancestors of a cluster that restores a backup of this one."""
        own = Ancestor(cluster_id=self.cluster_id, authority_digest=self.authority_digest)
        return (own, *self.ancestors)


def classify_cluster(stored: ClusterIdentity | None, observed: ClusterIdentity) -> Relation:
    """Return what the `observed` cluster is to state that belongs to the `stored` one.

    - "same": the state is valid. Store `observed`, which may list more ancestors.
    - "descendant": `observed` was restored from `stored`, or later than `stored` from a common
      ancestor. Discard what was derived from versions, then store `observed`.
    - "foreign": `observed` is unrelated, or a restore has replaced it. Change nothing.

    `stored` is None for state that was never labeled.
    """
    if stored is None:
        return "descendant" if observed.ancestors else "same"
    if observed.cluster_id == stored.cluster_id:
        return "same"
    if any(ancestor.cluster_id == stored.cluster_id for ancestor in observed.ancestors):
        return "descendant"
    if any(ancestor.cluster_id == observed.cluster_id for ancestor in stored.ancestors):
        return "foreign"
    is_later = observed.restored_at_ms > stored.started_at_ms
    return "descendant" if shares_history(stored, observed) and is_later else "foreign"


def shares_history(stored: ClusterIdentity, observed: ClusterIdentity) -> bool:
    """Return whether `observed` was restored from `stored`, or from one of its ancestors."""
    return any(a.may_equal(b) for a in observed.ancestors for b in stored.list_lineage())


def is_earlier_sibling(stored: ClusterIdentity, observed: ClusterIdentity) -> bool:
    """Return whether `observed` is foreign only because of the time of its restore."""
    later = msgspec.structs.replace(observed, restored_at_ms=stored.started_at_ms + 1)
    return (classify_cluster(stored, observed), classify_cluster(stored, later)) == (
        "foreign",
        "descendant",
    )


def compute_authority_digest(ca_certificate: Path) -> str:
    """Identify a cluster's keys: the authority is created with the secret that signs tokens."""
    return blake3(ca_certificate.read_bytes()).hexdigest()


def get_cluster_id(identity: ClusterIdentity | None) -> str | None:
    return None if identity is None else identity.cluster_id


def format_cluster_id(cluster_id: str | None) -> str:
    return "a cluster of release 0.2.0" if cluster_id is None else f"cluster_id={cluster_id}"


def format_cluster(identity: ClusterIdentity | None) -> str:
    return format_cluster_id(get_cluster_id(identity))


def describe_foreign_cluster(stored: ClusterIdentity, observed: ClusterIdentity) -> str:
    """Name both clusters and say why `observed` is foreign."""
    is_replaced = classify_cluster(observed, stored) == "descendant"
    cause = "which a restore has replaced with" if is_replaced else "which was not restored from"
    return f"{format_cluster(observed)}, {cause} {format_cluster(stored)}"


def add_ancestors(
    identity: ClusterIdentity, lineage: tuple[Ancestor, ...], now_ms: int
) -> ClusterIdentity:
    """Return `identity` after a restore of a backup with `lineage`. Idempotent."""
    known = identity.list_lineage()
    if lineage[0] in known or lineage[0].cluster_id == identity.cluster_id:
        return identity
    return msgspec.structs.replace(
        identity,
        ancestors=tuple(dict.fromkeys((*lineage, *identity.ancestors))),
        restored_at_ms=max(now_ms, identity.started_at_ms + 1),
    )


class _SignedIdentity(ClusterIdentity, frozen=True, kw_only=True):
    signatures: tuple[str, ...] = ()


def _encode_lineage(identity: ClusterIdentity) -> bytes:
    lineage = [(item.cluster_id, item.authority_digest) for item in identity.list_lineage()]
    return msgspec.json.encode((lineage, identity.created_at_ms, identity.restored_at_ms))


@functools.lru_cache(maxsize=16)
def sign_lineage(key: SigningKey, identity: ClusterIdentity) -> str:
    return key.sign_message("lineage", _encode_lineage(identity))


@functools.lru_cache(maxsize=16)
def verify_identity(public_key: str, cluster_header: str) -> bool:
    """Return whether a storage node has signed the header's identity, with its restores.

    A restore makes a station discard its versions, and a rebuilt cluster stops its verdicts, so no
    scoring-only node may invent either.
    """
    identity = _decode_identity(cluster_header, _SignedIdentity)
    message = _encode_lineage(identity)
    return any(verify_signature(public_key, "lineage", message, s) for s in identity.signatures[:4])


class IdentityProofQuery(msgspec.Struct, frozen=True, kw_only=True):
    nonce: Annotated[str, msgspec.Meta(max_length=64)] = ""


class IdentityProof(msgspec.Struct, frozen=True, kw_only=True):
    """The cluster had a quorum after the nonce was drawn. No node can replay that."""

    signatures: tuple[str, ...]  # one for each key that issues valid tokens


def _encode_proof(nonce: str, identity: ClusterIdentity) -> bytes:
    return msgspec.json.encode([nonce, identity.cluster_id])


def sign_identity_proof(
    keys: Iterable[SigningKey], nonce: str, identity: ClusterIdentity
) -> IdentityProof:
    message = _encode_proof(nonce, identity)
    return IdentityProof(signatures=tuple(key.sign_message("identity", message) for key in keys))


def verify_identity_proof(
    public_key: str, nonce: str, identity: ClusterIdentity, proof: IdentityProof
) -> bool:
    message = _encode_proof(nonce, identity)
    return any(verify_signature(public_key, "identity", message, s) for s in proof.signatures[:2])


def encode_identity(identity: ClusterIdentity, signatures: Sequence[str] = ()) -> str:
    if signatures:
        identity = _SignedIdentity(**msgspec.structs.asdict(identity), signatures=tuple(signatures))
    return msgspec.json.encode(identity).decode()


def _decode_identity(encoded: str, identity_type: type[T]) -> T:
    try:
        return msgspec.json.decode(encoded, type=identity_type)
    except DECODE_ERRORS as error:
        raise UnavailableError(f"the header {CLUSTER_HEADER} is malformed: {error}") from error


@functools.lru_cache(maxsize=16)
def _decode_cached(encoded: str) -> ClusterIdentity:
    return _decode_identity(encoded, ClusterIdentity)


def read_cluster_header(headers: Mapping[str, str]) -> ClusterIdentity | None:
    encoded = headers.get(CLUSTER_HEADER)
    return None if encoded is None else _decode_cached(encoded)
