"""The decisions that a follower has added to a backup since its index was written.

Each file is immutable and has a copy. A follower writes them without the backup's lock, so neither
a long pass nor a restore delays them. The next pass moves them into the index.
"""

from __future__ import annotations

import contextlib
import math
import os
import secrets
from collections.abc import Iterable, Iterator

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from refbank.banks.backup import BackupEntry, BackupIndex, read_backup_index
from refbank.errors import InvalidInputError
from refbank.formats import decode_record
from refbank.protocol.backups import SubjectState
from refbank.protocol.channels import ChannelState, VersionPointer
from refbank.protocol.identity import get_cluster_id
from refbank.protocol.ledger import Removal
from refbank.protocol.records import LedgerRecord, unite_records
from refbank.protocol.removals import unite_removals
from refbank.storage.directories import Directory, delete_partial_files

DECISIONS_FORMAT_VERSION = 1
_DIRECTORY_NAME = "decisions"
_ID_FILE_NAME = "follower-id"
_SUFFIXES = (".decisions", ".copy")


class DecisionFile(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = DECISIONS_FORMAT_VERSION
    cluster_id: str
    state: SubjectState
    removals: tuple[Removal, ...] = ()  # of `state.part_type`
    records: tuple[LedgerRecord, ...] = ()  # likewise


@contextlib.contextmanager
def lock_for_following(directory: Directory) -> Iterator[str]:
    """Exclude a second follower, and yield an ID that is the same after each restart."""
    with (own_directory := directory / _DIRECTORY_NAME).hold_lock("follower"):
        delete_partial_files(own_directory)
        if (nonce := own_directory.read_checked_file(_ID_FILE_NAME)) is None:
            own_directory.write_checked_file(_ID_FILE_NAME, nonce := secrets.token_bytes(16))
        # A copy has another ID.
        yield blake3(nonce + os.fsencode(directory.resolve_address())).hexdigest(8)


def has_follower(directory: Directory) -> bool:
    return (directory / _DIRECTORY_NAME).is_locked()


def write_decision_file(directory: Directory, file: DecisionFile) -> None:
    name, content = secrets.token_hex(16), msgspec.json.encode(file)
    for suffix in _SUFFIXES:
        (directory / _DIRECTORY_NAME).write_checked_file(name + suffix, content)


def list_decision_files(directory: Directory) -> list[str]:
    """Return the names without their suffixes. Raises if the directory cannot be read."""
    with contextlib.suppress(FileNotFoundError):
        names = map(os.path.splitext, (directory / _DIRECTORY_NAME).iterate_names())
        return sorted({name for name, suffix in names if suffix in _SUFFIXES})
    return []


def delete_decision_files(directory: Directory, names: Iterable[str]) -> None:
    for name in names:
        for suffix in _SUFFIXES:
            (directory / _DIRECTORY_NAME).delete_file(name + suffix)


def _read_decision_file(directory: Directory, name: str) -> DecisionFile:
    path = f"{directory / _DIRECTORY_NAME / name}"
    for suffix in _SUFFIXES:
        if (content := (directory / _DIRECTORY_NAME).read_checked_file(name + suffix)) is not None:
            return decode_record(content, DecisionFile, DECISIONS_FORMAT_VERSION, path)
    raise InvalidInputError(
        f"{path}{_SUFFIXES[0]} and its copy are missing or corrupt, so the backup lacks decisions "
        "that it has confirmed; delete both files to continue without those"
    )


def select_channel(entry: BackupEntry, states: Iterable[ChannelState]) -> ChannelState:
    """Return the newest state. A promotion of a version that the backup lacks is lost with it."""

    def get_order(state: ChannelState) -> tuple[float, ...]:
        version = math.inf if state.stable is None else state.stable.version
        return state.policy_revision, state.gate_revision, version

    state = max([entry.channel, *states], key=get_order)
    if state.stable is None or state.stable.version <= entry.version:
        return state
    return replace(
        entry.channel,
        stable=entry.channel.stable or VersionPointer(entry.version, entry.digest or ""),
        policy=state.policy,
        policy_revision=state.policy_revision,
        gate_revision=state.gate_revision,
    )


def add_decisions(index: BackupIndex, files: Iterable[DecisionFile]) -> BackupIndex:
    """Return the union, whatever the order. A new part type gets an entry without a version."""
    entries = {e.part_type.part_type_id: e for e in (*index.entries, *index.deleted_entries)}
    indexed_ids = set(entries)
    tombstones = {item.part_type_id: item for item in index.tombstones}
    credentials = {item.credential_id: item for item in index.credentials}
    removals = {key: list(entry.removals) for key, entry in entries.items()}
    records = {key: list(entry.records) for key, entry in entries.items()}
    channels: dict[str, list[ChannelState]] = {}
    cluster_records = list(index.records)
    for file in files:
        cluster_records += file.state.records
        tombstones |= {item.part_type_id: item for item in file.state.tombstones}
        if (credential := file.state.credential) is not None and credential.revoked:
            credentials[credential.credential_id] = credential
        if (part_type := file.state.part_type) is not None and (file.removals or file.records):
            key = part_type.part_type_id
            entries.setdefault(key, BackupEntry(part_type=part_type, version=0, digest=None))
            removals.setdefault(key, []).extend(file.removals)
            records.setdefault(key, []).extend(file.records)
        if part_type is not None:
            channels.setdefault(part_type.part_type_id, []).append(file.state.channel)
    entries = {
        k: replace(
            e,
            removals=tuple(unite_removals(removals[k])),
            records=tuple(unite_records(records[k])),
            channel=select_channel(e, channels.get(k, ())),
        )
        for k, e in entries.items()
    }
    return replace(
        index,
        entries=tuple(entry for key, entry in entries.items() if key not in tombstones),
        deleted_entries=tuple(
            e for k, e in entries.items() if k in tombstones and k in indexed_ids
        ),
        tombstones=tuple(tombstones.values()),
        credentials=tuple(credentials.values()),
        records=tuple(unite_records(cluster_records)),
    )


def read_backup(directory: Directory, names: Iterable[str] | None = None) -> BackupIndex:
    """Return the index with the decisions of `names`, by default all. Hold the backup's lock."""
    index = read_backup_index(directory)
    names = list_decision_files(directory) if names is None else names
    files = (_read_decision_file(directory, name) for name in names)
    # Those of an earlier cluster are in the index, or its restore has undeleted their part types.
    return add_decisions(index, (f for f in files if f.cluster_id == get_cluster_id(index.cluster)))
