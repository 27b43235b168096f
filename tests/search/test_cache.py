"""The on-disk cache of compiled kernels, tested on a copy of the package."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import refbank

MEASURE_DISTANCE = """
import numpy, refbank.coreset
from refbank.search.cpu.runtime import distances
result = distances.compute_distances(numpy.array([[3.0, 4.0]]), numpy.zeros((1, 2)))
print(result[0], "cached" if distances._compute_row_distances.stats.cache_hits else "compiled")
"""


@pytest.fixture
def package(tmp_path):
    source = Path(refbank.__file__).parent
    return shutil.copytree(source, tmp_path / "refbank", ignore=lambda *_: ["__pycache__"])


def measure_distance(package, **variables):
    environment = {
        name: value for name, value in os.environ.items() if not name.startswith("NUMBA_")
    }
    environment |= {"PYTHONPATH": package.parent, "XDG_CACHE_HOME": package.parent / "cache"}
    command = [sys.executable, "-P", "-c", MEASURE_DISTANCE]
    return subprocess.check_output(command, env=environment | variables, text=True).strip()


def test_cache_depends_on_callees_and_on_the_cpu(package):
    assert measure_distance(package) == "5.0 compiled"
    assert measure_distance(package) == "5.0 cached"
    assert measure_distance(package, NUMBA_CPU_NAME="generic") == "5.0 compiled"
    callee = package / "compute" / "simd.py"
    callee.write_text(
        callee.read_text().replace("_type, name)", '_type, name.replace("sqrt", "fabs"))')
    )
    assert measure_distance(package) == "25.0 compiled"


def test_kernels_run_from_a_read_only_install(package):
    # A file in place of a cache directory prevents writes for root too.
    for path in list(package.rglob("__init__.py")):
        (path.parent / "__pycache__").touch()
    assert measure_distance(package) == "5.0 compiled"
    assert measure_distance(package) == "5.0 cached"
    assert measure_distance(package, XDG_CACHE_HOME=package / "__init__.py") == "5.0 compiled"
