"""The audit of an upgrade reports each loss that is planted in its events."""

import msgspec

from refbank.testing import LocalCluster
from refbank.testing.upgrade import load
from refbank.testing.upgrade.audit import UpgradeAudit


def test_audit_reports_each_kind_of_loss(tmp_path):
    with LocalCluster(tmp_path, 1) as cluster:
        load.create_bank(cluster.client_config_path, 100, 10_000)
        client = cluster.create_client()
        kept, retracted = load.Upload("s", 1, 100), load.Upload("s", 2, 101)
        receipt, retracted_receipt = (
            upload.send_rows(client, skip_review=True) for upload in (kept, retracted)
        )
        client.retract_contribution(load.PART_TYPE, retracted_receipt.contribution_id, reason="r")
        version = client.wait_until_published(receipt)
        lost_receipt = msgspec.structs.replace(receipt, contribution_id="0" * 32)
        events = [
            load.Acknowledgement(lost_receipt, version, kept),
            load.Acknowledgement(retracted_receipt, version, retracted),
            load.Removal(kept.part_index, (3,), version),
            load.Hold(load.Upload("s", 3, 102), "1" * 32),
            load.Rejection(receipt.contribution_id),
            load.Inspection("s", 0, 0.0, version, "pass", None, [9.0, 9.0]),
            load.Inspection("s", 1, 0.0, version - 1, "fail", None, []),
            load.Inspection("s", 2, 0.0, None, "not_inspected", "no node answered", []),
        ]
        violations = "\n".join(UpgradeAudit(client, events).list_violations(10_000))
    for expected in (
        "got another receipt",
        "is not listed exactly once",
        "that nobody removed",
        "a later version has rows of",
        "no longer held",
        "the rejected upload",
        "has wrong distances",
        "went back a version",
        "outcome=not_inspected: no node answered",
    ):
        assert expected in violations
