"""Which stored patches a sync scores again, and which rows cover them."""

import numpy as np
import pytest

from refbank.failpoints import FAILPOINT_DIRECTORY_VARIABLE, hold_failpoint
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("rechecks")
    environment = {FAILPOINT_DIRECTORY_VARIABLE: str(directory)}
    with LocalCluster(directory / "cluster", 1, environment=environment) as cluster:
        cluster.failpoint_directory = directory
        yield cluster


def count_rows(receipts):
    return sum(receipt.row_count for receipt in receipts)


@pytest.mark.usefixtures("line_on_each_path")
@pytest.mark.parametrize("is_scored_before", [False, True])
def test_a_removed_row_covers_nothing_before_a_version_applies_the_removal(
    line, cluster, is_scored_before
):
    line.create_part_type(capacity=1000)
    line.publish_vectors(line.sample_patches(50))
    rows = line.sample_patches(10)
    receipt = line.client.submit_contribution(line.part_type, rows, station_id="x", sequence=1)
    version = line.client.wait_until_published(receipt)
    with line.open_station() as station:
        station.add_approved_patches(rows)
        if is_scored_before:
            assert line.sync_station(station) == []
        with hold_failpoint(cluster.failpoint_directory, f"merge-{line.part_type}"):
            line.client.retract_contribution(line.part_type, receipt.contribution_id, reason="x")
            wait_until(lambda: station._components.removals.get_removed_ids(version))
            receipts = station.sync_contributions()
            state = station.get_state()
            assert line.get_head().version == version
        assert state.last_sync_error is None
        assert count_rows(receipts) == 10 or state.held_uploads
        line.settle_stations(station)
    np.testing.assert_array_equal(line.compute_distances(rows), 0)
