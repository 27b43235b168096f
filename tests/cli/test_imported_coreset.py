"""The certificate of a bank that holds an imported file."""

import numpy as np
import pytest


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


@pytest.mark.parametrize(("options", "is_known"), [({}, False), ({"residual_radius": 0}, True)])
def test_client_upload_has_an_unknown_radius_by_default(admin_client, options, is_known):
    name, rows = f"uploaded-{is_known}", np.random.default_rng(0).normal(size=(30, 8))
    admin_client.create_part_type(name, dimension=8, capacity=20)
    receipt = admin_client.submit_contribution(name, rows, station_id="s", sequence=1, **options)
    manifest = admin_client.get_manifest(name, admin_client.wait_until_published(receipt))
    assert (manifest.raw_patch_factor is not None) == is_known
