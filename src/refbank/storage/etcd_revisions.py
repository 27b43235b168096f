"""Compares the revisions in one etcd member's answer with those of another member.

A value's checksum cannot cover its revision, which etcd assigns later. A member with a corrupt one
would accept a write that all others refuse, or give the catalog a position that no store reaches.
"""

from __future__ import annotations

import asyncio
import base64
import math
import time
from collections.abc import Mapping, Sequence

from refbank.errors import UnavailableError
from refbank.storage.etcd_client import EtcdClient, Json
from refbank.storage.metadata import get_key_range, get_min_revision

# Deleting this absent key orders a transaction through the Raft log without a new revision.
# etcd 3.4 can answer a read-only transaction with stale data.
BARRIER: Json = {
    "request_delete_range": dict(zip(("key", "range_end"), get_key_range("barrier"), strict=True))
}
_FUTURE_REVISION = "future revision"
_TIMEOUT_SECONDS = 1.5
_SILENCE_SECONDS, _PROBE_INTERVAL_SECONDS = 5.0, 2.0
_MAX_CONFIRMED_KEY_COUNT = 100_000


def encode_range(key: str) -> Json:
    """Return the fields of a range request for an item of `reads`.

    A single key has no end, which would double its bytes in the Raft log.
    """
    start, end = get_key_range(key)
    fields: Json = {"key": start, "range_end": end} if key.endswith("/") else {"key": start}
    if min_revision := get_min_revision(key):
        fields["min_mod_revision"] = min_revision
    return fields


def _decode_revisions(response: Json) -> dict[str, int]:
    return {
        base64.b64decode(item["key"]).decode(errors="replace"): int(item.get("mod_revision", 0))
        for result in response.get("responses", ())
        for item in result.get("response_range", {}).get("kvs", ())
    }


class RevisionCheck:
    def __init__(self, client: EtcdClient) -> None:
        self._client = client
        self._confirmed: dict[str, int] = {}  # the last revision of each key that two members had
        # The first and the last of the consecutive checks that no other member has answered.
        self._first_timeout_at, self._last_timeout_at = math.inf, -math.inf
        self._probed_at = -math.inf

    def _should_skip_check(self) -> bool:
        """A check that no member answers passes, so while none does, few calls wait for one."""
        now = time.monotonic()
        is_silent = self._last_timeout_at - self._first_timeout_at > _SILENCE_SECONDS
        if is_silent and now - self._probed_at < _PROBE_INTERVAL_SECONDS:
            return True
        self._probed_at = now
        return False

    async def _read_keys(self, endpoint: str, reads: list[Json]) -> Json:
        """A member that only lags has the revision once a write has passed through its log."""
        try:
            return await self._client.post_request(endpoint, "kv/txn", {"success": reads})
        except UnavailableError as error:
            if _FUTURE_REVISION not in str(error):
                raise
        return await self._client.post_request(endpoint, "kv/txn", {"success": [BARRIER, *reads]})

    async def confirm_revisions(
        self, source: str, keys: Sequence[str], revision: int, expected: Mapping[str, int]
    ) -> None:
        """`expected` is what the endpoint `source` has for the keys and prefixes at `revision`.

        Raises UnavailableError if other members answer, and none of them agrees.
        """
        if expected.items() <= self._confirmed.items() or self._should_skip_check():
            return
        options = {"revision": revision, "keys_only": True}
        reads = [{"request_range": encode_range(key) | options} for key in keys]
        dissenters: list[str] = []

        async def compare_with_member(endpoint: str) -> None:
            try:
                if _decode_revisions(await self._read_keys(endpoint, reads)) == expected:
                    return
            except UnavailableError as error:
                if _FUTURE_REVISION not in str(error):
                    raise
            dissenters.append(endpoint)
            raise UnavailableError(f"etcd at {endpoint} has other revisions")

        try:
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                await self._client.call_other_member(compare_with_member, source)
        except (UnavailableError, TimeoutError):
            self._last_timeout_at = time.monotonic()
            self._first_timeout_at = min(self._first_timeout_at, self._last_timeout_at)
            if dissenters:
                self._first_timeout_at = math.inf
                raise UnavailableError(
                    f"etcd at {source} and at {dissenters[0]} differ at revision={revision}; the "
                    "database of one of them is corrupt"
                ) from None
            return
        self._first_timeout_at = math.inf
        if len(self._confirmed) > _MAX_CONFIRMED_KEY_COUNT:
            self._confirmed.clear()
        self._confirmed.update(expected)
