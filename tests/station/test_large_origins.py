"""Every uploaded row names its approval, however many approvals one sync has."""

import msgspec
import pytest

from refbank.client.calls import ledger
from refbank.errors import InvalidInputError
from refbank.protocol.origins import Approval, ApprovalRows, Origins
from refbank.station.contributions import row_origins

LIMIT_BYTES, LINK = 8000, "https://images.example/" + 900 * "x"


@pytest.fixture(autouse=True)
def limit_origins(monkeypatch):
    for module in (ledger, row_origins):
        monkeypatch.setattr(module, "MAX_ORIGINS_BYTES", LIMIT_BYTES)


def create_origins(count):
    approvals = (Approval(batch_id=i, approved_at=1.0, image_url=LINK) for i in range(count))
    rows = (
        ApprovalRows(approval=a, row_indices=(a.batch_id,), patch_indices=(0,)) for a in approvals
    )
    return Origins(approvals=tuple(rows), sent_at=2.0)


def test_a_sync_splits_the_approvals_that_one_upload_cannot_describe(line):
    line.create_part_type()
    with line.open_station() as station:
        for index in range(20):
            station.add_approved_patches(
                line.sample_patches(1), part_id=f"A-{index}", image_url=LINK
            )
        line.sync_station(station)
    origins = [line.client.trace_vector(line.part_type, index).origin for index in range(20)]
    assert {(o.part_id, o.image_url) for o in origins} == {(f"A-{i}", LINK) for i in range(20)}


def test_a_queued_upload_that_is_too_large_keeps_the_identities_of_its_batches():
    origins = row_origins._fit_origins(create_origins(20))
    assert len(msgspec.json.encode(origins)) <= LIMIT_BYTES
    assert origins.find_batch_rows(Approval(batch_id=7, approved_at=1.0)) == [7]


def test_a_client_refuses_origins_above_the_limit(line):
    options = {"station_id": "s1", "sequence": 1, "origins": create_origins(20)}
    with pytest.raises(InvalidInputError, match="split the upload"):
        line.client.submit_contribution(line.part_type, line.sample_patches(20), **options)
