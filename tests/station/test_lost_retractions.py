"""A retraction that a restore has lost also applies to a resend under another ID."""

import subprocess
import sys

import pytest

from refbank import errors
from refbank.testing import LocalCluster


@pytest.mark.parametrize(
    ("is_acknowledged", "syncs_again"),
    [(False, True), (True, True), (True, False)],
)
def test_a_retraction_that_is_repeated_after_a_partial_resend_applies_to_it(
    clientless_line, tmp_path, monkeypatch, is_acknowledged, syncs_again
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
                assert (resent.row_count, resent.acknowledged_at) == (1, lost.acknowledged_at)
            else:
                with monkeypatch.context() as patch:
                    patch.setattr(client, "submit_contribution", refuse_upload)
                    assert station.sync_contributions() == []
            line.client.retract_contribution(line.part_type, lost.contribution_id, reason="defect")
            if syncs_again:
                station.add_approved_patches(healthy)
                assert len(line.sync_station(station)) == 1
                line.settle_stations(station)
        line.publish_vectors(line.sample_patches(1))
        assert line.compute_distances(defect) > 2
        assert (line.compute_distances(healthy) == 0) == syncs_again  # Only that sync sends it.


def test_a_retraction_applies_to_a_partial_resend_if_the_ledger_has_both(clientless_line, tmp_path):
    def run_command(name, backup_name):
        arguments = [name, tmp_path / backup_name, "--config", cluster.client_config_path]
        subprocess.run([sys.executable, "-m", "refbank", *arguments], check=True)

    line = clientless_line
    withdrawn, defect, healthy = (line.sample_patches(1, offset) for offset in (4, 8, -4))
    with LocalCluster(tmp_path / "old", 1) as cluster:
        line.client = cluster.create_client()
        line.create_part_type()
        line.publish_vectors(line.sample_patches(2000))
        run_command("backup", "older")
        with line.open_station() as station:
            batch_ids = [station.add_approved_patches(rows) for rows in (withdrawn, defect)]
            (original,) = line.sync_station(station)
            station.withdraw_batch(batch_ids[0])
        run_command("backup", "newer")
    with LocalCluster(tmp_path / "second", 1) as cluster:
        run_command("restore", "older")
        line.client = cluster.create_client()
        with line.open_station() as station:
            assert len(line.sync_station(station)) == 1
    with LocalCluster(tmp_path / "third", 1) as cluster:
        run_command("restore", "newer")
        line.client = cluster.create_client()
        client = cluster.create_client(line.client.create_credential("station", "s1").token)
        with line.open_station(client=client) as station:
            assert {receipt.row_count for receipt in line.sync_station(station)} == {1, 2}
            line.client.retract_contribution(line.part_type, original.contribution_id, reason="r")
            station.add_approved_patches(healthy)
            assert len(line.sync_station(station)) == 1
            line.settle_stations(station)
        line.publish_vectors(line.sample_patches(1))
        assert line.compute_distances(defect) > 2
        assert line.compute_distances(healthy) == 0


def test_only_an_administrators_retraction_lets_a_station_retract_a_later_upload(
    clientless_line, tmp_path
):
    def run_command(name):
        arguments = [name, tmp_path / "backup", "--config", cluster.client_config_path]
        subprocess.run([sys.executable, "-m", "refbank", *arguments], check=True)

    def publish_rows(sequence):
        rows, name = line.sample_patches(4), line.part_type
        receipt = line.client.submit_contribution(name, rows, station_id="s1", sequence=sequence)
        line.client.wait_until_published(receipt)
        return receipt

    def retract_receipt(caller, receipt, **options):
        return caller.retract_contribution(
            line.part_type, receipt.contribution_id, reason="r", **options
        )

    line = clientless_line
    with LocalCluster(tmp_path / "old", 1) as cluster:
        line.client = cluster.create_client()
        line.create_part_type()
        original, self_retracted = publish_rows(1), publish_rows(2)
        run_command("backup")
    with LocalCluster(tmp_path / "new", 1) as cluster:
        run_command("restore")
        line.client = cluster.create_client()
        client = cluster.create_client(line.client.create_credential("station", "s1").token)
        resent, recent = publish_rows(3), publish_rows(4)
        retract_receipt(client, self_retracted)
        retract_receipt(line.client, recent)
        for receipt in (original, self_retracted, recent):
            with pytest.raises(errors.AuthenticationError, match="may retract only"):
                retract_receipt(client, resent, lost_digest=receipt.digest)
        retract_receipt(line.client, original)
        assert retract_receipt(client, resent, lost_digest=original.digest).retraction
