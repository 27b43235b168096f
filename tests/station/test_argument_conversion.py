"""Arguments are converted without loss, or refused."""

from unittest import mock

import numpy as np
import pytest
from aiohttp.test_utils import TestClient, TestServer
from yarl import URL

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


@pytest.mark.parametrize("path", ["/v1/verdicts?part_id=%E4%FC", "/v1/verdicts?part_id=A%F6"])
async def test_service_refuses_a_part_id_in_latin_1(path):
    async with TestClient(TestServer(create_application(mock.Mock(), "token"))) as client:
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
