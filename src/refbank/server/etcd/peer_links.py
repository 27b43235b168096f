"""Finds the voting nodes that answer this node, but whose etcd this node's etcd cannot reach.

A member needs only a link to the leader, so a broken one otherwise shows at the next failure.
A leader therefore also passes its role to a member that has more links.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import re
from collections import Counter
from typing import NoReturn

from refbank.errors import UnavailableError
from refbank.protocol.messages import Member, Problem
from refbank.server.etcd.cluster import RaftMember, decode_members
from refbank.server.etcd.process import EtcdProcess
from refbank.server.rejoin.exchange import ProgressExchange

CHECK_INTERVAL_SECONDS = 3.0
_MIN_FAILURE_COUNT = 3  # A restart of the peer's etcd takes less.
# etcd can count a link twice.
_ACTIVE_PEER_PATTERN = re.compile(
    r'^etcd_network_active_peers\{.*Remote="([0-9a-f]+)".*\} [1-9]\d*$', re.MULTILINE
)

logger = logging.getLogger(__name__)


async def _list_linked_members(etcd: EtcdProcess, members: list[RaftMember]) -> list[RaftMember]:
    metrics = await etcd.read_text("/metrics")
    active_ids = {int(text, 16) for text in _ACTIVE_PEER_PATTERN.findall(metrics)}
    active = [member for member in members if int(member.member_id) in active_ids]
    # A link that etcd has counted twice stays active in its metrics when it breaks.
    answers = await asyncio.gather(*(etcd.can_reach_peer(member.peer_url) for member in active))
    return [member for member, has_answered in zip(active, answers, strict=True) if has_answered]


async def _transfer_leadership(etcd: EtcdProcess, member_id: str) -> None:
    """Does nothing unless `etcd` is the leader."""
    with contextlib.suppress(UnavailableError):
        status = await etcd.post_request("maintenance/status", {})
        if status.get("leader") == status["header"]["member_id"]:
            logger.warning("moving etcd's leadership to a member that reaches more members")
            await etcd.post_request("maintenance/transfer-leadership", {"targetID": member_id})


class PeerLinks:
    def __init__(self, node_id: str, exchange: ProgressExchange) -> None:
        self._node_id, self._exchange = node_id, exchange
        self._failure_counts: Counter[Member] = Counter()  # of consecutive checks
        self._candidate_counts: Counter[str] = Counter()  # likewise, of members with more links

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

    async def _check_links(self, etcd: EtcdProcess) -> None:
        peers = [peer for peer in self._exchange.list_peers() if peer.is_voter]
        linked: list[RaftMember] = []
        # A new etcd process answers nothing until it has reached a quorum: no link counts then.
        with contextlib.suppress(UnavailableError):
            members = decode_members(await etcd.post_request("cluster/member/list", {}))
            linked = await _list_linked_members(etcd, members)
            peers = [peer for peer in peers if peer.etcd_peer_url in {m.peer_url for m in members}]
        self._exchange.etcd_link_count = len(linked)
        member_ids = {member.peer_url: member.member_id for member in linked}
        replies = await asyncio.gather(*map(self._exchange.exchange_with_peer, peers))
        failure_counts, candidate_counts = Counter[Member](), Counter[str]()
        for peer, reply in zip(peers, replies, strict=True):
            if reply is None:
                continue
            if (member_id := member_ids.get(str(peer.etcd_peer_url))) is None:
                failure_counts[peer] = self._failure_counts[peer] + 1
            elif reply.is_admitted and reply.etcd_link_count > len(linked):
                candidate_counts[member_id] = self._candidate_counts[member_id] + 1
        self._failure_counts, self._candidate_counts = failure_counts, candidate_counts
        for member_id, count in candidate_counts.most_common(1):
            if count >= _MIN_FAILURE_COUNT:
                await _transfer_leadership(etcd, member_id)

    async def watch_links(self, etcd: EtcdProcess) -> NoReturn:
        try:
            while True:
                await asyncio.sleep(CHECK_INTERVAL_SECONDS)
                await self._check_links(etcd)
        finally:
            self._failure_counts.clear()
            self._candidate_counts.clear()
            self._exchange.etcd_link_count = 0
