"""The files in which a follower adds decisions to a backup, and indexes of format 1."""

import itertools

import msgspec
import pytest
from msgspec.structs import replace

from refbank.banks import backup_decisions
from refbank.banks.backup import INDEX_NAME, BackupEntry, BackupIndex, write_backup_index
from refbank.banks.backup_decisions import (
    DecisionFile,
    add_decisions,
    delete_decision_files,
    has_follower,
    list_decision_files,
    lock_for_following,
    read_backup,
    write_decision_file,
)
from refbank.errors import InvalidInputError
from refbank.protocol.backups import SubjectState
from refbank.protocol.channels import ChannelState, VersionPointer
from refbank.protocol.identity import ClusterIdentity
from refbank.protocol.ledger import Removal
from refbank.protocol.messages import PartType, Tombstone
from refbank.protocol.removals import convert_to_stored
from refbank.storage.directories import LocalDirectory
from refbank.system.files import write_checked_file


def create_part_type(part_type_id):
    return PartType(
        name="door",
        part_type_id=part_type_id,
        dimension=16,
        capacity=100,
        extractor_id=None,
        epsilon=0.01,
        shard_count=2,
        group="main",
    )


def create_removal(contribution_id, row_indices=()):
    return Removal(
        kind="withdrawal" if row_indices else "retraction",
        contribution_id=contribution_id,
        row_indices=row_indices,
        author="alice",
        reason="a crack",
        created_at=1.0,
    )


def create_file(part_type_id, contribution_id, deleted_ids=(), cluster_id="c"):
    fields = {"last_version": 1, "next_version": 2, "deleted_at": 1.0, "deleted_by": "alice"}
    tombstones = tuple(Tombstone(name="door", part_type_id=key, **fields) for key in deleted_ids)
    part_type = create_part_type(part_type_id)
    return DecisionFile(
        cluster_id=cluster_id,
        state=SubjectState(part_type=part_type, tombstones=tombstones, credential=None),
        removals=(create_removal(contribution_id),),
    )


INDEX = BackupIndex(
    created_at=1.0,
    entries=(BackupEntry(part_type=create_part_type("first"), version=1, digest="d"),),
    cluster=ClusterIdentity(cluster_id="c", created_at_ms=1),
)


def list_removed_ids(entries):
    return {e.part_type.part_type_id: [r.contribution_id for r in e.removals] for e in entries}


def test_the_order_and_repetition_of_files_do_not_matter():
    files = [
        create_file("first", "a"),
        create_file("second", "b", ["first"]),
        create_file("third", "c", ["first", "second"]),
    ]
    for ordered in itertools.permutations(files):
        index = add_decisions(add_decisions(INDEX, ordered), ordered)
        assert list_removed_ids(index.entries) == {"third": ["c"]}
        assert list_removed_ids(index.deleted_entries) == {"first": ["a"], "second": ["b"]}
        assert {item.part_type_id for item in index.tombstones} == {"first", "second"}


def test_a_damaged_file_is_read_from_its_copy_or_refused(tmp_path):
    write_backup_index(LocalDirectory(tmp_path), INDEX)
    with lock_for_following(LocalDirectory(tmp_path)):
        write_decision_file(LocalDirectory(tmp_path), create_file("first", "a"))
    (path,) = tmp_path.glob("decisions/*.decisions")
    path.write_bytes(b"corrupt")
    assert list_removed_ids(read_backup(LocalDirectory(tmp_path)).entries) == {"first": ["a"]}
    path.with_suffix(".copy").unlink()
    with pytest.raises(InvalidInputError, match=f"{path.name} and its copy"):
        read_backup(LocalDirectory(tmp_path))


def test_a_lost_clusters_file_does_not_delete_an_undeleted_part_type_again(tmp_path):
    write_backup_index(LocalDirectory(tmp_path), INDEX)
    with lock_for_following(LocalDirectory(tmp_path)):
        write_decision_file(
            LocalDirectory(tmp_path), create_file("second", "a", ["first"], cluster_id="lost")
        )
    assert read_backup(LocalDirectory(tmp_path)) == INDEX


def test_a_follower_keeps_its_id_unless_the_directory_is_another(tmp_path):
    with lock_for_following(LocalDirectory(tmp_path / "first")) as expected:
        assert has_follower(LocalDirectory(tmp_path / "first"))
    assert not has_follower(LocalDirectory(tmp_path / "first"))
    with lock_for_following(LocalDirectory(tmp_path / "first")) as follower_id:
        assert follower_id == expected
    with lock_for_following(
        LocalDirectory((tmp_path / "first").rename(tmp_path / "second"))
    ) as follower_id:
        assert follower_id != expected


def test_an_index_of_format_1_keeps_its_unpublished_removals(tmp_path):
    expected = (create_removal("a"), create_removal("b"), create_removal("c", (1, 2)))
    unmatched, retraction, withdrawal = map(convert_to_stored, expected)
    entry = {"part_type": create_part_type("door"), "version": 0, "digest": None} | {
        "unmatched_retractions": [unmatched],
        "pending_removals": {"retractions": [retraction], "withdrawals": [withdrawal]},
    }
    for key in ("entries", "deleted_entries"):
        tombstones = create_file("", "", ["door"] * (key != "entries")).state.tombstones
        content = {"format_version": 1, "created_at": 1.0, "entries": [], "tombstones": tombstones}
        write_checked_file(tmp_path / INDEX_NAME, msgspec.json.encode(content | {key: [entry]}))
        assert getattr(read_backup(LocalDirectory(tmp_path)), key)[0].removals == expected


def test_the_highest_promotion_of_a_version_that_the_backup_has_is_kept():
    def create_state(version):
        return ChannelState(policy="manual", stable=VersionPointer(version, "d"), policy_revision=1)

    entry = replace(INDEX.entries[0], version=2, channel=create_state(1))
    file = create_file("first", "a")
    files = [replace(file, state=replace(file.state, channel=create_state(v))) for v in (2, 3)]
    (united,) = add_decisions(replace(INDEX, entries=(entry,)), files).entries
    assert united.channel.stable.version == 2


@pytest.mark.parametrize("is_listed", [False, True])
def test_a_concurrent_pass_hides_no_decision_from_a_reader(tmp_path, monkeypatch, is_listed):
    def list_beside_pass(directory):
        names = list_decision_files(directory)
        if names:
            write_backup_index(directory, read_backup(directory, names))
            delete_decision_files(directory, names)
        return names if is_listed else []

    write_backup_index(directory := LocalDirectory(tmp_path), INDEX)
    with lock_for_following(directory):
        write_decision_file(directory, create_file("first", "a"))
    monkeypatch.setattr(backup_decisions, "list_decision_files", list_beside_pass)
    assert list_removed_ids(read_backup(directory).entries) == {"first": ["a"]}
