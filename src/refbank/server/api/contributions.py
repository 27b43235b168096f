"""The endpoints of the ledger: uploads, lookups and retractions."""

from __future__ import annotations

import asyncio
import contextlib
import time
from typing import Annotated, Literal

import msgspec
from aiohttp import web
from msgspec import Meta

from refbank.cluster_clock import get_cluster_time
from refbank.errors import (
    AuthenticationError,
    NotFoundError,
    OverloadedError,
    ReviewError,
)
from refbank.protocol.ledger import (
    ContributionQuery,
    MergeProgress,
    Receipt,
    Retraction,
    RetractionQuery,
    compute_contribution_id,
)
from refbank.protocol.limits import (
    MAX_CONTRIBUTION_BYTES,
    MAX_CONTRIBUTION_ROW_COUNT,
    MAX_WAIT_SECONDS,
    validate_digest,
    validate_name,
)
from refbank.protocol.messages import BulkRetractionRequest, RetractionRequest
from refbank.protocol.npy import decode_array
from refbank.protocol.origins import decode_origins
from refbank.protocol.part_type_ids import check_not_retired, check_part_type_id
from refbank.protocol.retracted_selections import SelectionRetraction
from refbank.protocol.reviews import BATCH_IDS_HEADER, WAS_HELD_HEADER, parse_batch_ids
from refbank.protocol.uploads import UploadQuery
from refbank.scoring.scorer import check_extractor
from refbank.server.api.forwarding import FORWARDED_HEADER, forward_request
from refbank.server.api.requests import (
    CREDENTIAL_KEY,
    RESERVATION_KEY,
    convert_received_rows,
    create_json_response,
    get_contribution_id,
    parse_parameters,
    read_message,
)
from refbank.server.api.review_responses import ResendDelays
from refbank.server.api.routes import (
    CONTRIBUTORS,
    EVERYONE,
    PART_TYPE,
    READERS,
    REMOVERS,
    REVIEWERS,
    Endpoint,
)
from refbank.server.api.uploads import MAX_UPLOAD_BYTES, UploadApi
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_7, decode_first_version
from refbank.server.ingest.ingest import Ingest
from refbank.server.ingest.retracted_selections import create_selection_record
from refbank.server.ingest.retractions import Retractions
from refbank.server.node import Node
from refbank.server.quality.audit_log import create_skipped_review


class WaitQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    wait_until: Literal["published", "retracted"] | None = None
    wait_seconds: Annotated[float, Meta(ge=0, le=MAX_WAIT_SECONDS)] = MAX_WAIT_SECONDS


class AdmissionQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    row_count: Annotated[int, Meta(ge=1, le=MAX_CONTRIBUTION_BYTES)]


class ContributionApi:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._resend_delays, self._uploads = ResendDelays(), UploadApi(node)

    def list_endpoints(self) -> list[Endpoint]:
        collection = PART_TYPE + "/contributions"
        item = collection + "/{contribution_id}"
        unmatched = PART_TYPE + "/unmatched-retractions"
        return [
            Endpoint(
                "POST",
                collection,
                self.submit_contribution,
                CONTRIBUTORS,
                "group",
                MAX_UPLOAD_BYTES,
            ),
            *self._uploads.list_endpoints(),
            Endpoint("GET", PART_TYPE + "/admission", self.check_admission, CONTRIBUTORS, "group"),
            Endpoint(
                "GET", PART_TYPE + "/merge-progress", self.get_merge_progress, EVERYONE, "group"
            ),
            Endpoint("GET", item, self.get_contribution, EVERYONE, "group"),
            Endpoint("PUT", item + "/retraction", self.retract_contribution, REMOVERS, "group"),
            Endpoint("GET", unmatched, self.list_unmatched_retractions, READERS, "group"),
            Endpoint(
                "POST",
                PART_TYPE + "/retracted-selections",
                self.retract_selection,
                REVIEWERS,
                "group",
            ),
            Endpoint(
                "POST",
                PART_TYPE + "/retractions",
                self.retract_contributions,
                REVIEWERS,
                "group",
            ),
            Endpoint("GET", PART_TYPE + "/stations", self.list_stations, READERS, "group"),
        ]

    async def _open_ledger(self, request: web.Request) -> tuple[Archive, Ingest]:
        archive = await self._node.archives.open_archive(request.match_info["part_type"])
        return archive, self._node.create_ingest(archive)

    async def _open_retractions(self, request: web.Request) -> Retractions:
        return Retractions(await self._node.archives.open_archive(request.match_info["part_type"]))

    async def submit_contribution(self, request: web.Request) -> web.Response:
        parameters = {
            k: v for k, v in request.query.items() if k not in UploadQuery.__struct_fields__
        }
        query = parse_parameters(parameters, ContributionQuery)
        validate_name(query.station_id, "station_id")
        batch_ids = parse_batch_ids(request.headers.get(BATCH_IDS_HEADER, ""))
        credential = request[CREDENTIAL_KEY]
        if credential.role == "station" and credential.subject != query.station_id:
            raise AuthenticationError(
                f"the credential of station {credential.subject!r} may not contribute as "
                f"station_id={query.station_id!r}"
            )
        if query.skip_review and credential.role != "admin":
            raise AuthenticationError(f"role={credential.role!r} may not set skip_review=true")
        name = request.match_info["part_type"]
        coordinator = self._node.coordinator
        if (await coordinator.find_part_type_by_id(name, query.part_type_id)).is_retired:
            await coordinator.refresh_catalog()  # It may have been reactivated.
            check_not_retired(await coordinator.find_part_type_by_id(name, query.part_type_id))
        archive = await self._node.archives.open_archive(name)
        check_part_type_id(archive.part_type, query.part_type_id)
        check_extractor(archive.part_type, query.extractor_id)
        async with self._uploads.open_body(request) as body:
            return await self._ingest_body(request, query, batch_ids, archive, body)

    async def _ingest_body(
        self,
        request: web.Request,
        query: ContributionQuery,
        batch_ids: tuple[int, ...],
        archive: Archive,
        body: memoryview,
    ) -> web.Response:
        credential, ingest = request[CREDENTIAL_KEY], self._node.create_ingest(archive)
        array_bytes = max(len(body) - (query.origins_bytes or 0), 0)
        vectors = await convert_received_rows(
            decode_array(body[:array_bytes]),
            archive.part_type.dimension,
            request[RESERVATION_KEY],
            name="vectors",
            max_row_count=MAX_CONTRIBUTION_ROW_COUNT,
        )
        origins = None
        if query.origins_bytes:
            origins = await asyncio.to_thread(decode_origins, body[array_bytes:], len(vectors))
        was_held = request.headers.get(WAS_HELD_HEADER) == "true"
        record = None
        if query.skip_review:
            record = create_skipped_review(query, len(vectors), credential.subject)
        try:
            receipt = await ingest.submit_contribution(
                query, vectors, batch_ids, origins, was_held, record
            )
            return create_json_response(receipt)
        except ReviewError:
            upload_key = (credential.credential_id, archive.name, len(vectors))
            self._resend_delays.record_refusal(upload_key, time.monotonic())
            raise

    async def check_admission(self, request: web.Request) -> web.Response:
        query = parse_parameters(request.query, AdmissionQuery)
        archive, _ = await self._open_ledger(request)
        upload_key = (request[CREDENTIAL_KEY].credential_id, archive.name, query.row_count)
        if self._resend_delays.is_delayed(upload_key, time.monotonic()):
            raise OverloadedError(
                f"the upload of row_count={query.row_count} to part_type={archive.name!r} is held "
                "for review or rejected; a reviewer finds held uploads with `refbank review`"
            )
        self._node.backlog.check_admission(
            archive, request[CREDENTIAL_KEY].subject, query.row_count
        )
        return create_json_response(query)

    async def get_merge_progress(self, request: web.Request) -> web.Response:
        name, merges = request.match_info["part_type"], self._node.merges
        progress, merger = merges.get_progress(name), merges.find_other_merger(name)
        if progress is None and merger is not None and FORWARDED_HEADER not in request.headers:
            return await forward_request(self._node, request, [merger], memoryview(b""))
        return create_json_response(progress or MergeProgress())

    async def get_contribution(self, request: web.Request) -> web.Response:
        query = parse_parameters(request.query, WaitQuery)
        contribution_id = get_contribution_id(request)
        archive, ingest = await self._open_ledger(request)
        deadline = time.monotonic() + query.wait_seconds
        while query.wait_until is not None and time.monotonic() < deadline:
            count = archive.version_changed.count
            record = await archive.fetcher.read_locally(
                archive.store.history.get_contribution, contribution_id
            )
            if record is not None and record.withdrawals and record.retraction is None:
                record = await ingest.read_contribution(contribution_id)  # More may be pending.
            if record is not None and record.get_event_version(query.wait_until) is not None:
                await archive.read_head()  # The part type may have been deleted and created again.
                return create_json_response(record)
            await archive.version_changed.wait_after(count, deadline - time.monotonic())
        return create_json_response(await ingest.read_contribution(contribution_id))

    async def _authorize_station_retraction(
        self, ledger: Retractions, station_id: str, receipt: Receipt, lost_digest: str | None
    ) -> None:
        """Permit a station only to repeat a retraction that a restore or a recovery has lost."""
        name, original, is_unmatched = receipt.part_type, None, False
        if lost_digest is not None:
            validate_digest(lost_digest, "lost_digest")
            lost_id = compute_contribution_id(name, station_id, lost_digest)
            unmatched = await ledger.list_unmatched_retractions()
            is_unmatched = any(item.retraction.contribution_id == lost_id for item in unmatched)
            with contextlib.suppress(NotFoundError, ReviewError):
                original = await ledger.read_contribution(lost_id)  # if it has been restored since
        records = (await self._node.coordinator.transact(reads=[keys.FIRST_VERSION])).records
        restored_at = decode_first_version(records) / 1000  # Unix milliseconds, or 1
        acknowledged_at = receipt.acknowledged_at
        if original and original.retraction and original.retraction.retracted_by != station_id:
            acknowledged_at = min(acknowledged_at, original.receipt.acknowledged_at)
        is_lost = acknowledged_at <= restored_at or is_unmatched
        if receipt.station_id != station_id or not is_lost:
            raise AuthenticationError(
                f"station {station_id!r} may retract only its own contributions that were "
                "acknowledged before a restore or a recovery, or that replace a lost, retracted one"
            )

    async def retract_contribution(self, request: web.Request) -> web.Response:
        credential = request[CREDENTIAL_KEY]
        retraction = Retraction(
            contribution_id=get_contribution_id(request),
            retracted_by=credential.subject,
            reason=(await read_message(request, RetractionRequest)).reason,
            retracted_at=get_cluster_time(),
        )
        ledger = await self._open_retractions(request)
        if credential.role == "station":
            record = await ledger.read_contribution(retraction.contribution_id)
            query = parse_parameters(request.query, RetractionQuery)
            await self._authorize_station_retraction(
                ledger, credential.subject, record.receipt, query.lost_digest
            )
        return create_json_response(await ledger.retract_contribution(retraction))

    async def retract_contributions(self, request: web.Request) -> web.Response:
        message, retracted_at = (
            await read_message(request, BulkRetractionRequest),
            get_cluster_time(),
        )
        retractions = [
            Retraction(
                contribution_id=validate_name(contribution_id, "contribution_id"),
                retracted_by=request[CREDENTIAL_KEY].subject,
                reason=message.reason,
                retracted_at=retracted_at,
            )
            for contribution_id in message.contribution_ids
        ]
        ledger = await self._open_retractions(request)
        return create_json_response(await ledger.retract_contributions(retractions))

    async def retract_selection(self, request: web.Request) -> web.Response:
        message = await read_message(request, SelectionRetraction)
        await self._node.feature_level.require_level(FEATURE_LEVEL_0_7, "retract lost uploads")
        archive, _ = await self._open_ledger(request)
        record = await create_selection_record(archive, message, request[CREDENTIAL_KEY].subject)
        await self._node.records.add_records(archive, [record])
        return create_json_response(record.created_at)

    async def list_unmatched_retractions(self, request: web.Request) -> web.Response:
        ledger = await self._open_retractions(request)
        return create_json_response(await ledger.list_unmatched_retractions())

    async def list_stations(self, request: web.Request) -> web.Response:
        archive, _ = await self._open_ledger(request)
        await archive.read_head()
        return create_json_response(
            await archive.fetcher.read_locally(archive.store.history.list_stations)
        )
