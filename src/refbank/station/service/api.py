"""The operations of the station's HTTP API. A handler's docstring is its OpenAPI summary."""

from __future__ import annotations

import asyncio
import contextlib
import dataclasses
import functools
import tempfile
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import Executor
from pathlib import Path
from typing import Any, Literal

import msgspec
from aiohttp import web

from refbank.protocol.limits import MAX_CONTRIBUTION_BYTES
from refbank.server.api.requests import check_body_size, read_body
from refbank.station.audit.records import VerdictRecord
from refbank.station.calibration.threshold_rule import Calibration
from refbank.station.results import StationState, Verdict
from refbank.station.service import messages
from refbank.station.service.bodies import (
    MAX_SPOOLED_BYTES,
    ArrayQuery,
    EncodedPart,
    decode_body,
    spool_chunks,
    spool_parts,
)
from refbank.station.service.metrics import ServiceMetrics
from refbank.station.station import Station

MAX_BODY_BYTES = MAX_CONTRIBUTION_BYTES
TEMPORARY_PREFIX = "export-"  # of directories in the state directory


@dataclasses.dataclass(frozen=True)
class Operation:
    """The handler's annotations give the types of its query and its response."""

    method: str
    path: str
    handler: Callable[[Any, web.Request, Any], Awaitable[object]]
    body: Literal["patches", "parts", "export"] | None = None


def _get_options(query: ArrayQuery, *omitted_names: str) -> dict[str, Any]:
    """Return the parameters that are keyword arguments of the Station's method."""
    omitted = {*ArrayQuery.__struct_fields__, *omitted_names}
    return {k: v for k, v in msgspec.structs.asdict(query).items() if k not in omitted}


@dataclasses.dataclass(frozen=True)
class StationApi:
    station: Station
    state_directory: Path
    inspection_executor: Executor  # No sync or calibration can occupy its threads.
    metrics: ServiceMetrics = dataclasses.field(default_factory=ServiceMetrics)

    async def inspect_part(self, request: web.Request, query: messages.InspectionQuery) -> Verdict:
        """Judge one part. Only the outcome "pass" releases it; any error means "not_inspected"."""
        started_at = time.perf_counter()
        part = EncodedPart(await read_body(request, MAX_BODY_BYTES), query)
        options = _get_options(query, "include_distances")
        verdict = await asyncio.get_running_loop().run_in_executor(
            self.inspection_executor, functools.partial(self.station.inspect_part, part, **options)
        )
        self.metrics.record_verdict(verdict, time.perf_counter() - started_at)
        if query.include_distances:
            return verdict
        return dataclasses.replace(verdict, distances=None, vector_ids=None)

    async def list_verdicts(
        self, _: web.Request, query: messages.AuditQuery
    ) -> list[VerdictRecord]:
        """List the stored verdicts, newest first."""
        return await asyncio.to_thread(self.station.list_verdicts, query.part_id, limit=query.limit)

    async def add_approved_patches(
        self, request: web.Request, query: messages.ApprovalQuery
    ) -> messages.Approval:
        """Store one approved part durably. A repeated request stores another batch."""
        patches = decode_body(await read_body(request, MAX_BODY_BYTES), query, "the body")
        add_patches = self.station.add_approved_patches
        return messages.Approval(
            await asyncio.to_thread(add_patches, patches, **_get_options(query))
        )

    async def confirm_batch(self, _: web.Request, query: messages.BatchQuery) -> messages.Done:
        """Share an approval batch that the state lists in unconfirmed_batch_ids."""
        await asyncio.to_thread(self.station.confirm_batch, query.batch_id)
        return messages.Done()

    async def withdraw_batch(
        self, _: web.Request, query: messages.WithdrawalQuery
    ) -> messages.Withdrawal:
        """Remove one approval batch from the bank and from all later uploads."""
        options = msgspec.structs.asdict(query)
        return messages.Withdrawal(await asyncio.to_thread(self.station.withdraw_batch, **options))

    async def calibrate_threshold(
        self, request: web.Request, query: messages.CalibrationQuery
    ) -> Calibration:
        """Set the threshold from normal parts that were never approved."""
        check_body_size(request, MAX_SPOOLED_BYTES)
        with tempfile.TemporaryFile(dir=self.state_directory) as file:
            parts = await spool_parts(request, query, file)
            calibrate = self.station.calibrate_threshold
            return await asyncio.to_thread(calibrate, parts, **_get_options(query))

    async def export_calibration(
        self, request: web.Request, query: messages.Query
    ) -> web.StreamResponse:
        """Download the calibration and the known defects, for a replacement PC."""
        with tempfile.TemporaryDirectory(prefix=TEMPORARY_PREFIX, dir=self.state_directory) as name:
            path = Path(name, "calibration.zip")
            await asyncio.to_thread(self.station.export_calibration, path)
            response = web.StreamResponse(headers={"Content-Type": "application/zip"})
            response.content_length = path.stat().st_size
            await response.prepare(request)
            with path.open("rb") as file, contextlib.suppress(ConnectionError):
                while chunk := await asyncio.to_thread(file.read, 2**20):
                    await response.write(chunk)
        return response

    async def import_calibration(
        self, request: web.Request, query: messages.ImportQuery
    ) -> Calibration:
        """Continue an exported calibration on the current version, and add its known defects."""
        check_body_size(request, MAX_SPOOLED_BYTES)
        with tempfile.TemporaryFile(dir=self.state_directory) as file:
            await spool_chunks(request.content.iter_any(), file)
            options = msgspec.structs.asdict(query)
            return await asyncio.to_thread(self.station.import_calibration, file, **options)

    async def add_known_defect(
        self, request: web.Request, query: messages.DefectPatchesQuery
    ) -> messages.Done:
        """Register a defective part that fails now. While it would pass, no part passes."""
        patches = decode_body(await read_body(request, MAX_BODY_BYTES), query, "the body")
        await asyncio.to_thread(self.station.add_known_defect, patches, **_get_options(query))
        return messages.Done()

    async def override_known_defect(
        self, _: web.Request, query: messages.DefectQuery
    ) -> messages.Done:
        """Let parts pass although this defect would, until it fails again."""
        await asyncio.to_thread(self.station.override_known_defect, query.defect_id)
        return messages.Done()

    async def remove_known_defect(
        self, _: web.Request, query: messages.DefectQuery
    ) -> messages.Done:
        """Delete a known defect."""
        await asyncio.to_thread(self.station.remove_known_defect, query.defect_id)
        return messages.Done()

    async def sync_contributions(
        self, _: web.Request | None, query: messages.TimeoutQuery
    ) -> messages.SyncResult:
        """Sync now, in addition to the service's schedule."""

        def run_sync() -> messages.SyncResult:
            receipts = self.station.sync_contributions(timeout_seconds=query.timeout_seconds)
            return messages.SyncResult(receipts, self.station.get_state().last_sync_error)

        result = await asyncio.to_thread(run_sync)
        if result.error is None:
            self.metrics.last_sync_time.set_to_current_time()
        return result

    async def try_sync(self) -> bool:
        return (await self.sync_contributions(None, messages.TimeoutQuery())).error is None

    async def wait_until_ready(
        self, _: web.Request, query: messages.ReadinessQuery
    ) -> messages.Done:
        """Succeed once the station can score, or give the reason why it cannot."""
        await asyncio.to_thread(self.station.wait_until_ready, query.timeout_seconds)
        return messages.Done()

    async def get_state(self, _: web.Request, query: messages.Query) -> StationState:
        """Read what the station holds locally."""
        return await asyncio.to_thread(self.station.get_state)

    async def get_metrics(self, _: web.Request, query: messages.Query) -> web.Response:
        """Read the metrics as Prometheus text."""
        body = self.metrics.encode_metrics(await asyncio.to_thread(self.station.get_state))
        return web.Response(body=body, content_type="text/plain", charset="utf-8")


OPERATIONS = (
    Operation("POST", "/v1/inspect", StationApi.inspect_part, "patches"),
    Operation("GET", "/v1/verdicts", StationApi.list_verdicts),
    Operation("POST", "/v1/approve", StationApi.add_approved_patches, "patches"),
    Operation("POST", "/v1/batches/{batch_id}/confirm", StationApi.confirm_batch),
    Operation("POST", "/v1/batches/{batch_id}/withdraw", StationApi.withdraw_batch),
    Operation("POST", "/v1/calibrate", StationApi.calibrate_threshold, "parts"),
    Operation("GET", "/v1/calibration", StationApi.export_calibration),
    Operation("PUT", "/v1/calibration", StationApi.import_calibration, "export"),
    Operation("PUT", "/v1/known-defects/{defect_id}", StationApi.add_known_defect, "patches"),
    Operation("DELETE", "/v1/known-defects/{defect_id}", StationApi.remove_known_defect),
    Operation("POST", "/v1/known-defects/{defect_id}/override", StationApi.override_known_defect),
    Operation("POST", "/v1/sync", StationApi.sync_contributions),
    Operation("GET", "/v1/ready", StationApi.wait_until_ready),
    Operation("GET", "/v1/state", StationApi.get_state),
    Operation("GET", "/metrics", StationApi.get_metrics),
)
