"""Signs published removals, and repeats signed ones that a restore or a recovery has lost."""

from __future__ import annotations

import logging
import time
from collections.abc import Sequence

import msgspec

from refbank.banks.history import History
from refbank.errors import InvalidInputError
from refbank.protocol.identity import ClusterIdentity
from refbank.protocol.ledger import ContributionRecord, Retraction, Withdrawal
from refbank.protocol.removals import convert_to_stored
from refbank.protocol.signatures import SigningKey
from refbank.protocol.signed_removals import (
    RemovalCheck,
    RemovalPage,
    RemovalQuery,
    RemovalStatement,
    sign_removals,
)
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.ingest.bulk_retractions import retract_contributions
from refbank.server.ingest.ingest import Ingest
from refbank.server.ingest.withdrawals import Withdrawals
from refbank.server.ledger.held_uploads import decode_deferred_withdrawals
from refbank.server.ledger.tail import Tail

Removal = Retraction | Withdrawal
PAGE_BYTES = 16 * 2**10  # A page ends with the removal that exceeds it.
_PAGE_VERSION_COUNT = 32  # Each costs the read of a ledger chunk.
_ITEM_ROW_COUNT = 2048  # A larger withdrawal is split.

logger = logging.getLogger(__name__)


def _list_removals(history: History, version: int) -> list[Removal]:
    removals: list[Removal] = []
    for item in map(convert_to_stored, history.read_removals(version)):
        if isinstance(item, Retraction):
            removals.append(item)
        elif isinstance(item, Withdrawal):
            removals += (
                msgspec.structs.replace(item, row_indices=item.row_indices[i : i + _ITEM_ROW_COUNT])
                for i in range(0, len(item.row_indices), _ITEM_ROW_COUNT)
            )
    return removals


def read_removal_page(
    archive: Archive, query: RemovalQuery, key: SigningKey, cluster: ClusterIdentity
) -> RemovalPage:
    """Blocks, and can raise MissingBlobError."""
    history, after_version, offset = archive.store.history, query.after_version, query.offset
    if not (versions := history.list_removal_versions(after_version, query.max_version)):
        return RemovalPage(signed=None, after_version=after_version)
    selected, byte_count = list[Removal](), 0
    for version in versions[:_PAGE_VERSION_COUNT]:
        removals = _list_removals(history, version)
        while offset < len(removals) and byte_count < PAGE_BYTES:
            selected.append(removals[offset])
            byte_count += len(msgspec.json.encode(removals[offset]))
            offset += 1
        if offset >= len(removals):
            after_version, offset = version, 0
        if byte_count >= PAGE_BYTES:
            break
    statement = RemovalStatement(
        cluster=cluster,
        part_type_id=archive.part_type.part_type_id,
        version=version,
        digest=history.get_manifest_digest(version) or "",
        removals=tuple(selected),
    )
    signed = sign_removals(key, statement)
    return RemovalPage(signed=signed, after_version=after_version, offset=offset)


async def _find_missing_removals(
    archive: Archive, ingest: Ingest, removals: Sequence[Removal]
) -> tuple[list[Removal], list[ContributionRecord]]:
    """Return those that are not recorded, and the records of all `removals`' contributions."""
    name, contribution_ids = archive.name, {item.contribution_id for item in removals}
    snapshot = await ingest.read_ledger(
        [
            keys.format_entry_prefix(name),
            keys.format_staged_prefix(name),
            keys.format_unmatched_key(name, ""),
            keys.format_deferred_withdrawals_key(name, ""),
        ]
    )
    tail = Tail.decode(snapshot.records, name)
    records = {
        item.receipt.contribution_id: ContributionRecord(
            receipt=item.receipt, residual_radius=item.residual_radius
        )
        for item in tail.contributions
        if item.receipt.contribution_id in contribution_ids
    }
    records |= await archive.fetcher.read_locally(
        archive.store.history.find_contributions, list(contribution_ids)
    )
    retractions = {item.contribution_id: item for item in tail.retractions}
    for key, record in records.items():
        records[key] = record.add_pending(retractions.get(key), tail.list_withdrawals(key))

    def is_recorded(item: Removal) -> bool:
        key = item.contribution_id
        if (record := records.get(key)) is not None:
            is_retracted, withdrawals = record.retraction is not None, list(record.withdrawals)
        else:
            is_retracted = keys.format_unmatched_key(name, key) in snapshot.records
            withdrawals = decode_deferred_withdrawals(snapshot.records, name, key)
        if is_retracted or isinstance(item, Retraction):
            return is_retracted
        return not set(item.row_indices).difference(*(w.row_indices for w in withdrawals))

    return [item for item in removals if not is_recorded(item)], list(records.values())


async def repeat_removals(
    archive: Archive, ingest: Ingest, statement: RemovalStatement
) -> RemovalCheck:
    """The caller has verified `statement`. Idempotent; a repeated call resumes a failed one."""
    await archive.read_head()
    if archive.store.history.get_manifest_digest(statement.version) == statement.digest:
        return RemovalCheck(outcome="present")
    removals = [x for x in statement.removals if isinstance(x, Retraction | Withdrawal)]
    missing, records = await _find_missing_removals(archive, ingest, removals)
    if missing:
        logger.warning("repeating %d lost removals of part_type=%r", len(missing), archive.name)
        retractions = [  # With its original time, an entry would be overdue at once.
            msgspec.structs.replace(item, retracted_at=time.time())
            for item in missing
            if isinstance(item, Retraction)
        ]
        await retract_contributions(archive, ingest, retractions, includes_held=True)
        for item in (item for item in missing if isinstance(item, Withdrawal)):
            try:
                await Withdrawals(archive, ingest).repeat_withdrawal(item)
            except InvalidInputError as error:  # A permanent refusal must not block the others.
                logger.error("an administrator must repeat a lost withdrawal: %s", error)
        _, records = await _find_missing_removals(archive, ingest, removals)
    versions = [r.get_event_version("retracted") for r in records if r.retraction or r.withdrawals]
    if None in versions:
        return RemovalCheck(outcome="pending")
    return RemovalCheck(outcome="repeated", version=max(filter(None, versions), default=0))
