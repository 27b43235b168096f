"""Whether this node has been removed. It then gets no further heads or revocations."""

from __future__ import annotations

import asyncio
import logging
import time
from pathlib import Path

from refbank.errors import RefbankError
from refbank.protocol.messages import Member
from refbank.server.cluster.catalog import Catalog
from refbank.system.files import write_file_atomically

_MARKER_NAME = "revoked"

logger = logging.getLogger(__name__)


def describe_revocation(credential_id: str) -> str:
    """Nodes of every release refuse a revoked credential with this message."""
    return f"credential_id={credential_id!r} is revoked"


class OwnRemoval:
    """A revoked node receives no catalog, so the refusals of its heartbeats count too."""

    def __init__(
        self, member: Member, credential_id: str, catalog: Catalog, data_directory: Path
    ) -> None:
        self._member, self._credential_id, self._catalog = member, credential_id, catalog
        self._marker_path = data_directory / _MARKER_NAME
        self._is_refused = self._has_marker = self._marker_path.exists()  # by a storage node
        self._refusing_ids: set[str] = set()  # the other nodes of its site that refuse it
        self._refused_at, self._was_removed = time.monotonic(), False

    @property
    def is_removed(self) -> bool:
        catalog = self._catalog
        is_revoked = self._is_refused or self._credential_id in catalog.revoked_ids
        return is_revoked or bool(self._refusing_ids) or self._member.node_id not in catalog.members

    def record_refusal(self) -> None:
        """Record a storage node's word that this node has been removed."""
        self._is_refused, self._refused_at = True, time.monotonic()

    def record_heartbeat(
        self, peer: Member, error: RefbankError | None, reaches_voter: bool
    ) -> None:
        """A node without storage is believed only in its own site, and if no voter answers."""
        is_refused = error is not None and describe_revocation(self._credential_id) in str(error)
        if reaches_voter:
            self._refusing_ids.clear()
        if error is None:
            self._refusing_ids.discard(peer.node_id)
            # A restore or a recovery can undo a removal. A voter that merely lags cannot.
            age_seconds = self._catalog.get_age_seconds()
            if age_seconds is not None and time.monotonic() - age_seconds > self._refused_at:
                self._is_refused = False
        elif is_refused and peer.group is not None:
            self.record_refusal()
        elif is_refused and peer.site == self._member.site and not reaches_voter:
            self._refusing_ids.add(peer.node_id)

    async def save_marker(self) -> None:
        """Keep a storage node's refusal for a restart at which no peer answers."""
        if self.is_removed and not self._was_removed:
            logger.error(
                "node_id=%s is no member of the cluster, or its credential is revoked; it serves "
                "no request",
                self._member.node_id,
            )
        self._was_removed = self.is_removed
        if (is_refused := self._is_refused) != self._has_marker:
            if is_refused:
                await asyncio.to_thread(write_file_atomically, self._marker_path, b"")
            else:
                await asyncio.to_thread(self._marker_path.unlink, missing_ok=True)
            self._has_marker = is_refused
