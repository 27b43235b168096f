"""A node whose compiled kernels are wrong never serves."""

import pytest

from refbank.errors import UnavailableError
from refbank.testing import LocalCluster

# Like the miscompilation on SVE, this kernel returns rows that are near, but not the nearest.
WRONG_KERNEL = """
from refbank.search.cpu.query import query
from refbank.search.cpu.query.workspace import SEARCH

search_batch = query.search_batch

def search_seeds_only(argument):
    argument.view(SEARCH.record_dtype)["is_seed_only"] = 1
    search_batch(argument)

query.search_batch = search_seeds_only
"""


def test_node_with_a_wrong_kernel_exits_and_logs_the_cause(tmp_path):
    (tmp_path / "sitecustomize.py").write_text(WRONG_KERNEL)
    cluster = LocalCluster(tmp_path / "cluster", 1, environment={"PYTHONPATH": str(tmp_path)})
    with pytest.raises(UnavailableError, match="exited"), cluster:
        pass
    (log_path,) = (tmp_path / "cluster").rglob("*.log")
    log = log_path.read_text()
    assert "the node stops: the search kernels" in log
    assert "differ from brute force" in log
    assert "kernels are compiled" not in log
