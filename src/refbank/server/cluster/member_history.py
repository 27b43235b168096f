"""Recognizes two catalogs of one epoch that no single metadata store has produced. No I/O.

Snapshots from before a cluster's growth can be a majority of the members that they know. Their
catalog then has valid signatures, and its revision can exceed that of the real one.
"""

from __future__ import annotations

from collections.abc import Mapping

import msgspec

from refbank.server.cluster import keys
from refbank.storage.metadata import Record

_MAX_REVISION_COUNT = 1000


def get_members_revision(records: Mapping[str, Record]) -> int:
    return records[keys.MEMBERS].revision if keys.MEMBERS in records else 0


def _list_member_revisions(records: Mapping[str, Record]) -> list[int]:
    """Return the last revisions of MEMBERS without a gap, oldest first."""
    revision, earlier = get_members_revision(records), records.get(keys.MEMBER_HISTORY)
    if earlier is None or earlier.revision != revision:  # A recovery or an older release wrote it.
        return [revision]
    return [*msgspec.json.decode(earlier.value, type=list[int]), revision]


def encode_member_history(records: Mapping[str, Record]) -> bytes:
    """Return MEMBER_HISTORY for a transaction that replaces the MEMBERS of `records`."""
    return msgspec.json.encode(_list_member_revisions(records)[-_MAX_REVISION_COUNT:])


def have_diverged(first: Mapping[str, Record], second: Mapping[str, Record]) -> bool:
    """Return whether the membership records prove that neither catalog precedes the other."""
    earlier, later = sorted((first, second), key=get_members_revision)
    revision, later_revision = get_members_revision(earlier), get_members_revision(later)
    if revision in (0, later_revision):
        return False
    has_missed_change = any(record.revision >= later_revision for record in earlier.values())
    history = _list_member_revisions(later)
    return has_missed_change or (revision > history[0] and revision not in history)
