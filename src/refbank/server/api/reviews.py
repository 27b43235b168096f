"""The endpoints that list, approve and reject held uploads, and the keys of receipts."""

from __future__ import annotations

import asyncio
from weakref import WeakKeyDictionary

from aiohttp import web

from refbank.cluster_clock import get_cluster_time
from refbank.protocol.audit import RequiredReasonQuery
from refbank.protocol.reviews import (
    ApprovalQuery,
    KeepRequest,
    NoveltyQuery,
    Rejection,
    RejectionRequest,
)
from refbank.server.api.audit import read_attribution
from refbank.server.api.requests import (
    CREDENTIAL_KEY,
    create_json_response,
    get_contribution_id,
    parse_parameters,
    read_message,
)
from refbank.server.api.routes import ADMINISTRATORS, NODES, PART_TYPE, READERS, REVIEWERS, Endpoint
from refbank.server.archive.archive import Archive
from refbank.server.ingest.reviews import Reviews
from refbank.server.ledger.receipt_signatures import trust_receipt_key
from refbank.server.node import Node
from refbank.server.review.novelty import NoveltyRanker

_CONCURRENT_APPROVAL_COUNT = 2  # each has its vectors in memory


class ReviewApi:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._approvals = asyncio.Semaphore(_CONCURRENT_APPROVAL_COUNT)
        self._rankers: WeakKeyDictionary[Archive, NoveltyRanker] = WeakKeyDictionary()

    def list_endpoints(self) -> list[Endpoint]:
        item = PART_TYPE + "/contributions/{contribution_id}"
        held, pending = PART_TYPE + "/held-contributions", PART_TYPE + "/pending-contributions"
        novel = PART_TYPE + "/novel-contributions"
        copies = PART_TYPE + "/near-copies"
        key_path = "/v1/restore/receipt-keys/{public_key}"
        blob_path = "/internal/part-types/{part_type}/held-blobs/{digest}"
        return [
            Endpoint("GET", held, self.list_held_contributions, READERS, "group"),
            Endpoint("GET", pending, self.list_pending_contributions, READERS, "group"),
            Endpoint("GET", novel, self.rank_novel_contributions, READERS, "group"),
            Endpoint("GET", copies, self.list_near_copies, READERS, "group"),
            Endpoint("PUT", item + "/kept-copies", self.keep_near_copies, REVIEWERS, "group"),
            Endpoint("PUT", item + "/approval", self.approve_contribution, REVIEWERS, "group"),
            Endpoint("PUT", item + "/rejection", self.reject_contribution, REVIEWERS, "group"),
            Endpoint("GET", "/v1/receipt-keys", self.list_receipt_keys, ADMINISTRATORS, "storage"),
            Endpoint("PUT", key_path, self.restore_receipt_key, ADMINISTRATORS, "storage"),
            Endpoint("DELETE", blob_path, self.delete_held_blob, NODES),
        ]

    async def _open_archive(self, request: web.Request) -> Archive:
        return await self._node.archives.open_archive(request.match_info["part_type"])

    async def _open_reviews(self, request: web.Request) -> Reviews:
        node, archive = self._node, await self._open_archive(request)
        ingest = node.create_ingest(archive)
        return Reviews(archive, archive.coordinator, ingest)

    async def list_held_contributions(self, request: web.Request) -> web.Response:
        reviews = await self._open_reviews(request)
        return create_json_response(await reviews.list_held_contributions())

    async def list_pending_contributions(self, request: web.Request) -> web.Response:
        reviews = await self._open_reviews(request)
        return create_json_response(await reviews.list_pending_contributions())

    async def rank_novel_contributions(self, request: web.Request) -> web.Response:
        limit = parse_parameters(request.query, NoveltyQuery).limit
        archive = await self._open_archive(request)
        await archive.read_head()
        ranker = self._rankers.setdefault(archive, NoveltyRanker())
        ranking = await archive.fetcher.read_locally(
            ranker.rank_contributions, archive.store.history, limit, get_cluster_time()
        )
        return create_json_response(ranking)

    async def list_near_copies(self, request: web.Request) -> web.Response:
        archive = await self._open_archive(request)
        return create_json_response(await self._node.earlier_copies.list_copies(archive, 0.0))

    async def keep_near_copies(self, request: web.Request) -> web.Response:
        contribution_id, archive = get_contribution_id(request), await self._open_archive(request)
        attribution = read_attribution(request, RequiredReasonQuery)
        vector_ids = None
        if request.body_exists:
            vector_ids = set((await read_message(request, KeepRequest)).vector_ids)
        copies = await self._node.earlier_copies.keep_copies(
            archive, contribution_id, vector_ids, attribution.author, attribution.reason
        )
        return create_json_response(copies)

    async def approve_contribution(self, request: web.Request) -> web.Response:
        contribution_id, reviews = get_contribution_id(request), await self._open_reviews(request)
        query = parse_parameters(request.query, ApprovalQuery)
        async with self._approvals:
            return create_json_response(
                await reviews.approve_contribution(
                    contribution_id, request[CREDENTIAL_KEY].subject, query.reason, query.request_id
                )
            )

    async def reject_contribution(self, request: web.Request) -> web.Response:
        rejection = Rejection(
            rejected_by=request[CREDENTIAL_KEY].subject,
            reason=(await read_message(request, RejectionRequest)).reason,
            rejected_at=get_cluster_time(),
        )
        contribution_id, reviews = get_contribution_id(request), await self._open_reviews(request)
        return create_json_response(await reviews.reject_contribution(contribution_id, rejection))

    async def list_receipt_keys(self, _: web.Request) -> web.Response:
        return create_json_response(
            await self._node.receipt_signer.list_trusted_keys(self._node.coordinator)
        )

    async def restore_receipt_key(self, request: web.Request) -> web.Response:
        await trust_receipt_key(self._node.coordinator, request.match_info["public_key"])
        return await self.list_receipt_keys(request)

    async def delete_held_blob(self, request: web.Request) -> web.Response:
        blobs = (await self._open_archive(request)).store.blobs
        await asyncio.to_thread(blobs.delete, request.match_info["digest"])
        return web.Response()
