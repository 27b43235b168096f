"""A campaign that starts on the previous release upgrades every node before it needs them."""

import pytest

from refbank.testing.faults.runner import insert_upgrade


@pytest.mark.parametrize(
    ("fault_names", "expected"),
    [
        ("kill_merger", "kill_merger restart_in_turn"),
        (
            "kill_merger restore_cluster_under_line",
            "kill_merger restart_in_turn restore_cluster_under_line",
        ),
        (
            "restart_in_turn restore_cluster_under_line",
            "restart_in_turn restore_cluster_under_line",
        ),
    ],
)
def test_upgrade_precedes_the_first_restore(fault_names, expected):
    assert insert_upgrade(fault_names.split()) == expected.split()
