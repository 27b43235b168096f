"""Reads and changes etcd's own membership list, through any member that has a quorum."""

from __future__ import annotations

import asyncio
from collections.abc import Sequence

import msgspec

from refbank.errors import UnavailableError
from refbank.quorum import is_majority
from refbank.server.etcd.failures import LogPosition
from refbank.storage.etcd_client import EtcdClient, Json
from refbank.storage.etcd_store import encode_transaction


class RaftMember(msgspec.Struct, frozen=True, kw_only=True):
    member_id: str = msgspec.field(name="ID")
    peer_urls: list[str] = msgspec.field(name="peerURLs")
    is_learner: bool = msgspec.field(name="isLearner", default=False)

    @property
    def peer_url(self) -> str:
        return self.peer_urls[0]


def decode_members(response: Json) -> list[RaftMember]:
    return msgspec.convert(response["members"], list[RaftMember])


class EtcdCluster:
    def __init__(self, client: EtcdClient) -> None:
        self._client = client

    async def list_members(self) -> list[RaftMember]:
        async def read_from_member(endpoint: str) -> Json:
            # The list is a local read, so the member must first apply all committed entries.
            await self._client.post_request(endpoint, "kv/txn", encode_transaction())
            return await self._client.post_request(endpoint, "cluster/member/list", {})

        response = await self._client.call_any_member(read_from_member, is_idempotent=True)
        return decode_members(response)

    async def read_position(self, client_urls: Sequence[str]) -> LogPosition:
        """Return a revision that a majority has reached within the entries up to the index.

        `client_urls` are those of all voters but one. etcd reads its revision before its index.
        """
        requests = (self._client.post_request(url, "maintenance/status", {}) for url in client_urls)
        results = await asyncio.gather(*requests, return_exceptions=True)
        statuses = [result for result in results if isinstance(result, dict)]
        if not is_majority(len(statuses), len(client_urls) + 1):
            raise UnavailableError(f"only {len(statuses)} other etcd members report their position")
        return LogPosition(
            max(int(status.get("raftIndex", 0)) for status in statuses),
            min(int(status["header"].get("revision", 0)) for status in statuses),
        )

    async def _change_members(self, action: str, body: Json) -> Json:
        return await self._client.call_any_member(
            lambda endpoint: self._client.post_request(endpoint, f"cluster/member/{action}", body),
            is_idempotent=False,
        )

    async def add_learner(self, peer_url: str) -> list[RaftMember]:
        """Return the new membership list."""
        body = {"peerURLs": [peer_url], "isLearner": True}
        return decode_members(await self._change_members("add", body))

    async def promote_learner(self, member: RaftMember) -> None:
        """Raises UnavailableError until the learner has caught up with the leader."""
        await self._change_members("promote", {"ID": member.member_id})

    async def remove_member(self, member: RaftMember) -> None:
        await self._change_members("remove", {"ID": member.member_id})

    async def close(self) -> None:
        await self._client.close()
