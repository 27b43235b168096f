"""The tools of the slow faults, and of their measurement."""

import subprocess
import sys

import pytest

from refbank.testing.faults import sync_delay
from refbank.testing.faults.availability import Interval, compute_longest_seconds
from refbank.testing.faults.slow_faults import can_delay_syncs
from refbank.testing.waiting import wait_until

SYNC_SCRIPT = """
import os, sys
with open(sys.argv[1], "w") as file:
    getattr(os, sys.argv[2])(file)
"""


@pytest.mark.skipif(not can_delay_syncs(), reason="needs seccomp notifications of Linux 5.19")
@pytest.mark.parametrize("call", ["fsync", "fdatasync"])
def test_a_sync_of_a_descendant_waits_until_the_delay_ends(tmp_path, call):
    (delay_path := tmp_path / "delay").write_text("3600")
    command = ["sh", "-c", '"$@"; exit $?', "sh", sys.executable, "-c", SYNC_SCRIPT]
    prefix = sync_delay.get_command_prefix(delay_path)
    with subprocess.Popen([*prefix, *command, tmp_path / "file", call]) as process:
        try:
            wait_until((tmp_path / "file").exists)
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(1)
        finally:
            delay_path.unlink()
    assert process.returncode == 0


def test_a_gap_counts_in_full_for_the_fault_that_it_overlaps():
    intervals = [
        Interval("scoring", 0, 9),
        Interval("scoring", 9, 12),
        Interval("scoring", 12, 13),
        Interval("publication", 19, 50),
        Interval("acknowledgement", 21, 90),
    ]
    expected = {"scoring": 3, "acknowledgement": 0, "publication": 31}
    assert compute_longest_seconds(intervals, 10, 20) == expected
