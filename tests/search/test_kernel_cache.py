import compileall
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import refbank

SCRIPT = """
import resource, sys, tempfile

if "read-only" in sys.argv:
    tempfile.TemporaryFile = lambda **_: open("/", "w")

from refbank.compute.compiler import compile_cached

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
        [sys.executable, tmp_path / "kernel.py", *arguments],
        env=environment,
        text=True,
        stderr=subprocess.STDOUT,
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


def test_read_only_cache_is_used_and_a_miss_warns(run_kernel):
    assert "set NUMBA_CACHE_DIR" in run_kernel("read-only")
    run_kernel()
    assert run_kernel("read-only") == "2 1.5 2"


def test_bundle_without_sources_caches_kernels_until_its_code_changes(tmp_path):
    """Like a PyInstaller bundle, an archive has no file for a module."""
    package = tmp_path / "bundle" / "refbank"
    ignored = shutil.ignore_patterns("__pycache__", "server", "testing")
    shutil.copytree(Path(refbank.__file__).parent, package, ignore=ignored)
    (package.parent / "kernel.py").write_text(SCRIPT)

    def create_bundle():
        compileall.compile_dir(package.parent, quiet=1, legacy=True)
        for path in package.parent.rglob("*.py"):
            path.unlink()
        shutil.make_archive(package.parent, "zip", package.parent)

    def run_bundle():
        paths = {"PYTHONPATH": f"{package.parent}.zip", "NUMBA_CACHE_DIR": str(tmp_path / "cache")}
        command = [sys.executable, "-c", "import kernel"]
        return subprocess.check_output(command, env=os.environ | paths, text=True).strip()

    create_bundle()
    assert [run_bundle(), run_bundle()] == ["2 1.5 0", "2 1.5 2"]
    (package / "search" / "cpu" / "query" / "added.py").write_text("LIMIT = 1")
    create_bundle()
    assert run_bundle() == "2 1.5 0"
