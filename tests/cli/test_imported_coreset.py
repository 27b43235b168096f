"""The certificate of a bank that holds an imported file."""

import numpy as np
import pytest

from refbank.protocol.ledger import ContributionQuery
from refbank.protocol.stations import UNKNOWN_RESIDUAL_RADIUS


@pytest.mark.parametrize("options", [(), ("--residual-radius", "50")])
def test_raw_patch_factor_is_unknown_unless_the_import_states_its_radius(
    admin_cli, admin_client, tmp_path, options
):
    name, path = f"imported-{len(options)}", tmp_path / "coreset.npy"
    admin_client.create_part_type(name, dimension=8, capacity=20)
    np.save(path, np.random.default_rng(0).normal(size=(20, 8)))
    admin_cli.read_json("contribute", name, str(path), *options)
    manifest = admin_client.get_manifest(name)
    assert manifest.certified_factor == 1
    expected = pytest.approx(2 * 50 / manifest.separation) if options else None
    assert manifest.raw_patch_factor == expected


def test_an_upload_with_default_arguments_has_an_unknown_radius(admin_client, create_rows):
    admin_client.create_part_type("default-radius", 16, 50)
    receipt = admin_client.submit_contribution(
        "default-radius", create_rows(100, 1), station_id="s1", sequence=1
    )
    admin_client.wait_until_published(receipt)
    assert admin_client.get_manifest("default-radius").raw_patch_factor is None
    assert ContributionQuery(station_id="s1", sequence=1).residual_radius == UNKNOWN_RESIDUAL_RADIUS
