"""The operations of the station's HTTP API. A handler's docstring is its OpenAPI summary."""

from __future__ import annotations

import asyncio
import contextlib
import dataclasses
import functools
import shutil
import tempfile
import time
import traceback
from collections.abc import AsyncIterator, Awaitable, Callable
from concurrent.futures import Executor
from pathlib import Path
from typing import IO, Any, Literal

import msgspec
from aiohttp import web

from refbank.protocol.csv_records import encode_csv
from refbank.protocol.limits import MAX_CONTRIBUTION_BYTES
from refbank.server.api.requests import check_body_size, read_body
from refbank.station.audit.records import VerdictRecord
from refbank.station.calibration.threshold_rule import Calibration
from refbank.station.results import StationState, Verdict
from refbank.station.service import messages
from refbank.station.service.bodies import (
    MAX_SPOOLED_BYTES,
    ArrayQuery,
    decode_part,
    map_parts,
    spool_chunks,
    spool_items,
    wrap_part,
)
from refbank.station.service.metrics import ServiceMetrics
from refbank.station.service.sync_schedule import SyncQueue
from refbank.station.service.threads import CallThreads
from refbank.station.station import Station

MAX_BODY_BYTES = MAX_CONTRIBUTION_BYTES
CURSOR_HEADER = "Refbank-Next-Cursor"  # absent on the last page of verdicts
GAP_HEADER = "Refbank-Verdict-Gap"  # why selected verdicts may be missing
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
    threads: CallThreads = dataclasses.field(default_factory=CallThreads)
    syncs: SyncQueue[messages.SyncResult] = dataclasses.field(default_factory=SyncQueue)

    @contextlib.asynccontextmanager
    async def _open_file(
        self, open_file: Callable[..., IO[bytes]], **options: Any
    ) -> AsyncIterator[IO[bytes]]:
        file = await self.threads.run_call(open_file, **options)
        try:
            yield file
        finally:
            await self.threads.run_call(file.close)

    async def _write_chunk(self, file: IO[bytes], chunk: bytes) -> None:
        await self.threads.run_call(file.write, chunk)

    async def inspect_part(self, request: web.Request, query: messages.InspectionQuery) -> Verdict:
        """Judge one part. Only the outcome "pass" releases it; any error means "not_inspected"."""
        started_at = time.perf_counter()
        part = wrap_part(await read_body(request, MAX_BODY_BYTES), query)
        options = _get_options(query, "include_distances")
        deadline = time.monotonic() + query.timeout_seconds

        def inspect_until_deadline() -> Verdict:
            options["timeout_seconds"] = max(deadline - time.monotonic(), 0.0)
            return self.station.inspect_part(part, **options)

        submitted = self.inspection_executor.submit(inspect_until_deadline)
        future = asyncio.wrap_future(submitted)
        await asyncio.wait([future], timeout=query.timeout_seconds)
        if submitted.cancel():  # No thread became free. The audit trail still gets a verdict.
            verdict = await self.threads.run_call(inspect_until_deadline)
        else:
            verdict = await future
        self.metrics.record_verdict(verdict, time.perf_counter() - started_at)
        if query.include_distances:
            return verdict
        return dataclasses.replace(verdict, distances=None, vector_ids=None, is_upper_bound=None)

    async def list_verdicts(self, _: web.Request, query: messages.AuditQuery) -> web.Response:
        """List the stored verdicts, newest first. The header Refbank-Verdict-Gap names a loss."""

        def create_response() -> web.Response:
            options = msgspec.structs.asdict(query)
            is_csv, page = options.pop("format") == "csv", self.station.list_verdicts(**options)
            headers = {CURSOR_HEADER: page.next_cursor, GAP_HEADER: page.gap}
            return web.Response(
                body=encode_csv(VerdictRecord, page) if is_csv else msgspec.json.encode(page),
                content_type="text/csv" if is_csv else "application/json",
                charset="utf-8" if is_csv else None,
                headers={name: str(value) for name, value in headers.items() if value},
            )

        return await self.threads.run_call(create_response)

    async def add_approved_patches(
        self, request: web.Request, query: messages.ApprovalQuery
    ) -> messages.Approval:
        """Store one approved part durably. A repeated request returns the same batch_id."""
        patches = decode_part(await read_body(request, MAX_BODY_BYTES), query, "the body")
        add_patches = self.station.add_approved_patches
        return messages.Approval(
            await self.threads.run_call(
                add_patches, patches, deduplicate=True, **_get_options(query)
            )
        )

    async def confirm_batch(self, _: web.Request, query: messages.BatchQuery) -> messages.Done:
        """Share an approval batch that the state lists in unconfirmed_batch_ids."""
        await self.threads.run_call(self.station.confirm_batch, query.batch_id)
        return messages.Done()

    async def withdraw_batch(
        self, _: web.Request, query: messages.WithdrawalQuery
    ) -> messages.Withdrawal:
        """Remove one approval batch from the bank and from all later uploads."""
        options = msgspec.structs.asdict(query)
        ids = await self.threads.run_call(self.station.withdraw_batch, **options)
        return messages.Withdrawal(list(ids), ids.is_backed_up)

    async def calibrate_threshold(
        self, request: web.Request, query: messages.CalibrationQuery
    ) -> Calibration:
        """Set the threshold from normal parts that were never approved."""
        check_body_size(request, MAX_SPOOLED_BYTES)

        def calibrate_from_file() -> Calibration:
            try:
                return self.station.calibrate_threshold(
                    map_parts(file, extents, query, request.content_type), **_get_options(query)
                )
            except Exception as error:
                # Otherwise the event loop would free the mapping, which deletes the file.
                traceback.clear_frames(error.__traceback__)
                raise

        async with self._open_file(tempfile.TemporaryFile, dir=self.state_directory) as file:
            extents = await spool_items(request, functools.partial(self._write_chunk, file))
            return await self.threads.run_call(calibrate_from_file)

    async def export_calibration(
        self, request: web.Request, query: messages.Query
    ) -> web.StreamResponse:
        """Download the calibration and the known defects, for a replacement PC."""
        name = await self.threads.run_call(
            tempfile.mkdtemp, "", TEMPORARY_PREFIX, self.state_directory
        )
        try:
            path = Path(name, "calibration.zip")
            await self.threads.run_call(self.station.export_calibration, path)
            response = web.StreamResponse(headers={"Content-Type": "application/zip"})
            response.content_length = (await self.threads.run_call(path.stat)).st_size
            await response.prepare(request)
            async with self._open_file(path.open, mode="rb") as file:
                with contextlib.suppress(ConnectionError):
                    while chunk := await self.threads.run_call(file.read, 2**20):
                        await response.write(chunk)
        finally:
            await self.threads.run_call(shutil.rmtree, name)
        return response

    async def import_calibration(
        self, request: web.Request, query: messages.ImportQuery
    ) -> Calibration:
        """Continue an exported calibration on the current version, and add its known defects."""
        check_body_size(request, MAX_SPOOLED_BYTES)
        async with self._open_file(tempfile.TemporaryFile, dir=self.state_directory) as file:
            write_chunk = functools.partial(self._write_chunk, file)
            await spool_chunks(request.content.iter_any(), write_chunk)
            options = msgspec.structs.asdict(query)
            return await self.threads.run_call(self.station.import_calibration, file, **options)

    async def share_calibration(
        self, _: web.Request, query: messages.TimeoutQuery
    ) -> messages.Done:
        """Store the current calibration in the cluster, for new stations of the same view."""
        await self.threads.run_call(self.station.share_calibration, **msgspec.structs.asdict(query))
        return messages.Done()

    async def copy_calibration(
        self, _: web.Request | None, query: messages.CopyQuery
    ) -> Calibration:
        """Take a first calibration from a station of the same view, which has shared its own."""
        options = msgspec.structs.asdict(query)
        return await self.threads.run_call(self.station.copy_calibration, **options)

    async def add_known_defect(
        self, request: web.Request, query: messages.DefectPatchesQuery
    ) -> messages.Done:
        """Register a defective part that fails now. While it would pass, no part passes."""
        patches = decode_part(await read_body(request, MAX_BODY_BYTES), query, "the body")
        await self.threads.run_call(self.station.add_known_defect, patches, **_get_options(query))
        return messages.Done()

    async def override_known_defect(
        self, _: web.Request, query: messages.DefectQuery
    ) -> messages.Done:
        """Let parts pass although this defect would, until it fails again."""
        options = msgspec.structs.asdict(query)
        await self.threads.run_call(self.station.override_known_defect, **options)
        return messages.Done()

    async def remove_known_defect(
        self, _: web.Request, query: messages.DefectQuery
    ) -> messages.Done:
        """Delete a known defect."""
        options = msgspec.structs.asdict(query)
        await self.threads.run_call(self.station.remove_known_defect, **options)
        return messages.Done()

    async def sync_contributions(
        self, _: web.Request | None, query: messages.TimeoutQuery
    ) -> messages.SyncResult:
        """Sync now, in addition to the service's schedule."""

        def run_sync(timeout_seconds: float) -> messages.SyncResult:
            receipts = self.station.sync_contributions(timeout_seconds=timeout_seconds)
            state = self.station.get_state()
            return messages.SyncResult(
                receipts=receipts,
                error=state.last_sync_error,
                failed_sync_count=state.failed_sync_count,
                waiting_patch_count=state.waiting_patch_count,
                budget_notice=state.budget_notice,
            )

        result = await self.syncs.request_sync(
            lambda seconds: self.threads.run_call(run_sync, seconds), query.timeout_seconds
        )
        if result.error is None:
            self.metrics.last_sync_time.set_to_current_time()
        return result

    async def try_sync(self, calibration_source: str | None = None) -> bool:
        """An uncalibrated station then copies the calibration of `calibration_source`."""
        result = await self.sync_contributions(None, messages.TimeoutQuery())
        if calibration_source is not None:
            state = await self.threads.run_call(self.station.get_state)
            if state.calibration is None:
                await self.copy_calibration(None, messages.CopyQuery(station_id=calibration_source))
        return result.error is None

    async def wait_until_ready(
        self, _: web.Request, query: messages.ReadinessQuery
    ) -> messages.Done:
        """Succeed once the station can score, or give the reason why it cannot."""
        await self.threads.run_call(self.station.wait_until_ready, query.timeout_seconds)
        return messages.Done()

    async def get_state(self, _: web.Request, query: messages.Query) -> StationState:
        """Read what the station holds locally."""
        return await self.threads.run_call(self.station.get_state)

    async def get_metrics(self, _: web.Request, query: messages.Query) -> web.Response:
        """Read the metrics as Prometheus text."""
        body = self.metrics.encode_metrics(await self.threads.run_call(self.station.get_state))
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
    Operation("POST", "/v1/calibration/share", StationApi.share_calibration),
    Operation("POST", "/v1/calibration/copy", StationApi.copy_calibration),
    Operation("PUT", "/v1/known-defects/{defect_id}", StationApi.add_known_defect, "patches"),
    Operation("DELETE", "/v1/known-defects/{defect_id}", StationApi.remove_known_defect),
    Operation("POST", "/v1/known-defects/{defect_id}/override", StationApi.override_known_defect),
    Operation("POST", "/v1/sync", StationApi.sync_contributions),
    Operation("GET", "/v1/ready", StationApi.wait_until_ready),
    Operation("GET", "/v1/state", StationApi.get_state),
    Operation("GET", "/metrics", StationApi.get_metrics),
)
