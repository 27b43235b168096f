"""A process refuses to use kernels that differ from brute force."""

import numpy as np
import pytest

from refbank.search import ExactIndex, KernelCheckError, compile_kernels, search_indexes
from refbank.search.cpu import self_check
from refbank.search.cpu.format import centers, leaf_planes, planes, segment, separators
from refbank.search.cpu.query import query, workspace
from refbank.search.cpu.query.workspace import collect_counters
from refbank.search.cpu.runtime import distances

ROWS = np.eye(3, dtype=np.float32)


@pytest.fixture
def index():
    """Return an index, in a process that will check its kernels again."""
    index = ExactIndex.build(ROWS)
    self_check.check_kernels.cache_clear()
    return index


@pytest.mark.parametrize(
    ("module", "name"),
    [
        (query, "search_batch"),
        (segment, "encode_leaves"),
        (centers, "_find_nearest_centers"),
        (distances, "_compute_row_distances"),
    ],
)
def test_kernel_without_effect_is_refused_by_every_entry_point(index, monkeypatch, module, name):
    monkeypatch.setattr(module, name, lambda argument: None)
    for call in (
        compile_kernels,
        lambda: ExactIndex.build(ROWS),
        lambda: index.update(ROWS, [3, 4, 5], []),
        lambda: search_indexes([index], ROWS),
    ):
        with pytest.raises(KernelCheckError, match=r"compiled for CPU .* are wrong: .* differ"):
            call()


def test_wrong_hyperplanes_are_noticed(index, monkeypatch):
    encode_planes = planes.Planes.encode

    def encode_low_supports(*arguments):
        result = encode_planes(*arguments)
        result.table[:, 0] = -planes.TABLE_LIMIT
        return result

    monkeypatch.setattr(planes.Planes, "encode", encode_low_supports)
    with pytest.raises(KernelCheckError, match="results with home cells and hyperplanes"):
        compile_kernels()


def test_wrong_leaf_planes_are_noticed(index, monkeypatch):
    monkeypatch.setattr(leaf_planes, "_derive_groups", lambda argument: None)
    with pytest.raises(KernelCheckError, match="results with leaf planes"):
        compile_kernels()


def test_wrong_separators_are_noticed(index, monkeypatch):
    monkeypatch.setattr(separators, "HEIGHT_MARGIN", -1e3)
    with pytest.raises(KernelCheckError, match="results with separators"):
        compile_kernels()


def test_wrong_exclusion_radii_are_noticed(index, monkeypatch):
    encode_homes = query.encode_homes
    monkeypatch.setattr(
        query, "encode_homes", lambda sites, cells, radii: encode_homes(-sites, cells, 1e3 * radii)
    )
    with pytest.raises(KernelCheckError, match="results with home cells"):
        compile_kernels()


@pytest.mark.parametrize("is_pool_empty", [False, True])
def test_check_reaches_every_stage_and_runs_once(index, is_pool_empty):
    if is_pool_empty:  # Later scopes then replace the workspaces that counted the earlier ones.
        workspace._idle_workspaces.clear()
    collect_counters()
    compile_kernels()
    assert all(collect_counters().values())
    compile_kernels()
    assert not any(collect_counters().values())
