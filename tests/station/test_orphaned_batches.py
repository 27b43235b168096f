from types import SimpleNamespace
from unittest import mock

import msgspec

from refbank.protocol.ledger import Contribution, Receipt, compute_contribution_id
from refbank.protocol.origins import Approval, ApprovalRows, Origins
from refbank.server.cluster import keys
from refbank.server.ingest import orphans


async def test_an_orphan_is_restored_without_a_batch_that_was_withdrawn_meanwhile():
    batches = tuple(
        ApprovalRows(
            approval=Approval(batch_id=i, approved_at=1.0), row_indices=(i,), patch_indices=(0,)
        )
        for i in range(2)
    )
    receipt = Receipt(
        contribution_id=compute_contribution_id("door", "s1", "00"),
        part_type="door",
        station_id="s1",
        sequence=1,
        digest="00",
        row_count=2,
        acknowledged_at=2.0,
    )
    contribution = Contribution(receipt=receipt, blob="00", residual_radius=0.0)
    record = SimpleNamespace(value=msgspec.json.encode(batches[1].approval))
    prefix = keys.format_withdrawn_approvals_prefix("door", "s1")
    snapshot = SimpleNamespace(
        records={prefix + "1": record, keys.format_quota_key("door", "s1"): None}
    )
    archive, ingest = mock.AsyncMock(), mock.AsyncMock()
    archive.name, ingest.find_record.return_value = "door", None
    archive.fetcher.read_locally.return_value = Origins(approvals=batches, sent_at=2.0)
    archive.coordinator.transact.return_value = ingest.read_ledger.return_value = snapshot
    orphan = SimpleNamespace(
        contribution_id=receipt.contribution_id,
        contribution=contribution,
        retraction=None,
        withdrawals={},
    )
    assert await orphans.Orphans._append_entries(None, archive, ingest, orphan)
    withdrawal, appended = archive.replicate_entries.call_args.args[0]
    assert (withdrawal.contribution_id, withdrawal.row_indices) == (receipt.contribution_id, (1,))
    assert appended == msgspec.structs.replace(contribution, was_orphan=True)
