"""A node's copies of ledger entries, which outlive the loss of the metadata store.

A copy is written after its entry is committed to the tail, and a majority of the storage group
has it before the acknowledgement. An upload that lost its sequence to another, or that is held for
review, therefore has no copy. A copy is deleted once the node durably knows a version that lists
its entry. An *orphan* is a copy whose entry is in neither the history nor the tail.

Each copy is a checksummed JSON file in `entries/`, and protects its blob from deletion. There,
`initialized` holds the epoch in which this disk last copied a whole tail, `orphan-ids` lists the
orphans, and `undecided` those of earlier epochs, which a further recovery leaves out of the ledger.
"""

from __future__ import annotations

import contextlib
import logging
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from refbank.banks.history import History
from refbank.banks.store import PartTypeStore, read_ledger_chunk
from refbank.formats import decode_record
from refbank.protocol.ledger import Contribution, Removal, Retraction, Withdrawal
from refbank.protocol.limits import validate_name
from refbank.protocol.records import LedgerRecord
from refbank.protocol.removals import StoredRemoval, convert_to_removal, convert_to_stored
from refbank.server.ledger.tail import Entry, Tail, get_contribution_id
from refbank.storage.blobs import MissingBlobError
from refbank.system.files import (
    create_directory,
    read_checked_file,
    sync_directory,
    write_checked_file,
)

ENTRY_COPY_FORMAT_VERSION = 1
ENTRY_COPIES_PATH = "/internal/entry-copies"
MISSING_BLOBS_PATH = "/internal/part-types/{part_type}/missing-blobs"
PART_TYPES_DIRECTORY_NAME = "part-types"
_WRITE_THREAD_COUNT = 8
_KINDS = ("contribution", "retraction", "withdrawal", "removal", "record")

EntriesByPartType = dict[str, list[Entry]]

logger = logging.getLogger(__name__)


class _EntryCopy(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int
    entry: Entry


def _encode_copy(entry: Entry) -> bytes:
    return msgspec.json.encode(_EntryCopy(format_version=ENTRY_COPY_FORMAT_VERSION, entry=entry))


class NodeCopies(msgspec.Struct, frozen=True, kw_only=True):
    """By directory name, which is the part type ID."""

    entries: EntriesByPartType = {}
    initialized_names: set[str] = set()  # see EntryCopies.mark_initialized
    undecided: dict[str, list[Contribution]] = {}  # see EntryCopies.update_undecided


def get_entry_key(entry: Entry) -> tuple[str, str]:
    """Return the kind of `entry`, and its ID among those of that kind."""
    if isinstance(entry, Withdrawal):
        return "withdrawal", entry.withdrawal_id
    if isinstance(entry, Removal):
        return "removal", entry.removal_id
    if isinstance(entry, LedgerRecord):
        return "record", entry.record_id
    kind = "retraction" if isinstance(entry, Retraction) else "contribution"
    return kind, get_contribution_id(entry)


def exclude_published(entries: Sequence[Entry], history: History, max_version: int) -> list[Entry]:
    """Return the `entries` that no version of `history` up to `max_version` lists."""
    indices = history.find_indices(list(map(get_contribution_id, entries))).tolist()
    versions = history.get_table()["version"]
    removals = [convert_to_removal(e) for e in entries if isinstance(e, StoredRemoval)]
    unrecorded = set(history.exclude_recorded(removals, max_version))

    def is_published(entry: Entry, index: int) -> bool:
        if isinstance(entry, Contribution):
            return index >= 0 and bool(versions[index] <= max_version)
        if isinstance(entry, LedgerRecord):
            return history.records.is_listed(entry.record_id, max_version)
        if (
            isinstance(entry, Withdrawal)
            and 0 < history.get_withdrawal_version(entry) <= max_version
        ):
            return True  # A part of a split removal has an ID of its own.
        return convert_to_removal(entry) not in unrecorded

    return [e for e, index in zip(entries, indices, strict=True) if not is_published(e, index)]


def _identify_entry(entry: Entry) -> str:
    if isinstance(entry, Contribution | LedgerRecord):
        return get_contribution_id(entry)
    return convert_to_removal(entry).removal_id


def exclude_pending(entries: Iterable[Entry], tail: Tail) -> list[Entry]:
    pending_ids = set(map(_identify_entry, tail.list_entries()))
    return [entry for entry in entries if _identify_entry(entry) not in pending_ids]


def find_absent_ids(entries: Sequence[Entry], history: History, tail: Tail) -> set[str]:
    """Return the contribution IDs of `entries` that are in neither `history` nor `tail`."""
    ids = list(map(get_contribution_id, entries))
    indices = history.find_indices(ids).tolist()
    absent_ids = {key for key, index in zip(ids, indices, strict=True) if index < 0}
    return absent_ids.difference(map(get_contribution_id, tail.contributions))


class EntryCopies:
    """The directory `entries/` of one part type. Every method blocks."""

    def __init__(self, part_type_directory: Path) -> None:
        self.directory = part_type_directory / "entries"
        self.marker_path = self.directory / "initialized"
        self._orphan_ids_path = self.directory / "orphan-ids"
        self._undecided_path = self.directory / "undecided"

    def read_undecided(self) -> list[Contribution]:
        content = read_checked_file(self._undecided_path)
        return msgspec.json.decode(content or b"[]", type=list[Contribution])

    def update_undecided(self, orphans: Sequence[Entry], epoch: int) -> None:
        """Record the `orphans` that predate `epoch`, which a further recovery does not restore.

        Later ones are commits that a store on old disks has lost, and a recovery keeps those.
        """
        recorded = set(self.read_undecided())
        undecided = {entry for entry in orphans if isinstance(entry, Contribution)}
        if (self.read_epoch() or 0) >= epoch:
            undecided &= recorded
        if undecided != recorded:
            write_checked_file(self._undecided_path, msgspec.json.encode(undecided))

    def read_orphan_ids(self) -> set[str]:
        content = read_checked_file(self._orphan_ids_path)
        return msgspec.json.decode(content, type=set[str]) if content else set()

    def write_orphan_ids(self, orphans: Sequence[Entry], history: History, tail: Tail) -> None:
        """Record which contributions the ledger lacks, since a deletion removes that ledger."""
        absent_ids = find_absent_ids(orphans, history, tail)
        if absent_ids != self.read_orphan_ids():
            write_checked_file(self._orphan_ids_path, msgspec.json.encode(sorted(absent_ids)))

    def mark_initialized(self, epoch: int = 0) -> None:
        """Record that this disk has copied a whole tail, so that it lacks no entry it confirmed."""
        if self.read_epoch() != epoch:
            create_directory(self.directory)
            write_checked_file(self.marker_path, b"%d" % epoch)

    def read_epoch(self) -> int | None:
        """Return the epoch of the last copied tail: 0 if it is unknown, and None without one."""
        return int(read_checked_file(self.marker_path) or 0) if self.marker_path.exists() else None

    def _get_path(self, entry: Entry) -> Path:
        kind, identifier = get_entry_key(entry)
        return self.directory / f"{validate_name(identifier, 'contribution_id')}.{kind}"

    def _has_copy(self, entry: Entry) -> bool:
        return read_checked_file(self._get_path(entry)) == _encode_copy(entry)

    def _write_copy(self, entry: Entry) -> None:
        write_checked_file(self._get_path(entry), _encode_copy(entry), syncs_directory=False)

    def write_entries(self, entries: Sequence[Entry], *, syncs_directory: bool = True) -> None:
        """Return once a copy of each entry is durable, or lacks only a sync of the directory."""
        if not entries:
            return
        create_directory(self.directory)
        if len(missing := [entry for entry in entries if not self._has_copy(entry)]) == 1:
            self._write_copy(missing[0])
        elif missing:  # Concurrent syncs share the file system's journal commits.
            with ThreadPoolExecutor(_WRITE_THREAD_COUNT) as pool:
                list(pool.map(self._write_copy, missing))
        if syncs_directory:  # An equal file may come from a writer that has not synced.
            sync_directory(self.directory)

    def write_versions(self, store: PartTypeStore, after_version: int) -> None:
        """Copy the entries of the versions of `store` above `after_version`."""
        for item in store.history.list_versions(after_version):
            try:
                chunk = read_ledger_chunk(store.blobs, item.ledger)
            except MissingBlobError as error:
                logger.warning("cannot keep the entries of version=%d: %s", item.version, error)
                continue
            removals = [
                *chunk.retractions,
                *chunk.withdrawals,
                *map(convert_to_stored, chunk.removals),
            ]
            contributions = [entry.contribution for entry in chunk.entries]
            self.write_entries([*removals, *contributions, *chunk.records])

    def _read_copy(self, path: Path) -> Entry | None:
        if (content := read_checked_file(path)) is None:
            return None
        return decode_record(content, _EntryCopy, ENTRY_COPY_FORMAT_VERSION, str(path)).entry

    def find_contribution(self, contribution_id: str) -> Contribution | None:
        entry = self._read_copy(self.directory / f"{contribution_id}.contribution")
        return entry if isinstance(entry, Contribution) else None

    def list_entries(self) -> list[Entry]:
        """Return the entries of all intact copies."""
        paths = [path for kind in _KINDS for path in self.directory.glob(f"*.{kind}")]
        return list(filter(None, map(self._read_copy, sorted(paths))))

    def delete_entries(self, entries: Sequence[Entry]) -> None:
        for entry in entries:
            self._get_path(entry).unlink(missing_ok=True)
        with contextlib.suppress(FileNotFoundError):
            sync_directory(self.directory)


def read_all_copies(data_directory: Path) -> NodeCopies:
    paths = (data_directory / PART_TYPES_DIRECTORY_NAME).glob("*/entries")
    by_name = {path.parent.name: EntryCopies(path.parent) for path in paths}
    return NodeCopies(
        entries={name: copies.list_entries() for name, copies in by_name.items()},
        initialized_names={name for name, copies in by_name.items() if copies.marker_path.exists()},
        undecided={name: copies.read_undecided() for name, copies in by_name.items()},
    )
