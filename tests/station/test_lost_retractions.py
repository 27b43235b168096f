"""A retraction that a restore has lost also applies to a resend under another ID."""

import subprocess
import sys

import pytest

from refbank import errors
from refbank.testing import LocalCluster


@pytest.mark.parametrize("is_acknowledged", [False, True])
def test_a_retraction_that_is_repeated_after_a_partial_resend_applies_to_it(
    clientless_line, tmp_path, monkeypatch, is_acknowledged
):
    def run_command(name):
        arguments = [name, tmp_path / "backup", "--config", cluster.client_config_path]
        subprocess.run([sys.executable, "-m", "refbank", *arguments], check=True)

    def refuse_upload(*_, **__):
        raise errors.UnavailableError("no quorum")

    line = clientless_line
    withdrawn, defect, healthy = (line.sample_patches(1, offset) for offset in (4, 8, -4))
    with LocalCluster(tmp_path / "old", 1) as cluster:
        line.client = cluster.create_client()
        line.create_part_type()
        line.publish_vectors(line.sample_patches(2000))
        run_command("backup")
        with line.open_station() as station:
            batch_ids = [station.add_approved_patches(rows) for rows in (withdrawn, defect)]
            (lost,) = line.sync_station(station)
            station.withdraw_batch(batch_ids[0])
    with LocalCluster(tmp_path / "new", 1) as cluster:
        run_command("restore")
        line.client = cluster.create_client()
        client = cluster.create_client(line.client.create_credential("station", "s1").token)
        with line.open_station(client=client) as station:
            if is_acknowledged:
                (resent,) = line.sync_station(station)
                with pytest.raises(errors.AuthenticationError, match="may retract only"):
                    client.retract_contribution(
                        line.part_type, resent.contribution_id, reason="r", lost_digest=lost.digest
                    )
            else:
                with monkeypatch.context() as patch:
                    patch.setattr(client, "submit_contribution", refuse_upload)
                    assert station.sync_contributions() == []
            line.client.retract_contribution(line.part_type, lost.contribution_id, reason="defect")
            station.add_approved_patches(healthy)
            assert len(line.sync_station(station)) == 1
            line.settle_stations(station)
        line.publish_vectors(line.sample_patches(1))
        assert line.compute_distances(defect) > 2
        assert line.compute_distances(healthy) == 0
