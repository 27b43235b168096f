"""`refbank restore`: unites a backup, old data directories and a cluster's own state.

A first run, a repetition and `--decisions-only` take the same steps, each of which is a union. They
differ only in the part types that they create. See journal/one-union.md.
"""

from __future__ import annotations

import asyncio
import sys
import time
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from refbank.banks.backup import (
    BackupEntry,
    BackupIndex,
    list_entry_blobs,
    open_backup_blobs,
    open_local_backup,
    read_all_records,
    read_all_removals,
    read_backup_index,
    repair_stable,
)
from refbank.banks.backup_decisions import add_decisions
from refbank.banks.backup_restores import reserve_first_version
from refbank.banks.backup_selection import list_undeletion_steps, select_entries
from refbank.banks.store import read_manifest
from refbank.banks.version_numbers import compute_unused_version
from refbank.cli.backup import BackupArgument, open_backup_directory, print_index, wait_for_lock
from refbank.cli.backup_pass import (
    find_manifest,
    has_version,
    read_authority_digest,
    read_backup_with_warning,
)
from refbank.cli.options import DEFAULT_CONFIG, ConfigOption, JsonOption, open_client
from refbank.cli.output import format_time
from refbank.cli.restore_completion import finish_restore
from refbank.cli.restore_uploads import (
    PUBLICATION_TIMEOUT_SECONDS,
    restore_lost_uploads,
    upload_record_blobs,
    upload_version,
)
from refbank.client.restore import RestoreClient, open_restore_client
from refbank.client.sync_client import Client
from refbank.concurrency import run_coroutine
from refbank.deployment.old_disks import OldDisks
from refbank.errors import ConflictError, InvalidInputError, UnavailableError
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.protocol.credentials import (
    create_unlisted_credential,
    read_claims,
    read_public_key,
    validate_unlisted_id,
)
from refbank.protocol.identity import (
    ClusterIdentity,
    classify_cluster,
    describe_foreign_cluster,
    get_cluster_id,
)
from refbank.protocol.ledger import Removal
from refbank.protocol.manifests import Manifest
from refbank.protocol.messages import Credential, PartType, Tombstone
from refbank.protocol.part_type_ids import LOST_DELETION_REASON, infer_ends_credentials
from refbank.protocol.records import LedgerRecord, has_deletion_record
from refbank.server.cluster.lost_part_types import format_creation_command
from refbank.storage.directories import Directory

_POLL_INTERVAL_SECONDS = 0.5
_REVOKE_REASON = "refbank restore --revoke"


def _wait_until_republished(client: Client, entry: BackupEntry) -> BackupEntry:
    """Return `entry` with the version that the cluster has published after it."""
    if entry.digest is None:
        return entry
    deadline = time.monotonic() + PUBLICATION_TIMEOUT_SECONDS
    while (head := client.get_manifest(entry.part_type.name)).version == entry.version:
        if time.monotonic() > deadline:
            raise UnavailableError(
                f"part_type={head.part_type!r} is restored, but has published no new version "
                f"within {PUBLICATION_TIMEOUT_SECONDS:g} seconds; see `refbank status`"
            )
        time.sleep(_POLL_INTERVAL_SECONDS)
    return replace(entry, version=head.version, digest=head.digest)


def _read_heads(directory: Directory, entries: Sequence[BackupEntry]) -> list[Manifest]:
    return [
        read_manifest(
            open_backup_blobs(directory, e.part_type.name, e.part_type.part_type_id), e.digest
        )
        for e in entries
        if e.digest is not None
    ]


def _compute_first_version(
    directory: Directory, stored: BackupIndex, restored: BackupIndex, cluster_now: float
) -> int:
    """Return a number above every version that the backup suggests.

    This machine's clock counts only if the backup confirms that the cluster's is slow, since the
    number from a fast clock would exceed that of a later restore.
    """
    now = max(cluster_now, time.time()) if cluster_now < stored.created_at else cluster_now
    versions = [e.version for e in stored.entries] + [t.next_version for t in stored.tombstones]
    # A time from a fast clock would give two restores the same number.
    known = [(max(versions, default=0), min(stored.created_at, now))]
    known += [(head.version, head.created_at) for head in _read_heads(directory, restored.entries)]
    return max(compute_unused_version(version, known_at, now) for version, known_at in known)


def _has_old_keys(index: BackupIndex, identity: ClusterIdentity, config: Path) -> bool:
    """Return whether the cluster provably accepts tokens of the backup's cluster or its ancestors.

    Different authority digests prove nothing: they also depend on the file's line endings.
    """
    if read_public_key(read_config_file(config, ClientConfig).token) in index.receipt_keys:
        return True
    old_digests = {index.authority_digest, *(a.authority_digest for a in index.list_lineage())}
    return bool(old_digests & {identity.authority_digest, read_authority_digest(config)} - {None})


def _refuse_old_keys(index: BackupIndex, identity: ClusterIdentity, config: Path) -> None:
    if _has_old_keys(index, identity, config):
        raise ConflictError(
            "this cluster has the old cluster's keys, so it accepts tokens that were revoked after "
            f"the backup of {format_time(index.created_at)}; restore into a newly initialized "
            "cluster, or pass --keep-credentials, and --revoke for each of those tokens"
        )


def _select_credentials(
    index: BackupIndex, config: Path, keep_credentials: bool, revoked_ids: Sequence[str]
) -> list[Credential]:
    """Return the credentials to record: every revoked one, and with `keep_credentials` all."""
    credentials = {credential.credential_id: credential for credential in index.credentials}
    for credential_id in revoked_ids:
        credential = credentials.get(credential_id) or create_unlisted_credential(
            validate_unlisted_id(credential_id, index.credentials)
        )
        credentials[credential_id] = replace(credential, revoked=True)
    own_id = read_claims(read_config_file(config, ClientConfig).token).credential_id
    if own_id in credentials and credentials[own_id].revoked:
        raise ConflictError(
            f"the restore would revoke its own credential_id={own_id!r}; pass the --config of "
            "another administrator, or issue one with `refbank credential create --role admin`"
        )
    return [c for c in credentials.values() if c.revoked or keep_credentials]


def _count_other_contributions(client: Client, entry: BackupEntry) -> int:
    """Return how many of the cluster's published contributions are not in `entry.uploads`."""
    upload_ids = {item.receipt.contribution_id for item in entry.uploads}
    return len(set(client.list_contribution_ids(entry.part_type.name)) - upload_ids)


def _select_loaded_ids(
    client: Client, index: BackupIndex, united: BackupIndex, is_restored: bool
) -> set[str]:
    """Return the part types that are still to be created or loaded, or refuse the cluster.

    Until it `is_restored`, a cluster may only have what an interrupted run has left.
    """
    loaded_ids = {entry.part_type.part_type_id for entry in index.entries}
    undeleted_ids = loaded_ids.intersection(item.part_type_id for item in united.tombstones)
    for key in loaded_ids.intersection(t.part_type_id for t in client.list_deleted_part_types()):
        if key in undeleted_ids or not is_restored:
            raise ConflictError(
                f"part_type_id={key!r} was deleted from this cluster; restore it into a new one"
            )
        loaded_ids.remove(key)
    entries = {e.part_type.name: e for e in index.entries if e.part_type.part_type_id in loaded_ids}
    deleted_ids = {item.part_type_id for item in index.tombstones}
    for part_type in client.list_part_types(from_quorum=True):
        name, key = part_type.name, part_type.part_type_id
        if name in entries and find_manifest(client, name) is None:
            continue
        if (entry := entries.get(name)) is None or entry.part_type.part_type_id != key:
            # An ID of release 0.5.0 is only the name, which any cluster may have.
            is_deleted = key in deleted_ids and (is_restored or key != name)
            is_accepted = is_deleted or (is_restored and entry is None)
        elif entry.digest is None:
            is_accepted = is_restored or bool(
                entry.uploads and not _count_other_contributions(client, entry)
            )
        else:  # Only a restore adds this version and then skips the next number.
            is_accepted = has_version(client, entry) and (
                is_restored or find_manifest(client, name, entry.version + 1) is None
            )
        if not is_accepted:
            raise ConflictError(f"the cluster is not empty: it has part_type={name!r}")
        loaded_ids.discard(key)
    return loaded_ids


@dataclass
class _Restore:
    """Applies `index`, the union of the backup `stored` and of `old_directories`, to a cluster."""

    client: Client
    cluster_id: str
    directory: Directory
    old_directories: Sequence[Path]
    stored: BackupIndex
    index: BackupIndex
    decisions_only: bool
    loaded_ids: Collection[str]  # of the part types that this run creates, with their banks
    credentials: Sequence[Credential]
    revoked_ids: Collection[str]  # those of `credentials` that this run revokes
    _steps: list[str] = field(default_factory=list, init=False)  # that remain for the operator

    def _repeat_deletion(self, part_type: PartType) -> str | None:
        """Return the remaining step, unless the backup has all that the deletion destroys."""
        client, name, key = self.client, part_type.name, part_type.part_type_id
        entry = next((e for e in self.stored.entries if e.part_type.part_type_id == key), None)
        is_own_backup = get_cluster_id(self.stored.cluster) == self.cluster_id
        # Only a restore undeletes, and it keeps the deletion's audit entry.
        if is_own_backup or not has_deletion_record(client.list_cluster_records(), key):
            client.retire_part_type(name, reason=LOST_DELETION_REASON)
            if entry is not None and not self.decisions_only:
                count = sum(h.contribution_count for h in _read_heads(self.directory, [entry]))
                if _count_other_contributions(client, entry) <= count:
                    client.delete_part_type(name, part_type_id=key, reason=LOST_DELETION_REASON)
                    return None
        return f"run `refbank part-type delete {name}`, since part_type_id={key!r} was deleted"

    async def _add_tombstones(
        self, restore: RestoreClient, tombstones: Sequence[Tombstone]
    ) -> list[str]:
        part_types = await asyncio.to_thread(self.client.list_part_types, from_quorum=True)
        by_id, steps = {item.part_type_id: item for item in part_types}, list[str | None]()
        for tombstone in tombstones:
            if (part_type := by_id.get(tombstone.part_type_id)) is None:
                await restore.restore_tombstone(infer_ends_credentials(tombstone))
            else:
                steps.append(await asyncio.to_thread(self._repeat_deletion, part_type))
        return list(filter(None, steps))

    async def _create_part_type(self, restore: RestoreClient, entry: BackupEntry) -> None:
        client, part_type = self.client, entry.part_type
        await restore.restore_part_type(part_type, awaits_head=entry.digest is not None)
        await asyncio.to_thread(
            client.configure_part_type, part_type.name, part_type.settings, is_restored=True
        )
        if part_type.is_retired:
            await asyncio.to_thread(
                client.retire_part_type, part_type.name, reason="it was retired in the backup"
            )

    async def _apply_entry(self, restore: RestoreClient, entry: BackupEntry) -> list[str]:
        """Leave `stable` suspended. Return the contributions that a later version changes."""
        directory, name, channel = self.directory, entry.part_type.name, entry.channel
        is_loaded = entry.part_type.part_type_id in self.loaded_ids
        head_digest = entry.digest if is_loaded else None
        if is_loaded:
            await self._create_part_type(restore, entry)
        if head_digest is None:
            await restore.unite_channel(name, replace(channel, stable=None))
        records = await asyncio.to_thread(read_all_records, directory, entry)
        damaged = await upload_record_blobs(
            restore, directory, entry.part_type, records, self.old_directories
        )
        # A chain of versions that the cluster has, or is about to get, lists the others.
        has_chain = is_loaded or await asyncio.to_thread(has_version, self.client, entry)
        await restore.add_records(name, entry.records if has_chain else records)
        if head_digest is not None:
            with open_local_backup(directory, entry) as local_directory:
                await upload_version(restore, local_directory, entry)
            await restore.restore_head(name, head_digest, channel)
        removals: Sequence[Removal] = entry.removals
        if not has_chain:
            removals = await asyncio.to_thread(read_all_removals, directory, entry)
        changed_ids = await asyncio.to_thread(self.client.add_removals, name, removals)
        if head_digest is None and channel.stable is not None:
            await restore.unite_channel(name, channel)
        await asyncio.to_thread(self._report_damaged_records, name, damaged)
        return changed_ids

    def _report_damaged_records(self, name: str, damaged: Sequence[LedgerRecord]) -> None:
        live_blobs = self.client.list_records(name).blobs if damaged else []
        if record_keys := [str(record.key) for record in damaged if record.blob in live_blobs]:
            self._steps.append(
                f"the backup's patches of {', '.join(record_keys)} of part_type={name!r} are "
                "missing or corrupt, so the gate and backups fail until you add those again, "
                "remove them, or repeat this with an intact backup or --old-data-directory"
            )

    def _restore_uploads(self, entry: BackupEntry) -> None:
        is_loaded = entry.part_type.part_type_id in self.loaded_ids
        restore_lost_uploads(
            self.client,
            self.directory,
            entry,
            self.old_directories,
            has_chain=is_loaded or has_version(self.client, entry),
            as_orphans=self.decisions_only,
        )

    def _select_present_entries(self) -> tuple[list[BackupEntry], list[str]]:
        """Return the entries to apply, and a remaining step for each other one with decisions."""
        current_ids = {item.part_type_id for item in self.client.list_part_types(from_quorum=True)}
        deleted_ids = {item.part_type_id for item in self.client.list_deleted_part_types()}
        entries, steps = [], []
        for entry in (*self.index.entries, *self.index.deleted_entries):
            if (key := entry.part_type.part_type_id) in deleted_ids:
                continue
            if key in current_ids or key in self.loaded_ids:
                entries.append(entry)
            elif (
                entry.has_decisions
                or read_all_removals(self.directory, entry)
                or read_all_records(self.directory, entry)
            ):
                command = format_creation_command(key, entry.part_type)
                steps.append(f"run `{command}`, and repeat this")
        return entries, steps

    async def apply_union(self, config: ClientConfig) -> tuple[list[BackupEntry], list[str]]:
        """Return the applied entries, and the steps that remain for the operator."""
        client, index = self.client, self.index
        async with open_restore_client(config) as restore:
            if self.loaded_ids or not (index.entries or self.decisions_only):
                cluster_now = await restore.begin_restore() / 1000
                version = _compute_first_version(self.directory, self.stored, index, cluster_now)
                version = reserve_first_version(self.directory, self.cluster_id, version)
                await restore.begin_restore(version)
            for credential in self.credentials:
                is_new = credential.credential_id in self.revoked_ids
                await restore.restore_credential(credential, _REVOKE_REASON if is_new else None)
            deletion_steps = await self._add_tombstones(restore, index.tombstones)
            entries, creation_steps = await asyncio.to_thread(self._select_present_entries)
            changed_ids = [await self._apply_entry(restore, entry) for entry in entries]
            for entry, contribution_ids in zip(entries, changed_ids, strict=True):
                if contribution_ids:
                    arguments = entry.part_type.name, contribution_ids, PUBLICATION_TIMEOUT_SECONDS
                    await asyncio.to_thread(client.wait_until_retracted, *arguments)
            await restore.add_records(None, index.records)
            for entry in entries:
                await asyncio.to_thread(self._restore_uploads, entry)
            if not self.decisions_only:  # No station resends before this.
                for public_key in index.receipt_keys:
                    await restore.restore_receipt_key(public_key)
                await restore.record_ancestors(
                    index.list_lineage(), has_later_decisions=bool(self.old_directories)
                )
        return entries, deletion_steps + creation_steps + self._steps


def _print_loss_warning(directory: Directory, stored: BackupIndex, index: BackupIndex) -> None:
    current_ids = {entry.part_type.part_type_id for entry in stored.entries}
    undeleted = [e for e in index.entries if e.part_type.part_type_id not in current_ids]
    times = [head.created_at for head in _read_heads(directory, undeleted)]
    date = f"{format_time(min([stored.cluster_time or stored.created_at, *times]))}"
    if stored.cluster_time is None:
        date += ", by the clock of the machine that wrote it,"
    print(
        f"warning: the backup lacks the retractions after {date} that were not reported as backed "
        "up. Those that a station, a scoring-only node or --old-data-directory has are repeated; "
        "repeat any others now, also of contributions that have not been resent. Stations resend "
        "their later uploads; repeat those of `refbank contribute` and other programs.",
        file=sys.stderr,
    )


def run_restore_command(
    target: BackupArgument,
    keep_credentials: Annotated[
        bool,
        typer.Option("--keep-credentials", help="Accept a cluster on which old tokens are valid."),
    ] = False,
    revoke: Annotated[
        list[str] | None,
        typer.Option(help="ID of a credential that was revoked after the backup. Repeatable."),
    ] = None,
    undelete: Annotated[
        list[str] | None,
        typer.Option(help="ID of a deleted part type that the backup still keeps. Repeatable."),
    ] = None,
    skip: Annotated[
        list[str] | None,
        typer.Option(help="Name of a part type, or ID of its successor, to leave out. Repeatable."),
    ] = None,
    old_data_directory: Annotated[
        list[Path] | None,
        typer.Option(help="A surviving storage node's data, whose decisions are kept. Repeatable."),
    ] = None,
    decisions_only: Annotated[
        bool,
        typer.Option(
            "--decisions-only", help="Only repeat the backup's decisions, on a running cluster."
        ),
    ] = False,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Load a backup into an empty cluster. An interrupted restore can be run again."""
    directory, old_directories = open_backup_directory(target), old_data_directory or []
    read_backup_index(directory)  # raises before a lock file is created in a mistyped directory
    if decisions_only and (keep_credentials or revoke or undelete or skip):
        raise InvalidInputError("--decisions-only excludes the options of a whole restore")
    with wait_for_lock(directory, is_shared=True), open_client(config) as client:
        stored = repair_stable(directory, read_backup_with_warning(directory))
        old_disks = OldDisks(old_directories, directory, stored)
        united = add_decisions(stored, old_disks.read_decision_files())
        index = select_entries(stored, united, undelete or (), skip or ())
        identity, loaded_ids = client.fetch_cluster_identity(), set[str]()
        if decisions_only:
            if index.cluster and classify_cluster(index.cluster, identity) == "foreign":
                raise ConflictError(f"this is {describe_foreign_cluster(index.cluster, identity)}")
        elif index.cluster and index.cluster.cluster_id == identity.cluster_id:
            raise ConflictError(f"the cluster is not empty: {directory} is its own backup")
        else:
            is_restored = index.list_lineage()[0] in identity.ancestors
            loaded_ids = _select_loaded_ids(client, index, united, is_restored)
            if not is_restored and not keep_credentials:
                _refuse_old_keys(index, identity, config)
        for entry in index.entries:
            if entry.part_type.part_type_id in loaded_ids:
                with open_local_backup(directory, entry) as local_directory:
                    list_entry_blobs(local_directory, entry, verify=True)  # before any change
        restore = _Restore(
            client=client,
            cluster_id=identity.cluster_id,
            directory=directory,
            old_directories=old_directories,
            stored=stored,
            index=index,
            decisions_only=decisions_only,
            loaded_ids=loaded_ids,
            credentials=_select_credentials(index, config, keep_credentials, revoke or ()),
            revoked_ids=revoke or (),
        )
        settings = read_config_file(config, ClientConfig)
        entries, steps = run_coroutine(restore.apply_union(settings))
        steps += old_disks.check_ledgers(index.entries) + list_undeletion_steps(united, index)
        index = replace(index, entries=tuple(entries))
        if not decisions_only:
            published = tuple(_wait_until_republished(client, entry) for entry in entries)
            published = tuple(replace(entry, orphans=()) for entry in published)
            print_index(replace(index, entries=published), as_json)
            _print_loss_warning(directory, stored, index)
        steps += finish_restore(client, settings, directory, index, decisions_only=decisions_only)
    if steps:
        raise ConflictError(f"the other decisions are restored; {'; '.join(steps)}")
    if decisions_only:
        print("The cluster has all of the backup's decisions.", file=sys.stderr)
