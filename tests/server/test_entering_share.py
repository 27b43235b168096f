"""Admission measures how many of the pending rows will evict a bank row."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np

from refbank.banks.store import PartTypeStore
from refbank.protocol.ledger import Contribution, Receipt
from refbank.server.admission.merge_costs import MergeCosts
from refbank.server.ledger.tail import Tail
from refbank.testing import LocalCluster
from refbank.testing.faults.startup_code import install_startup_code
from refbank.vectors import compute_vectors_digest

# Every upload into a bank is then worth a measurement.
STARTUP_CODE = """
from refbank.server.admission.backlog_limits import MergeContext
MergeContext.may_rescore_much = lambda *_: True
"""


def test_a_node_that_has_loaded_the_bank_measures_an_upload(tmp_path):
    environment = install_startup_code(tmp_path / "site", STARTUP_CODE)
    uploads = np.random.default_rng(0).standard_normal((2, 100, 8), np.float32)
    with LocalCluster(tmp_path / "cluster", 1, environment=environment) as cluster:
        client = cluster.create_client()
        client.create_part_type("door", dimension=8, capacity=50)
        for sequence, rows in enumerate(uploads, 1):
            receipt = client.submit_contribution("door", rows, station_id="s", sequence=sequence)
            client.wait_until_published(receipt)
            client.score_patches("door", rows)
        assert "AssertionError" not in cluster.get_log_path(0).read_text()


async def test_small_senders_share_a_measurement_and_a_large_one_has_its_own(tmp_path):
    store, rng = PartTypeStore(tmp_path), np.random.default_rng(0)

    def create_contribution(station_id, row_count, offset):
        rows = offset + 100 * rng.random((row_count, 8), np.float32)
        receipt = Receipt(
            contribution_id=station_id,
            part_type="door",
            station_id=station_id,
            sequence=1,
            digest=compute_vectors_digest(rows),
            row_count=row_count,
            acknowledged_at=0.0,
        )
        return Contribution(
            receipt=receipt, blob=store.write_contribution(rows), residual_radius=0.0
        )

    async def score_bank(_, __, patches, *___):
        return SimpleNamespace(distances=np.where(patches[:, 0] >= 0, 0.0, 9.0))

    async def read_locally(function, *arguments):
        return function(*arguments)

    archive = AsyncMock(store=store, fetcher=SimpleNamespace(read_locally=read_locally))
    archive.read_manifest.return_value = SimpleNamespace(epsilon=0.0, separation=1.0)
    search = AsyncMock(side_effect=score_bank)
    costs = MergeCosts(SimpleNamespace(dimension=8), Mock(), search)
    # The bank covers the rows with positive values: those of every second small sender.
    small = [create_contribution(f"s{index}", 100, -200 * (index % 2)) for index in range(20)]
    tail = Tail((*small, create_contribution("large", 20_000, -200)))
    costs.update_tail(tail, 0.0)
    await costs._measure_tail_shares(archive)
    *shares, large_share = (upload.entering_share for upload in costs.list_tail_uploads(tail))
    assert search.await_count == 2 and large_share == 1.0
    assert len(set(shares)) == 1 and 0.35 < shares[0] < 0.65
