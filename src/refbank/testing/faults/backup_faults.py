"""A crash or a pause of `refbank backup --follow`, which runs while the fault lasts."""

from __future__ import annotations

import contextlib
import os
import shutil
import signal
import uuid
from typing import Literal

import numpy as np

from refbank.banks.backup import list_entry_blobs, read_all_removals
from refbank.banks.backup_decisions import read_backup
from refbank.storage.directories import LocalDirectory
from refbank.testing.backup_follower import run_backup_follower
from refbank.testing.faults import audit, targets
from refbank.testing.faults.audit import LIVENESS_TIMEOUT_SECONDS as TIMEOUT
from refbank.testing.faults.part_types import COLOCATED
from refbank.testing.faults.testbed import FaultTestbed


def _retract_new_upload(testbed: FaultTestbed) -> str:
    """Return the ID of a contribution that gives the follower a version and a decision."""
    client, name = testbed.client, COLOCATED.name
    receipt = client.submit_contribution(
        name,
        COLOCATED.sample_vectors(np.random.default_rng(), 3),
        station_id=f"backup-{uuid.uuid4().hex[:8]}",
        sequence=1,
        skip_review=True,
        timeout_seconds=TIMEOUT,
    )
    client.retract_contribution(
        name, receipt.contribution_id, reason="fault test", timeout_seconds=TIMEOUT
    )
    return receipt.contribution_id


def interrupt_follower(
    failpoint_name: str, action: Literal["kill", "stop"], testbed: FaultTestbed
) -> None:
    """The cluster goes on meanwhile. Afterwards the backup is whole, and has each decision."""
    directory, config_path = testbed.directory / "followed-backup", testbed.write_client_config()

    def list_problems() -> list[str]:
        is_backed_up = testbed.client.wait_until_backed_up(COLOCATED.name, timeout_seconds=TIMEOUT)
        return [] if is_backed_up else ["the follower has not copied a retraction"]

    with contextlib.ExitStack() as stack, audit.require_success("restore", "following"):
        stack.callback(shutil.rmtree, directory, ignore_errors=True)
        environment = os.environ | testbed.environment
        follower = stack.enter_context(run_backup_follower(directory, config_path, environment))
        (armed_path := testbed.failpoint_directory / f"{failpoint_name}.{action}").touch()
        retracted_ids = {_retract_new_upload(testbed)}
        targets.wait_until_triggered(armed_path)
        retracted_ids.add(_retract_new_upload(testbed))
        testbed.expect_publishing()
        if action == "stop":
            follower.send_signal(signal.SIGCONT)
        else:
            follower = stack.enter_context(run_backup_follower(directory, config_path, environment))
        audit.wait_until_resolved("restore", list_problems)
        follower.terminate()  # It unregisters, so later decisions do not wait for it.
        follower.wait(TIMEOUT)
        for entry in read_backup(LocalDirectory(directory)).entries:
            list_entry_blobs(LocalDirectory(directory), entry, verify=True)
            retracted_ids -= {
                item.target for item in read_all_removals(LocalDirectory(directory), entry)
            }
    if retracted_ids:
        raise audit.PromiseError("restore", f"the backup lacks the retractions of {retracted_ids}")
