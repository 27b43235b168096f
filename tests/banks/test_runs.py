import numpy as np
import pytest

from refbank.banks.runs import BLOCK_ENTRY_COUNT, StoredRun
from refbank.coreset.state import Assignments
from refbank.storage.blobs import BlobStore, MissingBlobError


def create_assignments(count, member_count):
    rng = np.random.default_rng(count)
    covering_ids = np.sort(2 * rng.integers(1, 1 + member_count, count))
    return Assignments(rng.permutation(count), covering_ids, rng.random(count))


@pytest.mark.parametrize("member_count", [1, 7, 900])
@pytest.mark.parametrize("count", [1, BLOCK_ENTRY_COUNT, 4 * BLOCK_ENTRY_COUNT, 3000])
def test_a_run_returns_exactly_the_requested_cells(tmp_path, count, member_count):
    assignments, rng = create_assignments(count, member_count), np.random.default_rng(0)
    run = StoredRun.write(BlobStore(tmp_path), assignments)
    np.testing.assert_equal(run.read_assignments(None), assignments)
    for id_count in [0, 1, 1, 1, 2, 5, 5000]:
        ids = np.unique(rng.integers(0, 2 * member_count + 3, id_count))
        expected = assignments.select(np.isin(assignments.covering_ids, ids))
        np.testing.assert_equal(run.read_assignments(ids), expected)


@pytest.mark.parametrize("fault", ["flip", "truncate"])
def test_corruption_at_any_offset_is_reported_and_the_blob_removed(tmp_path, fault):
    assignments, blobs = create_assignments(296, 50), BlobStore(tmp_path)
    run = StoredRun.write(blobs, assignments)
    path = blobs.get_path(run.digest)
    content = path.read_bytes()
    for offset in range(0, len(content), 7):
        rest = bytes([content[offset] ^ 1]) + content[offset + 1 :]
        path.write_bytes(content[:offset] + (rest if fault == "flip" else b""))
        with pytest.raises(MissingBlobError):
            run.read_assignments(np.unique(assignments.covering_ids))
        assert run.digest not in blobs
