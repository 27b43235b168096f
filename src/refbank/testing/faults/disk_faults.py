"""Lost, old, corrupt, full and slow disks of nodes. Each function injects one fault."""

from __future__ import annotations

import contextlib
import io
import itertools
import logging
import os
import re
import shutil
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
from blake3 import blake3

from refbank.protocol.ledger import LedgerChunk
from refbank.quorum import compute_majority, compute_max_minority
from refbank.server.cluster import keys
from refbank.storage.directories import LocalDirectory
from refbank.storage.packs import Packs, encode_digests
from refbank.testing.directories import find_part_type_directory
from refbank.testing.faults import audit, targets
from refbank.testing.faults.part_types import PART_TYPES
from refbank.testing.faults.process_faults import restart_bare_majority
from refbank.testing.faults.sandbox import Disk, run_command
from refbank.testing.faults.testbed import FaultTestbed, repeat_in_background
from refbank.testing.history.model import list_versions

_CORRUPT_BLOB_COUNT = 24
_DIGEST_LENGTH = 64
_REJOIN_FAILPOINTS = ("rejoin-after-removal", "rejoin-after-learner", "rejoin-after-generation")

logger = logging.getLogger(__name__)


def replace_content(directory: Path, backup_directory: Path | None = None) -> None:
    """Empty `directory`, which may be a mount point, and move a backup's content into it."""
    for path in directory.iterdir():
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()
    if backup_directory is not None:
        run_command("cp", "-a", f"{backup_directory}/.", directory)
        shutil.rmtree(backup_directory)
    if directory.is_mount():  # A later power loss drops only what the product has not synced.
        run_command("sync", "--file-system", directory)


def back_up_disk(testbed: FaultTestbed, index: int) -> Path:
    """Copy a running node's directory at one instant, like a volume snapshot."""
    backup_directory = testbed.directory / f"node-{index}.backup"
    testbed.cluster.pause_node(index)
    time.sleep(0.3)  # Lets system calls that are in progress end.
    run_command("cp", "-a", testbed.cluster.get_data_directory(index), backup_directory)
    testbed.cluster.resume_node(index)
    return backup_directory


def restart_with_empty_disks(testbed: FaultTestbed, indices: Sequence[int]) -> None:
    testbed.kill_nodes(indices)
    for index in indices:
        replace_content(testbed.cluster.get_data_directory(index))
    testbed.start_nodes(indices)


def empty_disks(testbed: FaultTestbed) -> None:
    restart_with_empty_disks(testbed, testbed.choose_minority())
    testbed.expect_publishing()


def empty_disk_during_outage(testbed: FaultTestbed) -> None:
    """A node rejoins while another is down, and then counts toward a bare majority."""
    absent, emptied, *others = testbed.choose_nodes(compute_majority(len(testbed.voters)))
    testbed.kill_nodes([absent])
    restart_with_empty_disks(testbed, [emptied])
    testbed.expect_recovery([index for index in testbed.nodes if index != absent])
    testbed.kill_nodes(others)
    testbed.expect_publishing()
    testbed.start_nodes(testbed.nodes)


def kill_all_during_rejoin(testbed: FaultTestbed) -> None:
    armed_path = testbed.failpoint_directory / f"{testbed.rng.choice(_REJOIN_FAILPOINTS)}.stop"
    armed_path.touch()
    restart_with_empty_disks(testbed, testbed.choose_minority())
    targets.wait_until_triggered(armed_path)
    logger.info("killing all nodes at %s", armed_path.stem)
    with testbed.allow_lost_quorum():
        testbed.kill_nodes(testbed.nodes)
        testbed.start_nodes(testbed.nodes)
    testbed.expect_publishing()


def restore_disks(testbed: FaultTestbed) -> None:
    backups = {index: back_up_disk(testbed, index) for index in testbed.choose_minority()}
    testbed.expect_publishing()
    testbed.expect_recovery()
    testbed.kill_nodes(list(backups))
    for index, backup_directory in backups.items():
        replace_content(testbed.cluster.get_data_directory(index), backup_directory)
    testbed.start_nodes(backups)
    testbed.expect_publishing()


def form_stale_majority(testbed: FaultTestbed) -> None:
    """A node loses writes that a bare majority held, and meets the nodes that missed them.

    With an empty disk it returns before any node that has the writes. With an old disk, one of
    those is up, because otherwise no protocol could detect the loss.
    """
    lagging = testbed.choose_nodes(compute_max_minority(len(testbed.voters)))
    target, observer, *others = testbed.list_other_nodes(lagging)
    backup_directory = back_up_disk(testbed, target) if testbed.rng.random() < 0.5 else None
    logger.info("target %d has backup %s; observer %d", target, backup_directory, observer)
    testbed.kill_nodes(lagging)
    testbed.expect_publishing()
    with testbed.allow_lost_quorum():
        testbed.kill_nodes([target, *others, *([] if backup_directory else [observer])])
        replace_content(testbed.cluster.get_data_directory(target), backup_directory)
        testbed.start_nodes([target, *lagging])
        if backup_directory is None:
            time.sleep(8.0)
            testbed.expect_no_acknowledgement([target, *lagging])
            testbed.start_nodes([observer])
    testbed.expect_publishing()
    testbed.start_nodes(testbed.nodes)


def _flip_bit(testbed: FaultTestbed, path: Path) -> None:
    """Flip one bit in the used part of a file; a log file has a preallocated end."""
    with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
        if content := file.read().rstrip(b"\0"):
            offset = testbed.rng.randrange(len(content))
            file.seek(offset)
            file.write(bytes([content[offset] ^ 1 << testbed.rng.randrange(8)]))
            logger.info("flipped a bit at offset %d of %s", offset, path)


def _flip_bits(testbed: FaultTestbed, index: int) -> None:
    """Corrupt some blobs, mostly new ones, and about half of the other files."""
    directory = testbed.cluster.get_data_directory(index)
    modified_at = {}
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            if path.is_file():
                modified_at[path] = path.stat().st_mtime
    paths = sorted(modified_at, key=modified_at.__getitem__)
    blobs = [path for path in paths if len(path.name) == _DIGEST_LENGTH]
    for candidates in (blobs[-4 * _CORRUPT_BLOB_COUNT :], blobs):
        for path in testbed.rng.sample(candidates, min(len(blobs), _CORRUPT_BLOB_COUNT // 2)):
            _flip_bit(testbed, path)
    for path in paths:
        if len(path.name) != _DIGEST_LENGTH and testbed.rng.random() < 0.5:
            _flip_bit(testbed, path)


def corrupt_stopped_disks(testbed: FaultTestbed) -> None:
    indices = testbed.choose_minority()
    testbed.kill_nodes(indices)
    for index in indices:
        _flip_bits(testbed, index)
    testbed.start_nodes(indices)
    testbed.expect_publishing()


def corrupt_running_disks(testbed: FaultTestbed) -> None:
    """The restart at the end makes the nodes read what they had only written."""
    indices = testbed.choose_minority()
    for index in indices:
        _flip_bits(testbed, index)
    testbed.expect_publishing()
    testbed.kill_nodes(indices)
    testbed.start_nodes(indices)


def corrupt_etcd_records(testbed: FaultTestbed) -> None:
    """Corrupt records that a commit is about to compare, in one running etcd member's file.

    A bit at a random offset almost always lies in a free page or in a superseded revision.
    """
    merger = targets.stop_active_merger(testbed)
    index = testbed.rng.choice([merger, *testbed.choose_nodes(1)])
    key = testbed.rng.choice([keys.LEASES, keys.HEADS, keys.PENDING, keys.TAILS, keys.PART_TYPES])
    relative_offset, mask = testbed.rng.randrange(48), 1 << testbed.rng.randrange(8)
    logger.info("corrupting byte %d of the %s records of node-%d", relative_offset, key, index)
    time.sleep(0.3)  # etcd writes its database file in batches.
    (path,) = testbed.cluster.get_data_directory(index).glob("etcd/**/snap/db")
    with path.open("r+b", buffering=0) as file:
        content = file.read()
        for match in re.finditer(key.encode(), content):
            offset = min(match.start() + relative_offset, len(content) - 1)
            os.pwrite(file.fileno(), bytes([content[offset] ^ mask]), offset)
    testbed.cluster.resume_node(merger)
    testbed.expect_publishing()
    testbed.kill_nodes([index])
    testbed.start_nodes([index])


@contextlib.contextmanager
def keep_disks_full(disks: Sequence[Disk]) -> Iterator[None]:
    def fill_disks() -> None:  # Garbage collection keeps freeing space.
        for disk in disks:
            disk.fill_free_space()

    try:
        with repeat_in_background(fill_disks):
            yield
    finally:
        for disk in disks:
            disk.release_free_space()


def _publish_with_full_disks(testbed: FaultTestbed, indices: Sequence[int]) -> None:
    with keep_disks_full([testbed.get_disk(index) for index in indices]):
        testbed.expect_publishing()
        testbed.sleep_randomly(5.0)
        testbed.expect_publishing()


def fill_minority_disks(testbed: FaultTestbed) -> None:
    _publish_with_full_disks(testbed, testbed.choose_minority())


def fill_replica_disks(testbed: FaultTestbed) -> None:
    """Fill the disks of a shard's replicas, so that only other nodes can load new versions."""
    _publish_with_full_disks(testbed, targets.find_replicas(testbed))


def fill_all_disks(testbed: FaultTestbed) -> None:
    """Scoring goes on, also from nodes that restart with no free space."""
    disks = [testbed.get_disk(index) for index in testbed.voters]
    with testbed.allow_lost_quorum(), keep_disks_full(disks):
        testbed.sleep_randomly(10.0)
        testbed.expect_serving()
        restarted = testbed.choose_nodes(testbed.rng.randint(1, len(testbed.voters)))
        testbed.kill_nodes(restarted)
        testbed.start_nodes(restarted)
        testbed.expect_serving()
    testbed.expect_publishing()


@contextlib.contextmanager
def keep_disks_blocked(disks: Sequence[Disk]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for disk in disks:
            disk.block_writes()
            stack.callback(disk.unblock_writes)
        yield


def block_replica_disks(testbed: FaultTestbed) -> None:
    """Writes to the disks of a shard's replicas hang, while those nodes answer heartbeats."""
    with keep_disks_blocked([testbed.get_disk(index) for index in targets.find_replicas(testbed)]):
        testbed.expect_publishing()
        testbed.expect_publishing()


def slow_disks(testbed: FaultTestbed) -> None:
    """Block all writes of a minority for up to 3 s at a time, with 50 ms in between."""
    disks = [testbed.get_disk(index) for index in testbed.choose_minority()]
    stall_seconds = testbed.rng.choice([0.3, 1.0, 3.0])

    def stall_disks() -> None:
        with keep_disks_blocked(disks):
            time.sleep(stall_seconds)

    with repeat_in_background(stall_disks):
        testbed.expect_publishing()


def cut_node_power(testbed: FaultTestbed, indices: Sequence[int]) -> None:
    assert testbed.network is not None
    for index in indices:
        testbed.cluster.pause_node(index)
    for index in indices:
        testbed.get_disk(index).cut_power()
        testbed.network.reset_host(f"node-{index}")
    testbed.kill_nodes(indices)
    for index in indices:
        testbed.get_disk(index).restore_power()


def cut_minority_power(testbed: FaultTestbed) -> None:
    indices = testbed.choose_minority()
    cut_node_power(testbed, indices)
    testbed.expect_publishing()
    testbed.start_nodes(indices)


def cut_all_power(testbed: FaultTestbed) -> None:
    with testbed.allow_lost_quorum():
        cut_node_power(testbed, testbed.nodes)
    restart_bare_majority(testbed)


def _list_permanent_blobs(testbed: FaultTestbed, part_type: str) -> Iterator[str]:
    client, skips = testbed.client, [r for r in testbed.restores if r.part_type == part_type]
    for version in list_versions(client.get_manifest(part_type).version, skips):
        manifest, ledger = client.get_manifest(part_type, version), io.BytesIO()
        yield from (manifest.digest, manifest.ledger, manifest.row_changes)
        client.download_blob(part_type, manifest.ledger, ledger.write)
        for entry in msgspec.json.decode(ledger.getvalue(), type=LedgerChunk).entries:
            yield entry.contribution.blob


def expect_repaired_disks(testbed: FaultTestbed) -> None:
    """Every voting node ends up with intact blobs only, and all those of the version chain."""
    required = {p.name: set(_list_permanent_blobs(testbed, p.name)) for p in PART_TYPES}

    def list_problems() -> list[str]:
        problems = []
        for index, name in itertools.product(testbed.voters, required):
            directory = find_part_type_directory(testbed.cluster.get_data_directory(index), name)
            paths = list(directory.rglob("?" * _DIGEST_LENGTH))
            # In this order, a blob that is being packed is in one of the two lists.
            packs = Packs(LocalDirectory(directory / "blobs" / "packs"))
            pack_index = packs.read_index()
            paths += map(packs.get_path, pack_index.names)
            problems += [f"{directory} has the damaged pack {pack}" for pack in pack_index.damaged]
            loose = {path.name for path in paths}
            missing = [
                d for d in required[name] - loose if not pack_index.find_packed(encode_digests([d]))
            ]
            problems += [f"{directory} lacks blob {digest}" for digest in missing]
            for path in paths:
                with contextlib.suppress(FileNotFoundError):
                    if blake3(path.read_bytes()).hexdigest() != path.stem:
                        problems.append(f"{path} is corrupt")
        return problems

    audit.wait_until_resolved("recovery", list_problems)
