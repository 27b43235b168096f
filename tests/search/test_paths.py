"""Runs the exactness tests on the instruction sets that this process does not use."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from numba.core.codegen import get_host_cpu_features

from refbank.compute.compiler import INSTRUCTION_SET

AVX2_FEATURES = "+avx,+avx2,+fma,+bmi,+bmi2"
TARGETS = {
    "avx_vnni": {"NUMBA_CPU_NAME": "haswell", "NUMBA_CPU_FEATURES": f"{AVX2_FEATURES},+avxvnni"},
    "avx2": {"NUMBA_CPU_NAME": "haswell", "NUMBA_CPU_FEATURES": AVX2_FEATURES},
    "portable": {"NUMBA_CPU_NAME": "generic", "NUMBA_CPU_FEATURES": ""},
}
OTHER_PATHS = [
    name
    for name, target in TARGETS.items()
    if name != INSTRUCTION_SET
    and set(target["NUMBA_CPU_FEATURES"].split(",")) <= {"", *get_host_cpu_features().split(",")}
]
RUN_TESTS = """
import sys, pytest
from refbank.compute.compiler import INSTRUCTION_SET
assert INSTRUCTION_SET == sys.argv[1], INSTRUCTION_SET
sys.exit(pytest.main(["-q", "-x", "-p", "no:cacheprovider", *sys.argv[2:]]))
"""


@pytest.mark.parametrize("instruction_set", OTHER_PATHS)
def test_path_is_exact(instruction_set):
    paths = [
        Path(__file__).with_name(name)
        for name in (
            "test_exactness.py",
            "test_index.py",
            "test_separators.py",
            "test_far_data.py",
            "test_leaf_planes.py",
            "test_leaf_plane_margins.py",
            "test_simd.py",
        )
    ]
    result = subprocess.run(
        [sys.executable, "-c", RUN_TESTS, instruction_set, *paths],
        # Under load, BLAS threads spend minutes in spin locks on the small reference products.
        env=os.environ | TARGETS[instruction_set] | {"OPENBLAS_NUM_THREADS": "1"},
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr
