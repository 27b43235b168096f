"""The metadata store's log of recent catalog writes, from which nodes read only changes. No I/O.

A logged write adds an entry under a random ID, and puts that ID into the catalog. So a catalog
names its last entry, its *anchor*. A store that has the anchor at the same revision shares the
catalog's history, and its later entries are exactly what the catalog lacks. In any other case, as
after a rollback, a recovery or a long absence, the reader reads the whole catalog.

A writer that logs nothing, such as a node of release 0.5.0, leaves another value in
CATALOG_CHANGED. The next entry then records a gap.
"""

from __future__ import annotations

import secrets
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec

from refbank.server.cluster import keys
from refbank.storage.metadata import RecentKeys, Record

LOG_PREFIX = "catalog-log/"
LAST_ENTRY_KEY = keys.CATALOG + "last-log-entry"  # its value is the key of that entry
LOGGED_MARKER = b"logged"  # the value of CATALOG_CHANGED after a logged write
RETAINED_ENTRY_COUNT = 256
_MAX_ENTRY_BYTES = 2**17


class Anchor(NamedTuple):
    key: str
    revision: int

    def list_reads(self) -> list[str]:
        """Return the reads whose result `decode_changes` takes."""
        return [RecentKeys.create(LOG_PREFIX, self.revision), keys.CATALOG_CHANGED]

    def is_current_history(self, records: Mapping[str, Record]) -> bool:
        """Return whether the store has this entry, and its last catalog write was logged."""
        entry, marker = records.get(self.key), records.get(keys.CATALOG_CHANGED)
        is_logged = marker is not None and marker.value == LOGGED_MARKER
        return is_logged and entry is not None and entry.revision == self.revision


class _Entry(msgspec.Struct, frozen=True):
    puts: dict[str, bytes] | None  # None: a gap
    deletes: tuple[str, ...] = ()  # keys and prefixes


@dataclass
class LoggedChanges:
    records: dict[str, Record] = field(default_factory=dict)  # some may have been deleted since
    deletes: dict[str, int] = field(default_factory=dict)  # the last revision of each key or prefix

    def is_deleted(self, key: str, record: Record) -> bool:
        return any(
            revision > record.revision
            and (key.startswith(item) if item[-1] == "/" else key == item)
            for item, revision in self.deletes.items()
        )


def find_anchor(records: Mapping[str, Record], revision: int) -> Anchor | None:
    """Return None unless the last write of the catalog `records`, at `revision`, was logged."""
    record = records.get(LAST_ENTRY_KEY)
    return (
        Anchor(record.value.decode(), revision) if record and record.revision == revision else None
    )


def encode_logged_puts(
    puts: Mapping[str, bytes], deletes: Sequence[str], *, follows_gap: bool
) -> dict[str, bytes]:
    """Return `puts` with their entry. Unless `follows_gap`, the write must be conditional on
    CATALOG_CHANGED having LOGGED_MARKER. A large write is logged as a gap."""
    key = LOG_PREFIX + secrets.token_hex(8)
    puts = {**puts, LAST_ENTRY_KEY: key.encode()}
    logged = {k: value for k, value in puts.items() if k.startswith(keys.CATALOG)}
    is_gap = follows_gap or sum(map(len, logged.values())) > _MAX_ENTRY_BYTES
    logged_deletes = tuple(k for k in deletes if k.startswith(keys.CATALOG))
    entry = msgspec.msgpack.encode(_Entry(None if is_gap else logged, logged_deletes))
    return {**puts, key: entry, keys.CATALOG_CHANGED: LOGGED_MARKER}


def list_entry_keys(records: Mapping[str, Record]) -> list[str]:
    """Return the log's keys among `records`, oldest first."""
    entry_keys = [key for key in records if key.startswith(LOG_PREFIX)]
    return sorted(entry_keys, key=lambda key: records[key].revision)


def decode_changes(records: Mapping[str, Record], anchor: Anchor) -> LoggedChanges | None:
    """Return the writes after `anchor`, or None if the log lacks some."""
    if not anchor.is_current_history(records):
        return None
    changes = LoggedChanges()
    for key in list_entry_keys(records):
        if (revision := records[key].revision) > anchor.revision:
            entry = msgspec.msgpack.decode(records[key].value, type=_Entry)
            if entry.puts is None:
                return None
            changes.records |= {k: Record(value, revision) for k, value in entry.puts.items()}
            changes.deletes |= dict.fromkeys(entry.deletes, revision)
    return changes
