"""The calls that submit, retract and look up contributions."""

from __future__ import annotations

import contextlib
import math
import time
from collections.abc import Callable, Sequence
from typing import Any, Literal, TypeVar

import msgspec
from numpy.typing import ArrayLike

from refbank.client.calls.base import create_message, encode_reason
from refbank.client.calls.channels import ChannelCalls
from refbank.client.calls.versions import format_version_path
from refbank.concurrency import gather_or_cancel
from refbank.errors import InvalidInputError, NotFoundError, UnavailableError
from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS as TIMEOUT
from refbank.protocol.connection import format_path
from refbank.protocol.decision_replies import RetractionReply, UnmatchedRetractionReply
from refbank.protocol.ledger import (
    ContributionQuery,
    ContributionRecord,
    MergeProgress,
    Receipt,
    UnmatchedRetraction,
)
from refbank.protocol.limits import (
    MAX_CONTRIBUTION_BYTES,
    MAX_CONTRIBUTION_ROW_COUNT,
    MAX_WAIT_SECONDS,
    PAGE_SIZE,
    validate_name,
)
from refbank.protocol.messages import (
    PartType,
    RetractionRequest,
    StationStatus,
)
from refbank.protocol.npy import encode_array
from refbank.protocol.origins import MAX_ORIGINS_BYTES, Origins
from refbank.protocol.reviews import BATCH_IDS_HEADER, WAS_HELD_HEADER, format_batch_ids
from refbank.protocol.stations import UNKNOWN_RESIDUAL_RADIUS
from refbank.vectors import convert_to_array, convert_to_rows

T = TypeVar("T")

UPLOAD_TIMEOUT_SECONDS = 60.0
PUBLICATION_TIMEOUT_SECONDS = 900.0
CONCURRENT_RETRACTION_COUNT = 8
_CHANNEL_TIMEOUT_SECONDS = 2.0


def format_contribution_path(part_type: str, contribution_id: str) -> str:
    identifier = validate_name(contribution_id, "contribution_id")
    return format_path(part_type, "contributions", identifier)


def _check_contribution_size(shape: tuple[int, ...]) -> None:
    """Needs only the shape, since converting an oversized array could exhaust the memory."""
    row_count, byte_count = math.prod(shape[:-1]), 4 * math.prod(shape)
    if byte_count > MAX_CONTRIBUTION_BYTES or row_count > MAX_CONTRIBUTION_ROW_COUNT:
        raise InvalidInputError(
            f"vectors has {byte_count} bytes in {row_count} rows; the limit of one contribution is "
            f"{MAX_CONTRIBUTION_BYTES} bytes and {MAX_CONTRIBUTION_ROW_COUNT} rows, so split it"
        )


def convert_retraction_result(body: dict[str, Any]) -> RetractionReply | UnmatchedRetractionReply:
    if "receipt" in body:
        return msgspec.convert(body, RetractionReply)
    return msgspec.convert(body, UnmatchedRetractionReply)


class LedgerCalls(ChannelCalls):
    async def _request_ledger(
        self,
        part_type: str,
        method: str,
        path: str,
        response_type: type[T],
        timeout_seconds: float,
        **options: Any,
    ) -> T:
        """Like `_request`, but go straight to the part type's storage group."""
        started_at = time.monotonic()
        urls = await self._connection.find_group_urls(part_type, timeout_seconds)
        remaining_seconds = round(timeout_seconds - (time.monotonic() - started_at), 2)
        return await self._request(
            method, path, response_type, remaining_seconds, preferred_urls=urls, **options
        )

    async def submit_contribution(
        self,
        part_type: str,
        vectors: ArrayLike,
        *,
        station_id: str,
        sequence: int,
        residual_radius: float = UNKNOWN_RESIDUAL_RADIUS,
        batch_ids: Sequence[int] = (),
        origins: Origins | None = None,
        extractor_id: str | None = None,
        part_type_id: str | None = None,
        skip_review: bool = False,
        reason: str | None = None,
        receipt_signature: str | None = None,
        was_held: bool = False,
        restart_timeout_on_progress: bool = True,
        timeout_seconds: float = UPLOAD_TIMEOUT_SECONDS,
    ) -> Receipt:
        """Store a summary durably. A resend returns the original receipt.

        `residual_radius` bounds the distance from a withheld patch to `vectors` or the bank; pass 0
        if nothing was withheld. A review names the approval batches `batch_ids`. With `origins`,
        each row traces to its batch, part and patch; they are omitted above 16 MiB as JSON.

        Raises HeldForReviewError if screening finds the vectors suspicious or the station has a
        held upload, and ContributionRejectedError if a reviewer has rejected them. Screening
        is skipped if an administrator passes `skip_review`, or if `receipt_signature` is the
        signature of an earlier receipt for the same vectors. With `was_held`, an upload whose
        review the cluster has lost is held again.
        The audit log records `skip_review`, with `reason`.
        With `part_type_id`, a later part type of the same name raises NotFoundError.
        A slow upload times out only once it stops advancing, unless `restart_timeout_on_progress`
        is False. This client's next call with the same arguments resumes it.
        A resend can raise `residual_radius`. Its default, UNKNOWN_RESIDUAL_RADIUS, leaves the
        manifest's `raw_patch_factor` unknown.
        """
        query = create_message(
            ContributionQuery,
            station_id=validate_name(station_id, "station_id"),
            sequence=sequence,
            residual_radius=residual_radius,
            extractor_id=extractor_id,
            skip_review=skip_review,
            **encode_reason(reason),
            receipt_signature=receipt_signature,
        )
        values = convert_to_array(vectors, "vectors")
        _check_contribution_size(values.shape)
        rows = convert_to_rows(values)
        trailer = b"" if origins is None else msgspec.json.encode(origins)
        if len(trailer) > (limit := min(MAX_ORIGINS_BYTES, MAX_CONTRIBUTION_BYTES - rows.nbytes)):
            raise InvalidInputError(
                f"origins take {len(trailer)} bytes; expected at most {limit}, so split the upload"
            )
        headers = {BATCH_IDS_HEADER: format_batch_ids(batch_ids)} if len(batch_ids) else {}
        headers |= {WAS_HELD_HEADER: "true"} if was_held else {}

        async def send_upload(sent_id: str | None) -> Receipt:
            return await self._request_ledger(
                part_type,
                "POST",
                format_path(part_type, "contributions"),
                Receipt,
                timeout_seconds,
                query=msgspec.structs.asdict(query)
                | {"part_type_id": sent_id}
                | {"skip_review": "true" if skip_review else None}
                | {"origins_bytes": len(trailer) or None},
                headers=headers or None,
                # With the shape of `vectors`, which an error then quotes.
                chunks=[*encode_array(rows.reshape(values.shape)), *filter(None, [trailer])],
                admission_request=(format_path(part_type, "admission"), {"row_count": len(rows)}),
                restart_timeout_on_progress=restart_timeout_on_progress,
                pieces_path=format_path(part_type, "upload-pieces"),
            )

        known_ids = self._connection.part_type_ids
        assumed_id = part_type_id or known_ids.get(part_type)
        try:
            return await send_upload(assumed_id)
        except NotFoundError:
            if part_type_id is not None:
                raise
            current = await self._request("GET", format_path(part_type), PartType, timeout_seconds)
            if current.part_type_id == assumed_id:
                raise
        known_ids[part_type] = current.part_type_id
        return await send_upload(current.part_type_id)

    async def get_contribution(
        self, part_type: str, contribution_id: str, *, timeout_seconds: float = TIMEOUT
    ) -> ContributionRecord:
        """Return the ledger's record, published or not, from a quorum.

        Raises HeldForReviewError or ContributionRejectedError for an upload in that state.
        """
        path = format_contribution_path(part_type, contribution_id)
        return await self._request_ledger(
            part_type, "GET", path, ContributionRecord, timeout_seconds
        )

    async def get_merge_progress(
        self, part_type: str, *, timeout_seconds: float = TIMEOUT
    ) -> MergeProgress:
        """Return the running merge's `step`, `fraction`, `row_count` and `radius`."""
        path = format_path(part_type, "merge-progress")
        return await self._request_ledger(part_type, "GET", path, MergeProgress, timeout_seconds)

    async def _wait_for_version(
        self,
        part_type: str,
        contribution_id: str,
        event: Literal["published", "retracted"],
        timeout_seconds: float,
    ) -> int:
        path = format_contribution_path(part_type, contribution_id)
        deadline = time.monotonic() + timeout_seconds
        while (remaining_seconds := round(deadline - time.monotonic(), 3)) > 0:
            wait_seconds = min(remaining_seconds / 2, MAX_WAIT_SECONDS)
            query = {"wait_until": event, "wait_seconds": wait_seconds}
            record = await self._request_ledger(
                part_type, "GET", path, ContributionRecord, remaining_seconds, query=query
            )
            if (version := record.get_event_version(event)) is not None:
                return version
            if remaining_seconds < 0.5:
                break
        raise UnavailableError(
            f"contribution_id={contribution_id!r} was not {event} within "
            f"timeout_seconds={timeout_seconds:g}"
        )

    async def _adopt_version(self, part_type: str, version: int, timeout_seconds: float) -> int:
        """The floor of `stable` rises only as far as that channel has."""
        manifest = await self.get_manifest(part_type, version, timeout_seconds=timeout_seconds)
        await self.raise_floor(part_type, version, manifest.digest)
        with contextlib.suppress(UnavailableError):
            await self.get_channel(part_type, timeout_seconds=_CHANNEL_TIMEOUT_SECONDS)
        return version

    async def wait_until_published(
        self, receipt: Receipt, timeout_seconds: float = PUBLICATION_TIMEOUT_SECONDS
    ) -> int:
        """Return the first version that lists the contribution. It is scoreable."""
        deadline = time.monotonic() + timeout_seconds
        version = await self._wait_for_version(
            receipt.part_type, receipt.contribution_id, "published", timeout_seconds
        )
        remaining_seconds = max(deadline - time.monotonic(), min(timeout_seconds, TIMEOUT))
        return await self._adopt_version(receipt.part_type, version, remaining_seconds)

    async def retract_contribution(
        self,
        part_type: str,
        contribution_id: str,
        *,
        reason: str,
        lost_digest: str | None = None,
        timeout_seconds: float = TIMEOUT,
    ) -> RetractionReply | UnmatchedRetractionReply:
        """Record a retraction: later versions exclude the contribution's vectors for good.

        After a restore or a recovery, an administrator may name an ID that the ledger lacks. The
        result is then an UnmatchedRetraction, which applies if the contribution is resent. A
        station that has resent a subset of it under another ID passes its digest as `lost_digest`.
        """
        path = format_contribution_path(part_type, contribution_id) + "/retraction"
        message = create_message(RetractionRequest, reason=reason)
        query = {"lost_digest": lost_digest}
        body = await self._request(
            "PUT", path, dict[str, Any], timeout_seconds, message=message, query=query
        )
        return convert_retraction_result(body)

    async def list_unmatched_retractions(
        self, part_type: str, *, timeout_seconds: float = TIMEOUT
    ) -> list[UnmatchedRetraction]:
        """Return the retractions whose contributions have not been resent, oldest first."""
        path = format_path(part_type, "unmatched-retractions")
        return await self._request("GET", path, list[UnmatchedRetraction], timeout_seconds)

    async def wait_until_retracted(
        self,
        part_type: str,
        contribution_id: str | Sequence[str],
        timeout_seconds: float = PUBLICATION_TIMEOUT_SECONDS,
        *,
        on_progress: Callable[[int, int], object] | None = None,
    ) -> int:
        """Return the first version without the vectors of one or many retracted contributions.

        Many retractions can take several versions, which apply the newest contributions first. Pass
        their IDs in ledger order; `timeout_seconds` then applies to each. `on_progress` gets the
        finished count and the total, on the client's thread, so it must not call the client.
        """
        ids = [contribution_id] if isinstance(contribution_id, str) else list(contribution_id)
        if not ids:
            raise InvalidInputError("contribution_id is an empty list; expected at least one ID")
        remaining, versions = reversed(ids), list[int]()

        async def wait_for_remaining() -> None:
            for item in remaining:
                versions.append(
                    await self._wait_for_version(part_type, item, "retracted", timeout_seconds)
                )
                if on_progress is not None:
                    on_progress(len(versions), len(ids))

        await gather_or_cancel(wait_for_remaining() for _ in ids[:CONCURRENT_RETRACTION_COUNT])
        return await self._adopt_version(part_type, max(versions), timeout_seconds)

    async def list_contributions(
        self,
        part_type: str,
        version: int | None = None,
        *,
        station_id: str | None = None,
        since: float | None = None,
        limit: int | None = None,
        timeout_seconds: float = TIMEOUT,
    ) -> list[ContributionRecord]:
        """Return the contributions that `version` (default: the head) lists, in ledger order.

        `since` is the earliest `acknowledged_at`. With `limit`, only the first ones are returned.
        """
        if limit is not None and limit < 1:
            raise InvalidInputError(f"limit={limit}; expected at least 1")
        manifest = await self.get_manifest(part_type, version, timeout_seconds=timeout_seconds)
        path = format_version_path(part_type, manifest.version, "contributions")
        records: list[ContributionRecord] = []
        query: dict[str, Any] = {"station_id": station_id, "since": since}
        query["limit"] = limit if limit and limit < PAGE_SIZE else None
        while True:
            page = await self._request(
                "GET",
                path,
                list[ContributionRecord],
                timeout_seconds,
                restart_timeout_on_progress=True,
                query=query,
            )
            records += page
            if len(page) < PAGE_SIZE or len(records) >= (limit or math.inf):
                return records[:limit]
            query["after_vector_id"] = page[-1].first_vector_id

    async def list_contribution_ids(
        self, part_type: str, version: int | None = None, *, timeout_seconds: float = TIMEOUT
    ) -> list[str]:
        """Like `list_contributions`, but return only the IDs."""
        records = await self.list_contributions(part_type, version, timeout_seconds=timeout_seconds)
        return [record.receipt.contribution_id for record in records]

    async def trace_vector(
        self,
        part_type: str,
        vector_id: int,
        *,
        from_quorum: bool = True,
        timeout_seconds: float = TIMEOUT,
    ) -> ContributionRecord:
        """Return the contribution that holds `vector_id`.

        Without `from_quorum`, the record may lack a recent retraction or withdrawal.
        """
        path = format_path(part_type, "vectors", int(vector_id))
        query = {"from_quorum": None if from_quorum else "false"}
        return await self._request("GET", path, ContributionRecord, timeout_seconds, query=query)

    async def list_stations(
        self, part_type: str, *, timeout_seconds: float = TIMEOUT
    ) -> list[StationStatus]:
        """Return each station's contribution count, last sequence and last acknowledgement."""
        path = format_path(part_type, "stations")
        return await self._request("GET", path, list[StationStatus], timeout_seconds)
