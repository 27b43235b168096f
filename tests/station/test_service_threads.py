"""No request to the service is blocked by others that wait for the cluster or a disk."""

import asyncio
import contextlib
import logging
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from aiohttp import test_utils

from refbank.protocol.decision_replies import WithdrawnContributionIds
from refbank.station.service.api import StationApi
from refbank.station.service.application import create_application

HANG_TIMEOUT_SECONDS = 60
RETRY_COUNT = 40


@pytest.fixture
def station(line):
    line.create_part_type()
    with line.open_station() as station:
        yield station


@contextlib.asynccontextmanager
async def serve_station(line, station):
    with ThreadPoolExecutor(1) as executor:
        application = create_application(
            {station.part_type: StationApi(station, line.directory / "s1", executor)}, "t"
        )
        server, headers = test_utils.TestServer(application), {"Authorization": "Bearer t"}
        async with test_utils.TestClient(server, headers=headers) as client:
            yield client


@pytest.mark.parametrize(
    ("method", "path", "name", "max_call_count"),
    [
        ("POST", "/v1/sync", "sync_contributions", 2),
        ("GET", "/v1/ready", "wait_until_ready", RETRY_COUNT),
        ("POST", "/v1/batches/1/withdraw", "withdraw_batch", RETRY_COUNT),
    ],
)
async def test_retried_requests_block_no_approval(
    line, station, monkeypatch, encode_npy, method, path, name, max_call_count
):
    def wait_for_cluster(*_, **__):
        calls.append(resumed.wait())
        return WithdrawnContributionIds()

    resumed, calls = threading.Event(), []
    monkeypatch.setattr(station, name, wait_for_cluster)
    async with serve_station(line, station) as client:
        retries = asyncio.gather(*(client.request(method, path) for _ in range(RETRY_COUNT)))
        try:
            async with asyncio.timeout(HANG_TIMEOUT_SECONDS):
                while client.server.handler.requests_count < RETRY_COUNT:
                    await asyncio.sleep(0.01)
                body = encode_npy(line.sample_patches(20))
                assert (await client.post("/v1/approve", data=body)).status == 200
                assert (await client.get("/v1/state")).status == 200
                assert (await client.get("/metrics")).status == 200
        finally:
            resumed.set()
        assert {response.status for response in await retries} == {200}
    assert len(calls) <= max_call_count


@pytest.mark.parametrize(
    ("method", "path"),
    [("GET", "/v1/calibration"), ("PUT", "/v1/calibration"), ("POST", "/v1/calibrate")],
)
async def test_stalled_temporary_file_blocks_no_verdict(
    line, station, monkeypatch, encode_npy, method, path
):
    def create_after_stall(*arguments, **options):
        stalled.set()
        results.append(resumed.wait(HANG_TIMEOUT_SECONDS))
        return create(*arguments, **options)

    stalled, resumed, results = threading.Event(), threading.Event(), []
    create = getattr(tempfile, name := "mkdtemp" if method == "GET" else "TemporaryFile")
    monkeypatch.setattr(tempfile, name, create_after_stall)
    async with serve_station(line, station) as client:
        request = asyncio.ensure_future(client.request(method, path))
        await asyncio.to_thread(stalled.wait)
        response = await client.post("/v1/inspect", data=encode_npy(line.sample_patches(20)))
        resumed.set()
        await request
    assert response.status == 200 and all(results)


def test_stalled_log_blocks_no_caller(monkeypatch):
    from refbank.station.service.log_queue import queue_log_records

    resumed, results, handler = threading.Event(), [], logging.Handler()
    handler.emit = lambda record: results.append((resumed.wait(HANG_TIMEOUT_SECONDS), record.msg))
    monkeypatch.setattr(logging.getLogger(), "handlers", [handler])
    with queue_log_records():
        logging.getLogger("refbank").error("message")
        resumed.set()
    assert (True, "message") in results


@pytest.mark.parametrize("timeout_seconds", [0.05, 3600])
async def test_the_wait_for_a_thread_counts_toward_the_timeout(
    line, station, monkeypatch, encode_npy, timeout_seconds
):
    def inspect_after_stall(part, **options):
        timeouts.append(options["timeout_seconds"])
        if options["part_id"] == "first":
            stalled.set()
            resumed.wait()
        return inspect_part(part, **options)

    def send_part(**query):
        return asyncio.ensure_future(client.post("/v1/inspect", data=body, params=query))

    stalled, resumed, timeouts = threading.Event(), threading.Event(), []
    inspect_part, body = station.inspect_part, encode_npy(line.sample_patches(20))
    monkeypatch.setattr(station, "inspect_part", inspect_after_stall)
    async with serve_station(line, station) as client:
        try:
            first = send_part(part_id="first")
            assert await asyncio.to_thread(stalled.wait, HANG_TIMEOUT_SECONDS)
            second = send_part(part_id="second", timeout_seconds=timeout_seconds)
            if timeout_seconds < 1:
                await asyncio.wait_for(second, HANG_TIMEOUT_SECONDS)
        finally:
            resumed.set()
        assert (await first).status == (await second).status == 200
    assert timeouts[1] < timeout_seconds
    assert [record.outcome for record in station.list_verdicts("second")] == ["not_inspected"]
