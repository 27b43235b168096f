"""Lists a credential from before release 0.5.0 at its first use.

Its ID has no checksum, so only the list can show that an ID to revoke is mistyped.
"""

from __future__ import annotations

from refbank.protocol.credentials import has_checksum
from refbank.protocol.messages import Credential
from refbank.server.cluster.administration import record_credential
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.concurrency import start_background_task


class UnlistedCredentials:
    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator = coordinator
        self._seen_ids: set[str] = set()

    def record_use(self, credential: Credential) -> None:
        """Return at once. After a failed write, the next use repeats it."""
        key = credential.credential_id
        if has_checksum(key) or credential.role in ("node", "scorer") or key in self._seen_ids:
            return
        peers = self._coordinator.peers
        if peers.member.group is not None and peers.has_quorum():
            self._seen_ids.add(key)
            start_background_task(self._write_record(credential), "listing a credential")

    async def _write_record(self, credential: Credential) -> None:
        try:
            await record_credential(self._coordinator, credential)
        except Exception:
            self._seen_ids.remove(credential.credential_id)
            raise
