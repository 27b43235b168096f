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


def test_the_next_manifest_bounds_a_duplicates_radius(admin_client, empty_part_type, create_rows):
    for sequence, (seed, radius) in enumerate([(0, 0), (0, 40), (0, 20), (1, 0)]):
        receipt = admin_client.submit_contribution(
            empty_part_type,
            create_rows(5, seed),
            station_id="s",
            sequence=sequence,
            residual_radius=radius,
        )
        version = admin_client.wait_until_published(receipt)
    assert admin_client.get_manifest(empty_part_type, version).residual_radius == 40


async def test_a_duplicate_raises_the_residual_radius(nodes, create_rows):
    for radius in 0, 40:
        query = ContributionQuery(station_id="s", sequence=radius, residual_radius=radius)
        receipt = await nodes[0].ingest.submit_contribution(query, create_rows(5, 0))
    record = await nodes[0].ingest.read_contribution(receipt.contribution_id)
    assert record.residual_radius == 40
