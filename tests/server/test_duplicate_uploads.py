import pytest

from refbank.errors import ConflictError
from refbank.protocol.ledger import ContributionQuery


async def test_a_duplicate_uses_up_its_sequence(nodes):
    receipt = await nodes[0].submit_rows(1, sequence=1)
    assert await nodes[0].submit_rows(1, sequence=2) == receipt
    await nodes[0].publish_version()
    with pytest.raises(ConflictError):
        await nodes[1].submit_rows(2, sequence=2)
    assert await nodes[1].submit_rows(1, sequence=2) == receipt


@pytest.mark.xfail(strict=True, reason="a duplicate keeps the original's residual_radius")
async def test_a_duplicate_raises_the_residual_radius(nodes, create_rows):
    for radius in 0, 40:
        query = ContributionQuery(station_id="s", sequence=radius, residual_radius=radius)
        receipt = await nodes[0].ingest.submit_contribution(query, create_rows(5, 0))
    record = await nodes[0].ingest.read_contribution(receipt.contribution_id)
    assert record.residual_radius == 40
