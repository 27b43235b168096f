"""Known cases in which nothing that is reachable has the later state."""

import contextlib
import shutil

import pytest

from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until

from .test_copy_waits import calibrate_station, publish_defect, wait_for_pass
from .test_restores import Clusters
from .test_restores import clusters as clusters


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="an old disk beside a stale node looks like an outage",
)
def test_a_station_on_an_old_disk_passes_no_retracted_defect_beside_a_stale_node(
    clientless_line, tmp_path
):
    line, line.scoring = clientless_line, "local"
    with LocalCluster(tmp_path / "cluster", 1, scoring_node_count=1) as cluster:
        line.client = cluster.create_client()
        line.create_part_type()
        line.publish_vectors(line.sample_patches(2000))
        defect, receipt, good = publish_defect(line)
        with line.open_station(client=cluster.create_client()) as station:
            calibrate_station(line, station)
            wait_for_pass(station, defect)
        shutil.copytree(tmp_path / "s1", tmp_path / "old")
        wait_until(lambda: list(cluster.get_data_directory(1).glob("part-types/*/blobs/*")))
        cluster.stop_node(1)
        line.retract_contribution(receipt)
        with line.open_station(client=cluster.create_client()) as station:
            wait_until(lambda: station.inspect_part(defect).outcome == "fail")

        cluster.kill_node(0)
        cluster.start_node(1)
        with line.open_station(directory_name="old", client=cluster.create_client()) as station:
            wait_until(lambda: station.inspect_part(good).outcome == "pass")
            assert station.inspect_part(defect).outcome != "pass"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no surviving record says which rows were promoted"
)
def test_stable_regains_its_rows_after_a_protected_part_type_has_lost_all_versions(clientless_line):
    line, name = clientless_line, clientless_line.part_type
    with contextlib.ExitStack() as stack:
        clusters = Clusters(line, stack)
        line.create_part_type()
        line.client.set_promotion_policy(name, "manual")
        clusters.run_command("backup", "backup")
        clusters.sync_station(patches=line.sample_patches(1000))
        clusters.restore_backup("backup")
        clusters.sync_station()
        assert line.client.get_manifest(name, line.client.get_channel(name).version).row_count > 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the lost cluster has stored it")
def test_a_retraction_that_no_holder_has_stored_survives_a_restore(clientless_line, clusters):
    line = clientless_line
    defect, receipt, _ = publish_defect(line)
    clusters.sync_station()
    clusters.run_command("backup", "backup")
    line.retract_contribution(receipt)
    clusters.restore_backup("backup")
    clusters.sync_station()
    wait_until(lambda: not line.client.list_copy_waits())
    assert line.compute_distances(defect).max() > 0
