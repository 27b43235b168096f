"""One copy of a bank for all stations of a PC, none of which has to trust another."""

import gc
import os
import subprocess
import sys
import time
from pathlib import Path
from unittest.mock import AsyncMock

import numpy as np
import pytest

from refbank.replication.shared_memory import MIN_SHARED_BYTES, SharedBlobStore
from refbank.replication.sharing import HostLock, HostRegistry, SharingSource
from refbank.scoring.local_scorer import PriorityGate
from refbank.search.cpu.runtime.cancellation import PAUSED_FLAG, Cancellation
from refbank.storage.blobs import CorruptBlobError

CONTENT = np.random.default_rng(0).bytes(MIN_SHARED_BYTES + 5)
READING_SCRIPT = """
import sys
from pathlib import Path
from refbank.replication.shared_memory import SharedBlobStore
from refbank.replication.sharing import HostRegistry
root = Path(sys.argv[1])
registry = HostRegistry(root / "registry", "p", root / "b")
registry.register_replica()
content = SharedBlobStore(root / "b", registry).read(sys.argv[2])
print(flush=True)
sys.stdin.read()
"""

requires_linux = pytest.mark.skipif(sys.platform != "linux", reason="reads /proc")


def open_store(root, name):
    registry = HostRegistry(root / "registry", "p", root / name)
    blobs = SharedBlobStore(root / name, registry)
    registry.register_replica()
    return blobs, registry


def list_mapped_inodes(process_id, digest):
    lines = Path(f"/proc/{process_id}/maps").read_text().splitlines()
    return {line.split()[4] for line in lines if digest in line}


def corrupt_in_place(path):
    with path.open("r+b") as file:
        file.write(bytes(100))


@requires_linux
def test_processes_map_the_same_memory_which_outlives_its_creator(tmp_path):
    (blobs, _), (other_blobs, _) = open_store(tmp_path, "a"), open_store(tmp_path, "b")
    digest = blobs.write([CONTENT])
    other_blobs.write([CONTENT])
    command = [sys.executable, "-c", READING_SCRIPT, tmp_path, digest]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline()
        content = blobs.read(digest)
        assert (
            list_mapped_inodes("self", digest) == list_mapped_inodes(process.pid, digest) != set()
        )
    assert content == CONTENT and content.readonly
    del content
    gc.collect()
    assert not list_mapped_inodes("self", digest)


def test_loaded_blob_is_unaffected_by_its_file(tmp_path):
    blobs, _ = open_store(tmp_path, "a")
    content = blobs.read(digest := blobs.write([CONTENT]))
    corrupt_in_place(blobs.get_path(digest))
    os.truncate(blobs.get_path(digest), 200)
    assert content == CONTENT


def test_corrupt_file_is_never_loaded(tmp_path):
    blobs, _ = open_store(tmp_path, "a")
    corrupt_in_place(blobs.get_path(digest := blobs.write([CONTENT])))
    with pytest.raises(CorruptBlobError):
        blobs.read(digest)


@requires_linux
def test_memory_of_a_peer_is_verified(tmp_path):
    blobs, _ = open_store(tmp_path, "a")
    digest = blobs.write([CONTENT])
    with open(os.memfd_create(f"refbank-{digest}"), "w+b") as unfinished:
        unfinished.truncate(len(CONTENT))
        assert blobs.read(digest) == CONTENT


async def test_corrupt_file_of_a_peer_is_downloaded_instead(tmp_path):
    (blobs, registry), (other_blobs, _) = open_store(tmp_path, "a"), open_store(tmp_path, "b")
    intact, corrupt = other_blobs.write([b"intact"]), other_blobs.write([b"corrupt"])
    corrupt_in_place(other_blobs.get_path(corrupt))
    source = AsyncMock()
    await SharingSource(source, blobs, registry).fetch_blobs([intact, corrupt])
    source.fetch_blobs.assert_called_once_with([corrupt])
    assert blobs.list_digests() == [intact]


async def test_station_works_alone_without_a_writable_registry(tmp_path):
    (tmp_path / "registry").touch()
    (blobs, registry), source = open_store(tmp_path, "a"), AsyncMock()
    assert blobs.read(blobs.write([CONTENT])) == CONTENT
    await SharingSource(source, blobs, registry).fetch_blobs(["0" * 64])
    source.fetch_blobs.assert_called_once()


def test_lock_of_a_stalled_holder_is_taken_over(tmp_path):
    path = tmp_path / "lock"
    path.write_text(str(os.getpid()))
    lock = HostLock(path)
    assert not lock.try_acquire() and path.exists()
    os.utime(path, (time.time() - 60,) * 2)
    assert any(lock.try_acquire() for _ in range(2))
    lock.release()
    assert not path.exists()


def test_background_search_pauses_for_live_parts_but_does_not_starve():
    now, search = [0.0], Cancellation()
    gate = PriorityGate(lambda: now[0])
    with gate.enter_background(search):
        now[0] += 100
        with gate.enter_live():
            assert search.flags[PAUSED_FLAG]
        assert not search.flags[PAUSED_FLAG]
        with gate.enter_live():
            now[0] += 100
            with gate.enter_live():
                assert not search.flags[PAUSED_FLAG]
