"""A withdrawn approval also selects its rows in uploads that no call names, and only those rows."""

import numpy as np
from msgspec.structs import replace

from refbank.protocol.origins import Approval, ApprovalRows, Origins
from refbank.testing import LocalCluster
from refbank.testing.history import HistoryWriter, events, read_history
from refbank.testing.history.ledger_checks import check_listings
from refbank.testing.history.model import PartTypeHistory
from refbank.testing.history.recorder import RecordingClient


def test_a_batch_is_withdrawn_while_its_upload_is_in_flight(tmp_path):
    def count_violations(**changes):
        changed = [
            replace(event, **changes) if isinstance(event, events.BatchWithdrawalCall) else event
            for event in recorded
        ]
        violations = list(check_listings(PartTypeHistory(changed)))
        assert all("without a request" in item.description for item in violations)
        return len(violations)

    kept, withdrawn = (Approval(batch_id=i, approved_at=float(i), part_id=None) for i in (1, 2))
    approvals = tuple(
        ApprovalRows(approval=approval, row_indices=indices, patch_indices=(0, 1))
        for approval, indices in ((kept, (0, 3)), (withdrawn, (1, 2)))
    )
    with LocalCluster(tmp_path / "cluster", 1) as cluster:
        history = HistoryWriter(tmp_path / "history", "test")
        with RecordingClient(history, cluster.endpoints, cluster.admin_token) as client:
            client.create_part_type("door", dimension=4, capacity=100)
            client.record_withdrawn_approval("door", "s1", withdrawn)
            receipt = client.submit_contribution(
                "door",
                np.eye(4, dtype=np.float32),
                station_id="s1",
                sequence=1,
                origins=Origins(approvals=approvals, sent_at=3.0),
            )
            client.record_snapshot("door", client.wait_until_published(receipt))
    recorded = read_history(tmp_path / "history")
    (snapshot,) = PartTypeHistory(recorded).snapshots.values()
    assert snapshot.contributions[0].withdrawn_ids == (1, 2)
    assert count_violations() == 0
    assert count_violations(approval=kept) == count_violations(station_id="s2") == 1
