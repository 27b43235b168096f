"""The gate keeps blocking during an upgrade from the last release, and no record is lost."""

import numpy as np
import pytest

from refbank import Client, Station, errors
from refbank.server.identity.label import LABEL_FORMAT_VERSION_0_7, read_label
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until

from .test_rolling_upgrade import previous_source as previous_source

LIMIT = {"timeout_seconds": 180}


def test_known_defects_and_decisions_are_recorded_across_an_upgrade(tmp_path, previous_source):
    rng = np.random.default_rng(0)
    environments = {index: {"PYTHONPATH": str(previous_source)} for index in range(3)}
    rows, parts = rng.standard_normal((500, 8)), rng.standard_normal((19, 20, 8))
    defect = parts[0] + 50
    options = {"station_id": "s1", "state_directory": tmp_path / "s1", "scoring": "cluster"}

    def upgrade_node(index):
        cluster.stop_node(index)
        environments[index] = {}
        cluster.start_node(index)
        cluster.wait_until_ready()

    def sync_station():
        station.sync_contributions(**LIMIT)
        assert station.get_state().last_sync_error is None

    def publish_defect(sequence):
        receipt = client.submit_contribution(
            "door", defect + sequence / 100, station_id="s2", sequence=sequence, skip_review=True
        )
        version = client.wait_until_published(receipt)
        with pytest.raises(errors.ConflictError, match="crack"):
            client.promote_version("door", version, reason="test", override_gate=False, **LIMIT)
        wait_until(lambda: client.get_channel("door", **LIMIT).block, 180)
        assert client.get_channel("door", **LIMIT).version == stable

    with (
        LocalCluster(tmp_path / "cluster", 3, "etcd", environment=environments.get) as cluster,
        Client(cluster.endpoints[:1], cluster.admin_token) as client,
    ):
        client.create_part_type("door", dimension=8, capacity=1000, **LIMIT)
        stable = client.wait_until_published(
            client.submit_contribution("door", rows, station_id="import", sequence=1, **LIMIT)
        )
        with Station(client, "door", **options) as station:
            station.wait_until_ready()
            station.calibrate_threshold(parts, 0.05, allow_young_bank=True, operator="Ana", **LIMIT)
            station.add_known_defect(defect, defect_id="crack", **LIMIT)
            assert station.inspect_part(defect).outcome == "fail"
            sync_station()

            publish_defect(1)
            upgrade_node(0)
            client.resize_part_type("door", 900, reason="memory")
            for index in (1, 2):
                sync_station()
                publish_defect(1 + index)
                upgrade_node(index)
            directory = cluster.get_data_directory(0)
            wait_until(lambda: read_label(directory).format_version == LABEL_FORMAT_VERSION_0_7)
            sync_station()
            publish_defect(4)
            defects = client.list_registered_defects("door", **LIMIT)
            assert [item.defect_id for item in defects] == ["crack"]
        rows = wait_until(lambda: client.count_verdicts("door", group_by=(), **LIMIT).rows)
        assert [(row.pass_count, row.fail_count) for row in rows] == [(0, 1)]
        entries = client.list_audit_entries("door", **LIMIT)
        assert [e.action for e in entries if e.action != "skipped_review"] == [
            "calibration",
            "resize",
        ]
