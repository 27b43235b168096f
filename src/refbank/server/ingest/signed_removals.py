"""Signs the removals that versions record, and accepts signed ones that a disaster has lost."""

from __future__ import annotations

import msgspec

from refbank.banks.history import History
from refbank.formats import DECODE_ERRORS
from refbank.protocol.identity import ClusterIdentity, shares_history
from refbank.protocol.ledger import Removal
from refbank.protocol.removals import StoredRemoval, convert_to_stored, unite_removals
from refbank.protocol.signatures import SigningKey
from refbank.protocol.signed_removals import (
    RemovalCheck,
    RemovalPage,
    RemovalQuery,
    RemovalStatement,
    SignedRemovals,
    sign_removals,
)
from refbank.server.archive.archive import Archive
from refbank.server.ingest.removal_set import RemovalSet
from refbank.server.ledger.snapshot import LedgerSnapshot, list_ledger_keys

PAGE_BYTES = 16 * 2**10  # A page ends with the removal that exceeds it.
_PAGE_VERSION_COUNT = 32  # Each costs the read of a ledger chunk.
_ITEM_ROW_COUNT = 2048  # A larger withdrawal is split.


def _list_removals(history: History, version: int) -> list[StoredRemoval]:
    return [
        convert_to_stored(
            msgspec.structs.replace(item, row_indices=item.row_indices[i : i + _ITEM_ROW_COUNT])
        )
        for item in history.read_removals(version)
        for i in range(0, len(item.row_indices) or 1, _ITEM_ROW_COUNT)
    ]


def read_removal_page(
    archive: Archive, query: RemovalQuery, key: SigningKey, cluster: ClusterIdentity
) -> RemovalPage:
    """Blocks, and can raise MissingBlobError."""
    history, after_version, offset = archive.store.history, query.after_version, query.offset
    if not (versions := history.list_removal_versions(after_version, query.max_version)):
        return RemovalPage(signed=None, after_version=after_version)
    selected, byte_count = list[StoredRemoval](), 0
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


def _exclude_covered(snapshot: LedgerSnapshot, removals: list[Removal]) -> list[Removal]:
    """A page has large withdrawals in pieces, whose IDs differ from that of the whole."""

    def is_covered(removal: Removal) -> bool:
        known = snapshot.find_removals([removal.target])
        return not set(removal.row_indices).difference(*(item.row_indices for item in known))

    return [item for item in removals if not (item.row_indices and is_covered(item))]


def _summarize_check(snapshot: LedgerSnapshot, removals: list[Removal]) -> RemovalCheck:
    contribution_ids = [item.target for item in snapshot.expand_removals(removals)]
    records = snapshot.find_records(contribution_ids).values()
    versions = [r.get_event_version("retracted") for r in records if r.retraction or r.withdrawals]
    if None in versions:
        return RemovalCheck(outcome="pending")
    return RemovalCheck(outcome="repeated", version=max(filter(None, versions), default=0))


def _select_missing(snapshot: LedgerSnapshot, removals: list[Removal]) -> list[Removal]:
    def is_missing(removal: Removal) -> bool:
        known = snapshot.find_removals([removal.target])
        return all(r.kind == "withdrawal" and r.removal_id != removal.removal_id for r in known)

    return list(filter(is_missing, _exclude_covered(snapshot, removals)))


async def list_unverified_removals(archive: Archive, signed: SignedRemovals) -> list[Removal]:
    """Return the removals that the cluster lacks, if `signed` claims a history that it shares.

    Two restores of one backup have different keys, so neither can verify the other's pages.
    """
    try:
        statement = msgspec.json.decode(signed.statement, type=RemovalStatement)
    except DECODE_ERRORS:
        return []
    identity = archive.coordinator.catalog.identity
    is_own = identity is not None and identity.cluster_id == statement.cluster.cluster_id
    is_related = is_own or (identity is not None and shares_history(statement.cluster, identity))
    if not is_related or statement.part_type_id != archive.part_type_id:
        return []
    snapshot = await RemovalSet(archive).read_ledger(list_ledger_keys(archive.name))
    removals = unite_removals(statement.removals)
    return await archive.fetcher.read_locally(_select_missing, snapshot, removals)


async def add_signed_removals(archive: Archive, statement: RemovalStatement) -> RemovalCheck:
    """The caller has verified `statement`. Idempotent; a repeated call resumes a failed one."""
    await archive.read_head()
    if archive.store.history.get_manifest_digest(statement.version) == statement.digest:
        return RemovalCheck(outcome="present")
    removal_set, reads = RemovalSet(archive), list_ledger_keys(archive.name)
    removals, snapshot = unite_removals(statement.removals), await removal_set.read_ledger(reads)
    await removal_set.add_removals(
        await archive.fetcher.read_locally(_exclude_covered, snapshot, removals)
    )
    snapshot = await removal_set.read_ledger(reads)
    return await archive.fetcher.read_locally(_summarize_check, snapshot, removals)
