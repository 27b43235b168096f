"""Slow disks, slow links, busy mergers and storms, alone and in pairs, under scoring load."""

from __future__ import annotations

import contextlib
import functools
import io
import itertools
import logging
import os
import ssl
import subprocess
import threading
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import psutil

from refbank.errors import HeldForReviewError
from refbank.testing.faults import audit, sync_delay, targets
from refbank.testing.faults.combined_faults import kill_node
from refbank.testing.faults.part_types import COLOCATED
from refbank.testing.faults.testbed import FaultTestbed, RunOptions
from refbank.testing.history import RecordingClient

FAULT_SECONDS = 35.0  # above the 30 s for which a node tolerates a failing etcd member
SYNC_DELAY_SECONDS = 1.5
LINK_BITS_PER_SECOND = 2_000_000
STORM_STATION_COUNT = 300
_PATCH_COUNT = 800
_PART_INTERVAL_SECONDS = 0.1  # for each node
_FLOOD_CONNECTION_COUNT = 4

NodeFault = Callable[[FaultTestbed, int], contextlib.AbstractContextManager[None]]

logger = logging.getLogger(__name__)


@contextlib.contextmanager
def _send_parts(
    testbed: FaultTestbed, indices: Sequence[int], interval_seconds: float
) -> Iterator[None]:
    """Score whole parts over one connection for each of `indices`. They are not recorded."""
    cluster, is_done = testbed.cluster, threading.Event()
    np.save(body := io.BytesIO(), COLOCATED.sample_vectors(np.random.default_rng(), _PATCH_COUNT))
    headers = {"Authorization": f"Bearer {cluster.admin_token}"}
    path = f"/v1/part-types/{COLOCATED.name}/scores"
    context = ssl.create_default_context(cafile=cluster.ca_certificate)

    def count_scored_parts(index: int) -> int:
        address, part_count = urlsplit(cluster.endpoints[index]).netloc, 0
        with contextlib.closing(HTTPSConnection(address, timeout=10.0, context=context)) as session:
            while not is_done.wait(interval_seconds):
                try:
                    session.request("POST", path, body.getvalue(), headers)
                    with session.getresponse() as response:
                        response.read()
                        part_count += response.status == 200
                except (OSError, HTTPException):
                    session.close()
                    is_done.wait(_PART_INTERVAL_SECONDS)
        return part_count

    with ThreadPoolExecutor(len(indices)) as pool:
        part_counts = pool.map(count_scored_parts, indices)
        try:
            yield
        finally:
            is_done.set()
        logger.info("nodes %s scored %d parts", indices, total_count := sum(part_counts))
    if not total_count:
        raise audit.PromiseError("P5", f"nodes {indices} scored no part of the scoring load")


@functools.cache
def can_delay_syncs() -> bool:
    command = [*sync_delay.get_command_prefix(Path(os.devnull)), "true"]
    return subprocess.run(command, capture_output=True).returncode == 0


@contextlib.contextmanager
def delay_syncs(testbed: FaultTestbed, index: int) -> Iterator[None]:
    (path := testbed.get_sync_delay_path(index)).write_text(str(SYNC_DELAY_SECONDS))
    try:
        yield
    finally:
        path.unlink()


@contextlib.contextmanager
def limit_link(testbed: FaultTestbed, index: int) -> Iterator[None]:
    """The node's link carries neither the scoring load nor all of the plants' load."""
    assert testbed.network is not None
    with testbed.network.limit_rate(f"node-{index}", LINK_BITS_PER_SECOND):
        yield


def _set_node_affinity(testbed: FaultTestbed, index: int, cores: set[int]) -> None:
    node = psutil.Process(testbed.cluster.get_process_id(index))
    for _ in range(2):  # A thread that starts during the first pass inherits the old cores.
        for process in (node, *node.children(recursive=True)):
            with contextlib.suppress(psutil.NoSuchProcess):
                for thread in process.threads():
                    with contextlib.suppress(ProcessLookupError):
                        os.sched_setaffinity(thread.id, cores)


@contextlib.contextmanager
def saturate_core(testbed: FaultTestbed, index: int) -> Iterator[None]:
    """The node has one core, and scoring takes all of it."""
    cores = os.sched_getaffinity(0)
    # Parallel runs with one seed then choose different cores.
    _set_node_affinity(testbed, index, {int(np.random.default_rng().choice(list(cores)))})
    with _send_parts(testbed, [index] * _FLOOD_CONNECTION_COUNT, 0.0):
        yield
    _set_node_affinity(testbed, index, cores)


@contextlib.contextmanager
def send_storm(testbed: FaultTestbed, _: int) -> Iterator[None]:
    """New stations connect and upload at the same moment. Each must get its answer."""
    barrier, storm_id = threading.Barrier(STORM_STATION_COUNT), uuid.uuid4().hex[:8]

    def measure_upload(number: int, client: RecordingClient) -> float:
        vectors = COLOCATED.sample_vectors(np.random.default_rng(), 2)
        barrier.wait()
        started_at = time.monotonic()
        with client, contextlib.suppress(HeldForReviewError):
            client.submit_contribution(
                COLOCATED.name,
                vectors,
                station_id=f"storm-{storm_id}-{number}",
                sequence=1,
                timeout_seconds=audit.LIVENESS_TIMEOUT_SECONDS,
            )
        return time.monotonic() - started_at

    clients = [testbed.create_client(testbed.nodes) for _ in range(STORM_STATION_COUNT)]
    with ThreadPoolExecutor(STORM_STATION_COUNT) as pool:
        durations = pool.map(measure_upload, itertools.count(), clients)
        yield
        with audit.require_success("P5", "an upload of a storm"):
            logger.info("the storm was answered within %.1f s", max(durations))


@contextlib.contextmanager
def keep_healthy(testbed: FaultTestbed, _: int) -> Iterator[None]:
    """Only the scoring load, for comparison."""
    yield


def _inject_in_turn(faults: Sequence[NodeFault], testbed: FaultTestbed) -> None:
    """The first fault hits a merging node. The second hits another, while the first continues."""
    with contextlib.ExitStack() as stack:
        stack.enter_context(_send_parts(testbed, testbed.voters, _PART_INTERVAL_SECONDS))
        merger = targets.stop_active_merger(testbed)
        testbed.cluster.resume_node(merger)
        indices = [merger, testbed.rng.choice(testbed.list_other_nodes([merger]))]
        for fault, index in zip(faults, indices, strict=False):
            logger.info("node-%d: %s", index, fault.__name__)
            stack.enter_context(fault(testbed, index))
            ends_at = time.monotonic() + FAULT_SECONDS
            testbed.expect_publishing()
            time.sleep(max(ends_at - time.monotonic(), 0))
        testbed.expect_publishing()


def needs_sync_delay(fault_name: str) -> bool:
    return delay_syncs.__name__ in fault_name.split("+")


def list_slow_faults(options: RunOptions) -> dict[str, Callable[[FaultTestbed], None]]:
    """Return each fault alone, with each other one, and before the crash of another node."""
    if not options.is_sandboxed:
        return {}
    faults: list[NodeFault] = [delay_syncs] if can_delay_syncs() else []
    faults += [limit_link, saturate_core, send_storm]
    combinations: list[Sequence[NodeFault]] = [
        *zip(faults),
        *itertools.combinations([*faults, kill_node], 2),
    ]
    combinations += [(keep_healthy,)] if options.measures_gaps else []
    return {
        "+".join(fault.__name__ for fault in items): functools.partial(_inject_in_turn, items)
        for items in combinations
    }
