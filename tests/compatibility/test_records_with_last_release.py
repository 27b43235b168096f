"""Beside a node of the last release no tail has a record, and after its upgrade nothing is lost."""

import numpy as np
import pytest

from refbank import Client, Station, errors
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until

from .test_rolling_upgrade import previous_source as previous_source

LIMIT = {"timeout_seconds": 180}


def test_known_defects_and_decisions_are_recorded_across_an_upgrade(tmp_path, previous_source):
    rng = np.random.default_rng(0)
    environments = {index: {"PYTHONPATH": str(previous_source)} for index in range(3)}
    rows, parts = rng.standard_normal((500, 8)), rng.standard_normal((19, 20, 8))
    options = {"station_id": "s1", "state_directory": tmp_path / "s1", "scoring": "cluster"}

    def upgrade_node(index):
        cluster.stop_node(index)
        environments[index] = {}
        cluster.start_node(index)
        cluster.wait_until_ready()

    def sync_station():
        station.sync_contributions(**LIMIT)
        assert station.get_state().last_sync_error is None

    def sync_and_list_defects():
        sync_station()
        return [item.defect_id for item in client.list_registered_defects("door", **LIMIT)]

    with (
        LocalCluster(tmp_path / "cluster", 3, "etcd", environment=environments.get) as cluster,
        Client(cluster.endpoints[:1], cluster.admin_token) as client,
    ):
        client.create_part_type("door", dimension=8, capacity=1000, **LIMIT)
        client.wait_until_published(
            client.submit_contribution("door", rows, station_id="import", sequence=1, **LIMIT)
        )
        with Station(client, "door", **options) as station:
            station.wait_until_ready()
            station.calibrate_threshold(parts, 0.05, allow_young_bank=True, operator="Ana", **LIMIT)
            station.add_known_defect(parts[0] + 50, defect_id="crack", **LIMIT)
            assert station.inspect_part(parts[0] + 50).outcome == "fail"
            sync_station()

            upgrade_node(0)
            assert not client.get_status(**LIMIT).is_upgraded
            with pytest.raises(errors.ConflictError, match="before every node runs this release"):
                client.count_verdicts("door", **LIMIT)
            with pytest.raises(errors.ConflictError, match="before every node runs this release"):
                client.add_evaluation_part("door", rows[:4], part_id="a", label="good", **LIMIT)
            with pytest.raises(errors.ConflictError, match="before every node runs this release"):
                client.move_part_type("door", "main", **LIMIT)
            with pytest.raises(errors.ConflictError, match="reviewer"):
                client.create_credential("reviewer", "ada", **LIMIT)
            assert sync_and_list_defects() == []
            client.resize_part_type("door", 900, reason="memory")

            for index in (1, 2):
                upgrade_node(index)
            assert wait_until(sync_and_list_defects) == ["crack"]
        rows = wait_until(lambda: client.count_verdicts("door", group_by=(), **LIMIT).rows)
        assert [(row.pass_count, row.fail_count) for row in rows] == [(0, 1)]
        entries = client.list_audit_entries("door", **LIMIT)
        assert [entry.action for entry in entries] == ["calibration", "resize"]
