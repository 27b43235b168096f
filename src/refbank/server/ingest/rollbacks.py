"""Detects that the whole cluster has gone back in time, as after snapshots of all nodes.

No restored node can notice that. A station or another node can prove it with a head that this
cluster signed and that a quorum no longer has. The proof is a catalog record, on whose absence
every acknowledgement and commit of the part type is conditional. Only a recovery removes it.

A head that a restore or a recovery has given up is no rollback. The cluster numbers its next
version above it, since a station accepts no lower number.
"""

from __future__ import annotations

import logging
import time
from collections.abc import Iterable, Iterator, Mapping

import msgspec

from refbank.banks.version_numbers import (
    MAX_CLAIMED_VERSION,
    compute_unverified_limit,
    compute_version_above_claim,
)
from refbank.errors import InvalidInputError, UnavailableError
from refbank.formats import DECODE_ERRORS
from refbank.protocol.heads import HeadCheck, HeadStatement, SignedHead, read_statement, verify_head
from refbank.protocol.identity import (
    ClusterIdentity,
    encode_identity,
    get_cluster_id,
    is_earlier_sibling,
    shares_history,
)
from refbank.protocol.limits import MAX_SEQUENCE
from refbank.protocol.messages import Problem
from refbank.protocol.part_type_ids import parse_generation
from refbank.protocol.signatures import verify_signature
from refbank.server.archive.archive import Archive
from refbank.server.archive.archives import Archives
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import (
    Head,
    Rollback,
    decode_epoch_lineage,
    decode_first_version,
    decode_head,
    decode_identity,
    decode_part_type,
)
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.fencing import FencedCoordinator
from refbank.server.cluster.lost_part_types import format_creation_command
from refbank.server.cluster.part_types import skip_lost_versions
from refbank.storage.metadata import Record

logger = logging.getLogger(__name__)


def describe_rollback(part_type: str, rollback: Rollback) -> str:
    return (
        f"the cluster has lost version={rollback.version} of part_type={part_type!r}, which it "
        f"signed for {rollback.reported_by!r}, as after a restore of machine snapshots. Uploads, "
        "retractions and publishing wait: stop the storage nodes, run `refbank cluster recover`, "
        "and start them"
    )


def _decode_rollback(records: Mapping[str, Record], part_type: str) -> Rollback | None:
    record = records.get(keys.ROLLBACKS + part_type)
    return msgspec.json.decode(record.value, type=Rollback) if record else None


def refuse_after_rollback(records: Mapping[str, Record], part_type: str) -> None:
    if (rollback := _decode_rollback(records, part_type)) is not None:
        raise UnavailableError(describe_rollback(part_type, rollback))


def read_own_statement(
    head: SignedHead, public_keys: Iterable[str], cluster_id: str | None, part_type: str
) -> HeadStatement | None:
    """Return the statement if this cluster has signed it for a version of `part_type`."""
    for public_key in public_keys:
        try:
            statement = verify_head(public_key, part_type, head)
        except UnavailableError:
            continue
        is_own = cluster_id is not None and get_cluster_id(statement.cluster) == cluster_id
        return statement if is_own and statement.version > 0 else None
    return None


def is_signed_by(head: SignedHead, public_keys: Iterable[str]) -> bool:
    encoded = head.statement.encode()
    return any(verify_signature(key, "head", encoded, head.signature) for key in public_keys)


def read_related_statement(
    head: SignedHead, identity: ClusterIdentity | None, part_type: str
) -> HeadStatement | None:
    """Return the statement if it claims to be from another cluster with this one's history.

    It is not verified: two restores of one backup have different keys, and do not know each other.
    """
    try:
        statement = read_statement(head)
        parse_generation(part_type, statement.part_type.part_type_id)
    except (*DECODE_ERRORS, InvalidInputError):
        return None
    other = statement.cluster
    if identity is None or other is None or other.cluster_id == identity.cluster_id:
        return None
    is_related = shares_history(other, identity) and statement.part_type.name == part_type
    return statement if is_related else None


def _has_version(archive: Archive | None, head: Head | None, statement: HeadStatement) -> bool:
    """The history index must have reached `head`."""
    if archive is None or head is None or statement.version > head.version:
        return False
    history = archive.store.history
    if history.get_manifest_digest(head.version) != head.digest:
        raise UnavailableError(f"this node is still catching up to version={head.version}")
    return history.get_manifest_digest(statement.version) == statement.digest


def _has_recovery_after(records: Mapping[str, Record], statement: HeadStatement) -> bool:
    """Return whether the current epoch began with a recovery that did not lead to `statement`."""
    epoch = decode_epoch_lineage(records)[-1]
    is_ancestor = epoch in ("0", statement.epoch, *statement.earlier_epochs)
    return statement.epoch is not None and not is_ancestor


class Rollbacks:
    def __init__(self, coordinator: Coordinator, archives: Archives) -> None:
        self._coordinator, self._archives = coordinator, archives

    def list_problems(self) -> Iterator[Problem]:
        for name, rollback in self._coordinator.catalog.rollbacks.items():
            yield Problem("cluster_rolled_back", name, describe_rollback(name, rollback))

    async def _open_archive(self, name: str, head: Head | None) -> Archive | None:
        if head is None:
            return None
        archive = await self._archives.open_archive(name)
        await archive.catch_up(head)
        return archive

    async def supersede_head(
        self, statement: HeadStatement, reported_by: str, *, is_verified: bool = True
    ) -> HeadCheck:
        """Continue above a head that a restore or a recovery has given up.

        Unless `is_verified`, the version numbers and the restore's time stay near the clock.
        """
        lost, catalog = statement.part_type, self._coordinator.catalog
        limit = None if is_verified else compute_unverified_limit(time.time())
        if not is_verified:
            logger.warning(
                "%r presents version=%d of part_type=%r with protection_revision=%d, which no "
                "known key has signed; it suspends nothing",
                *(reported_by, statement.version, lost.name, statement.protection_revision),
            )
        self._coordinator.lost_part_types.record_request(lost.part_type_id, lost)
        head = catalog.heads.get(lost.name)
        if lost.part_type_id not in catalog.tombstones and (
            head is None or head.version <= statement.version
        ):
            await self._continue_above(statement, reported_by, limit)
        if statement.cluster is not None:
            await self._follow_sibling(statement.cluster, limit or MAX_CLAIMED_VERSION)
        return HeadCheck(outcome="obsolete")

    async def _follow_sibling(self, other: ClusterIdentity, limit: int) -> None:
        """Date this cluster's restore after that of `other`, whose station has moved here."""
        identity = self._coordinator.catalog.identity
        while identity is not None and is_earlier_sibling(other, identity):
            if other.started_at_ms >= limit:  # Both are Unix milliseconds.
                return
            snapshot = await self._coordinator.transact(reads=[keys.IDENTITY])
            identity = decode_identity(snapshot.records)
            if identity is not None and is_earlier_sibling(other, identity):
                later = msgspec.structs.replace(identity, restored_at_ms=other.started_at_ms + 1)
                await self._coordinator.write_catalog(
                    {keys.IDENTITY: snapshot.get_revision(keys.IDENTITY)},
                    {keys.IDENTITY: encode_identity(later).encode()},
                )

    async def _continue_above(
        self, statement: HeadStatement, reported_by: str, limit: int | None
    ) -> None:
        name, version = statement.part_type.name, statement.version
        reads = [keys.PART_TYPES + name, keys.HEADS + name, keys.FIRST_VERSION]
        records = (await self._coordinator.transact(reads=reads)).records
        part_type, head = decode_part_type(records, name), decode_head(records, name)
        if head is not None:
            is_below = version < head.version or version + 1 < head.next_version
            is_below |= head.digest == statement.digest
        else:
            first_version = part_type.first_version if part_type else 1
            is_below = version < max(first_version, decode_first_version(records))
        if is_below:
            return
        if version > (MAX_CLAIMED_VERSION if limit is None else limit - 1):
            logger.error("ignoring version=%d of part_type=%r from %r", version, name, reported_by)
        elif part_type is None:  # The station keeps its head, and presents it again.
            command = format_creation_command(statement.part_type.part_type_id, statement.part_type)
            raise UnavailableError(f"the cluster has lost part_type={name!r}; run `{command}`")
        else:
            logger.warning(
                "part_type=%r continues above the lost version=%d, which %r holds",
                *(name, version, reported_by),
            )
            await skip_lost_versions(
                self._coordinator,
                name,
                compute_version_above_claim(version),
                republishes=True,
                max_version=limit or MAX_SEQUENCE,
            )

    async def check_head(
        self, statement: HeadStatement, reported_by: str, *, is_from_node: bool
    ) -> HeadCheck:
        """Look for the version in the history, and record a rollback if a quorum lacks it.

        Only committed versions are signed, so a quorum read that starts now must include it.
        Raises NotFoundError if its part type was deleted.

        A node ignores catalogs below its own epoch, so its higher head always needs a recovery.
        """
        name, part_type_id = statement.part_type.name, statement.part_type.part_type_id
        coordinator = FencedCoordinator(self._coordinator, name, part_type_id, accepts_lost_id=True)
        head = coordinator.catalog.heads.get(name)
        # The catalog of a node that does not vote outlives a rollback of all voters.
        is_voter = self._coordinator.peers.member.is_voter
        if is_voter and _has_version(await self._open_archive(name, head), head, statement):
            return HeadCheck(outcome="present")
        key = keys.ROLLBACKS + name
        while True:
            snapshot = await coordinator.transact(
                reads=[keys.HEADS + name, keys.FIRST_VERSION, keys.EPOCH, keys.EPOCH_LINEAGE, key]
            )
            head = decode_head(snapshot.records, name)
            if _has_version(await self._open_archive(name, head), head, statement):
                return HeadCheck(outcome="present")
            if statement.version < decode_first_version(snapshot.records) or (
                not is_from_node and _has_recovery_after(snapshot.records, statement)
            ):
                return await self.supersede_head(statement, reported_by)
            rollback = _decode_rollback(snapshot.records, name)
            if rollback is not None and rollback.version >= statement.version:
                return HeadCheck(outcome="lost", message=describe_rollback(name, rollback))
            rollback = Rollback(
                version=statement.version,
                digest=statement.digest,
                reported_by=reported_by,
                reported_at=time.time(),
            )
            logger.error("%s", describe_rollback(name, rollback))
            await coordinator.write_catalog(
                {k: snapshot.get_revision(k) for k in (key, keys.FIRST_VERSION)},
                {key: msgspec.json.encode(rollback)},
            )
