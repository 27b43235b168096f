"""The catalog's records of earlier members, which also expose a fork's catalog. No I/O.

Snapshots from before a cluster's growth can be a majority of the members that they know. Their
catalog then has valid signatures, and its revision can exceed that of the real one.
"""

from __future__ import annotations

from collections.abc import Mapping, Sequence

import msgspec

from refbank.protocol.messages import Member
from refbank.server.cluster import keys
from refbank.storage.metadata import Record

_MAX_REVISION_COUNT = 1000
_MAX_REMOVED_COUNT = 256


def get_members_revision(records: Mapping[str, Record]) -> int:
    return records[keys.MEMBERS].revision if keys.MEMBERS in records else 0


def _list_member_revisions(records: Mapping[str, Record]) -> list[int]:
    """Return the last revisions of MEMBERS without a gap, oldest first."""
    revision, earlier = get_members_revision(records), records.get(keys.MEMBER_HISTORY)
    if earlier is None or earlier.revision != revision:  # A recovery or an older release wrote it.
        return [revision]
    return [*msgspec.json.decode(earlier.value, type=list[int]), revision]


def decode_removed_members(records: Mapping[str, Record]) -> list[Member]:
    record = records.get(keys.REMOVED_MEMBERS)
    return msgspec.json.decode(record.value, type=list[Member]) if record else []


def encode_member_history(
    records: Mapping[str, Record], members: Sequence[Member], changed: Sequence[Member]
) -> dict[str, bytes]:
    """Return the puts that accompany a change of `members`, those of `records`, to `changed`."""
    node_ids, urls = {m.node_id for m in changed}, {m.url for m in changed}
    earlier = [*decode_removed_members(records), *members]
    removed = [m for m in earlier if m.node_id not in node_ids and m.url not in urls]
    revisions = _list_member_revisions(records)
    return {
        keys.MEMBER_HISTORY: msgspec.json.encode(revisions[-_MAX_REVISION_COUNT:]),
        keys.REMOVED_MEMBERS: msgspec.json.encode(removed[-_MAX_REMOVED_COUNT:]),
    }


def have_diverged(first: Mapping[str, Record], second: Mapping[str, Record]) -> bool:
    """Return whether the membership records prove that neither catalog precedes the other."""
    earlier, later = sorted((first, second), key=get_members_revision)
    revision, later_revision = get_members_revision(earlier), get_members_revision(later)
    if revision in (0, later_revision):
        return False
    has_missed_change = any(record.revision >= later_revision for record in earlier.values())
    history = _list_member_revisions(later)
    return has_missed_change or (revision > history[0] and revision not in history)
