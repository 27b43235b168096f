import os
import subprocess
import sys

import pytest

SCRIPT = """
import resource, sys
from refbank.search.cpu.runtime.compiler import compile_cached

INCREMENT = 1

@compile_cached
def increment_value(value):
    return value + INCREMENT

if "full-disk" in sys.argv:
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))
print(increment_value(1), increment_value(0.5), len(increment_value.stats.cache_hits))
"""


@pytest.fixture
def run_kernel(tmp_path):
    """Return a function that gives both results and the number of cache hits, in a new process."""
    (tmp_path / "kernel.py").write_text(SCRIPT)
    environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / "cache")}
    return lambda *arguments: subprocess.check_output(
        [sys.executable, tmp_path / "kernel.py", *arguments], env=environment, text=True
    ).strip()


def test_files_that_a_power_loss_truncated_are_replaced(run_kernel, tmp_path):
    run_kernel()
    for path in tmp_path.glob("cache/*/*"):
        path.write_bytes(b"")
    assert run_kernel() == "2 1.5 0"
    assert run_kernel() == "2 1.5 2"


def test_full_disk_does_not_fail_the_kernel(run_kernel):
    assert run_kernel("full-disk") == "2 1.5 0"


def test_changed_constant_invalidates_the_cache(run_kernel, tmp_path):
    run_kernel()
    (tmp_path / "kernel.py").write_text(SCRIPT.replace("INCREMENT = 1", "INCREMENT = 2"))
    assert run_kernel() == "3 2.5 0"
