from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from refbank.errors import UnavailableError
from refbank.replication.memory import MemoryGuard


@pytest.fixture
def memory(monkeypatch):
    memory = SimpleNamespace(available=250)
    monkeypatch.setattr("psutil.virtual_memory", lambda: memory)
    return memory


def test_concurrent_loads_cannot_count_on_the_same_memory(memory):
    guard = MemoryGuard(release_memory := Mock())
    with guard.reserve_bytes(100), pytest.raises(UnavailableError), guard.reserve_bytes(100):
        pass
    with guard.reserve_bytes(100):
        release_memory.assert_called_once()


def test_load_proceeds_if_old_versions_free_enough(memory):
    guard = MemoryGuard(lambda: setattr(memory, "available", 400))
    with guard.reserve_bytes(200):
        assert memory.available == 400
