"""Compares this member's database with the other members' at one position of the Raft log.

etcd's database file has no checksums, and its own corruption check passes whenever the members
have compacted to different revisions.
"""

from __future__ import annotations

import asyncio
import secrets
import time
from collections import Counter
from collections.abc import Sequence

import msgspec
from blake3 import blake3

from refbank.errors import RefbankError, UnavailableError
from refbank.protocol.messages import Member
from refbank.protocol.transport import Transport
from refbank.quorum import is_majority
from refbank.server.cluster import keys
from refbank.server.etcd.process import EtcdProcess
from refbank.server.rejoin.progress import StaleDiskError
from refbank.storage.etcd_store import encode_transaction, read_range, run_transaction

DIGEST_PATH = "/internal/admission/digest"
# Beside a fixed time, a peer gets a multiple of this member's, which grows with the database.
_DIGEST_TIMEOUT_SECONDS, _DIGEST_TIMEOUT_RATIO = 5.0, 4.0
_END_OF_KEYS = b"\0"  # etcd's notation for a range without an upper bound


class Probe(msgspec.Struct, frozen=True, kw_only=True):
    """A write that marks the position; a corrupt member may give it another revision."""

    key: str
    nonce: bytes


async def compute_digest(etcd: EtcdProcess, probe: Probe) -> str:
    """Return the digest of all keys, values and revisions just after `probe` was written."""
    result = await run_transaction(etcd.post_request, encode_transaction(reads=[probe.key]))
    record = result.records.get(probe.key)
    if record is None or record.value != probe.nonce:
        raise UnavailableError(f"key={probe.key!r} has been overwritten")
    items = await read_range(etcd.post_request, b"\0", _END_OF_KEYS, record.revision)
    fields = [[item.get(name) for name in ("key", "value", "mod_revision")] for item in items]
    return blake3(msgspec.json.encode(fields)).hexdigest()


async def verify_database(
    etcd: EtcdProcess, transport: Transport, node_id: str, peers: Sequence[Member]
) -> None:
    """Return if a majority of etcd's voters has this member's digest.

    Raises StaleDiskError if a majority has one other digest, and UnavailableError otherwise.
    """
    probe = Probe(key=keys.PROBES + node_id, nonce=secrets.token_bytes(8))
    await etcd.post_request("kv/txn", encode_transaction(puts={probe.key: probe.nonce}))
    raft_members = (await etcd.post_request("cluster/member/list", {}))["members"]
    voter_count = sum(not member.get("isLearner") for member in raft_members)
    started_at = time.monotonic()
    own_digest = await compute_digest(etcd, probe)
    seconds = _DIGEST_TIMEOUT_SECONDS + _DIGEST_TIMEOUT_RATIO * (time.monotonic() - started_at)

    async def request_digest(peer: Member) -> str | None:
        try:
            return await transport.request_json(
                peer.url,
                "POST",
                DIGEST_PATH,
                str,
                message=probe,
                timeout_seconds=seconds,
            )
        except RefbankError:
            return None

    requests = [asyncio.create_task(request_digest(peer)) for peer in peers]
    try:
        counts, replies = Counter([own_digest]), asyncio.as_completed(requests)
        while not is_majority(max(counts.values()), voter_count):
            if (reply := next(replies, None)) is None:
                raise UnavailableError(
                    f"no majority of {voter_count} etcd members has the same database; "
                    f"{counts.total()} sent a digest, and {len(counts)} of those are distinct"
                )
            if (digest := await reply) is not None:
                counts[digest] += 1
    finally:
        for request in requests:
            request.cancel()
    if not is_majority(counts[own_digest], voter_count):
        raise StaleDiskError("etcd's database differs from that of a majority of the members")
