import pytest
from hypothesis import given
from hypothesis import strategies as st

from refbank.errors import RefbankError
from refbank.server.rejoin.progress import (
    MAX_BOOT_COUNT,
    Progress,
    find_staleness,
    merge_records,
)
from refbank.server.rejoin.state import StateFile
from refbank.system.files import write_checked_file

# The number of records that each process start writes.
BOOTS = st.lists(st.integers(1, 4), min_size=1, max_size=3 * MAX_BOOT_COUNT)


def extend_history(record, record_counts, name):
    history = []
    for boot_index, record_count in enumerate(record_counts):
        for _ in range(record_count):
            history.append(record := record.advance_counter(f"{name}{boot_index}"))
    return history


@given(BOOTS)
def test_only_an_older_disk_is_stale(record_counts):
    history = extend_history(Progress(generation=(0, 0)), record_counts, "boot")
    for record in history:
        assert find_staleness("a", history[-1], {"a": record}) is None
        assert merge_records({"a": record}, {"a": history[-1]}) == {"a": history[-1]}
        assert merge_records({"a": history[-1]}, {"a": record}) == {"a": history[-1]}
    for record in history[:-1]:
        assert find_staleness("a", record, {"a": history[-1]})


@given(BOOTS, BOOTS, st.lists(st.integers(1, 99), min_size=1, max_size=MAX_BOOT_COUNT - 1))
def test_restored_disk_cannot_count_past_its_lost_history(common, lost, restored):
    copy = extend_history(Progress(generation=(0, 0)), common, "common")[-1]
    recorded = extend_history(copy, lost, "lost")[-1]
    fork = extend_history(copy, restored, "restored")[-1]
    assert find_staleness("a", fork, {"a": recorded})
    assert merge_records({"a": recorded}, {"a": fork}) == {"a": recorded}


def test_generations_and_epochs_supersede_counters():
    old = extend_history(Progress(generation=(0, 7)), [50], "old")[-1]
    rejoined = Progress(generation=(0, 9)).advance_counter("new")
    recovered = Progress(generation=(1000, 2)).advance_counter("recovered")
    assert find_staleness("a", rejoined, {"a": old}) is None
    assert find_staleness("a", old, {"a": rejoined})
    assert find_staleness("a", old, {"b": rejoined}) is None
    assert "epoch=1000" in find_staleness("a", rejoined, {"b": recovered})
    assert find_staleness("a", None, {"b": old}) is None
    assert find_staleness("a", None, {"a": old})


async def test_corrupt_or_foreign_state_file_neither_resumes_nor_bootstraps(tmp_path):
    progress = Progress(generation=(0, 0)).advance_counter("boot")
    await StateFile(tmp_path, "a", has_marker=False).update_state(progress=progress)
    assert StateFile(tmp_path, "a", has_marker=True).state.progress == progress
    assert StateFile(tmp_path, "b", has_marker=True).state.progress is None
    content = (tmp_path / "progress").read_bytes()
    for index in range(len(content)):
        flipped = bytearray(content)
        flipped[index] ^= 4
        (tmp_path / "progress").write_bytes(flipped)
        state = StateFile(tmp_path, "a", has_marker=True).state
        assert state.progress is None and not state.may_bootstrap


def test_unknown_state_format_is_refused(tmp_path):
    write_checked_file(tmp_path / "progress", b'{"format_version": 99}')
    with pytest.raises(RefbankError, match="99"):
        StateFile(tmp_path, "a", has_marker=False)
