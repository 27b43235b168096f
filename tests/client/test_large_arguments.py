"""Arguments at the limits of one request."""

import base64
import urllib.request

import numpy as np
import pytest

from refbank.errors import InvalidInputError
from refbank.protocol.withdrawals import RowSelection
from refbank.testing import LocalCluster


@pytest.fixture(scope="module")
def own_cluster(tmp_path_factory):
    """These values would widen the tables that other tests read from the shared cluster."""
    with LocalCluster(tmp_path_factory.mktemp("large-arguments"), 1) as cluster:
        yield cluster


def test_an_invalid_withdrawal_names_the_selections_that_were_recorded(
    admin_client, empty_part_type, create_rows, monkeypatch
):
    monkeypatch.setattr("refbank.client.calls.withdrawals.MAX_WITHDRAWN_CONTRIBUTION_COUNT", 1)
    selections = []
    for sequence, row_index in [(1, 0), (2, 9)]:
        options = {"station_id": "s", "sequence": sequence, "skip_review": True}
        rows = create_rows(2, sequence)
        receipt = admin_client.submit_contribution(empty_part_type, rows, **options)
        selections += [
            RowSelection(contribution_id=receipt.contribution_id, row_indices=(row_index,))
        ]
    with pytest.raises(InvalidInputError, match=r"row_indices has 9.*contributions\[:1\] are"):
        admin_client.withdraw_rows(empty_part_type, selections, reason="a scratch")
    assert admin_client.get_contribution(empty_part_type, selections[0].contribution_id).withdrawals
    with pytest.raises(InvalidInputError, match=r"row_count=2$"):
        admin_client.withdraw_rows(empty_part_type, selections[1:], reason="a scratch")


def test_the_longest_extractor_id_fits_a_request(own_cluster):
    client = own_cluster.create_client()
    name, rows, extractor_id = "long-extractor", np.ones((1, 4)), "\U00020000" * 1000
    client.create_part_type(name, 4, extractor_id=extractor_id)
    receipt = client.submit_contribution(
        name, rows, station_id="s", sequence=1, extractor_id=extractor_id
    )
    client.wait_until_published(receipt)
    assert client.score_patches(name, rows, extractor_id=extractor_id).distances == [0]


def test_the_longest_token_opens_the_status_page(own_cluster):
    client = own_cluster.create_client()
    part_types = [f"p{index:063}" for index in range(64)]
    token = client.create_credential("reader", "r" * 64, part_types=part_types).token
    headers = {"Authorization": "Basic " + base64.b64encode(f"user:{token}".encode()).decode()}
    request = urllib.request.Request(own_cluster.endpoints[0], headers=headers)
    with urllib.request.urlopen(request) as response:
        assert response.status == 200
