"""Fixtures for the end-to-end tests of the command line and the HTTP API."""

import asyncio
import inspect
import io
import os
import pickle
import secrets
import tempfile
from dataclasses import dataclass

import numpy as np
import pytest
from hypothesis import HealthCheck, settings

from refbank.concurrency import run_coroutine
from refbank.deployment.ports import PORT_COUNTER_VARIABLE
from refbank.protocol.ledger import Receipt
from refbank.timers import set_timer_scale

pytest_plugins = ["scheduling"]

TIMER_SCALE = 0.1

# No test may depend on the machine's speed.
settings.register_profile("untimed", deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.register_profile("thorough", settings.get_profile("untimed"), max_examples=20_000)
settings.load_profile("untimed")


def pytest_addoption(parser):
    parser.addoption("--no-cluster", action="store_true", help="skip tests that start a cluster")
    parser.addoption("--compiled", action="store_true", help="`make kernels` has just run")


def pytest_configure(config):
    def skip_test(*_, **__):
        pytest.skip("it starts a cluster")

    config.addinivalue_line("markers", "real_timers: its own clusters and stations are not scaled")
    patch = pytest.MonkeyPatch()
    config.add_cleanup(patch.undo)
    if PORT_COUNTER_VARIABLE not in os.environ:  # The workers inherit it.
        counter = tempfile.NamedTemporaryFile()  # noqa: SIM115
        config.add_cleanup(counter.close)
        counter.truncate(secrets.randbelow(2**16))  # Other runs on this machine start elsewhere.
        patch.setenv(PORT_COUNTER_VARIABLE, counter.name)
    if config.getoption("--no-cluster"):
        patch.setattr("refbank.testing.local_cluster.LocalCluster.__init__", skip_test)
    if config.getoption("--compiled"):  # The workers would check the cache in turn, for seconds.
        patch.setattr("refbank.testing.local_cluster.warm_kernel_cache", lambda: None)


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    if not inspect.iscoroutinefunction(pyfuncitem.obj):
        return None
    names = inspect.signature(pyfuncitem.obj).parameters

    async def run_test():  # The signal of pytest-timeout does not end a running uvloop.
        async with asyncio.timeout(float(pyfuncitem.config.getini("timeout"))):
            await pyfuncitem.obj(**{name: pyfuncitem.funcargs[name] for name in names})

    run_coroutine(run_test())
    return True


@pytest.fixture(scope="session", autouse=True)
def isolate_replica_sharing(tmp_path_factory):
    """Keep the tests' stations out of the user's cache directory."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("REFBANK_SHARING_DIRECTORY", str(tmp_path_factory.mktemp("sharing")))
        yield


@pytest.fixture(scope="session", autouse=True)
def scale_timers():
    with set_timer_scale(TIMER_SCALE):
        yield


@pytest.fixture(autouse=True)
def keep_real_timers(request):
    """The tests of the client and the protocol count probes and retries, in virtual time."""
    is_real = request.path.parent.name in ("client", "protocol")
    with set_timer_scale(
        1 if is_real or request.node.get_closest_marker("real_timers") else TIMER_SCALE
    ):
        yield


def encode_npy(array, **options):
    buffer = io.BytesIO()
    np.save(buffer, array, **options)
    return buffer.getvalue()


def create_rows(row_count, seed):
    """Return rows of dimension 16 that float16 represents exactly."""
    rows = np.random.default_rng(seed).standard_normal((row_count, 16))
    return rows.astype(np.float16).astype(np.float32)


def encode_with_value(value, dtype=np.float32):
    rows = create_rows(10, 0).astype(dtype)
    rows[7, 3] = value
    return encode_npy(rows)


def encode_npz():
    buffer = io.BytesIO()
    np.savez(buffer, rows=create_rows(10, 0))
    return buffer.getvalue()


# name: (file content, pattern that the error must match)
INVALID_ARRAYS = {
    "nan": (encode_with_value(np.nan), "nan at row 7, column 3"),
    "infinity": (encode_with_value(-np.inf), "-inf at row 7, column 3"),
    "float32-overflow": (encode_with_value(1e300, np.float64), r"1e\+300 at row 7"),
    "wrong-dimension": (encode_npy(np.ones((10, 15))), r"\(10, 15\).*16"),
    "one-axis": (encode_npy(np.ones(16)), r"shape \(16,\)"),
    "scalar": (encode_npy(np.float32(1)), r"shape \(\)"),
    "no-rows": (encode_npy(np.ones((0, 16))), "empty"),
    "no-bytes": (b"", r"not a \.npy"),
    "truncated-data": (encode_npy(create_rows(10, 0))[:-5], "truncated"),
    "truncated-header": (encode_npy(create_rows(10, 0))[:40], "truncated"),
    "trailing-data": (encode_npy(create_rows(10, 0)) + b"\0", "trailing"),
    "object-array": (encode_npy(np.full((2, 16), None), allow_pickle=True), "pickle"),
    "pickle": (pickle.dumps(create_rows(10, 0)), "pickle"),
    "npz": (encode_npz(), "npz"),
    "json": (b"[[1.0, 2.0]]", "JSON"),
    "complex": (encode_npy(np.ones((2, 16), complex)), "complex"),
    "strings": (encode_npy(np.full((2, 16), "1")), "dtype"),
}

# Each maps 48 float32 rows to another form of the same rows.
ARRAY_FORMS = {
    "float16": lambda rows: rows.astype(np.float16),
    "float64": lambda rows: rows.astype(np.float64),
    "fortran": np.asfortranarray,
    "big-endian": lambda rows: rows.astype(">f4"),
    "grid": lambda rows: rows.reshape(6, 8, 16),
    "batch": lambda rows: rows.reshape(2, 4, 6, 16),
    "all": lambda rows: np.asfortranarray(rows.reshape(2, 4, 6, 16).astype(">f8")),
}


@dataclass(frozen=True)
class PublishedBank:
    name: str
    rows: np.ndarray  # row i has the vector ID i
    receipt: Receipt

    def compute_distances(self, patches):
        """Return the float64 matrix of distances from `patches` to the rows."""
        queries = patches.reshape(-1, 1, 16).astype(np.float64)
        return np.linalg.norm(queries - self.rows, axis=2)


@pytest.fixture(params=INVALID_ARRAYS)
def invalid_array(request):
    return INVALID_ARRAYS[request.param]


@pytest.fixture(params=ARRAY_FORMS)
def convert_to_form(request):
    return ARRAY_FORMS[request.param]


@pytest.fixture(name="encode_npy", scope="session")
def get_npy_encoder():
    return encode_npy


@pytest.fixture(name="create_rows", scope="session")
def get_row_factory():
    return create_rows


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """Three storage nodes and one scoring-only node, for tests that inject no fault."""
    from refbank.testing import LocalCluster

    with LocalCluster(tmp_path_factory.mktemp("cluster"), 3, scoring_node_count=1) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def admin_client(shared_cluster):
    return shared_cluster.create_client()


@pytest.fixture
def empty_part_type(admin_client):
    return admin_client.create_part_type(f"part-{secrets.token_hex(4)}", 16, 1000).name


@pytest.fixture(scope="module")
def published_bank(admin_client):
    """A part type with one version, which tests must not change."""
    rows = create_rows(300, 1)
    admin_client.create_part_type("published", 16, 1000)
    receipt = admin_client.submit_contribution("published", rows, station_id="s1", sequence=1)
    assert admin_client.wait_until_published(receipt) == 1
    return PublishedBank("published", rows, receipt)


@pytest.fixture
def assert_nothing_stored(shared_cluster, admin_client):
    from refbank.testing.directories import find_part_type_directory

    def check_part_type(name):
        (status,) = [p for p in admin_client.get_status().part_types if p.part_type.name == name]
        assert (status.version, status.pending_count) == (0, 0)
        for index in range(shared_cluster.node_count):
            blob_directory = (
                find_part_type_directory(shared_cluster.get_data_directory(index), name) / "blobs"
            )
            assert list(blob_directory.glob("*")) == []

    return check_part_type
