"""A withdrawal of rows reaches a resend that has another contribution ID."""

import numpy as np

from refbank.protocol.signed_removals import RemovalQuery
from tests.station.test_restores import clusters as clusters


def test_a_lost_row_withdrawal_applies_to_an_earlier_resend_under_another_id(
    clientless_line, clusters
):
    line = clientless_line
    first, second, healthy = (line.sample_patches(1, offset) for offset in (4, 8, -4))
    clusters.run_command("backup", "backup")
    with clusters.open_station() as station:
        batch_ids = [station.add_approved_patches(rows) for rows in (first, second, healthy)]
        (receipt,) = line.sync_station(station)
        station.withdraw_batch(batch_ids[0], reason="a defect")
    vector_id = int(line.client.score_patches(line.part_type, second).vector_ids[0])
    rows = line.client.find_approval(line.part_type, vector_id)
    line.client.withdraw_rows(line.part_type, rows.contributions, reason="a defect")
    version = line.client.wait_until_retracted(line.part_type, receipt.contribution_id, 300)
    query = RemovalQuery(after_version=0, max_version=version)
    signed = line.client.get_signed_removals(line.part_type, query).signed

    clusters.restore_backup("backup")
    (resent,) = clusters.sync_station()
    assert resent.contribution_id != receipt.contribution_id
    line.client.check_signed_removals(line.part_type, signed)
    clusters.sync_station()
    assert line.client.get_contribution(line.part_type, resent.contribution_id).withdrawals
    line.client.wait_until_retracted(line.part_type, resent.contribution_id, 300)
    assert line.compute_distances(np.concatenate([first, second])).min() > 2
    assert line.compute_distances(healthy) == 0
