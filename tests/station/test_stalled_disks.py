"""No verdict waits for a stalled disk beyond its timeout."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest

from refbank import errors
from refbank.protocol.identity import ClusterIdentity, add_ancestors
from refbank.station.cluster_binding import ClusterBinding
from refbank.system.files import AtomicFile

HANG_TIMEOUT_SECONDS = 60


@contextlib.contextmanager
def stall_writes():
    """Yield a function that makes a call, and raises TimeoutError if that waits for the disk."""
    resumed, write = threading.Event(), AtomicFile.write

    def write_after_stall(file, data):
        resumed.wait()
        write(file, data)

    with pytest.MonkeyPatch.context() as patch, ThreadPoolExecutor() as executor:
        patch.setattr(AtomicFile, "write", write_after_stall)
        try:
            yield lambda *call, **options: executor.submit(*call, **options).result(
                HANG_TIMEOUT_SECONDS
            )
        finally:
            resumed.set()


@pytest.fixture
def station(line):
    line.create_part_type(capacity=1000)
    line.publish_vectors(line.sample_patches(300))
    with line.open_station() as station:
        station.calibrate_threshold(line.sample_parts(19), 0.05)
        yield station


def test_first_verdict_on_a_version_times_out(line, station):
    part = line.export_bank()[:20]
    with stall_writes() as call:
        version = line.publish_vectors(line.sample_patches(10))
        for _ in range(2):
            verdict = call(station.inspect_part, part, timeout_seconds=1)
            assert verdict.outcome == "not_inspected"
        assert "cannot store the version floor" in call(station.inspect_part, part).reason
    line.wait_until(lambda: station.inspect_part(part).version == version)


def test_shift_delays_no_verdict_and_is_stored_afterwards(line, station):
    part = line.sample_patches(20, offset=2.0)
    assert station.inspect_part(part).outcome == "fail"
    with stall_writes() as call:
        assert {call(station.inspect_part, part).outcome for _ in range(50)} == {"fail"}
        assert call(station.get_state).has_shift
    station.close()
    with line.open_station() as station:
        assert station.get_state().has_shift


def test_adoption_of_a_restored_cluster_times_out(tmp_path):
    own, new = (ClusterIdentity(cluster_id=name, created_at_ms=1) for name in ("own", "new"))
    restored = add_ancestors(new, own.list_lineage(), 2)
    binding = ClusterBinding(tmp_path, Mock(), Mock(), own)
    with stall_writes() as call, pytest.raises(errors.UnavailableError, match="disk"):
        call(binding.check_identity, restored, 0.01)
    binding.check_identity(restored)
    assert binding.identity == restored


def test_adoption_after_a_timeout_does_not_replace_its_reason(line, station, monkeypatch):
    inspector = station._components.inspector
    new = ClusterIdentity(cluster_id="new", created_at_ms=1)
    restored = add_ancestors(new, inspector.binding.identity.list_lineage(), 2)
    part = line.sample_patches(20)
    error = errors.UnavailableError("no node has the version")
    with stall_writes() as call:
        monkeypatch.setattr(inspector.bank.client, "get_cluster_identity", lambda: restored)
        monkeypatch.setattr(inspector.paths, "run_on_paths", Mock(side_effect=error))
        assert str(error) in call(station.inspect_part, part, timeout_seconds=0.1).reason
