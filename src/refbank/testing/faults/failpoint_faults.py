"""A crash or a pause at each `trigger_failpoint` call in the product."""

from __future__ import annotations

import contextlib
import logging
import os
import re
import signal
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import refbank
from refbank.testing.faults import audit, targets
from refbank.testing.faults.backup_faults import interrupt_follower
from refbank.testing.faults.channel_faults import PROMOTION_FAILPOINTS
from refbank.testing.faults.disk_faults import restart_with_empty_disks
from refbank.testing.faults.divided_merge_faults import SUBTASK_FAILPOINT
from refbank.testing.faults.snapshot_faults import RECOVERY_FAILPOINT
from refbank.testing.faults.testbed import FaultTestbed

_CALL_PATTERN = re.compile(r'trigger_failpoint\("([\w-]+)"\)')
# The workload does not reach these, so other faults arm them. The first two need a line PC.
_EXCLUDED_NAMES = {
    "replica-after-codes",
    "replica-after-discard",
    *PROMOTION_FAILPOINTS,
    RECOVERY_FAILPOINT,
    SUBTASK_FAILPOINT,
    "move-after-start",  # These two need a second storage group.
    "move-during-deletion",
}

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Failpoint:
    name: str  # Its prefix, unlike the path of its module, says which fault reaches it.

    @property
    def is_in_rejoin(self) -> bool:
        return self.name.startswith(("rejoin-", "admission-"))

    @property
    def is_in_follower(self) -> bool:
        return self.name.startswith(("backup-", "follower-"))

    @property
    def is_in_packing(self) -> bool:
        return self.name.startswith("pack-")


def list_failpoints() -> list[Failpoint]:
    package_directory = Path(refbank.__file__).parent
    return [
        Failpoint(name)
        for path in sorted(package_directory.rglob("*.py"))
        for name in _CALL_PATTERN.findall(path.read_text())
        if name not in _EXCLUDED_NAMES
    ]


def interrupt_at_failpoint(
    failpoint: Failpoint, action: Literal["kill", "stop"], testbed: FaultTestbed
) -> None:
    """Only the process at the failpoint is hit: a node's etcd member and workers keep running."""
    if failpoint.is_in_follower:
        interrupt_follower(failpoint.name, action, testbed)
        return
    armed_path = testbed.failpoint_directory / f"{failpoint.name}.{action}"
    armed_path.touch()
    if failpoint.is_in_rejoin:
        restart_with_empty_disks(testbed, testbed.choose_nodes(1))
    process_id = targets.wait_until_triggered(armed_path)
    hit_nodes = [i for i in testbed.nodes if testbed.cluster.get_process_id(i) == process_id]
    hit_plants = [p for p in testbed.plants if p.process and p.process.pid == process_id]
    logger.info("hit process %d: nodes %s, %d plants", process_id, hit_nodes, len(hit_plants))
    if hit_plants:
        audit.publish_probes(testbed.client)
    else:
        testbed.expect_publishing()
    if action == "stop":
        with contextlib.suppress(ProcessLookupError):  # A node kills a worker that has stalled.
            os.kill(process_id, signal.SIGCONT)
    elif hit_plants:
        hit_plants[0].kill_process()
        testbed.start_plants()
    else:
        testbed.kill_nodes(hit_nodes)
        testbed.start_nodes(hit_nodes)
    testbed.expect_serving()
