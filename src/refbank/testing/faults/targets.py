"""Finds the process or node that a fault should hit."""

from __future__ import annotations

import contextlib
import logging
import ssl
import time
from collections.abc import Sequence
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import psutil

from refbank.quorum import compute_max_minority
from refbank.server.cluster.spares import apply_assigned_roles
from refbank.server.config import NodeConfig, read_node_config
from refbank.testing.faults import audit
from refbank.testing.faults.part_types import PART_TYPES
from refbank.testing.faults.testbed import FaultTestbed

_TRIGGER_TIMEOUT_SECONDS = 90.0
_MERGER_FAILPOINTS = ("publish-after-tree", "publish-after-replication", "publish-after-staging")

logger = logging.getLogger(__name__)


class FailpointNotReachedError(Exception):
    """No process reached the failpoint, so no fault was injected."""


def wait_until_triggered(armed_path: Path) -> int:
    """Return the ID of the process that reached the failpoint, once it has stopped or exited."""
    deadline = time.monotonic() + _TRIGGER_TIMEOUT_SECONDS
    while armed_path.exists() and time.monotonic() < deadline:
        time.sleep(0.05)
    with contextlib.suppress(FileNotFoundError):
        armed_path.unlink()
        raise FailpointNotReachedError(armed_path.name)
    (triggered_path,) = armed_path.parent.glob("*.triggered")
    triggered_path.unlink()
    process_id = int(triggered_path.suffixes[-2].removeprefix("."))
    with contextlib.suppress(psutil.NoSuchProcess):
        process = psutil.Process(process_id)
        while process.status() not in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE):
            time.sleep(0.01)
    return process_id


def stop_active_merger(
    testbed: FaultTestbed, failpoint_names: Sequence[str] = _MERGER_FAILPOINTS
) -> int:
    """Return a node that holds a merge lease. Its main process is stopped before the commit."""
    armed_path = testbed.failpoint_directory / f"{testbed.rng.choice(failpoint_names)}.stop"
    armed_path.touch()
    process_id = wait_until_triggered(armed_path)
    running = filter(testbed.cluster.is_node_running, testbed.nodes)
    index = next(i for i in running if testbed.cluster.get_process_id(i) == process_id)
    logger.info("node-%d is merging, at %s", index, armed_path.stem)
    return index


def _is_etcd_leader(config: NodeConfig) -> bool:
    context = ssl.create_default_context(cafile=config.ca_certificate)
    context.load_cert_chain(config.certificate, config.private_key)
    address = urlsplit(apply_assigned_roles(config).member.etcd_client_url or "").netloc
    try:
        with contextlib.closing(HTTPSConnection(address, timeout=2.0, context=context)) as session:
            session.request("POST", "/v3/maintenance/status", b"{}")
            status = msgspec.json.decode(session.getresponse().read())
    except (OSError, HTTPException, msgspec.DecodeError):
        return False
    return "leader" in status and status["leader"] == status["header"]["member_id"]


def find_etcd_leader(testbed: FaultTestbed) -> int:
    configs = {i: read_node_config(testbed.cluster.get_config_path(i)) for i in testbed.voters}
    leaders: list[int] = []

    def list_problems() -> list[str]:
        leaders[:] = [index for index, config in configs.items() if _is_etcd_leader(config)]
        return [] if len(leaders) == 1 else [f"the etcd leaders are {leaders}"]

    audit.wait_until_resolved("recovery", list_problems)
    logger.info("node-%d is the etcd leader", leaders[0])
    return leaders[0]


def find_replicas(testbed: FaultTestbed, name: str | None = None) -> list[int]:
    """Return up to a minority of the nodes that hold shard 0 of `name`, or of any part type."""
    name = name or testbed.rng.choice(PART_TYPES).name
    with audit.require_success("recovery", "reading the status"):
        nodes = testbed.client.get_status().nodes
    holder_ids = {node.member.node_id for node in nodes if 0 in node.loaded_shards.get(name, ())}
    holders = [index for index in testbed.voters if f"node-{index}" in holder_ids]
    logger.info("nodes %s hold shard 0 of part_type=%s", holders, name)
    return testbed.rng.sample(holders, min(len(holders), compute_max_minority(len(testbed.voters))))
