"""A node that does not vote presents its signed heads after the voters have restarted.

Like a station's, they prove a rollback. The voters never take such a node's catalog.
"""

from __future__ import annotations

import asyncio
import functools
import random
from collections import defaultdict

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
        self._heads: dict[str, SignedHead] = {}  # as of the last call of `present_heads`
        self._changes = catalog.watch_part_types()
        self._update_heads()
        self._boot_ids: set[str] | None = None  # of the admitted voters, likewise
        self._unchecked_heads: defaultdict[str, set[SignedHead]] = defaultdict(set)  # by group

    def _update_heads(self) -> None:
        for name in self._changes.take_names():
            self._heads.pop(name, None)
            if name in self._catalog.heads and (head := self._catalog.get_signed_head(name)):
                self._heads[name] = head

    async def _check_group(self, group: str) -> None:
        if members := self._peers.list_admitted(self._catalog.list_group(group)):
            heads = list(self._unchecked_heads[group])
            try:
                await self._peers.call_peer(
                    random.choice(members),
                    "POST",
                    HEAD_CHECKS_PATH,
                    message=[(read_statement(head).part_type.name, head) for head in heads],
                    timeout_seconds=_TIMEOUT_SECONDS,
                )
                self._unchecked_heads[group].difference_update(heads)
            except RefbankError:
                await asyncio.sleep(_RETRY_DELAY_SECONDS)

    async def present_heads(self) -> None:
        """Call it after each change of the catalog, which may replace the only evidence."""
        states = filter(None, map(self._peers.get_state, self._catalog.list_voters()))
        boot_ids = {state.boot_id for state in states if state.admitted}
        if boot_ids != self._boot_ids:
            for head in self._heads.values():
                self._unchecked_heads[read_statement(head).part_type.group].add(head)
        self._boot_ids = boot_ids
        self._update_heads()
        for group in (group for group, heads in self._unchecked_heads.items() if heads):
            self._checks.start_task(group, functools.partial(self._check_group, group))
