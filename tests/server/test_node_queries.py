"""A storage node that has not loaded a bank searches it on other nodes, which check the query."""

import itertools
import secrets

import numpy as np
import pytest

from refbank import Client
from refbank.errors import HeldForReviewError

DEFECT = 9 * np.eye(1, 16, dtype=np.float32)


@pytest.mark.parametrize(("extractor_id", "is_name_reused"), [("v1", False), (None, True)])
def test_every_storage_node_finds_near_copies(
    shared_cluster, admin_client, extractor_id, is_name_reused
):
    name, rng = f"part-{secrets.token_hex(4)}", np.random.default_rng(0)
    sequences = itertools.count(1)
    if is_name_reused:
        admin_client.delete_part_type(admin_client.create_part_type(name, 16).name)
    admin_client.create_part_type(name, 16, 1000, extractor_id=extractor_id)

    def submit_rows(client, station_id, rows):
        return client.submit_contribution(
            name, rows, station_id=station_id, sequence=next(sequences), extractor_id=extractor_id
        )

    def publish_rows(station_id, rows):
        admin_client.wait_until_published(receipt := submit_rows(admin_client, station_id, rows))
        return receipt.contribution_id

    def sample_defective_part():
        rows = rng.standard_normal((51, 16), np.float32)
        return np.concatenate([DEFECT + 0.1 * rows[:1], rows[1:]])

    def list_storage_clients():
        for endpoint in shared_cluster.endpoints[:3]:  # Two nodes load the bank.
            with Client([endpoint], shared_cluster.admin_token) as client:
                yield client

    def retract_contribution(contribution_id):
        admin_client.retract_contribution(name, contribution_id, reason="a scratch")
        admin_client.wait_until_retracted(name, contribution_id)

    # The screening's sample of so many rows lacks the copy, so only a search finds it.
    publish_rows("seed", rng.standard_normal((100_000, 16), np.float32))
    copy_id = publish_rows("b", sample_defective_part())
    retract_contribution(publish_rows("a", sample_defective_part()))
    for client in list_storage_clients():
        assert [copy.contribution_id for copy in client.list_near_copies(name)] == [copy_id]

    retract_contribution(copy_id)
    for index, client in enumerate(list_storage_clients()):
        with pytest.raises(HeldForReviewError, match="vector_id="):
            submit_rows(client, f"c{index}", sample_defective_part())
