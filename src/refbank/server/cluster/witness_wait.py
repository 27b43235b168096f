"""Delays publishing after a cold start, until running witnesses have had time to report.

Voters that start from old disks cannot tell that from a power loss. A station or a node that
holds a later version can, but only once it has reconnected. See docs/proofs/old-disks.md.
"""

from __future__ import annotations

import logging

from refbank.server.cluster.catalog import Catalog
from refbank.server.cluster.peers import Peers
from refbank.timers import scale_timer

# A station polls its head every 11 s at most, and retries a failed node within 10 s. The rest is
# for its requests.
WITNESS_WAIT_SECONDS = scale_timer(11.0 + 10.0) + 4.0
WAIT_STEP_SECONDS = 0.5

logger = logging.getLogger(__name__)


class WitnessWait:
    def __init__(
        self, catalog: Catalog, peers: Peers, *, is_waiting: bool, has_shared_store: bool
    ) -> None:
        self._catalog, self._peers, self._has_shared_store = catalog, peers, has_shared_store
        self.is_waiting = is_waiting
        self._waited_seconds = 0.0

    def _count_voters(self, *, is_waiting: bool) -> int:
        states = filter(None, map(self._peers.get_state, self._catalog.list_voters()))
        return sum(s.awaits_witnesses == is_waiting and (is_waiting or s.admitted) for s in states)

    def _has_current_voters(self) -> bool:
        """Return whether each commit is known to some voter that is not waiting."""
        count = self._count_voters(is_waiting=False)
        # Half of the voters intersect every majority.
        return (
            count > 0 if self._has_shared_store else 2 * count >= len(self._catalog.list_voters())
        )

    @property
    def may_publish(self) -> bool:
        return self._has_current_voters() or not self._count_voters(is_waiting=True)

    async def advance_wait(self) -> None:
        """Call it every WAIT_STEP_SECONDS. Only time in which a witness could report counts."""
        if not self.is_waiting:
            return
        own = self._peers.get_state(self._peers.member)
        if own and own.admitted and own.can_score and self._peers.has_quorum():
            has_waited = self._waited_seconds >= WITNESS_WAIT_SECONDS
            self.is_waiting = not (has_waited or self._has_current_voters())
            if not self.is_waiting:
                self._peers.own_state_changed.notify()
            elif not self._waited_seconds:
                logger.info(
                    "publishing waits %g s for reports of lost versions", WITNESS_WAIT_SECONDS
                )
            self._waited_seconds += WAIT_STEP_SECONDS
