"""The operator's step after a restore or a recovery: wait for the holders, and waive the rest."""

from __future__ import annotations

from refbank.testing.faults import audit
from refbank.testing.faults.audit import LIVENESS_TIMEOUT_SECONDS as TIMEOUT
from refbank.testing.faults.testbed import FaultTestbed

_PLANT_ROLES = "camera", "suspect", "withdrawing"  # of the stations of StationLoad


def waive_discarded_stations(testbed: FaultTestbed) -> None:
    """The plants' stations and all nodes must present their copies. Faults discard the others."""
    client = testbed.client
    running_ids = {f"{p.directory.name}-{role}" for p in testbed.plants for role in _PLANT_ROLES}

    def list_problems() -> list[str]:
        return [
            f"part_type={name!r} awaits {wait}"
            for name, wait in client.list_copy_waits(timeout_seconds=TIMEOUT).items()
            if wait.node_count
            or not wait.station_count
            or running_ids.intersection(wait.station_ids)
        ]

    with audit.require_success("restore", "waiving the copies of discarded stations"):
        audit.wait_until_resolved("restore", list_problems)
        for name in client.list_copy_waits(timeout_seconds=TIMEOUT):
            client.waive_copies(name, reason="fault test", timeout_seconds=TIMEOUT)
