"""Rebuilds the metadata store from one surviving node, after a majority of disks is lost.

The result is a new store with a higher epoch. Every disk of an earlier epoch is then stale, so
the other nodes catch up from the survivor. See docs/recovery.md.
"""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import secrets
import tempfile
import time
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path

import msgspec
import psutil

from refbank.banks.version_numbers import compute_unused_version
from refbank.deployment.recovered_tails import RecoveredTails, TailRecovery
from refbank.deployment.stopped_nodes import wait_until_stopped
from refbank.deployment.surviving_stores import merge_snapshots, request_snapshot
from refbank.errors import (
    ConflictError,
    InvalidInputError,
    RefbankError,
    UnavailableError,
)
from refbank.protocol.channels import ChannelState
from refbank.protocol.copy_waits import CopyWait
from refbank.protocol.identity import format_cluster, get_cluster_id
from refbank.protocol.ledger import Contribution, Retraction, Withdrawal
from refbank.protocol.messages import Member
from refbank.protocol.removals import convert_to_stored
from refbank.protocol.transport import Transport
from refbank.server.archive.archives import Archives
from refbank.server.archive.downloader import Downloader
from refbank.server.archive.entry_copies import PART_TYPES_DIRECTORY_NAME, EntryCopies
from refbank.server.channels.suspensions import recover_state
from refbank.server.cluster import keys
from refbank.server.cluster.administration import apply_revocations, decode_credentials
from refbank.server.cluster.audit_records import Attribution, format_subject
from refbank.server.cluster.backups import encode_recovered_state, may_have_follower
from refbank.server.cluster.catalog import (
    CATALOG_FILE_NAME,
    FEATURE_LEVEL_0_6,
    FEATURE_LEVEL_0_7,
    MIN_FEATURE_LEVEL,
    Catalog,
    CatalogUpdate,
    Head,
    decode_first_version,
    decode_position,
    extend_epoch_lineage,
)
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.copy_wait_keys import (
    encode_awaited_nodes,
    encode_listed_nodes,
    encode_wait_boundary,
)
from refbank.server.cluster.peers import (
    HEARTBEAT_INTERVAL_SECONDS,
    LIVENESS_TIMEOUT_SECONDS,
    Heartbeat,
    HeartbeatReply,
    NodeState,
    Peers,
)
from refbank.server.cluster.spares import apply_assigned_roles
from refbank.server.concurrency import run_periodically
from refbank.server.config import NodeConfig
from refbank.server.etcd.offline_store import OfflineStore
from refbank.server.identity.join_decision import IdentityReport
from refbank.server.identity.label import (
    FOREIGN_DISK_ADVICE,
    check_own_disk,
    load_identity,
    load_label,
)
from refbank.server.identity.poller import IdentityPoller, create_node_transport
from refbank.server.identity.store import check_store_records, confine_store
from refbank.server.ingest.lost_decisions import find_part_type_id
from refbank.server.keyring import derive_scorer_credential
from refbank.server.ledger.snapshot import decode_removals
from refbank.server.ledger.tail import Entry, get_contribution_id
from refbank.server.rejoin.progress import Progress
from refbank.server.rejoin.sqlite_check import list_data_directories
from refbank.server.rejoin.state import STATE_FILE_NAME, StateFile
from refbank.server.rejoin.stores import open_metadata_store
from refbank.storage.metadata import Record, TransactionResult
from refbank.system.files import (
    check_file_owner,
    lock_directory,
    read_checked_file,
    write_checked_file,
)

_LOST_NODES_FILE_NAME = "lost-nodes"
_KEPT_PREFIXES = (
    keys.REVIEWS,
    keys.UNMATCHED_RETRACTIONS,
    keys.BACKUP,
    keys.AUDIT_RECORDS,
    keys.ENROLLMENTS,
    keys.USED_ENROLLMENTS,
)


class RecoveryReport(msgspec.Struct, frozen=True, kw_only=True):
    epoch: int  # also the number of each part type's next version
    node_ids: list[str]
    versions: dict[str, int]  # the head of each part type
    has_old_store: bool  # False: the list of credentials and the held uploads are lost
    # Unpublished entries, by their contribution's ID. Dropped ones cannot be published.
    # Withdrawals count as retractions.
    recovered_contribution_ids: list[str]
    recovered_retraction_ids: list[str]
    dropped_contribution_ids: list[str]
    dropped_retraction_ids: list[str]
    unread_node_ids: list[str]  # storage nodes that are unreachable or empty, or keep no copies
    incomplete_part_types: list[str]  # most of the group's disks may be unread or old


def _list_ids(entries: Iterable[Entry], *entry_types: type[Entry]) -> list[str]:
    return [get_contribution_id(entry) for entry in entries if isinstance(entry, entry_types)]


class _Recovery:
    def __init__(
        self, config: NodeConfig, catalog: Catalog, transport: Transport, work_directory: Path
    ) -> None:
        """`transport` addresses its tokens to the current members of `catalog`."""
        self._config, self._transport, self._work_directory = config, transport, work_directory
        self._catalog = catalog
        self._polled_members: set[Member] = set()
        self._identity, self._keyring = load_identity(config), config.read_keyring()
        self._revoked_ids = set(self._catalog.revoked_ids)  # of all catalogs, adopted or not
        self._node_state = NodeState(
            boot_id="recovery",
            node_id=config.node_id,
            admitted=False,
            can_score=False,
            can_write=False,
            can_load=False,
            core_count=1,
            shard_memory_bytes=0,
            loaded={},
            feature_level=MIN_FEATURE_LEVEL,  # It does not say which release the node will run.
        )
        self._peers = Peers(config.member, self._catalog, transport, lambda: self._node_state)
        self._store = OfflineStore(config, work_directory)
        self._is_sqlite = config.metadata == "sqlite"
        self._directories = {config.node_id: config.data_directory}  # of stopped storage nodes
        own_catalog = Catalog(config.data_directory / CATALOG_FILE_NAME, ())
        self._node_catalogs = {config.node_id: own_catalog}  # as each node has it

    def _verify_catalog(self, update: CatalogUpdate | None) -> Catalog:
        """Keep its revocations. The result is empty unless a storage node has signed it."""
        signed = Catalog(self._work_directory / CATALOG_FILE_NAME, (), self._keyring)
        signed.apply_peer_update(update)
        self._revoked_ids |= signed.revoked_ids
        return signed

    def _find_unpolled_members(self) -> set[Member]:
        """Include the members of newer catalogs. A spare with new roles is a new member."""
        position = self._catalog.position
        newer = [catalog for catalog in self._node_catalogs.values() if catalog.position > position]
        members = {m for catalog in (self._catalog, *newer) for m in catalog.list_members()}
        return members - self._polled_members

    async def _collect_catalogs(self) -> list[str]:
        """Adopt the newest catalog of any running storage node; return those nodes' IDs.

        Other nodes contribute only the revocations and members that a storage node has signed.
        """

        async def request_catalog(member: Member) -> list[str]:
            try:
                reply = await self._transport.request_json(
                    member.url,
                    "POST",
                    "/internal/heartbeats",
                    HeartbeatReply,
                    message=Heartbeat(state=self._node_state, position=(0, 0), relay_cursor=None),
                    timeout_seconds=LIVENESS_TIMEOUT_SECONDS,
                )
            except RefbankError:
                return []
            self._node_catalogs[member.node_id] = self._verify_catalog(reply.catalog)
            for proof in reply.catalog.revocation_proofs if reply.catalog else ():
                self._verify_catalog(proof)
            if member.group is None:
                return []
            self._catalog.apply_update(reply.catalog)
            return [member.node_id]

        running_ids: set[str] = set()
        while members := self._find_unpolled_members():
            self._polled_members |= members
            running_ids.update(*await asyncio.gather(*map(request_catalog, members)))
        return sorted(running_ids)

    async def _request_snapshot(self, voter: Member) -> TransactionResult | None:
        try:
            snapshot = await request_snapshot(self._config, self._transport, voter)
            check_store_records(snapshot.records, self._identity)
        except RefbankError:
            return None
        return snapshot

    async def _collect_snapshots(self) -> dict[str, TransactionResult | None]:
        """Read the store of this node and of each running voter; None if one is unreadable."""
        snapshots: dict[str, TransactionResult | None] = {}
        added: dict[str, TransactionResult | None] = {
            self._config.node_id: await self._store.read_old_store()
        }
        while added:
            snapshots |= added
            for node_id, snapshot in added.items():
                for catalog in self._catalog, self._node_catalogs[node_id]:
                    # At an equal position the catalog prevails: it always has a checksum.
                    if snapshot and decode_position(snapshot.records) > catalog.position:
                        catalog.apply_snapshot(snapshot.records)
            await self._collect_catalogs()  # A store may name further members.
            unread_ids = self._node_catalogs.keys() - snapshots.keys()
            added = {
                voter.node_id: await self._request_snapshot(voter)
                for voter in self._catalog.list_voters()
                if voter.node_id in unread_ids and not self._is_sqlite
            }
        return snapshots

    def _add_local_directories(self, locks: contextlib.ExitStack) -> None:
        """Lock the directories of the other nodes on the SQLite file, and adopt their catalogs."""
        for node_id, directory in list_data_directories(self._config).items():
            catalog = Catalog(directory / CATALOG_FILE_NAME, ())
            member = catalog.members.get(node_id) or self._catalog.members.get(node_id)
            if node_id != self._config.node_id and member and member.group and directory.is_dir():
                locks.enter_context(lock_directory(directory, "node"))
                self._directories[node_id], self._node_catalogs[node_id] = directory, catalog
                self._revoked_ids |= catalog.revoked_ids
                self._catalog.apply_update(catalog.create_update((0, 0)))

    async def _check_own_cluster(self) -> None:
        """Refuse a disk of another cluster than the one that runs at the members' addresses."""
        survey, own = (
            IdentityPoller(self._config, self._catalog),
            IdentityReport(identity=self._identity),
        )
        try:
            reports = await survey.collect_reports(self._catalog.list_members(), own)
        finally:
            await survey.transport.close()
        for node_id, report in reports.items():
            cluster_id = get_cluster_id(report.identity)
            if report.has_quorum and not self._identity.includes_state(cluster_id):
                raise ConflictError(
                    f"data_directory={self._config.data_directory} belongs to "
                    f"{format_cluster(self._identity)}, but {node_id} has a quorum of "
                    f"{format_cluster(report.identity)}; {FOREIGN_DISK_ADVICE}"
                )

    def _read_lost_ids(self) -> set[str]:
        """Return the members that earlier runs dropped, so that a repeated run accepts them."""
        content = read_checked_file(self._config.data_directory / _LOST_NODES_FILE_NAME)
        return msgspec.json.decode(content or b"[]", type=set[str])

    async def _check_preconditions(
        self, lost_node_ids: Collection[str], locks: contextlib.ExitStack
    ) -> None:
        await self._check_own_cluster()
        running_ids = await self._collect_catalogs()
        if self._is_sqlite:
            if running_ids:
                raise ConflictError(f"stop {', '.join(running_ids)} first: they use the file")
            self._add_local_directories(locks)
        if not self._catalog.has_members_record:
            raise ConflictError(
                f"node {self._config.node_id} and the running nodes have no catalog; choose a "
                "node whose disk survived, or restore a backup"
            )
        for node_id in lost_node_ids:
            is_known = node_id in self._catalog.members or node_id in self._read_lost_ids()
            if not is_known or node_id == self._config.node_id:
                raise InvalidInputError(f"lost node_id={node_id!r} is not another member")
        if self._is_sqlite:
            return
        store = open_metadata_store(self._config, self._catalog.list_members)
        store = confine_store(store, self._config)
        try:
            await store.transact()
        except UnavailableError:
            return
        finally:
            await store.close()
        raise ConflictError(
            "the cluster has a quorum; stop the other voting nodes too"
            if self._catalog.rollbacks
            else "the cluster has a quorum; nodes with empty disks rejoin by themselves"
        )

    def _check_own_membership(self) -> None:
        voter_ids = [member.node_id for member in self._catalog.list_voters()]
        if self._config.node_id not in voter_ids:
            raise ConflictError(
                f"node {self._config.node_id} has been removed or replaced; choose one of the "
                f"voting nodes {', '.join(voter_ids)}"
            )

    def _may_have_old_disks(self, old_records: Mapping[str, Record]) -> bool:
        """A disk from a snapshot looks current. Such disks are a possible cause of the failure,
        unless a lost store or an outdated SQLite file explains it."""
        is_outdated = self._is_sqlite and decode_position(old_records) < self._catalog.position
        return bool(self._catalog.rollbacks) or (keys.MEMBERS in old_records and not is_outdated)

    async def _recover_tails(self, old_records: Mapping[str, Record]) -> RecoveredTails:
        coordinator = Coordinator(self._catalog, self._peers, None, store_has_quorum=False)
        directory = self._config.data_directory / PART_TYPES_DIRECTORY_NAME
        archives = Archives(directory, coordinator, Downloader(self._transport))
        heartbeats = asyncio.create_task(
            run_periodically(self._peers.send_heartbeats, HEARTBEAT_INTERVAL_SECONDS)
        )
        try:
            recovery = TailRecovery(
                self._catalog, self._peers, archives, self._directories, self._node_catalogs
            )
            return await recovery.recover_tails(
                old_records, may_have_old_disks=self._may_have_old_disks(old_records)
            )
        finally:
            heartbeats.cancel()

    def _copy_unassigned_removals(self, records: Mapping[str, Record]) -> None:
        """Keep those of lost part types as orphans, as a returning voter does."""
        directory = self._config.data_directory / PART_TYPES_DIRECTORY_NAME
        for name, removals in decode_removals(records).items():
            part_type_id = find_part_type_id(self._catalog, name, records)
            if part_type_id and name not in self._catalog.part_types:
                entries = list(map(convert_to_stored, removals))
                EntryCopies(directory / part_type_id).write_entries(entries)

    def _create_credential_values(
        self, old_records: Mapping[str, Record], lost_node_ids: Collection[str]
    ) -> dict[str, bytes]:
        """Keep the revocations of every catalog, and revoke the lost scoring-only nodes."""
        scorers = [
            derive_scorer_credential(self._keyring.public_key, member.node_id)
            for member in self._catalog.list_members()
            if member.is_scoring_only
            and member.node_id in lost_node_ids
            and not self._keyring.has_shared_signing_key
        ]
        revoked_ids = self._revoked_ids | self._catalog.revoked_ids
        revoked_ids |= {credential.credential_id for credential in scorers}
        listed = apply_revocations(decode_credentials(old_records) + scorers, revoked_ids)
        values = {keys.CREDENTIALS + c.credential_id: msgspec.json.encode(c) for c in listed}
        return values | {keys.REVOCATIONS + key: b"true" for key in revoked_ids}

    def _create_catalog_values(
        self, epoch: int, lost_node_ids: Collection[str]
    ) -> dict[str, bytes]:
        update = self._catalog.create_update((0, 0))
        assert update is not None
        members = [m for m in self._catalog.list_members() if m.node_id not in lost_node_ids]
        heads: dict[str, Head] = {
            keys.HEADS + name: msgspec.structs.replace(head, next_version=epoch)
            for name, head in self._catalog.heads.items()
        }
        return {
            **{
                k: r.value
                for k, r in update.records.items()
                if not k.startswith((keys.ROLLBACKS, keys.HEADS))
            },
            **{key: msgspec.json.encode(head) for key, head in heads.items()},
            keys.MEMBERS: msgspec.json.encode(members),
            keys.EPOCH: str(epoch).encode(),
            keys.EPOCH_LINEAGE: extend_epoch_lineage(update.records, epoch),
            keys.FIRST_VERSION: str(epoch).encode(),
            keys.CATALOG_CHANGED: b"1",
        }

    def _create_channel_values(
        self, epoch: int, tails: RecoveredTails, old_records: Mapping[str, Record]
    ) -> dict[str, bytes]:
        """Suspend the promotions of the part types whose last decisions may be lost."""
        update, incomplete_names = (
            self._catalog.create_update((0, 0)),
            {*tails.incomplete_part_types},
        )
        values = encode_recovered_state({**old_records, **(update.records if update else {})})
        has_backup, feature_level = bool(values), self._catalog.feature_level
        for name, state in tails.channels.items():
            if (head := self._catalog.heads.get(name)) is not None:
                head = msgspec.structs.replace(head, next_version=epoch)
            is_complete = name not in incomplete_names or feature_level < FEATURE_LEVEL_0_6
            state = recover_state(state, head, is_complete=is_complete, has_backup=has_backup)
            if state.needs_empty_version:
                values[keys.PENDING + name] = b"1"
            if state != ChannelState():
                values[keys.CHANNELS + name] = msgspec.json.encode(state)
        return values

    def _create_wait_values(
        self,
        incomplete_names: Collection[str],
        lost_node_ids: Collection[str],
        old_records: Mapping[str, Record],
    ) -> dict[str, bytes]:
        """Let no part of `incomplete_names` pass until the holders have presented their copies."""
        catalog, values = self._catalog, dict[str, bytes]()
        if catalog.feature_level < FEATURE_LEVEL_0_7:
            return {}
        update = catalog.create_update((0, 0))
        has_follower = may_have_follower({**old_records, **(update.records if update else {})})
        for name in filter(catalog.part_types.__contains__, incomplete_names):
            earlier = catalog.copy_waits.get(name)
            is_awaited = has_follower or (isinstance(earlier, CopyWait) and earlier.awaits_backup)
            values |= encode_wait_boundary(name, CopyWait(awaits_backup=is_awaited))
        nodes = [node for node in catalog.list_holder_nodes() if node.node_id not in lost_node_ids]
        return values | encode_awaited_nodes(nodes) | encode_listed_nodes(nodes)

    def _create_audit_values(
        self, epoch: int, lost_node_ids: Collection[str], reason: str | None
    ) -> dict[str, bytes]:
        """The command has no credential, so its author is the machine's account."""
        node_id = self._config.node_id
        attribution = Attribution(f"{psutil.Process().username()}@{node_id}", reason)
        description = f"epoch={epoch} from node_id={node_id}"
        if lost_node_ids:
            description += f", without {', '.join(sorted(lost_node_ids))}"
        return attribution.encode_puts(format_subject("member", node_id), "recovery", description)

    async def recover(
        self, lost_node_ids: Collection[str], reason: str | None, locks: contextlib.ExitStack
    ) -> RecoveryReport:
        await self._check_preconditions(lost_node_ids, locks)
        snapshots = await self._collect_snapshots()
        self._check_own_membership()
        old_records = merge_snapshots(
            filter(None, snapshots.values()), self._catalog.tombstones.values()
        )
        tails = await self._recover_tails(old_records)
        for snapshot in filter(None, snapshots.values()):
            self._copy_unassigned_removals(snapshot.records)
        next_versions = [
            max(
                head.next_version,
                compute_unused_version(head.version, head.published_at, time.time()),
            )
            for head in (*self._catalog.heads.values(), *tails.lost_heads.values())
        ]
        next_versions += [rollback.version + 1 for rollback in self._catalog.rollbacks.values()]
        next_versions.append(decode_first_version(old_records))
        # A node ignores a catalog below its own, which may be from a recovery with a fast clock.
        next_versions += [catalog.position[0] + 1 for catalog in self._node_catalogs.values()]
        epoch = max(time.time_ns() // 10**6, self._catalog.position[0] + 1, *next_versions)

        # Every bank is published again, because a station's floor may be a lost version.
        pending_names = {
            *self._catalog.heads,
            *(name for name, e in tails.entries.items() if _list_ids(e, Contribution)),
        }
        values = {
            **tails.encode_values(),  # one transaction each, since a tail is ordered by revision
            **{keys.PENDING + name: b"1" for name in pending_names},
            **{k: r.value for k, r in old_records.items() if k.startswith(_KEPT_PREFIXES)},
            **self._create_audit_values(epoch, lost_node_ids, reason),
            **self._create_credential_values(old_records, lost_node_ids),
            **self._create_catalog_values(epoch, lost_node_ids),
            **self._create_channel_values(epoch, tails, old_records),
            **self._create_wait_values(tails.incomplete_part_types, lost_node_ids, old_records),
        }
        result = await self._store.build_store(epoch, values)

        write_checked_file(
            self._config.data_directory / _LOST_NODES_FILE_NAME,
            msgspec.json.encode({*self._read_lost_ids(), *lost_node_ids}),
        )
        # After a crash from here on, the node stays stale until the recovery is repeated.
        state_file = StateFile(self._config.data_directory, self._config.node_id, has_marker=False)
        await state_file.update_state(progress=None, may_bootstrap=False)
        self._catalog.apply_snapshot(result.records)
        await self._catalog.save_catalog()
        self._store.install_store()
        progress = Progress(generation=(epoch, result.revision))
        await state_file.update_state(
            progress=progress.advance_counter(secrets.token_hex(6)),
            etcd_origin=None if self._is_sqlite else self._store.etcd_origin,
            wal_checksum=None,
            sqlite_revision=0,
        )
        recovered = list(itertools.chain(*tails.entries.values()))
        unread_ids = {node_id for node_id, snapshot in snapshots.items() if snapshot is None}
        return RecoveryReport(
            epoch=epoch,
            node_ids=list(self._catalog.members),
            versions={name: head.version for name, head in self._catalog.heads.items()},
            has_old_store=keys.MEMBERS in old_records,
            recovered_contribution_ids=_list_ids(recovered, Contribution),
            recovered_retraction_ids=_list_ids(recovered, Retraction, Withdrawal),
            dropped_contribution_ids=_list_ids(tails.dropped, Contribution),
            dropped_retraction_ids=_list_ids(tails.dropped, Retraction, Withdrawal),
            unread_node_ids=sorted(tails.unread_node_ids | unread_ids),
            incomplete_part_types=tails.incomplete_part_types,
        )


async def recover_cluster(
    config: NodeConfig, lost_node_ids: Collection[str], reason: str | None = None
) -> RecoveryReport:
    """Make the stopped node of `config` the source of a new store without `lost_node_ids`."""
    config = apply_assigned_roles(config)
    if not config.member.is_voter:
        raise InvalidInputError(f"node {config.node_id} does not vote; choose a voting node")
    check_file_owner(config.data_directory / STATE_FILE_NAME)
    await asyncio.to_thread(wait_until_stopped, config)
    check_own_disk(config)
    if load_label(config).identity is None:
        raise ConflictError(
            f"data_directory={config.data_directory} is empty; choose a node whose disk survived, "
            "or restore a backup"
        )
    catalog = Catalog(config.data_directory / CATALOG_FILE_NAME, config.members)
    transport = create_node_transport(config, catalog)
    # The new store is renamed into position, so it is built on the same file system.
    sqlite_file = config.sqlite_file if config.metadata == "sqlite" else None
    parent = sqlite_file.parent if sqlite_file else config.data_directory
    with (
        lock_directory(config.data_directory, "node"),
        contextlib.ExitStack() as locks,
        tempfile.TemporaryDirectory(prefix="recovery-", dir=parent) as work_directory,
    ):
        try:
            recovery = _Recovery(config, catalog, transport, Path(work_directory))
            return await recovery.recover(lost_node_ids, reason, locks)
        finally:
            await transport.close()
