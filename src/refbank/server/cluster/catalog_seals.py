"""Signatures over the catalog, so that a node which relays it cannot change it. No I/O."""

from __future__ import annotations

import zlib
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

import msgspec
from blake3 import blake3

from refbank.protocol.heads import SignedHead
from refbank.protocol.identity import ClusterIdentity, sign_lineage
from refbank.protocol.signatures import SigningKey, verify_signature
from refbank.server.mappings import apply_item_changes
from refbank.storage.metadata import Record

_BUCKET_COUNT = 256


class Seal(msgspec.Struct, frozen=True, kw_only=True):
    """`signature` covers a position, and all records and signed heads at that position."""

    signature: str
    heads: dict[str, SignedHead]  # by part type; in an update, only those that have changed
    lineage_signature: str | None = None  # of the cluster's identity


class _DigestTree:
    """An immutable hash tree of two levels, in which a change rehashes only its own bucket."""

    def __init__(self) -> None:
        self._buckets: list[dict[tuple[str, str], bytes]] = [{}] * _BUCKET_COUNT
        self._digests = [bytes(32)] * _BUCKET_COUNT

    def replace_items(self, items: Mapping[tuple[str, str], object]) -> _DigestTree:
        """None deletes an item."""
        changes: defaultdict[int, dict[tuple[str, str], bytes]] = defaultdict(dict)
        for key, item in items.items():
            changes[zlib.crc32(key[1].encode()) % _BUCKET_COUNT][key] = (
                b"" if item is None else _hash_object(item)
            )
        tree = _DigestTree()
        tree._buckets, tree._digests = self._buckets.copy(), self._digests.copy()
        for index, leaves in changes.items():
            bucket = {key: leaf for key, leaf in (self._buckets[index] | leaves).items() if leaf}
            tree._buckets[index] = bucket
            tree._digests[index] = _hash_object(sorted(bucket.items())) if bucket else bytes(32)
        return tree

    def compute_root(self) -> bytes:
        return blake3(b"".join(self._digests)).digest()


def _hash_object(item: object) -> bytes:
    return blake3(msgspec.msgpack.encode(item)).digest()


@dataclass(frozen=True)
class SealedContent:
    """The records and signed heads that a seal covers."""

    records: Mapping[str, Record] = field(default_factory=dict)
    heads: dict[str, SignedHead] = field(default_factory=dict)
    tree: _DigestTree = field(default_factory=_DigestTree)
    signs_tree: bool = False  # False while the cluster may have nodes of release 0.5.0

    def extend(
        self,
        records: Mapping[str, Record],
        changed_keys: Iterable[str],
        changed_heads: Mapping[str, SignedHead | None],
        *,
        signs_tree: bool,
    ) -> SealedContent:
        """`records` are all records, which differ from these only in `changed_keys`.

        None in `changed_heads` deletes a head.
        """
        items: dict[tuple[str, str], object] = {
            ("record", key): (r := records.get(key)) and (r.revision, r.value)
            for key in changed_keys
        }
        items |= {("head", n): h and (h.statement, h.signature) for n, h in changed_heads.items()}
        heads = apply_item_changes(self.heads, changed_heads)
        return SealedContent(records, heads, self.tree.replace_items(items), signs_tree)

    def _compute_digest(self, position: tuple[int, int], lineage_signature: str | None) -> bytes:
        records, heads = self.records, self.heads
        if self.signs_tree:
            return _hash_object((position, self.tree.compute_root(), lineage_signature))
        content = (  # as release 0.5.0 computes it
            position,
            [(key, records[key].revision, records[key].value) for key in sorted(records)],
            [(name, heads[name].statement, heads[name].signature) for name in sorted(heads)],
            lineage_signature,
        )
        return _hash_object(content)

    def create_seal(
        self, key: SigningKey, position: tuple[int, int], identity: ClusterIdentity | None
    ) -> Seal:
        lineage_signature = None if identity is None else sign_lineage(key, identity)
        signature = key.sign_message("catalog", self._compute_digest(position, lineage_signature))
        return Seal(signature=signature, heads=self.heads, lineage_signature=lineage_signature)

    def verify_seal(self, public_key: str, position: tuple[int, int], seal: Seal) -> bool:
        digest = self._compute_digest(position, seal.lineage_signature)
        return verify_signature(public_key, "catalog", digest, seal.signature)
