"""Uploads leave room for removals, and so does a preallocated file."""

import errno
import json
from types import SimpleNamespace

import numpy as np
import pytest

from refbank import Client
from refbank.errors import UnavailableError
from refbank.storage.blobs import BlobStore
from refbank.storage.disk_reserve import compute_upload_reserve, update_ballast
from refbank.testing import LocalCluster
from refbank.testing.faults.startup_code import install_startup_code
from refbank.testing.waiting import wait_until

# Makes a node's processes see a disk of 1 GB, with 6% free while the marker exists.
SITE_MODULE = """
import os, shutil
read_usage = shutil.disk_usage
def read_simulated_usage(path):
    return read_usage(path)._replace(total=10**9, free=6 * 10**7 if os.path.exists(%s) else 10**9)
shutil.disk_usage = read_simulated_usage
"""


def test_full_disks_refuse_uploads_and_still_publish_a_retraction(tmp_path):
    def create_environment(index):
        code = SITE_MODULE % json.dumps(str(tmp_path / f"full-{index}"))
        return install_startup_code(tmp_path / f"site-{index}", code)

    def submit_rows(sequence, timeout_seconds):
        rows = np.random.default_rng(sequence).standard_normal((10, 16), np.float32)
        options = {"sequence": sequence, "skip_review": True, "timeout_seconds": timeout_seconds}
        return client.submit_contribution("door", rows, station_id="s", **options)

    with (
        LocalCluster(tmp_path / "cluster", 3, environment=create_environment) as cluster,
        Client(cluster.endpoints[:1], cluster.admin_token) as client,
    ):
        client.create_part_type("door", 16, 200)
        receipt = submit_rows(1, 300)
        (tmp_path / "full-0").touch()  # The client's only node passes uploads on.
        client.wait_until_published(submit_rows(2, 300), 300)
        (tmp_path / "full-1").touch()
        with pytest.raises(UnavailableError):
            submit_rows(3, 5)
        expected = {("disk_full", "node-0"), ("disk_full", "node-1")}
        wait_until(lambda: expected <= {(p.kind, p.subject) for p in client.get_status().problems})
        with pytest.raises(UnavailableError):
            part = np.ones((5, 16), np.float32)
            client.add_evaluation_part("door", part, part_id="a", label="good", timeout_seconds=5)
        (tmp_path / "full-2").touch()
        client.retract_contribution("door", receipt.contribution_id, reason="a defect")
        version = client.wait_until_retracted("door", receipt.contribution_id, 300)
        assert client.get_manifest("door", version).row_count == 10


@pytest.fixture
def usage(monkeypatch):
    usage = SimpleNamespace(total=10**9, free=10**9)
    monkeypatch.setattr("shutil.disk_usage", lambda _: usage)
    return usage


def test_only_small_blobs_may_use_the_last_reserve(tmp_path, usage):
    blobs, usage.free = BlobStore(tmp_path), 3 * 10**7
    assert blobs.write([bytes(1000)]) in blobs
    with pytest.raises(OSError, match="removals and metadata") as failure:
        blobs.write([bytes(2**16)] * 16)
    assert failure.value.errno == errno.ENOSPC


def test_the_ballast_is_freed_on_a_full_disk_and_returns_only_with_room(tmp_path, usage):
    for usage.free, expects_ballast in [(10**9, True), (0, False), (2**24, False), (10**9, True)]:
        update_ballast(tmp_path)
        allocated_bytes = sum(512 * path.stat().st_blocks for path in tmp_path.iterdir())
        assert (allocated_bytes >= 2**24) == expects_ballast


@pytest.mark.xfail(strict=True, raises=OSError, reason="the reserve holds one removal's version")
def test_the_deltas_of_successive_removals_fit_once_uploads_have_filled_the_disk(tmp_path, usage):
    blobs, delta_bytes = BlobStore(tmp_path), 8 * 10**6
    usage.total = 2**28
    usage.free = compute_upload_reserve(usage.total, delta_bytes)
    for index in range(4):
        blobs.write([bytes([index]) * delta_bytes])
        usage.free -= delta_bytes


@pytest.mark.xfail(strict=True, raises=OSError, reason="a version's space is not preallocated")
def test_a_delta_is_written_after_another_program_has_filled_the_disk(tmp_path, usage):
    update_ballast(tmp_path)
    usage.free = 0
    update_ballast(tmp_path)
    usage.free = 2**24  # the ballast
    assert BlobStore(tmp_path).write([bytes(2**20)])
