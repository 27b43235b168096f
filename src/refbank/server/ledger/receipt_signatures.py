"""Signatures that prove an acknowledgement to a cluster that has lost it.

The key is derived from the cluster secret, so a recovered cluster has the same one. A cluster that
is restored with a new secret learns the earlier public keys from the backup.
"""

from __future__ import annotations

import contextlib
from collections.abc import Iterable

from blake3 import blake3
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from refbank.protocol.limits import validate_digest
from refbank.server.cluster import keys
from refbank.server.cluster.coordinator import Coordinator


def verify_signature(public_keys: Iterable[str], contribution_id: str, signature: str) -> bool:
    for public_key in public_keys:
        with contextlib.suppress(InvalidSignature, ValueError):
            key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(public_key))
            key.verify(bytes.fromhex(signature), contribution_id.encode())
            return True
    return False


class ReceiptSigner:
    """Signs contribution IDs, each of which determines a part type, a station and the vectors."""

    def __init__(self, cluster_secret: str) -> None:
        seed = blake3(cluster_secret.encode(), derive_key_context="refbank receipt key 1").digest()
        self._private_key = Ed25519PrivateKey.from_private_bytes(seed)
        self.public_key = self._private_key.public_key().public_bytes_raw().hex()

    def sign_contribution(self, contribution_id: str) -> str:
        return self._private_key.sign(contribution_id.encode()).hex()

    async def list_trusted_keys(self, coordinator: Coordinator) -> list[str]:
        """Return this cluster's public key and those of the clusters that it was restored from."""
        records = (await coordinator.transact(reads=[keys.RECEIPT_KEYS])).records
        return sorted({self.public_key, *(key.removeprefix(keys.RECEIPT_KEYS) for key in records)})


async def trust_receipt_key(coordinator: Coordinator, public_key: str) -> None:
    key = keys.RECEIPT_KEYS + validate_digest(public_key, "public_key")
    await coordinator.write_catalog({}, {key: b"true"})
