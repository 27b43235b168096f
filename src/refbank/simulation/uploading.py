"""Contributions: those that fill the banks, and those that stations upload during a run."""

from __future__ import annotations

import asyncio
import functools
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

import msgspec
import uvloop

from refbank.client.async_client import AsyncClient
from refbank.client.calls.ledger import PUBLICATION_TIMEOUT_SECONDS
from refbank.client.sync_client import Client
from refbank.errors import HeldForReviewError, RefbankError
from refbank.protocol.config_files import ClientConfig
from refbank.protocol.ledger import Receipt
from refbank.simulation.processes import Run, create_async_client, create_process_pool
from refbank.simulation.recordings import Recording, UploadRecord
from refbank.simulation.scenario import Scenario, format_station_id
from refbank.simulation.schedule import Upload, assign_part_types, count_replicas, schedule_uploads
from refbank.simulation.workloads import format_extractor_id, load_workload

_FILL_TIMEOUT_SECONDS = 7200.0
# One process cannot keep up with more connections. The wait for a slot counts as staleness.
_MAX_CONCURRENT_UPLOADS = 64


@functools.cache
def _get_process_client(config: ClientConfig) -> Client:
    return Client(**msgspec.structs.asdict(config))


def _submit_fill_contribution(
    scenario: Scenario, config: ClientConfig, job: tuple[int, int]
) -> tuple[float, Receipt]:
    """Return the Unix time at which the upload began, and its receipt."""
    part_type_index, station_index = job
    workload = load_workload(scenario, part_type_index)
    vectors = workload.create_fill_contribution(station_index)
    submit = functools.partial(
        _get_process_client(config).submit_contribution,
        scenario.format_part_type(part_type_index),
        vectors,
        station_id=format_station_id(station_index),
        sequence=0,
        extractor_id=workload.extractor_id,
        timeout_seconds=_FILL_TIMEOUT_SECONDS,
    )
    started_at = time.time()
    try:
        return started_at, submit()
    except HeldForReviewError:
        return started_at, submit(skip_review=True)


def fill_part_types(
    scenario: Scenario,
    config: ClientConfig,
    part_type_indices: Sequence[int],
    process_count: int,
    report_progress: Callable[[float], object] = lambda _: None,
) -> float | None:
    """Create the part types and publish their fill contributions, unless that has been done.

    Returns the seconds from the first upload to the last publication; None if nothing was sent.
    """
    with Client(**msgspec.structs.asdict(config)) as client:
        jobs: list[tuple[int, int]] = []
        replica_counts = count_replicas(scenario)
        for index in part_type_indices:
            name, workload = scenario.format_part_type(index), load_workload(scenario, index)
            part_type = client.create_part_type(
                name,
                workload.dimension,
                scenario.capacity,
                extractor_id=workload.extractor_id,
            )
            settings = msgspec.structs.replace(
                part_type.settings, replica_count=replica_counts[index], sites=scenario.sites
            )
            if settings != part_type.settings:
                client.configure_part_type(name, settings)
            manifests = client.list_manifests(name, 1)
            if not manifests or manifests[0].contribution_count < scenario.fill_contribution_count:
                jobs += [(index, station) for station in range(scenario.fill_contribution_count)]
        if not jobs:
            return None
        results = []
        with create_process_pool(process_count) as pool:
            submit = functools.partial(_submit_fill_contribution, scenario, config)
            for result in pool.map(submit, jobs):
                results.append(result)
                report_progress(len(results) / len(jobs))
        unpublished = {receipt.contribution_id: receipt for _, receipt in results}
        while unpublished:
            _, receipt = unpublished.popitem()
            version = client.wait_until_published(receipt, _FILL_TIMEOUT_SECONDS)
            for contribution_id in client.list_contribution_ids(receipt.part_type, version):
                unpublished.pop(contribution_id, None)
        return time.time() - min(started_at for started_at, _ in results)


class _UploadLoad:
    def __init__(self, run: Run, client: AsyncClient) -> None:
        self._run, self._client = run, client
        self._part_type_indices = assign_part_types(run.scenario).tolist()
        self._generator = ThreadPoolExecutor(1)
        self._receipts: list[Receipt] = []
        self._slots = asyncio.Semaphore(_MAX_CONCURRENT_UPLOADS)
        self._waiter_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._published_seconds: dict[str, float] = {}  # by contribution ID
        self.recording = run.create_recording()

    async def _wait_until_published(self, receipt: Receipt) -> float:
        """Return when a version with `receipt` was seen. One long poll serves a part type."""
        async with self._waiter_locks[receipt.part_type]:
            if receipt.contribution_id not in self._published_seconds:
                version = await self._client.wait_until_published(receipt)
                seconds = self._published_seconds[receipt.contribution_id] = self._run.get_seconds()
                for listed_id in await self._client.list_contribution_ids(
                    receipt.part_type, version
                ):
                    self._published_seconds.setdefault(listed_id, seconds)
        return self._published_seconds[receipt.contribution_id]

    async def send_upload(self, upload: Upload) -> None:
        run, part_type_index = self._run, self._part_type_indices[upload.station_index]
        # A sequence from the start time makes each run on a filled cluster upload new vectors.
        sequence = int(run.start_at * 10) + upload.round_index
        await run.sleep_until(upload.scheduled_seconds - run.scenario.warmup_seconds)
        vectors = await asyncio.get_running_loop().run_in_executor(
            self._generator,
            lambda: load_workload(run.scenario, part_type_index).create_upload(
                upload.station_index, sequence
            ),
        )
        name, was_held = run.scenario.format_part_type(part_type_index), False
        submit = functools.partial(
            self._client.submit_contribution,
            name,
            vectors,
            station_id=format_station_id(upload.station_index),
            sequence=sequence,
            extractor_id=format_extractor_id(run.scenario),
            timeout_seconds=PUBLICATION_TIMEOUT_SECONDS,
        )
        acknowledgement_seconds = freshness_seconds = None
        await run.sleep_until(upload.scheduled_seconds)
        try:
            async with self._slots:
                try:
                    receipt = await submit()
                except HeldForReviewError:
                    receipt, was_held = await submit(skip_review=True), True
                acknowledgement_seconds = run.get_seconds() - upload.scheduled_seconds
                if upload.is_resent and await submit() != receipt:
                    self.recording.violations.append(f"a resend did not return {receipt}")
            del vectors, submit
            freshness_seconds = await self._wait_until_published(receipt) - upload.scheduled_seconds
            self._receipts.append(receipt)
        except RefbankError as error:
            self.recording.errors.append(f"{upload}: {error!r}")
        self.recording.uploads.append(
            UploadRecord(
                part_type_index=part_type_index,
                scheduled_seconds=upload.scheduled_seconds,
                acknowledgement_seconds=acknowledgement_seconds,
                freshness_seconds=freshness_seconds,
                was_held=was_held,
            )
        )

    async def check_ledger(self) -> None:
        """Check that the head lists each published upload exactly once."""
        await self._run.sleep_until(self._run.scenario.duration_seconds)
        counts: Counter[str] = Counter()
        for name in {receipt.part_type for receipt in self._receipts}:
            try:
                counts.update(await self._client.list_contribution_ids(name))
            except RefbankError as error:
                self.recording.errors.append(f"the ledger was not checked: {error!r}")
                return
        self.recording.violations += [
            f"the head lists {receipt} {counts[receipt.contribution_id]} times"
            for receipt in self._receipts
            if counts[receipt.contribution_id] != 1
        ]


def run_uploads(run: Run, station_indices: range) -> Recording:
    """Run the stations' uploads; return once each has been published or has timed out."""

    async def send_uploads() -> Recording:
        uploads = [u for u in schedule_uploads(run.scenario) if u.station_index in station_indices]
        async with create_async_client(run.config) as client:
            load = _UploadLoad(run, client)
            await asyncio.gather(*map(load.send_upload, uploads))
            await load.check_ledger()
        return load.recording

    return uvloop.run(send_uploads())
