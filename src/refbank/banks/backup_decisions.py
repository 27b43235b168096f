"""The decisions that a backup's index lacks, and their union with it.

A follower writes each file with a copy, and without the backup's lock, so neither a long pass nor a
restore delays it. The next pass moves the files into the index. A restore reads old data
directories in the same form. See journal/one-union.md.
"""

from __future__ import annotations

import contextlib
import os
import secrets
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from refbank.banks.backup import BackupEntry, BackupIndex, read_backup_index
from refbank.errors import InvalidInputError
from refbank.formats import decode_record
from refbank.protocol.backups import SubjectState
from refbank.protocol.channel_union import unite_channel_states
from refbank.protocol.channels import VersionPointer
from refbank.protocol.credentials import UNLISTED_SUBJECT
from refbank.protocol.identity import get_cluster_id
from refbank.protocol.ledger import PARTIAL_RETRACTION_AUTHOR, Contribution, Removal
from refbank.protocol.messages import Credential, PartType, Tombstone
from refbank.protocol.records import LedgerRecord, unite_records
from refbank.protocol.removals import unite_removals
from refbank.storage.directories import Directory, delete_partial_files

DECISIONS_FORMAT_VERSION = 1
FOLLOWER_LOCK_OWNER = "follower"
_DIRECTORY_NAME = "decisions"
_ID_FILE_NAME = "follower-id"
_SUFFIXES = (".decisions", ".copy")


class DecisionFile(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = DECISIONS_FORMAT_VERSION
    cluster_id: str
    state: SubjectState
    removals: tuple[Removal, ...] = ()  # of `state.part_type`
    records: tuple[LedgerRecord, ...] = ()  # likewise
    # As in `BackupEntry`.
    uploads: tuple[Contribution, ...] = ()
    missing_blobs: tuple[str, ...] = ()
    orphans: tuple[Contribution, ...] = ()


@contextlib.contextmanager
def lock_for_following(directory: Directory) -> Iterator[str]:
    """Exclude a second follower, and yield an ID that is the same after each restart."""
    with (own_directory := directory / _DIRECTORY_NAME).hold_lock(FOLLOWER_LOCK_OWNER):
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


def _select_credential(first: Credential, second: Credential) -> Credential:
    """A source that knows only the ID of a revoked credential does not replace its record."""
    listed = max(first, second, key=lambda c: (c.subject != UNLISTED_SUBJECT, c.revoked))
    return replace(listed, revoked=first.revoked or second.revoked)


def _select_tombstone(first: Tombstone, second: Tombstone) -> Tombstone:
    """Two histories may each have deleted the part type."""
    return max(first, second, key=lambda t: (t.next_version, msgspec.json.encode(t)))


def _get_settings_rank(part_type: PartType) -> tuple[int, bytes]:
    return part_type.capacity, msgspec.json.encode(part_type)


def _unite_records(records: Iterable[LedgerRecord]) -> tuple[LedgerRecord, ...]:
    def get_rank(record: LedgerRecord) -> tuple[object, ...]:
        return bool(record.audit and record.audit.kept_removal), record.created_at, record.record_id

    return tuple(unite_records(sorted(records, key=get_rank)))


def _add_kept_removals(entry: BackupEntry, kept: Sequence[str]) -> BackupEntry:
    """Add the removals that no backup had when the part type was deleted."""
    removals = [msgspec.json.decode(item, type=Removal) for item in kept]
    return replace(entry, removals=_unite_removals([*entry.removals, *removals])) if kept else entry


def _get_attribution_rank(removal: Removal) -> tuple[object, ...]:
    """Of the repetitions of a removal, the audit log names the first that has an author."""
    is_anonymous = removal.author == PARTIAL_RETRACTION_AUTHOR
    return is_anonymous, removal.created_at, removal.author, removal.reason, removal.removal_id


def _unite_removals(removals: Iterable[Removal]) -> tuple[Removal, ...]:
    return tuple(unite_removals(sorted(removals, key=_get_attribution_rank)))


def _unite_uploads(uploads: Iterable[Contribution]) -> tuple[Contribution, ...]:
    """Two histories may each have acknowledged an upload. The earlier receipt counts."""
    by_id = dict[str, Contribution]()
    for item in sorted(uploads, key=lambda u: (u.receipt.acknowledged_at, msgspec.json.encode(u))):
        by_id.setdefault(item.receipt.contribution_id, item)
    return tuple(by_id.values())


def _unite_entry(entry: BackupEntry, files: Sequence[DecisionFile]) -> BackupEntry:
    removals = chain(entry.removals, *(file.removals for file in files))
    missing = set(entry.missing_blobs).union(*(file.missing_blobs for file in files))
    head = VersionPointer(entry.version, entry.digest or "")
    return replace(
        entry,
        removals=_unite_removals(removals),
        records=_unite_records(chain(entry.records, *(file.records for file in files))),
        uploads=_unite_uploads(chain(entry.uploads, *(file.uploads for file in files))),
        orphans=_unite_uploads(chain(entry.orphans, *(file.orphans for file in files))),
        missing_blobs=tuple(sorted(missing)),
        channel=unite_channel_states(entry.channel, (f.state.channel for f in files), head),
    )


def add_decisions(index: BackupIndex, files: Iterable[DecisionFile]) -> BackupIndex:
    """Return the union, whatever the order and the repetitions of `files`.

    A part type that `index` lacks gets an entry without a version, if it has any decision.
    """
    entries = {e.part_type.part_type_id: e for e in (*index.entries, *index.deleted_entries)}
    tombstones = {item.part_type_id: item for item in index.tombstones}
    credentials = {item.credential_id: item for item in index.credentials}
    cluster_records = list[LedgerRecord]()
    part_types, files_by_id = dict[str, PartType](), defaultdict[str, list[DecisionFile]](list)
    for file in files:
        cluster_records += file.state.records
        for item in file.state.tombstones:
            known = tombstones.get(item.part_type_id, item)
            tombstones[item.part_type_id] = _select_tombstone(known, item)
        if (credential := file.state.credential) is not None and credential.revoked:
            listed = credentials.get(credential.credential_id, credential)
            credentials[credential.credential_id] = _select_credential(listed, credential)
        if (part_type := file.state.part_type) is not None:
            key = part_type.part_type_id
            part_types[key] = max(part_types.get(key, part_type), part_type, key=_get_settings_rank)
            files_by_id[key].append(file)
    for key, own_files in sorted(files_by_id.items()):
        empty = BackupEntry(part_type=part_types[key], version=0, digest=None)
        entry = _unite_entry(entries.get(key, empty), own_files)
        if key in entries or entry.has_decisions:
            entries[key] = entry
    cluster_records += index.records
    kept_by_id = defaultdict[str, list[str]](list)
    for key, removal in filter(None, (r.audit.kept_removal for r in cluster_records if r.audit)):
        kept_by_id[key].append(removal)
    return replace(
        index,
        entries=tuple(entry for key, entry in entries.items() if key not in tombstones),
        deleted_entries=tuple(
            _add_kept_removals(entry, kept_by_id[key])
            for key, entry in entries.items()
            if key in tombstones
        ),
        tombstones=tuple(tombstones.values()),
        credentials=tuple(credentials.values()),
        records=_unite_records(cluster_records),
    )


def _read_with_decisions(directory: Directory, names: Iterable[str]) -> BackupIndex:
    index = read_backup_index(directory)
    files = (_read_decision_file(directory, name) for name in names)
    # Those of an earlier cluster are in the index, or its restore has undeleted their part types.
    return add_decisions(index, (f for f in files if f.cluster_id == get_cluster_id(index.cluster)))


def read_backup(directory: Directory, names: Iterable[str] | None = None) -> BackupIndex:
    """Return the index with the decisions of `names`, by default all.

    A pass may run meanwhile, since a lease on S3 can lapse. It deletes a file only after it has
    written the index, so the files are listed before the index is read.
    """
    if names is not None:
        return _read_with_decisions(directory, names)
    while True:
        listed_names = list_decision_files(directory)
        try:
            return _read_with_decisions(directory, listed_names)
        except InvalidInputError:
            if set(listed_names).issubset(list_decision_files(directory)):
                raise
