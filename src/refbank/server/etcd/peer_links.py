"""Finds the voting nodes that answer this node, but whose etcd this node's etcd cannot reach.

A member needs only a link to the leader, so a broken one otherwise shows at the next failure.
"""

from __future__ import annotations

import asyncio
import contextlib
import re
from collections import Counter
from typing import NoReturn

from refbank.errors import UnavailableError
from refbank.protocol.messages import Member, Problem
from refbank.server.etcd.cluster import decode_members
from refbank.server.etcd.process import EtcdProcess
from refbank.server.rejoin.exchange import ProgressExchange

CHECK_INTERVAL_SECONDS = 3.0
_MIN_FAILURE_COUNT = 3  # A restart of the peer's etcd takes less.
# etcd can count a link twice.
_ACTIVE_PEER_PATTERN = re.compile(
    r'^etcd_network_active_peers\{.*Remote="([0-9a-f]+)".*\} [1-9]\d*$', re.MULTILINE
)


class PeerLinks:
    def __init__(self, node_id: str, exchange: ProgressExchange) -> None:
        self._node_id, self._exchange = node_id, exchange
        self._failure_counts: Counter[Member] = Counter()  # of consecutive checks

    def list_problems(self) -> list[Problem]:
        return [
            Problem(
                "peer_link_broken",
                f"{self._node_id}->{peer.node_id}",
                f"{peer.node_id} answers {self._node_id}, but its etcd at {peer.etcd_peer_url} "
                "does not, so another failure may cost the quorum; check that its etcd runs and "
                "that this port is open",
            )
            for peer, count in self._failure_counts.items()
            if count >= _MIN_FAILURE_COUNT
        ]

    async def _list_unlinked_peers(self, etcd: EtcdProcess) -> list[Member]:
        peers = [peer for peer in self._exchange.list_peers() if peer.is_voter]
        # A new etcd process answers nothing until it has reached a quorum: no link counts then.
        with contextlib.suppress(UnavailableError):
            metrics = await etcd.read_text("/metrics")
            active_ids = {int(text, 16) for text in _ACTIVE_PEER_PATTERN.findall(metrics)}
            members = decode_members(await etcd.post_request("cluster/member/list", {}))
            urls = {m.peer_url for m in members if int(m.member_id) not in active_ids}
            peers = [peer for peer in peers if peer.etcd_peer_url in urls]
        replies = await asyncio.gather(*map(self._exchange.exchange_with_peer, peers))
        return [peer for peer, reply in zip(peers, replies, strict=True) if reply is not None]

    async def watch_links(self, etcd: EtcdProcess) -> NoReturn:
        try:
            while True:
                await asyncio.sleep(CHECK_INTERVAL_SECONDS)
                peers = await self._list_unlinked_peers(etcd)
                self._failure_counts = Counter({p: self._failure_counts[p] + 1 for p in peers})
        finally:
            self._failure_counts.clear()
