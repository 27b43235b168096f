"""One pass of a backup: brings the directory up to date with the cluster."""

from __future__ import annotations

import contextlib
import itertools
import sys
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import KW_ONLY, dataclass
from functools import partial
from pathlib import Path
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from refbank.banks.backup import (
    INDEX_COPY_NAME,
    INDEX_NAME,
    BackupEntry,
    BackupIndex,
    has_backup_index,
    iterate_permanent_blobs,
    list_entry_blobs,
    open_backup_blobs,
    open_upload_blobs,
    prune_deleted_entries,
    read_backup_index,
    verify_record_blobs,
    write_backup_index,
)
from refbank.banks.backup_decisions import delete_decision_files, list_decision_files, read_backup
from refbank.banks.disk_space import InsufficientSpaceError
from refbank.banks.packing import (
    plan_packs,
    rewrite_damaged_packs,
    select_missing_packs,
    write_pack,
)
from refbank.banks.store import list_stored_shard_blobs, read_manifest
from refbank.cli.downloads import download_missing_blob
from refbank.cli.output import create_progress, format_time
from refbank.client.async_client import AsyncClient
from refbank.client.backup_blobs import BlobCopier
from refbank.client.lost_uploads import return_lost_uploads
from refbank.client.sync_client import Client
from refbank.errors import (
    ConflictError,
    InvalidInputError,
    NotFoundError,
    RefbankError,
    UnavailableError,
)
from refbank.failpoints import trigger_failpoint
from refbank.protocol.backups import BackupConfirmation, StorePosition, format_head_digests
from refbank.protocol.channels import ChannelState
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.protocol.copy_waits import HolderNode
from refbank.protocol.heads import read_statement
from refbank.protocol.identity import (
    ClusterIdentity,
    classify_cluster,
    compute_authority_digest,
    describe_foreign_cluster,
    get_cluster_id,
)
from refbank.protocol.ledger import Removal
from refbank.protocol.manifests import Manifest
from refbank.protocol.messages import Credential, PartType, Tombstone
from refbank.protocol.records import LedgerRecord, unite_records
from refbank.protocol.removals import unite_removals
from refbank.storage.blobs import BlobStore, MissingBlobError
from refbank.storage.directories import Directory
from refbank.storage.packs import PackIndex, decode_digests, encode_digests

# A follower reads a part type's whole history only once in this many versions, to pack it.
_COMPACTION_VERSION_COUNT = 256
_MAX_SEQUENTIAL_COUNT, _COPY_THREAD_COUNT = 128, 8


class _Download(Protocol):
    """`download_missing_blob` for one part type."""

    def __call__(self, digest: str, *, verify: bool) -> None: ...


class _CopiedVersion(NamedTuple):
    blobs: BlobStore
    head: Manifest
    pack_index: PackIndex
    unpacked: list[str]  # the copied versions' permanent blobs outside `pack_index`, oldest first


def find_manifest(client: Client, part_type: str, version: int | None = None) -> Manifest | None:
    try:
        return client.get_manifest(part_type, version)
    except NotFoundError:
        return None


def has_version(client: Client, entry: BackupEntry) -> bool:
    """Return whether the cluster's chain of versions includes the head of `entry`."""
    manifest = find_manifest(client, entry.part_type.name, entry.version) if entry.digest else None
    return manifest is not None and manifest.digest == entry.digest


def read_authority_digest(config: Path) -> str | None:
    path = read_config_file(config, ClientConfig).ca_certificate
    return None if path is None else compute_authority_digest(path)


def read_backup_with_warning(
    directory: Directory, names: Sequence[str] | None = None
) -> BackupIndex:
    """Like `read_backup`, but report a fallback to the index's copy."""
    index = read_backup(directory, names)
    if directory.read_checked_file(INDEX_NAME) is None:
        print(
            f"warning: {directory / INDEX_NAME} is missing or corrupt; using {INDEX_COPY_NAME} of "
            f"{format_time(index.created_at)}",
            file=sys.stderr,
        )
    return index


def _read_head_and_removals(
    client: Client, name: str, stored: BackupEntry | None
) -> tuple[Manifest | None, list[Removal]]:
    """Return the head, and the removals that it and its ancestors do not record."""
    head = find_manifest(client, name)
    with contextlib.suppress(NotFoundError):  # A node of release 0.5.0 has no such endpoint.
        return head, client.list_removals(name, after_version=head.version if head else 0)
    unmatched = [item.retraction for item in client.list_unmatched_retractions(name)]
    pending, kept = client.get_pending_removals(name), stored.removals if stored else ()
    removals = unite_removals([*kept, *unmatched, *pending.retractions, *pending.withdrawals])
    return find_manifest(client, name), removals  # It lists those that were published meanwhile.


def _read_channel(client: Client, name: str) -> ChannelState:
    try:
        return client.get_subject_state(name).channel
    except NotFoundError:  # A node of release 0.5.0 has no such endpoint, and no channels.
        return ChannelState()


def _read_cluster_time(client: Client) -> float | None:
    """Return None for nodes of an earlier release."""
    with contextlib.suppress(NotFoundError):
        return client.get_backup_changes("clock").cluster_time
    return None


def _count_lost_removals(client: Client, entry: BackupEntry) -> int:
    """Return how many of the removals of `entry` the cluster lacks."""
    lost = list(entry.removals)
    for version in (entry.version, 0):  # A follower may have copied one that its version records.
        if lost:
            listed = client.list_removals(entry.part_type.name, after_version=version)
            listed_ids = {item.removal_id for item in listed}
            removed_ids = {item.target for item in listed if item.kind != "withdrawal"}
            lost = [
                r for r in lost if r.removal_id not in listed_ids and r.target not in removed_ids
            ]
    return len(lost)


def _count_lost_records(client: Client, entry: BackupEntry) -> int:
    lost_ids = {record.record_id for record in entry.records}
    for version in (entry.version, 0):
        if lost_ids:
            listed = client.list_records(entry.part_type.name, after_version=version).records
            lost_ids.difference_update(record.record_id for record in listed)
    return len(lost_ids)


def _list_cluster_records(client: Client) -> list[LedgerRecord]:
    with contextlib.suppress(NotFoundError):  # A node of release 0.5.0 has no such endpoint.
        return client.list_cluster_records()
    return []


def _list_holder_nodes(client: Client) -> tuple[HolderNode, ...] | None:
    with contextlib.suppress(NotFoundError):  # A node of release 0.6.0 has no such endpoint.
        return client.list_holder_nodes()
    return None


def _list_legacy_credential_ids(client: Client) -> tuple[str, ...]:
    with contextlib.suppress(NotFoundError):  # A node of release 0.6.0 has no such endpoint.
        return tuple(client.list_legacy_credential_ids())
    return ()


def _copy_packs(
    client: Client, download: _Download, blobs: BlobStore, part_type: str, verify: bool
) -> None:
    """The blobs of a pack that cannot be copied are then downloaded singly."""
    for digest in blobs.packs.read_index().names if verify else ():
        blobs.verify(digest)
    missing = select_missing_packs(blobs, client.list_packs(part_type))
    with create_progress() as progress, contextlib.suppress(UnavailableError):
        for digest in progress.track(missing, description=f"packs of {part_type}"):
            download(digest, verify=True)
            blobs.install_pack(digest)


def _copy_version(
    client: Client,
    download: _Download,
    blobs: BlobStore,
    head: Manifest,
    verify: bool,
    base_digest: str | None,
) -> _CopiedVersion:
    """With `base_digest`, that version and its ancestors are taken to be complete."""
    download_blob, repaired_digests = partial(download, verify=verify), set[str]()
    blobs.delete_partial_files()
    # These only make a restore faster, and the cluster keeps them for just a few versions.
    with create_progress() as progress, contextlib.suppress(UnavailableError):
        for digest in progress.track(head.list_recomputable_blobs(), description="shards"):
            download_blob(digest)
    if base_digest is None:
        _copy_packs(client, download, blobs, head.part_type, verify)
    with create_progress() as progress:
        while True:
            # With `verify`, `_copy_packs` has checked the packs.
            index, unpacked = blobs.packs.read_index(), []
            digests = iterate_permanent_blobs(blobs, head.digest, index, base_digest)
            try:
                for digest in progress.track(digests, description=head.part_type):
                    download_blob(digest)
                    unpacked.append(digest)
                return _CopiedVersion(blobs, head, index, unpacked[::-1])
            except MissingBlobError as error:  # The backup's copy is corrupt.
                if error.digest in repaired_digests:
                    message = f"blob {error.digest} in {blobs.files} is corrupt after its repair"
                    raise UnavailableError(message) from None
                repaired_digests.add(error.digest)
                download(error.digest, verify=True)


def _copy_stable(download: _Download, blobs: BlobStore, digest: str, verify: bool) -> None:
    """Like those of the head, these blobs only make a restore faster."""
    with create_progress() as progress, contextlib.suppress(UnavailableError):
        download(digest, verify=verify)
        digests = read_manifest(blobs, digest).list_recomputable_blobs()
        for shard_digest in progress.track(digests, description="shards of stable"):
            download(shard_digest, verify=verify)


def _list_served_blobs(blobs: BlobStore, entry: BackupEntry) -> set[str]:
    return {d for item in entry.list_served_digests() for d in list_stored_shard_blobs(blobs, item)}


def _compact_backup(
    download: _Download,
    report_progress: Callable[[], None],
    copied: _CopiedVersion,
    entry: BackupEntry,
) -> None:
    """Delete the superseded blobs, and pack the permanent ones."""
    blobs, _, index, unpacked = copied
    others = list(
        set(decode_digests(blobs.list_digests_compactly())).difference(
            unpacked, _list_served_blobs(blobs, entry)
        )
    )
    is_packed = index.find_packed(encode_digests(others))
    blobs.delete_duplicates(list(itertools.compress(others, is_packed)))
    for digest in itertools.compress(others, ~is_packed):
        blobs.delete(digest)
        report_progress()
    with contextlib.suppress(InsufficientSpaceError):
        rewrite_damaged_packs(blobs)
        for sizes in plan_packs(blobs, unpacked):
            try:
                write_pack(blobs, sizes)
            except MissingBlobError as error:  # a corrupt copy
                download(error.digest, verify=True)
            report_progress()


def _delete_superseded_blobs(blobs: BlobStore, stored: BackupEntry, entry: BackupEntry) -> None:
    for digest in _list_served_blobs(blobs, stored) - _list_served_blobs(blobs, entry):
        blobs.delete(digest)


def _delete_published_uploads(directory: Directory, blobs: BlobStore, entry: BackupEntry) -> None:
    """`blobs` are those of the entry's versions."""
    upload_blobs = open_upload_blobs(directory, entry.part_type)
    for digest in set(upload_blobs.list_digests()) - {item.blob for item in entry.uploads}:
        if digest in blobs:
            upload_blobs.delete(digest)


def _map_part_types(
    copy_part_type: Callable[[PartType], BackupEntry], part_types: Sequence[PartType]
) -> list[BackupEntry]:
    """Copy many part types concurrently, since a small one mostly waits for round trips."""
    if len(part_types) <= _MAX_SEQUENTIAL_COUNT:
        return list(map(copy_part_type, part_types))
    pool = ThreadPoolExecutor(_COPY_THREAD_COUNT)
    try:
        return list(pool.map(copy_part_type, part_types))
    finally:
        pool.shutdown(cancel_futures=True)


def _verify_deleted_entries(directory: Directory, index: BackupIndex) -> None:
    """The cluster no longer has these part types, so their copies cannot be repaired."""
    failures = []
    for entry in index.deleted_entries:
        try:
            list_entry_blobs(directory, entry, verify=True)
            verify_record_blobs(directory, entry)
        except InvalidInputError as error:
            failures.append(f"part_type_id={entry.part_type.part_type_id!r} ({error})")
    if failures:
        raise InvalidInputError(
            "the current part types are backed up, but `refbank restore --undelete` cannot restore "
            f"{', '.join(failures)}; copy the blob from another backup, or pass --prune-deleted"
        )


@dataclass
class BackupPass:
    """The caller holds the backup's lock."""

    client: Client
    directory: Directory
    config: Path
    _: KW_ONLY
    verify: bool = False
    prunes: bool = False
    follower_id: str | None = None  # A follower skips the versions that the backup has.
    compares_all: bool = True  # False: also skip the removals of the part types without a new one
    report_progress: Callable[[], None] = lambda: None

    def _refuse_lost_decisions(self, description: str) -> ConflictError:
        return ConflictError(
            f"{self.directory} holds {description}, which this cluster lacks; repeat the lost "
            f"decisions with `refbank restore {self.directory} --decisions-only`"
        )

    def _check_cluster(
        self,
        stored: BackupIndex,
        identity: ClusterIdentity,
        tombstones: Sequence[Tombstone],
        credentials: Sequence[Credential],
    ) -> None:
        """Refuse another cluster, and one that has lost a deletion or a revocation."""
        if stored.cluster and classify_cluster(stored.cluster, identity) == "foreign":
            raise ConflictError(
                f"{self.directory} holds a backup of another cluster: this is "
                f"{describe_foreign_cluster(stored.cluster, identity)}; use a new directory"
            )
        revoked_ids = {item.credential_id for item in credentials if item.revoked}
        for item in stored.credentials:
            if item.revoked and item.credential_id not in revoked_ids:
                description = f"the revocation of credential_id={item.credential_id!r}"
                raise self._refuse_lost_decisions(description)
        lost_ids = {t.part_type_id for t in stored.tombstones} - {
            t.part_type_id for t in tombstones
        }
        if lost_ids and get_cluster_id(stored.cluster) == identity.cluster_id:  # not by --undelete
            raise self._refuse_lost_decisions(f"the deletion of part_type_id={min(lost_ids)!r}")

    def _check_entry(self, entry: BackupEntry, current: PartType | None) -> None:
        """Refuse a cluster that has lost a version, a removal or a record of the part type."""
        name, part_type_id = entry.part_type.name, entry.part_type.part_type_id
        if entry.digest is not None and not has_version(self.client, entry):
            raise ConflictError(
                f"{self.directory} holds version={entry.version} of part_type={name!r}, which this "
                f"cluster lacks; run `refbank restore {self.directory} --decisions-only`, and back "
                "up into a new directory"
            )
        lost_count, lost_record_count = len(entry.removals), len(entry.records)
        if current is not None and current.part_type_id == part_type_id:
            try:
                lost_record_count = _count_lost_records(self.client, entry)
                lost_count = _count_lost_removals(self.client, entry)
            except NotFoundError:  # A node of release 0.5.0 cannot tell, so they are all kept.
                lost_count = 0
        if lost_count:
            raise self._refuse_lost_decisions(f"{lost_count} removals of {part_type_id=}")
        if lost_record_count:
            raise self._refuse_lost_decisions(f"{lost_record_count} records of {part_type_id=}")

    async def _copy_unversioned(
        self, client: AsyncClient, entry: BackupEntry, stored: BackupEntry | None
    ) -> BackupEntry:
        """Return `entry` with its records and uploads.

        An upload that the cluster has lost, as in a recovery, leaves the backup as its orphan.
        """
        part_type = entry.part_type
        copier = BlobCopier(
            client,
            self.directory,
            part_type,
            failed_digests=stored.missing_blobs if stored else (),
            retries_failed=True,
            verify=self.verify,
            report_progress=self.report_progress,
        )
        records = await copier.copy_records(entry.version)
        uploads = (await copier.copy_uploads(entry.version)).uploads
        if stored is not None and stored.uploads:
            listed = (await client.list_uploads(part_type.name, stored.version)).uploads
            listed_ids = {item.receipt.contribution_id for item in listed}
            await return_lost_uploads(
                client,
                part_type.name,
                [item for item in stored.uploads if item.receipt.contribution_id not in listed_ids],
                lambda: [open_upload_blobs(self.directory, part_type)],
                as_orphans=True,
            )
        missing = tuple(sorted(copier.missing))
        return replace(entry, records=tuple(records), uploads=tuple(uploads), missing_blobs=missing)

    def _copy_part_type(
        self, part_type: PartType, stored: BackupEntry | None, cleanups: list[Callable[[], None]]
    ) -> BackupEntry:
        """Add to `cleanups` what may be deleted once the index has the result."""
        earlier_channel = _read_channel(self.client, part_type.name)
        head, removals = _read_head_and_removals(self.client, part_type.name, stored)
        version, channel = head.version if head else 0, _read_channel(self.client, part_type.name)
        if channel.stable is not None and channel.stable.version > version:
            channel = earlier_channel
        stable = channel.stable
        is_separate = head is not None and stable is not None and stable.blob_digest != head.digest
        entry = BackupEntry(
            part_type=part_type,
            version=version,
            channel=replace(channel, candidate=None, block=None),
            copied_stable_digest=stable.blob_digest if stable and is_separate else None,
            digest=head.digest if head else None,
            removals=tuple(removals),
            signed_head=self.client.get_signed_head(part_type.name) if head else None,
        )
        if stored is not None and entry.version < stored.version:
            raise UnavailableError(f"part_type={part_type.name!r} changed during the backup; retry")
        entry = self.client.submit_call(
            partial(self._copy_unversioned, entry=entry, stored=stored)
        ).result()
        base_digest = None
        if self.follower_id and stored is not None:
            periods = {item.version // _COMPACTION_VERSION_COUNT for item in (stored, entry)}
            base_digest = stored.digest if len(periods) == 1 else None
        if head is None or (
            stored and base_digest and stored.list_served_digests() == entry.list_served_digests()
        ):
            return entry
        blobs = open_backup_blobs(self.directory, part_type.name, part_type.part_type_id)
        download = partial(
            download_missing_blob,
            self.client,
            part_type.name,
            blobs,
            report_progress=self.report_progress,
        )
        copied = _copy_version(self.client, download, blobs, head, self.verify, base_digest)
        if digest := entry.copied_stable_digest:
            _copy_stable(download, blobs, digest, self.verify)
        if stored is not None and stored.uploads:
            cleanups.append(partial(_delete_published_uploads, self.directory, blobs, entry))
        if stored is None or base_digest is None:
            cleanups.append(partial(_compact_backup, download, self.report_progress, copied, entry))
        else:
            cleanups.append(partial(_delete_superseded_blobs, blobs, stored, entry))
        return entry

    def _write_index(
        self,
        tombstones: tuple[Tombstone, ...],
        pruned_ids: set[str],
        position: StorePosition | None,
    ) -> BackupIndex:
        """Copy the cluster and replace the index. Fails if `tombstones` are no longer current."""
        client, directory, created_at = self.client, self.directory, time.time()
        cluster_time = _read_cluster_time(client)
        decision_names, stored = list_decision_files(directory), None
        if has_backup_index(directory):
            stored = read_backup_with_warning(directory, decision_names)
        # After the decision files, so that the cluster has all that they have.
        identity, credentials = client.fetch_cluster_identity(), tuple(client.list_credentials())
        part_types = {item.name: item for item in client.list_part_types(from_quorum=True)}
        deleted_ids = {tombstone.part_type_id for tombstone in tombstones}
        if stored is not None:
            self._check_cluster(stored, identity, tombstones, credentials)
        stored_entries = (*stored.entries, *stored.deleted_entries) if stored else ()
        previous = {entry.part_type.part_type_id: entry for entry in stored_entries}
        deleted = [previous.pop(key) for key in list(previous) if key in deleted_ids]
        # Before the heads, since a version that is committed in between lists what these had.
        is_follower_start = self.follower_id and self.compares_all
        unversioned_names = set(client.list_unversioned_names() if is_follower_start else ())
        unchanged_ids, heads = set(), client.list_head_digests() if self.follower_id else {}
        for key, entry in previous.items():
            digests = format_head_digests(entry.digest, entry.copied_stable_digest)
            is_same = self.follower_id and heads.get(entry.part_type.name) == digests
            is_same = is_same and not (entry.removals or entry.uploads or entry.missing_blobs)
            if is_same and not (entry.records and self.compares_all):
                unchanged_ids.add(key)
            else:
                self._check_entry(entry, part_types.get(entry.part_type.name))
                self.report_progress()
        if pruned_ids:  # Before the copying, which may need the space.
            pruned = tuple(t for t in tombstones if t.part_type_id in pruned_ids)
            prune_deleted_entries(directory, stored, pruned)
        cleanups = list[Callable[[], None]]()

        def copy_unless_current(part_type: PartType) -> BackupEntry:
            key, name = part_type.part_type_id, part_type.name
            entry = previous.get(key)
            self.report_progress()
            if key in deleted_ids:  # The node's catalog lags.
                raise UnavailableError(f"part_type={name!r} is being deleted; retry")
            is_plain = name not in unversioned_names and (
                not entry or entry.channel == ChannelState()
            )
            if entry and key in unchanged_ids and (is_plain or not self.compares_all):
                return replace(entry, part_type=part_type)
            if is_follower_start and is_plain and entry is None and name not in heads:
                return BackupEntry(part_type=part_type, version=0, digest=None)
            return self._copy_part_type(part_type, entry, cleanups)

        entries = _map_part_types(copy_unless_current, list(part_types.values()))
        index = BackupIndex(
            created_at=created_at,
            cluster_time=cluster_time,
            entries=tuple(entries),
            credentials=credentials,
            authority_digest=read_authority_digest(self.config),
            cluster=identity,
            receipt_keys=tuple(client.list_receipt_keys()),
            holder_nodes=_list_holder_nodes(client),
            legacy_credential_ids=_list_legacy_credential_ids(client),
            tombstones=tombstones,
            records=tuple(
                unite_records([*(stored.records if stored else ()), *_list_cluster_records(client)])
            ),
            deleted_entries=tuple(e for e in deleted if e.part_type.part_type_id not in pruned_ids),
        )
        # A head that was read after a deletion may be that of the name's next part type.
        if tuple(client.list_deleted_part_types()) != tombstones:
            raise UnavailableError("a part type was deleted during the backup; retry")
        if get_cluster_id(client.get_cluster_identity()) != identity.cluster_id:
            raise UnavailableError("the cluster was restored during the backup; retry")
        listed_ids = {entry.part_type.part_type_id for entry in entries}
        if omitted := {key for key, entry in previous.items() if entry.digest} - listed_ids:
            raise UnavailableError(f"the node did not list part types {sorted(omitted)}; retry")
        trigger_failpoint("backup-before-index")
        write_backup_index(directory, index)
        trigger_failpoint("backup-after-index")
        delete_decision_files(directory, decision_names)
        if position is not None:
            self._confirm_backup(position)
        for cleanup in cleanups:
            cleanup()
            self.report_progress()
        if self.verify:
            _verify_deleted_entries(directory, index)
        return index

    def _begin_backup(self) -> StorePosition | None:
        """Return None if the pass has nothing to confirm."""
        try:
            if self.compares_all:
                return self.client.begin_backup()
        except (ConflictError, NotFoundError, UnavailableError):
            # A single run also copies nodes of release 0.5.0, and a cluster that cannot write.
            if self.follower_id:
                raise
        return None

    def _confirm_backup(self, position: StorePosition) -> None:
        confirmation = BackupConfirmation(position=position, follower_id=self.follower_id)
        try:
            self.client.confirm_backup(confirmation)
        except UnavailableError as error:
            if self.follower_id:
                raise
            message = f"the backup is complete, but the status does not show that: {error}"
            print(f"warning: {message}", file=sys.stderr)

    def _present_heads(self) -> list[str]:
        """Be a witness: a cluster that has gone back in time unnoticed stops publishing.

        Return the cluster's message for each head that proves this.
        """
        checks = []
        entries = (
            read_backup_index(self.directory).entries if has_backup_index(self.directory) else ()
        )
        cluster_id = get_cluster_id(self.client.get_cluster_identity())
        for head in filter(None, (entry.signed_head for entry in entries)):
            if get_cluster_id((statement := read_statement(head)).cluster) == cluster_id:
                with contextlib.suppress(NotFoundError):  # The part type is deleted.
                    checks.append(self.client.check_signed_head(statement.part_type.name, head))
        return [check.message for check in checks if check.outcome == "lost" and check.message]

    def update_backup(self) -> BackupIndex:
        """An interruption at any point leaves a backup that is as complete as before."""
        position, tombstones = self._begin_backup(), tuple(self.client.list_deleted_part_types())
        # The option does not cover later deletions, whose copies may be needed for `--undelete`.
        pruned_ids = {tombstone.part_type_id for tombstone in tombstones if self.prunes}
        while True:
            try:
                return self._write_index(tombstones, pruned_ids, position)
            except RefbankError as error:
                messages = []
                with contextlib.suppress(RefbankError):  # The refusal is the better message.
                    messages = self._present_heads() if isinstance(error, ConflictError) else []
                if messages:
                    raise ConflictError(f"{error}. Before that: {messages[0]}") from error
                # A deletion can fail any step. The next attempt reuses the copied blobs.
                earlier, tombstones = tombstones, tuple(self.client.list_deleted_part_types())
                if tombstones == earlier:
                    raise
