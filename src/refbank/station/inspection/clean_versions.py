"""Finds out whether a version that the nodes score on descends from one without removed rows."""

from __future__ import annotations

import contextlib
import functools
import time

from refbank.client.async_client import AsyncClient
from refbank.errors import RefbankError
from refbank.protocol.removed_rows import RemovedRowsStatement
from refbank.station.part_type_client import PartTypeClient

_CHECK_SECONDS = 2.0  # the timeout of each request, and the least time between two checks
_MAX_PROOF_COUNT = 4


class CleanVersionProofs:
    """Thread-safe. A proof only saves the guard's second search, so no verdict waits for one.

    A higher number is no proof, since a plant's node may serve a version that the cluster has lost.
    """

    def __init__(self, bank: PartTypeClient) -> None:
        self._bank, self._checked_at = bank, -_CHECK_SECONDS
        self._proofs: tuple[tuple[str | None, str], ...] = ()  # a clean digest, and a descendant

    def is_descendant(self, digest: str, statement: RemovedRowsStatement) -> bool:
        """Return whether a quorum has named `digest` in the chain of the `clean_version`."""
        if (statement.clean_digest, digest) in self._proofs:
            return True
        if (now := time.monotonic()) - self._checked_at >= _CHECK_SECONDS:
            self._checked_at = now
            self._bank.client.submit_call(functools.partial(self._check_channel, statement))
        return False

    async def _check_channel(self, statement: RemovedRowsStatement, client: AsyncClient) -> None:
        name, clean_digest = self._bank.part_type, statement.clean_digest
        with contextlib.suppress(RefbankError):
            channel = await client.get_channel(
                name, self._bank.channel, raises_floor=False, timeout_seconds=_CHECK_SECONDS
            )
            if clean_digest not in (None, channel.digest):
                manifest = await client.get_manifest(
                    name, statement.clean_version, timeout_seconds=_CHECK_SECONDS
                )
                if manifest.digest != clean_digest:
                    return
            self._proofs = (*self._proofs, (clean_digest, channel.digest))[-_MAX_PROOF_COUNT:]
