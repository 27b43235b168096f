"""Applies a restore's `--undelete` and `--skip` to the union of its sources. No I/O."""

from __future__ import annotations

from collections.abc import Collection

from msgspec.structs import replace

from refbank.banks.backup import BackupEntry, BackupIndex
from refbank.errors import ConflictError, InvalidInputError
from refbank.protocol.channels import Suspension, VersionPointer
from refbank.protocol.messages import Tombstone
from refbank.protocol.part_type_ids import get_part_type_name, resolve_first_id


def _create_name_error(
    kept: BackupEntry, other: BackupEntry, stored: BackupIndex, is_undeleted: bool
) -> Exception:
    name, kept_id = kept.part_type.name, kept.part_type.part_type_id
    other_id = other.part_type.part_type_id
    if is_undeleted and any(e.part_type.part_type_id == other_id for e in stored.entries):
        return InvalidInputError(
            f"cannot undelete part_type_id={kept_id!r}: its name has been reused; add --skip with "
            "the name"
        )
    is_stored = any(e.part_type.part_type_id == kept_id for e in stored.entries)
    option = "omit --undelete" if is_undeleted else f"pass --skip {name if is_stored else kept_id}"
    return ConflictError(
        f"part_type_id={other_id!r} has decisions, but the restore would give its name to "
        f"part_type_id={kept_id!r}; to continue the former, {option}; to restore the latter "
        f"without those decisions, pass --skip {other_id}"
    )


def _undelete_entry(entry: BackupEntry, tombstone: Tombstone) -> BackupEntry:
    """Suspend `stable` if the deletion may have destroyed a later policy or protected defect."""
    channel = entry.channel
    if "records" not in tombstone.lost_decisions or channel.policy == "manual":
        return entry
    stable = channel.stable or VersionPointer(entry.version, entry.digest or "")
    suspension = Suspension(first_version=0, lost_revision=channel.protection_revision + 1)
    return replace(entry, channel=replace(channel, stable=stable, suspension=suspension))


def list_undeletion_steps(united: BackupIndex, selected: BackupIndex) -> list[str]:
    """Return a remaining step for each undeleted part type that may lack removals."""
    return [
        f"part_type_id={item.part_type_id!r} was deleted before a backup had all of its removals; "
        f"compare `refbank audit {item.name}` with its contributions, and repeat the lost ones"
        for item in united.tombstones
        if "removals" in item.lost_decisions and item not in selected.tombstones
    ]


def select_entries(
    stored: BackupIndex,
    united: BackupIndex,
    undeleted_ids: Collection[str],
    skipped: Collection[str],
) -> BackupIndex:
    """Return `united`, which includes the backup `stored`, with one part type for each name.

    `skipped` has names of the backup's part types, and IDs. The ID of a successor keeps the
    backup's part type of that name, although an old data directory has its deletion.
    """
    stored_ids = {e.part_type.name: e.part_type.part_type_id for e in stored.entries}
    entries = {e.part_type.part_type_id: e for e in united.entries}
    deleted = {e.part_type.part_type_id: e for e in united.deleted_entries}
    undeleted = dict.fromkeys(resolve_first_id(item, deleted) for item in undeleted_ids)
    if unknown_ids := undeleted.keys() - deleted.keys():
        raise InvalidInputError(
            f"the backup has no deleted part_type_id={min(unknown_ids)!r}, only {sorted(deleted)}"
        )
    for item in skipped:
        name = get_part_type_name(item)
        if item == name and name not in stored_ids:
            raise InvalidInputError(f"the backup has no part_type={name!r}")
        entries.pop(key := stored_ids.get(item, item), None)
        if name not in skipped and (kept_id := stored_ids.get(name, key)) != key:
            undeleted |= dict.fromkeys({kept_id} & deleted.keys())
    by_name: dict[str, BackupEntry] = {}
    for entry in (*(deleted[key] for key in undeleted), *entries.values()):
        if (kept := by_name.setdefault(entry.part_type.name, entry)) is not entry:
            raise _create_name_error(kept, entry, stored, kept.part_type.part_type_id in undeleted)
    tombstones = {item.part_type_id: item for item in united.tombstones}
    return replace(
        united,
        entries=(
            *entries.values(),
            *(_undelete_entry(deleted[k], tombstones[k]) for k in undeleted),
        ),
        deleted_entries=tuple(e for key, e in deleted.items() if key not in undeleted),
        tombstones=tuple(t for t in united.tombstones if t.part_type_id not in undeleted),
    )
