"""Signatures over the catalog, so that a node which relays it cannot change it. No I/O."""

from __future__ import annotations

from collections.abc import Mapping

import msgspec
from blake3 import blake3

from refbank.protocol.heads import SignedHead
from refbank.protocol.identity import ClusterIdentity, sign_lineage
from refbank.protocol.signatures import SigningKey, verify_signature
from refbank.storage.metadata import Record


class Seal(msgspec.Struct, frozen=True, kw_only=True):
    """`signature` covers a position, and all records and signed heads at that position."""

    signature: str
    heads: dict[str, SignedHead]  # by part type; in an update, only those that have changed
    lineage_signature: str | None = None  # of the cluster's identity


def _compute_digest(position: tuple[int, int], records: Mapping[str, Record], seal: Seal) -> bytes:
    heads = seal.heads
    content = (
        position,
        [(key, records[key].revision, records[key].value) for key in sorted(records)],
        [(name, heads[name].statement, heads[name].signature) for name in sorted(heads)],
        seal.lineage_signature,
    )
    return blake3(msgspec.msgpack.encode(content)).digest()


def create_seal(
    key: SigningKey,
    position: tuple[int, int],
    records: Mapping[str, Record],
    heads: dict[str, SignedHead],
    identity: ClusterIdentity | None,
) -> Seal:
    lineage_signature = None if identity is None else sign_lineage(key, identity)
    seal = Seal(signature="", heads=heads, lineage_signature=lineage_signature)
    signature = key.sign_message("catalog", _compute_digest(position, records, seal))
    return msgspec.structs.replace(seal, signature=signature)


def verify_seal(
    public_key: str, position: tuple[int, int], records: Mapping[str, Record], seal: Seal
) -> bool:
    digest = _compute_digest(position, records, seal)
    return verify_signature(public_key, "catalog", digest, seal.signature)
