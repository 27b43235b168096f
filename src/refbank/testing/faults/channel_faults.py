"""Faults while `stable` is behind the head. Each runs a line PC while it lasts.

The history checker requires that no station goes back, runs ahead of `stable`, or passes a part
because of a row that was removed after its version.
"""

from __future__ import annotations

import contextlib
import functools
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from refbank.errors import RefbankError
from refbank.protocol.channels import PromotionPolicy
from refbank.storage.blobs import BlobStore
from refbank.testing.directories import find_part_type_directory
from refbank.testing.faults import audit, targets
from refbank.testing.faults.audit import LIVENESS_TIMEOUT_SECONDS as TIMEOUT
from refbank.testing.faults.line_load import DEFECT
from refbank.testing.faults.line_pc import LinePc, run_line_pc
from refbank.testing.faults.part_types import COLOCATED, SPREAD, SUMMARY_PART_TYPES
from refbank.testing.faults.replica_faults import (
    publish_defect,
    publish_until_compacted,
    retract_defect,
)
from refbank.testing.faults.testbed import FaultTestbed, repeat_in_background
from refbank.testing.history import events
from refbank.testing.history.guard_checks import MAX_GUARD_SECONDS

Fault = Callable[[FaultTestbed], None]

PROMOTION_FAILPOINTS = (
    "promotion-after-layout",
    "promotion-after-staging",
    "promotion-before-commit",
)
_FAULTS_UNDER_STABLE = (
    "kill_all",
    "pause_majority",
    "empty_disks",
    "restore_disks",
    "partition_all",
    "cut_all_power",
    "lose_sqlite_file",
    "restore_with_surviving_nodes",
)
_POLL_TIMEOUT_SECONDS = 2.0


def _observe_stable(testbed: FaultTestbed) -> None:
    """The history gets a score on whole and on spread shards, and then a quorum's `stable`."""
    for part_type in SUMMARY_PART_TYPES:
        patches = part_type.sample_vectors(np.random.default_rng(), 8)
        with contextlib.suppress(RefbankError):
            client, name = testbed.client, part_type.name
            client.score_patches(
                name, patches, channel="stable", timeout_seconds=_POLL_TIMEOUT_SECONDS
            )
            client.get_channel(name, raises_floor=False, timeout_seconds=_POLL_TIMEOUT_SECONDS)


@contextlib.contextmanager
def _allow_stable_lag(testbed: FaultTestbed) -> Iterator[None]:
    started_at = time.monotonic()
    try:
        with audit.require_success("P5", "moving stable"):
            yield
    finally:
        for part_type in SUMMARY_PART_TYPES:
            lag = events.StableLag(part_type=part_type.name, started_at=started_at)
            testbed.history.record_event(lag)


@contextlib.contextmanager
def _use_manual_policy(testbed: FaultTestbed) -> Iterator[None]:
    def set_policy(policy: PromotionPolicy) -> None:
        for part_type in SUMMARY_PART_TYPES:
            testbed.client.set_promotion_policy(part_type.name, policy, timeout_seconds=TIMEOUT)

    with _allow_stable_lag(testbed):
        set_policy("manual")
        try:
            yield
        except targets.FailpointNotReachedError:  # Only after this error does the run continue.
            set_policy("auto")
            raise
        set_policy("auto")


def _expect_stable(line: LinePc) -> None:
    """Each station judges on `stable`, and so does a client on the spread shards."""
    client = line.testbed.client
    version = client.get_channel(COLOCATED.name, timeout_seconds=TIMEOUT).version
    for station in line.stations:
        station.expect_judgment(version)
    client.get_channel(SPREAD.name, timeout_seconds=TIMEOUT)
    patches = SPREAD.sample_vectors(np.random.default_rng(), 8)
    client.score_patches(SPREAD.name, patches, channel="stable", timeout_seconds=TIMEOUT)


def _publish_old_versions(testbed: FaultTestbed) -> dict[str, int]:
    """Return a version of each part type that has left retention. COLOCATED has other bases."""
    versions = {item.name: audit.publish_probe(testbed.client, item) for item in SUMMARY_PART_TYPES}
    publish_until_compacted(testbed)
    for _ in range(4):
        audit.publish_probes(testbed.client)
    return versions


def _publish_until_collected(testbed: FaultTestbed, version: int) -> None:
    """A promotion rebuilds a version only once every node has collected one of its bases."""
    manifest = testbed.client.get_manifest(COLOCATED.name, version, timeout_seconds=TIMEOUT)
    directories = map(testbed.cluster.get_data_directory, testbed.nodes)
    stores = [BlobStore(find_part_type_directory(d, COLOCATED.name) / "blobs") for d in directories]

    def list_problems() -> list[str]:
        if not all(any(shard.base in store for store in stores) for shard in manifest.shards):
            return []
        publish_until_compacted(testbed)
        return [f"some node has each base of {version=}"]

    audit.wait_until_resolved("history", list_problems)


def _promote_versions(testbed: FaultTestbed, versions: dict[str, int]) -> None:
    for name, version in versions.items():
        testbed.client.promote_version(name, version, reason="fault test", timeout_seconds=TIMEOUT)


def _run_under_manual_stable(fault: Fault, testbed: FaultTestbed) -> None:
    """`stable` holds a retracted defect, and the head moves on through a compaction."""
    with run_line_pc(testbed) as line:
        contribution_id = publish_defect(line)
        with _use_manual_policy(testbed):
            retract_defect(testbed, contribution_id)
            versions = _publish_old_versions(testbed)
            with contextlib.ExitStack() as stack:
                stack.enter_context(line.allow_disconnection())
                if fault.__name__.startswith("restore_with"):
                    for station in line.stations:
                        stack.enter_context(station.allow_lost_verdicts())
                else:
                    stack.enter_context(repeat_in_background(lambda: _observe_stable(testbed)))
                fault(testbed)
                testbed.expect_recovery()
                _expect_stable(line)
            line.expect_offline_restart(line.replica_stations)
            with repeat_in_background(lambda: _observe_stable(testbed)):
                time.sleep(3 * MAX_GUARD_SECONDS)  # The checker excuses a pass until then.
                _expect_stable(line)
                _promote_versions(testbed, versions)
                _expect_stable(line)


def kill_at_each_promotion_step(testbed: FaultTestbed) -> None:
    """The node that promotes a collected version dies, and the client's retry completes that."""
    with (
        run_line_pc(testbed) as line,
        _use_manual_policy(testbed),
        repeat_in_background(lambda: _observe_stable(testbed)),
        ThreadPoolExecutor(1) as pool,
    ):
        publish_until_compacted(testbed)  # No node collects a base that `stable` has too.
        for name in PROMOTION_FAILPOINTS:
            versions = _publish_old_versions(testbed)
            if name == "promotion-after-layout":
                _publish_until_collected(testbed, versions[COLOCATED.name])
            (armed_path := testbed.failpoint_directory / f"{name}.stop").touch()
            promotion = pool.submit(_promote_versions, testbed, versions)
            process_id = targets.wait_until_triggered(armed_path)
            hit = [i for i in testbed.nodes if testbed.cluster.get_process_id(i) == process_id]
            testbed.kill_nodes(hit)
            testbed.start_nodes(hit)
            promotion.result()
            testbed.expect_recovery()
            _expect_stable(line)


def kill_nodes_while_gate_blocks(testbed: FaultTestbed) -> None:
    """A contribution covers a registered defect. It reaches no line, whichever nodes die."""
    client, name, rng = testbed.client, COLOCATED.name, np.random.default_rng()
    defect, station_id = -2 * DEFECT, f"gate-{uuid.uuid4().hex[:8]}"
    parts = {"good": COLOCATED.sample_vectors(rng, 8), "defective": defect}

    def list_problems() -> list[str]:
        kinds = [problem.kind for problem in client.get_status(timeout_seconds=TIMEOUT).problems]
        return [] if "stable_behind" in kinds else [f"the status has only {kinds}"]

    with (
        run_line_pc(testbed) as line,
        _allow_stable_lag(testbed),
        repeat_in_background(lambda: _observe_stable(testbed)),
    ):
        for label in "good", "defective":
            client.add_evaluation_part(
                name, parts[label], part_id=label, label=label, timeout_seconds=TIMEOUT
            )
        line.expect_catching_up()
        receipt = client.submit_contribution(
            name,
            defect,
            station_id=station_id,
            sequence=1,
            skip_review=True,
            timeout_seconds=TIMEOUT,
        )
        testbed.history.record_event(
            events.CoveredDefect(part_type=name, contribution_id=receipt.contribution_id)
        )
        client.wait_until_published(receipt, TIMEOUT)
        for indices in testbed.choose_minority(), testbed.nodes:
            with line.allow_disconnection(), testbed.allow_lost_quorum():
                testbed.kill_nodes(indices)
                testbed.start_nodes(indices)
                testbed.expect_recovery()
            line.publish_version()
            audit.wait_until_resolved("gate", list_problems)
            _expect_stable(line)
        retract_defect(testbed, receipt.contribution_id)
        line.expect_catching_up()
        for part_id in parts:
            client.remove_evaluation_part(
                name, part_id, reason="fault test", timeout_seconds=TIMEOUT
            )


def list_faults_under_stable(faults: dict[str, Fault]) -> dict[str, Fault]:
    return {
        f"{name}+stable": functools.partial(_run_under_manual_stable, faults[name])
        for name in _FAULTS_UNDER_STABLE
        if name in faults
    }
