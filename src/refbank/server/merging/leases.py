"""The merge lease of a part type. No clock is compared between nodes.

The holder rewrites the key to renew it. Another node that sees no new revision for
LEASE_SECONDS replaces it by compare-and-swap. Every write of the merger is conditional on its
token, so a holder that wakes from a pause can change nothing.
"""

from __future__ import annotations

import asyncio
import contextlib
import secrets

from refbank.errors import NotFoundError, UnavailableError
from refbank.server.cluster import keys
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.merging.decisions import create_lease_transaction
from refbank.storage.metadata import Record

_RENEWAL_INTERVAL_SECONDS = 1.5


class LeaseLostError(UnavailableError):
    """Another node has taken over the merge."""


class Lease:
    def __init__(self, coordinator: Coordinator, part_type: str) -> None:
        self._coordinator, self._part_type = coordinator, part_type
        self._owned_keys = (keys.LEASES + part_type, keys.HOLDS + part_type)
        self.token = f"{coordinator.peers.member.node_id}/{secrets.token_hex(8)}".encode()
        self.condition = {keys.LEASES + part_type: self.token}

    async def acquire(self, replaced: Record | None) -> bool:
        transaction = create_lease_transaction(self._part_type, self.token, replaced)
        return (await self._coordinator.transact(**vars(transaction))).succeeded

    async def renew_until_lost(self) -> None:
        with contextlib.suppress(NotFoundError):  # The part type's deletion ends the lease.
            while True:
                await asyncio.sleep(_RENEWAL_INTERVAL_SECONDS)
                with contextlib.suppress(UnavailableError):
                    result = await self._coordinator.transact(
                        conditions=self.condition, puts=self.condition
                    )
                    if not result.succeeded:
                        return

    async def release(self) -> None:
        with contextlib.suppress(UnavailableError, NotFoundError):
            await self._coordinator.transact(conditions=self.condition, deletes=self._owned_keys)
