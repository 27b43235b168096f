"""A node that does not vote presents its signed heads after the voters have restarted.

Like a station's, they prove a rollback. The voters never take such a node's catalog.
"""

from __future__ import annotations

import asyncio
import functools
import random

from refbank.errors import RefbankError
from refbank.protocol.heads import SignedHead, read_statement
from refbank.server.cluster.catalog import Catalog
from refbank.server.cluster.peers import Peers
from refbank.server.concurrency import SingleFlight

HEAD_CHECKS_PATH = "/internal/head-checks"
_TIMEOUT_SECONDS = 60.0
_RETRY_DELAY_SECONDS = 2.0


class HeadWitness:
    def __init__(self, catalog: Catalog, peers: Peers) -> None:
        self._catalog, self._peers, self._checks = catalog, peers, SingleFlight()
        self._heads = self._list_heads()  # as of the last call of `present_heads`
        self._boot_ids: set[str] | None = None  # of the admitted voters, likewise
        self._unchecked_heads: set[SignedHead] = set()

    def _list_heads(self) -> set[SignedHead]:
        return set(filter(None, map(self._catalog.get_signed_head, self._catalog.heads)))

    async def _check_group(self, group: str) -> None:
        if members := self._peers.list_admitted(self._catalog.list_group(group)):
            heads = [h for h in self._unchecked_heads if read_statement(h).part_type.group == group]
            try:
                await self._peers.call_peer(
                    random.choice(members),
                    "POST",
                    HEAD_CHECKS_PATH,
                    message=[(read_statement(head).part_type.name, head) for head in heads],
                    timeout_seconds=_TIMEOUT_SECONDS,
                )
                self._unchecked_heads.difference_update(heads)
            except RefbankError:
                await asyncio.sleep(_RETRY_DELAY_SECONDS)

    async def present_heads(self) -> None:
        """Call it after each change of the catalog, which may replace the only evidence."""
        states = filter(None, map(self._peers.get_state, self._catalog.list_voters()))
        boot_ids, heads = {s.boot_id for s in states if s.admitted}, self._list_heads()
        if boot_ids != self._boot_ids:
            self._unchecked_heads |= self._heads
        self._boot_ids, self._heads = boot_ids, heads
        for group in {read_statement(head).part_type.group for head in self._unchecked_heads}:
            self._checks.start_task(group, functools.partial(self._check_group, group))
