"""A campaign that starts on the previous release upgrades every node before it needs them."""

import pytest

from refbank.testing.faults.runner import insert_upgrade


@pytest.mark.parametrize(
    ("fault_names", "expected"),
    [
        ("kill_merger", "kill_merger restart_in_turn"),
        ("kill_merger retract_during_sync", "kill_merger restart_in_turn retract_during_sync"),
        ("restart_in_turn retract_during_sync", "restart_in_turn retract_during_sync"),
    ],
)
def test_upgrade_precedes_the_first_sync_of_a_new_station(fault_names, expected):
    assert insert_upgrade(fault_names.split()) == expected.split()
