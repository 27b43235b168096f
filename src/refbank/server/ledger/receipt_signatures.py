"""Signatures that prove an acknowledgement to a cluster that has lost it.

The key is derived from the cluster secret, so a recovered cluster has the same one. A cluster that
is restored with a new secret learns the earlier public keys from the backup.

The format is `HEX-TIME`, where TIME is the receipt's `acknowledged_at`. Up to release 0.4.0, it was
`HEX`. Stations store and return either one as opaque text.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable

from refbank.protocol import signatures
from refbank.protocol.limits import validate_digest
from refbank.server.cluster import keys
from refbank.server.cluster.coordinator import Coordinator


def verify_signature(public_keys: Iterable[str], contribution_id: str, signature: str) -> bool:
    digits, separator, time_text = signature.partition("-")
    message = (contribution_id + separator + time_text).encode(errors="replace")
    return any(signatures.verify_signature(k, "receipt", message, digits) for k in public_keys)


def parse_acknowledgement_time(signature: str | None) -> float | None:
    """Return the `acknowledged_at` in the verified `signature`, if it has one."""
    time_text = (signature or "").partition("-")[2]
    return float(time_text) if time_text else None


class ReceiptSigner:
    """Signs contribution IDs, each of which determines a part type, a station and the vectors."""

    def __init__(self, get_key: Callable[[], signatures.SigningKey]) -> None:
        """`get_key` is called only to sign, since a scoring-only node has no key."""
        self._get_key = get_key

    @property
    def public_key(self) -> str:
        return self._get_key().public_key

    def sign_contribution(self, contribution_id: str, acknowledged_at: float) -> str:
        suffix = f"-{acknowledged_at!r}"
        return self._get_key().sign_message("receipt", (contribution_id + suffix).encode()) + suffix

    async def list_trusted_keys(self, coordinator: Coordinator) -> list[str]:
        """Return this cluster's public key and those of the clusters that it was restored from."""
        records = (await coordinator.transact(reads=[keys.RECEIPT_KEYS])).records
        return sorted({self.public_key, *(key.removeprefix(keys.RECEIPT_KEYS) for key in records)})


async def trust_receipt_key(coordinator: Coordinator, public_key: str) -> None:
    key = keys.RECEIPT_KEYS + validate_digest(public_key, "public_key")
    await coordinator.write_catalog({}, {key: b"true"})
