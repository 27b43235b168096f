"""The calls with which a station reads its own contributions and reports its state."""

from __future__ import annotations

import contextlib
from typing import TYPE_CHECKING
from weakref import WeakValueDictionary

import msgspec
import numpy as np

from refbank.client.calls.base import create_message
from refbank.client.calls.ledger import LedgerCalls, format_contribution_path
from refbank.errors import AuthenticationError, UnavailableError
from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS as TIMEOUT
from refbank.protocol.connection import format_path
from refbank.protocol.heads import HeadCheck, SignedHead
from refbank.protocol.ledger import ContributionRecord, Receipt, SequenceCancellation
from refbank.protocol.limits import validate_name
from refbank.protocol.npy import decode_array
from refbank.protocol.origins import Approval
from refbank.protocol.reviews import HeldContribution, StationReviews
from refbank.protocol.signed_removals import RemovalCheck, RemovalPage, RemovalQuery, SignedRemovals
from refbank.protocol.stations import ReceivedReport, StationReport
from refbank.vectors import Vectors

if TYPE_CHECKING:
    from refbank.client.version_source import ClusterVersionSource


class StationCalls(LedgerCalls):
    _version_sources: WeakValueDictionary[str, ClusterVersionSource]  # by part type

    async def list_station_changes(
        self,
        part_type: str,
        station_id: str,
        *,
        after_version: int,
        timeout_seconds: float = TIMEOUT,
    ) -> list[ContributionRecord]:
        """Return the station's contributions acknowledged or retracted after `after_version`.

        The answer comes from a quorum, and includes what no version lists yet.
        """
        path = format_path(
            part_type, "stations", validate_name(station_id, "station_id"), "changes"
        )
        query = {"after_version": int(after_version)}
        return await self._request_ledger(
            part_type,
            "GET",
            path,
            list[ContributionRecord],
            timeout_seconds,
            restart_timeout_on_progress=True,
            query=query,
        )

    async def list_station_reviews(
        self,
        part_type: str,
        station_id: str,
        *,
        lost_digest: str | None = None,
        timeout_seconds: float = TIMEOUT,
    ) -> StationReviews:
        """Return the station's held and rejected uploads, from a quorum."""
        path = format_path(
            part_type, "stations", validate_name(station_id, "station_id"), "reviews"
        )
        query = {"lost_digest": lost_digest} if lost_digest else {}
        return await self._request_ledger(
            part_type, "GET", path, StationReviews, timeout_seconds, query=query
        )

    async def cancel_sequence(
        self, part_type: str, station_id: str, sequence: int, *, timeout_seconds: float = TIMEOUT
    ) -> None:
        """Make the cluster refuse any upload with `sequence` that it has not stored yet."""
        path = format_path(
            part_type, "stations", validate_name(station_id, "station_id"), "cancellations"
        )
        message = create_message(SequenceCancellation, sequence=sequence)
        await self._request_ledger(
            part_type, "POST", path, SequenceCancellation, timeout_seconds, message=message
        )

    async def record_withdrawn_approval(
        self,
        part_type: str,
        station_id: str,
        approval: Approval,
        *,
        timeout_seconds: float = TIMEOUT,
    ) -> None:
        """Add `approval` to `list_station_reviews`, so that an older disk does not send it."""
        path = format_path(
            part_type, "stations", validate_name(station_id, "station_id"), "withdrawn-approvals"
        )
        await self._request_ledger(
            part_type, "POST", path, Approval, timeout_seconds, message=approval
        )

    async def list_approvals(
        self, receipt: Receipt | HeldContribution, *, timeout_seconds: float = TIMEOUT
    ) -> list[Approval]:
        """Return the approval batches that an upload named as the origins of its rows."""
        path = format_contribution_path(receipt.part_type, receipt.contribution_id) + "/approvals"
        return await self._request_ledger(
            receipt.part_type, "GET", path, list[Approval], timeout_seconds
        )

    async def _export_removed_rows(
        self, receipt: Receipt, resource: str, row_count: int, timeout_seconds: float
    ) -> Vectors:
        path = f"{format_contribution_path(receipt.part_type, receipt.contribution_id)}/{resource}"
        pages: list[Vectors] = []
        while (offset := sum(map(len, pages))) < max(row_count, 1):
            body = await self._connection.request_bytes(
                "GET",
                path,
                timeout_seconds,
                restart_timeout_on_progress=True,
                query={"offset": offset},
            )
            pages.append(decode_array(body))
            if len(pages[-1]) == 0:
                break
        return np.concatenate(pages)

    async def export_retracted_vectors(
        self, receipt: Receipt, *, timeout_seconds: float = TIMEOUT
    ) -> Vectors:
        """Return the rows of a contribution that has been retracted."""
        return await self._export_removed_rows(
            receipt, "retracted-vectors", receipt.row_count, timeout_seconds
        )

    async def export_withdrawn_vectors(
        self, record: ContributionRecord, *, timeout_seconds: float = TIMEOUT
    ) -> Vectors:
        """Return the rows that have been withdrawn from a contribution, in its order."""
        return await self._export_removed_rows(
            record.receipt, "withdrawn-vectors", len(record.list_withdrawn_rows()), timeout_seconds
        )

    async def get_signed_head(
        self, part_type: str, *, timeout_seconds: float = TIMEOUT
    ) -> SignedHead:
        """Return the newest head that some node knows. Needs no quorum."""
        path = format_path(part_type, "signed-head")
        return await self._request("GET", path, SignedHead, timeout_seconds)

    async def check_signed_head(
        self, part_type: str, head: SignedHead, *, timeout_seconds: float = TIMEOUT
    ) -> HeadCheck:
        """Present a head that the cluster signed. If it is lost, the part type stops publishing."""
        path = format_path(part_type, "head-checks")
        return await self._request("POST", path, HeadCheck, timeout_seconds, message=head)

    async def get_signed_removals(
        self, part_type: str, query: RemovalQuery, *, timeout_seconds: float = TIMEOUT
    ) -> RemovalPage:
        """Return a page of all stations' published retractions and withdrawals."""
        path, parameters = format_path(part_type, "signed-removals"), msgspec.structs.asdict(query)
        return await self._request_ledger(
            part_type, "GET", path, RemovalPage, timeout_seconds, query=parameters
        )

    async def check_signed_removals(
        self, part_type: str, signed: SignedRemovals, *, timeout_seconds: float = TIMEOUT
    ) -> RemovalCheck:
        """Present signed removals. The cluster repeats those that a restore or recovery lost."""
        path = format_path(part_type, "removal-checks")
        return await self._request_ledger(
            part_type, "POST", path, RemovalCheck, timeout_seconds, message=signed
        )

    async def send_station_report(
        self,
        part_type: str,
        station_id: str,
        report: StationReport,
        *,
        timeout_seconds: float = TIMEOUT,
    ) -> ReceivedReport:
        """A subscriber reports to the node that it follows, which may pass it on seconds later."""
        path = format_path(part_type, "station-reports", validate_name(station_id, "station_id"))
        if (source := self._version_sources.get(part_type)) and source.head_url:
            # A node outside the endpoints refuses the scoring token of an administrator.
            with contextlib.suppress(UnavailableError, AuthenticationError):
                return await self._connection.transport.request_json(
                    source.head_url,
                    "PUT",
                    format_path(part_type, "replica", "reports", station_id),
                    ReceivedReport,
                    message=report,
                    timeout_seconds=timeout_seconds / 2,
                )
            timeout_seconds /= 2
        return await self._request("PUT", path, ReceivedReport, timeout_seconds, message=report)

    async def list_station_reports(
        self, part_type: str, *, timeout_seconds: float = TIMEOUT
    ) -> list[ReceivedReport]:
        """Return the newest report of each station that was open in the last 10 minutes.

        That of a station which scored on its replica, and did not close, stays for 30 days.
        """
        path = format_path(part_type, "station-reports")
        return await self._request("GET", path, list[ReceivedReport], timeout_seconds)
