"""The only endpoint is a load balancer, which passes some requests to a hung node."""

import asyncio
import contextlib
import itertools
import random
from types import SimpleNamespace

import pytest

from refbank.errors import OverloadedError, UnavailableError
from refbank.protocol.connection import Connection
from refbank.protocol.outages import OutageGuard
from refbank.protocol.transport import NodeUnreachableError

URL = "http://127.0.0.1:1"


class Balancer:
    def __init__(self, run, hangs, *, hangs_in_handshake=False):
        """`hangs` yields for each request whether it reaches the hung node."""
        self.run, self.hangs, self.hangs_in_handshake = run, hangs, hangs_in_handshake
        self.paths, self.work_seconds, self.error = [], 0.01, None
        self.connection = Connection([URL], "token", None)
        self.connection.transport.open_response = self.open_response
        self.guard = OutageGuard(self.connection.health, lambda: [URL])

    @contextlib.asynccontextmanager
    async def open_response(self, url, method, path, *, timeout_seconds, **_):
        self.paths.append(path)
        if next(self.hangs):
            handshakes, key = self.connection.transport.handshakes._running, len(self.paths)
            if self.hangs_in_handshake:
                handshakes[key] = (url, asyncio.get_running_loop().time())
            try:
                await asyncio.sleep(timeout_seconds)
            finally:
                handshakes.pop(key, None)
            raise NodeUnreachableError(f"{url} did not answer")
        await asyncio.sleep(0.01 if path == "/health" else self.work_seconds)
        if self.error is not None and path != "/health":
            raise self.error
        yield SimpleNamespace(headers={}, read=lambda: asyncio.sleep(0, b"answer"))

    async def score_part(self):
        async with self.guard.guard_call():
            return await self.connection.request_bytes(
                "POST", "/scores", 10, is_live_part=True, chunks=[b"part"]
            )


def draw_hangs(seed):
    if seed is None:
        return itertools.cycle([True, False, False])
    generator = random.Random(seed)  # Other stations take turns too.
    return (generator.random() < 1 / 3 for _ in itertools.count())


@pytest.mark.parametrize("hangs_in_handshake", [False, True])
@pytest.mark.parametrize("seed", [None, 1, 2, 3])
def test_one_hung_node_of_three_leaves_no_part_unanswered(
    run_in_virtual_time, seed, hangs_in_handshake
):
    async def measure_part():
        await asyncio.sleep(0.5)
        started_at = (loop := asyncio.get_running_loop()).time()
        assert await balancer.score_part() == b"answer"
        return loop.time() - started_at

    balancer = Balancer(
        run_in_virtual_time, draw_hangs(seed), hangs_in_handshake=hangs_in_handshake
    )
    latencies = [balancer.run(measure_part()) for _ in range(300)]
    assert sum(latencies) / len(latencies) < 0.25


@pytest.mark.parametrize("seed", [None, 1, 2, 3])
def test_other_calls_pass_the_hung_node_too(run_in_virtual_time, seed):
    balancer = Balancer(run_in_virtual_time, draw_hangs(seed))
    for _ in range(30):
        assert balancer.run(balancer.connection.request_bytes("GET", "/route", 30)) == b"answer"


def test_a_slow_request_is_not_repeated_while_every_node_answers(run_in_virtual_time):
    balancer = Balancer(run_in_virtual_time, itertools.repeat(False))
    balancer.work_seconds = 8.0
    assert balancer.run(balancer.score_part()) == b"answer"
    assert balancer.paths.count("/scores") == 1


def test_a_refusal_ends_the_repetition(run_in_virtual_time):
    balancer = Balancer(run_in_virtual_time, draw_hangs(None))
    balancer.error = OverloadedError("full")
    with pytest.raises(OverloadedError):
        balancer.run(balancer.connection.request_once("GET", "/route"))


def test_an_outage_of_all_nodes_is_still_reported_early(run_in_virtual_time):
    async def measure_failure():
        started_at = (loop := asyncio.get_running_loop()).time()
        with pytest.raises(UnavailableError):
            await balancer.score_part()
        return loop.time() - started_at

    balancer = Balancer(run_in_virtual_time, itertools.repeat(True))
    assert balancer.run(measure_failure()) < 2.5
    assert balancer.paths.count("/scores") == 1


def test_a_node_that_is_addressed_directly_gets_no_repeated_probes(run_in_virtual_time):
    balancer = Balancer(run_in_virtual_time, itertools.repeat(True))
    balancer.connection.health.record_node_urls([URL])
    with pytest.raises(UnavailableError):
        balancer.run(balancer.connection.request_bytes("GET", "/route", 3))
    assert balancer.paths == ["/route", "/health"]
