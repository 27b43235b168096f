"""The lifecycle of a part type: created, changed, retired and deleted."""

from __future__ import annotations

import logging
import math
import time
import zlib
from collections.abc import Sequence
from typing import Any

import msgspec

from refbank.banks.version_numbers import compute_unused_version
from refbank.errors import ConflictError, InvalidInputError, NotFoundError
from refbank.protocol.backups import Decision
from refbank.protocol.layout_rules import check_new_name, normalize_name
from refbank.protocol.limits import (
    MAX_PART_TYPE_COUNT,
    MAX_SEQUENCE,
    MAX_SHARD_COUNT,
    MAX_TEXT_LENGTH,
    validate_name,
)
from refbank.protocol.messages import PartType, PartTypeRequest, PartTypeSettings, Tombstone
from refbank.protocol.part_type_ids import (
    compute_current_generation,
    create_part_type_id,
    parse_generation,
    resolve_first_id,
    round_deletion_time,
)
from refbank.protocol.records import AuditAction, LedgerRecord, StoredDefect, StoredPart
from refbank.server.cluster import keys
from refbank.server.cluster.audit_records import Attribution, format_subject
from refbank.server.cluster.backups import list_unsaved_kinds
from refbank.server.cluster.catalog import (
    FEATURE_LEVEL_0_6,
    Catalog,
    decode_epoch,
    decode_head,
    decode_part_type,
    decode_tombstones,
)
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.copy_wait_keys import encode_restored_wait
from refbank.server.cluster.fencing import FencedCoordinator
from refbank.server.cluster.group_choice import select_group
from refbank.server.cluster.pending_decisions import encode_pending_decision, format_pending_key
from refbank.storage.metadata import TransactionResult

_SHARD_BYTES = 2**30  # On hard data, 2 shards cost about 18% less search time than 4.
_MAX_SMALL_BANK_BYTES = 2**26
_SIMILAR_NAME_KEY_COUNT = 4096
# The keys in which a part type without contributions can have removals.
_REMOVAL_PREFIXES = (
    keys.TAILS,
    keys.UNMATCHED_RETRACTIONS,
    keys.REJECTED_UPLOADS,
    keys.DEFERRED_WITHDRAWALS,
    keys.WITHDRAWN_APPROVALS,
)

logger = logging.getLogger(__name__)


def _list_revision_keys(name: str) -> list[str]:
    return [keys.PART_TYPES + name, keys.TOMBSTONES + name]


def _get_revision(snapshot: TransactionResult, name: str) -> int:
    return max(map(snapshot.get_revision, _list_revision_keys(name)))


async def read_revision(coordinator: Coordinator, name: str) -> int:
    """Return a number that changes with each creation, change and deletion of `name`."""
    reads = _list_revision_keys(validate_name(name, "part_type"))
    return _get_revision(await coordinator.transact(reads=reads), name)


def _create_revision_error(name: str, revision: int | None) -> ConflictError:
    return ConflictError(f"part_type={name!r} has changed since revision={revision}")


def check_revision(snapshot: TransactionResult, name: str, revision: int | None) -> None:
    if revision not in (None, _get_revision(snapshot, name)):
        raise _create_revision_error(name, revision)


def _check_new_part_type(name: str, catalog: Catalog) -> None:
    if len(catalog.part_types) >= MAX_PART_TYPE_COUNT and name not in catalog.part_types:
        raise InvalidInputError(
            f"cannot create part_type={name!r}: the cluster has {len(catalog.part_types)} part "
            f"types, and the limit is {MAX_PART_TYPE_COUNT}; delete one, or use another cluster"
        )
    check_new_name(name, catalog.part_types.keys() - {name}, "part_type")


def _depends_on_all_creations(catalog: Catalog, bank_bytes: int) -> bool:
    """Return whether a creation must start again after any other. Under that rule, concurrent ones
    mostly fail: 144 callers created 4 part types a second (journal/time-at-full-size.md)."""
    return (
        bank_bytes > _MAX_SMALL_BANK_BYTES  # The choice of its storage group matters.
        or len(catalog.part_types) >= 0.8 * MAX_PART_TYPE_COUNT
        or catalog.feature_level < FEATURE_LEVEL_0_6  # Older nodes write no LAST_SIMILAR_NAMES.
    )


def _select_identity(
    name: str, tombstones: Sequence[Tombstone], restored_id: str | None, feature_level: int
) -> dict[str, Any]:
    """Return the ID and the first version number of a new part type."""
    if restored_id in [tombstone.part_type_id for tombstone in tombstones]:
        raise ConflictError(
            f"part_type_id={restored_id!r} was deleted from this cluster; restore it into a new one"
        )
    generation = compute_current_generation(tombstones)
    # A node of release 0.5.0 takes a request without an ID for one whose ID is the name.
    is_random = generation > 1 or feature_level >= FEATURE_LEVEL_0_6
    return {
        "part_type_id": restored_id
        or (create_part_type_id(name, generation) if is_random else name),
        "first_version": max((tombstone.next_version for tombstone in tombstones), default=1),
    }


async def _delete_unused_part_type(
    coordinator: Coordinator, name: str, restored_id: str, revision: int | None
) -> bool:
    """Free `name` if it was created again without its lost `restored_id`, and is still empty."""
    generation = parse_generation(name, restored_id)
    snapshot = await coordinator.transact(reads=_list_revision_keys(name))
    existing = decode_part_type(snapshot.records, name)
    deleted_ids = [item.part_type_id for item in decode_tombstones(snapshot.records, name)]
    if existing is None or restored_id in (existing.part_type_id, *deleted_ids):
        return False
    check_revision(snapshot, name, revision)
    await delete_part_type(
        coordinator,
        name,
        existing.part_type_id,
        f"the creation of {restored_id}",
        is_replacement=True,
        ends_credentials=parse_generation(name, existing.part_type_id) != generation,
    )
    return True


async def create_part_type(
    coordinator: Coordinator,
    name: str,
    request: PartTypeRequest,
    restored_id: str | None = None,
    revision: int | None = None,
    *,
    awaits_head: bool = False,
    awaits_copies: bool = False,
) -> PartType:
    """A restored name is not new, so it may exceed the limit, or differ from another only by case.

    `restored_id` replaces a part type of that name which has never had an upload.
    With `awaits_head`, the new part type accepts no upload until a restore has set its head.
    With `awaits_copies`, no part passes on it until the holders have presented their copies.
    Otherwise `restored_id` only awaits the scoring-only nodes of a restore or a recovery.
    """
    hold = {keys.HOLDS + name: keys.RESTORE_HOLD} if awaits_head else {}
    key, catalog = keys.PART_TYPES + validate_name(name, "part_type"), coordinator.catalog
    parameters = msgspec.structs.asdict(request)
    bank_bytes = 4 * request.capacity * request.dimension
    shard_count = math.ceil(bank_bytes / _SHARD_BYTES)
    resolved = dict(parameters)
    resolved["shard_count"] = request.shard_count or min(max(shard_count, 2), MAX_SHARD_COUNT)
    if restored_id is not None:
        parameters["part_type_id"] = restored_id
        if await _delete_unused_part_type(coordinator, name, restored_id, revision):
            revision = None
    # The catalog may lack a deletion, so even an existing part type is read from a quorum.
    name_hash = zlib.crc32(normalize_name(name).encode()) % _SIMILAR_NAME_KEY_COUNT
    similar_key = f"{keys.LAST_SIMILAR_NAMES}{name_hash}"
    checked_keys: tuple[str, ...] = (key, similar_key, keys.MEMBERS, keys.TOMBSTONES + name)
    if restored_id is not None:
        checked_keys += (keys.AWAITED_NODES, keys.LISTED_NODES)
    reads = [*checked_keys, keys.LAST_PART_TYPE, keys.EPOCH]
    snapshot = await coordinator.read_with_catalog(reads)
    while (existing := decode_part_type(snapshot.records, name)) is None:
        check_revision(snapshot, name, revision)
        if restored_id is None:
            _check_new_part_type(name, catalog)
        tombstones = decode_tombstones(snapshot.records, name)
        identity = _select_identity(name, tombstones, restored_id, catalog.feature_level)
        resolved["group"] = select_group(coordinator, parameters.get("group"), bank_bytes)
        part_type = PartType(name=name, **resolved, **identity)
        puts = {key: msgspec.json.encode(part_type), **hold}
        if restored_id is not None:
            puts |= encode_restored_wait(snapshot.records, name, awaits_copies=awaits_copies)
        puts |= dict.fromkeys([keys.LAST_PART_TYPE, similar_key], name.encode())
        if epoch := decode_epoch(snapshot.records):
            puts[keys.CREATION_EPOCHS + name] = b"%d" % epoch
        conditions = {k: snapshot.get_revision(k) for k in checked_keys}
        if _depends_on_all_creations(catalog, bank_bytes):
            conditions[keys.LAST_PART_TYPE] = snapshot.get_revision(keys.LAST_PART_TYPE)
        snapshot = await coordinator.write_catalog(conditions, puts, reads=reads)
    for parameter, value in parameters.items():
        if getattr(existing, parameter) != value and (
            value is not None or parameter not in ("shard_count", "group")
        ):
            raise ConflictError(
                f"part_type={name!r} exists with {parameter}={getattr(existing, parameter)!r}, "
                f"not {value!r}"
                + "; `refbank part-type resize` changes it"
                * (parameter == "capacity")
            )
    return existing


def _describe_change(current: PartType, updated: PartType) -> tuple[AuditAction, str]:
    if updated.is_retired != current.is_retired:
        action: AuditAction = "retirement" if updated.is_retired else "reactivation"
        return action, f"part_type_id={updated.part_type_id}"
    before, after = (
        {**msgspec.structs.asdict(item), **msgspec.structs.asdict(item.settings), "settings": None}
        for item in (current, updated)
    )
    changes = [
        f"{k} from {before[k]} to {value}" for k, value in after.items() if before[k] != value
    ]
    action = "resize" if updated.capacity != current.capacity else "configuration"
    return action, ", ".join(changes)[:MAX_TEXT_LENGTH]


async def update_part_type(
    coordinator: Coordinator,
    part_type: PartType,
    revision: int | None = None,
    *,
    attribution: Attribution | None = None,
    **changes: Any,
) -> PartType:
    """Set fields of `part_type`, and keep concurrent changes to the others.

    With `revision`, a request that arrives after a later change does not undo that.

    A new capacity rewrites the pending key. That fails the commit of a running merge, so every
    version that is committed afterwards has the new capacity, unless that bank does not fit on the
    disks, or its merge would delay ledger entries for too long.
    """
    name = part_type.name
    coordinator = FencedCoordinator(coordinator, name, part_type.part_type_id)
    key, pending_key = keys.PART_TYPES + name, keys.PENDING + name
    while True:
        reads = [*_list_revision_keys(name), keys.HEADS + name, pending_key]
        snapshot = await coordinator.transact(reads=reads)
        if (current := decode_part_type(snapshot.records, name)) is None:
            raise NotFoundError(f"part_type={name!r} does not exist")
        updated = msgspec.structs.replace(current, **changes)
        if revision not in (None, _get_revision(snapshot, name)):
            if updated != current:
                raise _create_revision_error(name, revision)
            return current
        head = decode_head(snapshot.records, name)
        conditions, puts = {key: snapshot.get_revision(key)}, {key: msgspec.json.encode(updated)}
        if attribution is not None and updated != current:
            subject = format_subject("part-type", name)
            puts |= attribution.encode_puts(subject, *_describe_change(current, updated))
        is_postponed = "capacity" in changes and head is not None and head.is_resize_postponed
        if updated.capacity != current.capacity or is_postponed:
            if keys.HEADS + name in snapshot.records or pending_key in snapshot.records:
                puts[pending_key] = b"1"
            else:  # An empty part type publishes nothing.
                conditions |= {keys.HEADS + name: 0, pending_key: 0}
        if (await coordinator.write_catalog(conditions, puts)).succeeded:
            return updated


async def skip_lost_versions(
    coordinator: Coordinator,
    name: str,
    lost_version: int,
    *,
    republishes: bool = False,
    max_version: int = MAX_SEQUENCE,
) -> None:
    """Give the next version of an existing part type a number above `lost_version`.

    The number is chosen as in a recovery, since the version's vector IDs are derived from it.
    With `republishes`, that version does not wait for a change of the ledger. `max_version`
    takes precedence over `lost_version`.
    """
    lost_version = min(lost_version, max_version - 1)
    key, head_key, lock_key = keys.PART_TYPES + name, keys.HEADS + name, keys.HOLDS + name
    while True:
        snapshot = await coordinator.transact(reads=[key, head_key, lock_key])
        head = decode_head(snapshot.records, name)
        part_type = decode_part_type(snapshot.records, name)
        if not part_type or (head.next_version if head else part_type.first_version) > lost_version:
            return
        now = time.time()
        next_version = compute_unused_version(lost_version, head.published_at if head else now, now)
        next_version = min(next_version, max_version)
        if head is None:
            part_type = msgspec.structs.replace(part_type, first_version=next_version)
            puts = {key: msgspec.json.encode(part_type)}
        else:
            head = msgspec.structs.replace(head, next_version=next_version)
            puts = {head_key: msgspec.json.encode(head)}
            puts |= {keys.PENDING + name: b"1"} if republishes else {}
        # Without its lease, a merge that has chosen its number cannot commit.
        conditions = {k: snapshot.get_revision(k) for k in (key, head_key)}
        lock = snapshot.records.get(lock_key)
        deletes = [] if lock and lock.value == keys.RESTORE_HOLD else [keys.LEASES + name, lock_key]
        await coordinator.write_catalog(conditions, puts, deletes)


async def configure_part_type(
    coordinator: Coordinator,
    part_type: PartType,
    settings: PartTypeSettings,
    *,
    is_restored: bool = False,
    revision: int | None = None,
    attribution: Attribution | None = None,
) -> PartType:
    if not is_restored:
        sites = {m.site for m in coordinator.catalog.list_members()} | {*part_type.settings.sites}
        for site in settings.sites:
            check_new_name(site, sites, "site")
            sites.add(site)
    return await update_part_type(
        coordinator,
        part_type,
        revision,
        attribution=None if is_restored else attribution,
        settings=settings,
    )


class UnkeptEntriesError(Exception):
    """The ledger has changed since its audit entries were copied."""


def _has_decisions(snapshot: TransactionResult, name: str) -> bool:
    """Return whether a person has added a record. A station sends its other ones again."""
    prefix = keys.format_record_prefix(name)
    values = (item.value for key, item in snapshot.records.items() if key.startswith(prefix))
    records = (msgspec.json.decode(value, type=LedgerRecord) for value in values)
    return any(r.audit or isinstance(r.value, StoredPart | StoredDefect) for r in records)


async def delete_part_type(
    coordinator: Coordinator,
    name: str,
    part_type_id: str,
    deleted_by: str,
    *,
    reason: str | None = None,
    is_replacement: bool = False,
    ends_credentials: bool = True,
    kept_revision: int | None = None,
    has_kept_removals: bool = False,
) -> Tombstone:
    """Replace all of the part type's metadata with a tombstone, in one transaction.

    Each node deletes its files once its catalog has the tombstone. A repeated call returns the
    same tombstone, and never deletes a later part type of that name.

    With `is_replacement`, the part type must be empty, and its removals pass to its successor.
    The cluster's own records have the audit entries up to `kept_revision`, and with
    `has_kept_removals` the removals that a backup lacks. A later write raises UnkeptEntriesError.
    """
    parse_generation(validate_name(name, "part_type"), part_type_id)
    key, rollback_key = keys.TOMBSTONES + name, keys.ROLLBACKS + name
    # A commit deletes the first key, and only a removal of rows writes the second.
    removal_keys = [keys.format_removal_revision_key(name), keys.REMOVAL_MARKERS + name]
    checked_keys = [key, rollback_key, keys.PART_TYPES + name, keys.HEADS + name, *removal_keys]
    kept_prefixes = _REMOVAL_PREFIXES if is_replacement else ()
    pending_key, epoch_key = keys.PENDING + name, keys.CREATION_EPOCHS + name
    reads = [*checked_keys, pending_key, epoch_key, keys.BACKUP_STATE, format_pending_key(name)]
    reads += [keys.format_record_prefix(name)] * is_replacement
    while True:
        snapshot = await coordinator.transact(reads=reads)
        tombstones = decode_tombstones(snapshot.records, name)
        part_type, head = (
            decode_part_type(snapshot.records, name),
            decode_head(snapshot.records, name),
        )
        known_ids = [item.part_type_id for item in (*tombstones, part_type) if item]
        part_type_id = resolve_first_id(part_type_id, known_ids)
        if tombstone := next((t for t in tombstones if t.part_type_id == part_type_id), None):
            return tombstone
        if part_type is None or part_type.part_type_id != part_type_id:
            raise NotFoundError(f"part_type_id={part_type_id!r} does not exist")
        if rollback_key in snapshot.records:  # The lost version numbers would be issued again.
            raise ConflictError(
                f"the cluster has lost versions of part_type={name!r}; run `refbank cluster "
                "recover` first"
            )
        lost_decisions = list_unsaved_kinds(snapshot.records)
        ledger_keys = [keys.HEADS + name, *removal_keys]
        if kept_revision and max(map(snapshot.get_revision, ledger_keys)) > kept_revision:
            raise UnkeptEntriesError
        if has_kept_removals:
            lost_decisions.discard("removals")
        epoch_record = snapshot.records.get(epoch_key)
        tombstone = Tombstone(
            name=name,
            part_type_id=part_type_id,
            last_version=head.version if head else 0,
            next_version=head.next_version if head else part_type.first_version,
            deleted_at=round_deletion_time(time.time()),
            deleted_by=deleted_by,
            ends_credentials=ends_credentials,
            was_empty=head is None and pending_key not in snapshot.records,
            creation_epoch=int(epoch_record.value) if epoch_record else 0,
            lost_decisions=tuple(sorted(lost_decisions)),
        )
        conditions = {k: snapshot.get_revision(k) for k in checked_keys}
        if is_replacement and _has_decisions(snapshot, name):
            raise ConflictError(
                f"part_type={name!r} exists with part_type_id={part_type_id!r}, which has a "
                "policy, evaluation parts or defects; `refbank part-type delete` discards them and "
                "frees the name, so add them again afterwards"
            )
        if tombstone.was_empty:
            conditions[pending_key] = 0
        elif is_replacement:
            raise ConflictError(
                f"part_type={name!r} exists with part_type_id={part_type_id!r}, which has "
                "contributions; `refbank part-type delete` discards them and frees the name"
            )
        decision = Decision(
            kind="deletion",
            subject=name,
            decision_id=part_type_id,
            description=f"part_type_id={part_type_id}",
            author=deleted_by,
            reason=reason,
            created_at=tombstone.deleted_at,
        )
        audit_puts = Attribution(deleted_by, reason).encode_puts(
            format_subject("part-type", name), "deletion", decision.description
        )
        result = await coordinator.write_catalog(
            conditions,
            {key: msgspec.json.encode([*tombstones, tombstone])}
            | encode_pending_decision(decision)
            | audit_puts,
            [k for k in keys.list_part_type_keys(name) if not k.startswith(kept_prefixes)],
        )
        if result.succeeded:
            logger.warning("deleted a part type", extra={"fields": tombstone})
            return tombstone


async def restore_tombstone(coordinator: Coordinator, tombstone: Tombstone) -> None:
    """Record a deletion from a backup, so that the ID is never issued again."""
    name = validate_name(tombstone.name, "name")
    parse_generation(name, tombstone.part_type_id)
    key = keys.TOMBSTONES + name
    checked_keys = [key, keys.PART_TYPES + name]
    while True:
        snapshot = await coordinator.transact(reads=checked_keys)
        tombstones = decode_tombstones(snapshot.records, name)
        if tombstone.part_type_id in [item.part_type_id for item in tombstones]:
            return
        part_type = decode_part_type(snapshot.records, name)
        if part_type is not None and part_type.part_type_id == tombstone.part_type_id:
            raise ConflictError(f"the cluster is not empty: it has part_type={name!r}")
        await coordinator.write_catalog(
            {k: snapshot.get_revision(k) for k in checked_keys},
            {key: msgspec.json.encode([*tombstones, tombstone])},
        )
