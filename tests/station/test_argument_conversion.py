"""Arguments are converted without loss, or refused."""

import os
from unittest import mock

import numpy as np
import pytest
from aiohttp.test_utils import TestClient, TestServer
from yarl import URL

from refbank.errors import NotFoundError
from refbank.protocol.withdrawals import RowSelection
from refbank.station.service.application import create_application


def test_numpy_scalars_are_accepted_as_timeouts_and_limits(line):
    line.create_part_type()
    line.publish_vectors(part := line.sample_patches(20))
    for seconds in (np.float64(60), np.float32(60), np.int64(60)):
        result = line.client.score_patches(line.part_type, part, timeout_seconds=seconds)
        assert result.version == 1
    with line.open_station() as station:
        for _ in range(3):
            station.inspect_part(part)
        assert len(station.list_verdicts(limit=np.int64(2))) == 2


def test_numpy_scalars_are_accepted_as_station_options(line):
    line.create_part_type()
    options = {"upload_vectors_per_hour": np.int64(1000), "trust_stored_version": np.True_}
    for name, value in options.items():
        with line.open_station(name, **{name: value}) as station:
            station.add_approved_patches(line.sample_patches(20))
            assert line.sync_station(station)
            assert station.sync_contributions() == []


def test_numpy_values_are_accepted_as_row_indices_and_floors(line):
    line.create_part_type()
    line.publish_vectors(part := line.sample_patches(20))
    client, name = line.client, line.part_type
    (contribution_id,) = client.list_contribution_ids(name)
    for indices in (np.arange(3), (np.int64(3),)):
        selection = RowSelection(contribution_id=contribution_id, row_indices=indices)
        client.withdraw_rows(name, [selection], reason="defect")
    version = client.wait_until_retracted(name, contribution_id)
    assert client.export_vector_ids(name, version).tolist() == list(range(4, 20))
    digest = client.get_manifest(name, version).digest
    client.discard_floor(name, version, digest)
    client.raise_floor(name, np.int64(version), digest)
    assert type(client.get_floor(name)[0]) is int
    assert client.score_patches(name, part).version >= version


@pytest.mark.parametrize("path", ["/v1/verdicts?part_id=%E4%FC", "/v1/verdicts?part_id=A%F6"])
async def test_service_refuses_a_part_id_in_latin_1(path):
    async with TestClient(TestServer(create_application({"p": mock.Mock()}, "token"))) as client:
        url, headers = URL(path, encoded=True), {"Authorization": "Bearer token"}
        response = await client.get(url, headers=headers)
        assert response.status == 400 and "UTF-8" in await response.text()


def test_calibration_export_follows_a_symbolic_link(line, tmp_path):
    line.create_part_type()
    line.publish_vectors(line.sample_patches(100))
    (target := tmp_path / "target.zip").write_bytes(b"old")
    (link := tmp_path / "link.zip").symlink_to(target)
    with line.open_station() as station:
        station.calibrate_threshold(line.sample_parts(9), 0.1)
        station.export_calibration(link)
    assert link.is_symlink() and target.read_bytes().startswith(b"PK")


def test_failed_calibration_export_keeps_a_mounted_file(line, tmp_path, monkeypatch):
    line.create_part_type()
    line.publish_vectors(line.sample_patches(100))
    (path := tmp_path / "export.zip").write_bytes(b"old")
    monkeypatch.setattr(os.path, "ismount", lambda target: target == path.resolve())
    with line.open_station() as station:
        with pytest.raises(NotFoundError, match="no intact calibration"):
            station.export_calibration(path)
        assert path.read_bytes() == b"old"
        expected = station.calibrate_threshold(line.sample_parts(9), 0.1).threshold
        for output_path in (os.devnull, path):
            station.export_calibration(output_path)
        assert station.import_calibration(path).threshold == expected
