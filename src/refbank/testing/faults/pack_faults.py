"""Corruption and loss of packs. The campaign's nodes pack a few blobs at a time."""

from __future__ import annotations

from pathlib import Path

from refbank.testing.faults import audit
from refbank.testing.faults.disk_faults import expect_repaired_disks
from refbank.testing.faults.testbed import FaultTestbed


def _list_packs(testbed: FaultTestbed, index: int) -> list[Path]:
    return sorted(testbed.cluster.get_data_directory(index).glob("part-types/*/blobs/packs/*.pack"))


def damage_packs(testbed: FaultTestbed) -> None:
    """A running node's packs get a flipped bit, are truncated, or are deleted."""
    (index,) = testbed.rng.sample(testbed.voters, 1)
    audit.wait_until_resolved(
        "recovery",
        lambda: [f"node {index} has under 3 packs"] * (len(_list_packs(testbed, index)) < 3),
    )
    flipped, truncated, deleted = testbed.rng.sample(_list_packs(testbed, index), 3)
    with flipped.open("r+b") as file:
        file.seek(offset := testbed.rng.randrange(flipped.stat().st_size))
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))
    with truncated.open("r+b") as file:
        file.truncate(testbed.rng.randrange(truncated.stat().st_size))
    deleted.unlink()
    testbed.expect_publishing()
    expect_repaired_disks(testbed)
