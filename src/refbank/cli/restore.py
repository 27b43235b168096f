"""`refbank restore`: loads a backup into an empty cluster."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import sys
import time
from collections.abc import Callable, Collection, Sequence
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from refbank.banks.backup import (
    BackupEntry,
    BackupIndex,
    list_entry_blobs,
    open_backup_blobs,
    open_local_backup,
    open_record_blobs,
    read_all_records,
    read_all_removals,
    read_backup_index,
    undelete_entries,
)
from refbank.banks.store import PartTypeStore, list_stored_shard_blobs, read_manifest
from refbank.banks.verify import verify_shards
from refbank.banks.version_numbers import compute_unused_version
from refbank.cli.backup import BackupArgument, open_backup_directory, print_index, wait_for_lock
from refbank.cli.backup_pass import (
    find_manifest,
    has_version,
    read_authority_digest,
    read_backup_with_warning,
)
from refbank.cli.options import DEFAULT_CONFIG, ConfigOption, JsonOption, open_client
from refbank.cli.output import create_progress, format_time
from refbank.client.restore import RestoreClient, open_restore_client
from refbank.client.sync_client import Client
from refbank.concurrency import gather_or_cancel, run_coroutine
from refbank.deployment.old_removals import add_old_removals, find_old_blob
from refbank.errors import ConflictError, InvalidInputError, UnavailableError
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.protocol.credentials import (
    create_unlisted_credential,
    read_claims,
    read_public_key,
    validate_unlisted_id,
)
from refbank.protocol.identity import ClusterIdentity, classify_cluster, describe_foreign_cluster
from refbank.protocol.manifests import Manifest
from refbank.protocol.messages import Credential, PartType, Tombstone
from refbank.protocol.part_type_ids import get_part_type_name, infer_ends_credentials
from refbank.protocol.records import LedgerRecord, apply_records
from refbank.storage.blobs import BlobStore, MissingBlobError
from refbank.storage.directories import Directory
from refbank.system.cores import count_available_cores

_CONCURRENT_UPLOAD_COUNT = 4
_PUBLICATION_TIMEOUT_SECONDS = 3600.0
_POLL_INTERVAL_SECONDS = 0.5
_REVOKE_REASON = "refbank restore --revoke"
_REPEAT_REASON = "repeats a decision that the backup has"


async def _upload_packs(restore: RestoreClient, name: str, blobs: BlobStore) -> None:
    """The blobs of a corrupt pack are uploaded singly."""
    packs = blobs.packs.read_index().names
    missing = set(await restore.find_missing_blobs(name, packs))
    with create_progress() as progress:
        for digest in progress.track(packs, description=f"packs of {name}"):
            if digest not in missing or await restore.upload_blob(name, blobs, digest) == digest:
                await restore.restore_pack(name, digest)


def _has_valid_shards(blobs: BlobStore, digest: str) -> bool:
    store = PartTypeStore(blobs.directory.parent)
    store.blobs.keeps_corrupt_files = True
    try:
        return verify_shards(store, store.read_manifest(digest), count_available_cores()).passed
    except (InvalidInputError, MissingBlobError):
        return False


async def _upload_version(restore: RestoreClient, directory: Directory, entry: BackupEntry) -> None:
    name, (permanent, recomputable) = entry.part_type.name, list_entry_blobs(directory, entry)
    blobs = open_backup_blobs(directory, name, entry.part_type.part_type_id)
    if entry.digest and not await asyncio.to_thread(_has_valid_shards, blobs, entry.digest):
        print(f"note: the cluster recomputes the shards of part_type={name!r}", file=sys.stderr)
        recomputable = []
    for digest in filter(None, [entry.copied_stable_digest]):
        if await asyncio.to_thread(_has_valid_shards, blobs, digest):
            recomputable = list({*recomputable, *list_stored_shard_blobs(blobs, digest)})
    await _upload_packs(restore, name, blobs)
    missing = await restore.find_missing_blobs(name, permanent + recomputable)
    with create_progress() as progress:
        remaining = iter(progress.track(missing, description=name))

        async def upload_remaining() -> None:
            for digest in remaining:
                is_intact = await restore.upload_blob(name, blobs, digest) == digest
                if not is_intact and digest not in recomputable:
                    raise InvalidInputError(f"blob {digest} in {blobs.files} is corrupt")

        await gather_or_cancel(upload_remaining() for _ in range(_CONCURRENT_UPLOAD_COUNT))


async def _restore_part_type_records(
    restore: RestoreClient,
    directory: Directory,
    entry: BackupEntry,
    records: Sequence[LedgerRecord],
    old_directories: Sequence[Path] = (),
) -> None:
    """Upload the patches of all of the entry's current records, and add `records`."""
    name, latest = entry.part_type.name, dict[str, LedgerRecord]()
    apply_records(latest, await asyncio.to_thread(read_all_records, directory, entry))
    blob_records = [record for record in latest.values() if record.blob]
    if blob_records:  # Opening creates a directory, and the backup may be read-only.
        blobs = open_record_blobs(directory, entry.part_type)
        blobs.keeps_corrupt_files = True
    for record in blob_records:
        try:
            paths = old_directories if blobs.find_missing([digest := str(record.blob)]) else ()
            source = find_old_blob(paths, entry, digest) or blobs
            await restore.upload_record_blob(name, source, digest)
        except MissingBlobError:
            message = f"the patches of {record.key} of part_type={name!r} are missing or corrupt"
            print(f"warning: {message}; add them again", file=sys.stderr)
    await restore.add_records(name, records)


async def _repeat_records(
    config: ClientConfig,
    directory: Directory,
    entries: Sequence[BackupEntry],
    old_directories: Sequence[Path] = (),
) -> None:
    async with open_restore_client(config) as restore:
        for entry in entries:
            if records := await asyncio.to_thread(read_all_records, directory, entry):
                await _restore_part_type_records(
                    restore, directory, entry, records, old_directories
                )


async def _restore_cluster_records(config: ClientConfig, index: BackupIndex) -> None:
    async with open_restore_client(config) as restore:
        await restore.add_records(None, index.records)


async def _record_ancestors(config: ClientConfig, index: BackupIndex) -> None:
    async with open_restore_client(config) as restore:
        for public_key in index.receipt_keys:
            await restore.restore_receipt_key(public_key)
        await restore.record_ancestors(index.list_lineage())


async def _restore_records(
    config: ClientConfig,
    credentials: Sequence[Credential],
    tombstones: Sequence[Tombstone],
    revoked_ids: Collection[str] = (),
) -> None:
    """`revoked_ids` are those of `credentials` that this restore revokes."""
    async with open_restore_client(config) as restore:
        for credential in credentials:
            is_new = credential.credential_id in revoked_ids
            await restore.restore_credential(credential, _REVOKE_REASON if is_new else None)
        for tombstone in tombstones:
            await restore.restore_tombstone(infer_ends_credentials(tombstone))


async def _restore_entries(
    client: Client,
    config: ClientConfig,
    directory: Directory,
    entries: Sequence[BackupEntry],
    credentials: Sequence[Credential],
    tombstones: Sequence[Tombstone],
    revoked_ids: Collection[str],
    compute_first_version: Callable[[float], int],
    old_directories: Sequence[Path],
) -> None:
    async with open_restore_client(config) as restore:
        cluster_now = await restore.begin_restore() / 1000
        await restore.begin_restore(compute_first_version(cluster_now))
        await _restore_records(config, credentials, tombstones, revoked_ids)
        for entry in entries:
            part_type = entry.part_type
            await restore.restore_part_type(part_type, awaits_head=entry.digest is not None)
            await asyncio.to_thread(
                client.configure_part_type, part_type.name, part_type.settings, is_restored=True
            )
            if part_type.is_retired:
                await asyncio.to_thread(
                    client.retire_part_type, part_type.name, reason="it was retired in the backup"
                )
            # Before the head, so that the gate judges no version without them.
            await _restore_part_type_records(
                restore, directory, entry, entry.records, old_directories
            )
            if entry.digest is not None:
                with open_local_backup(directory, entry) as local_directory:
                    await _upload_version(restore, local_directory, entry)
                await restore.restore_head(part_type.name, entry.digest, entry.channel)
            elif entry.channel.policy == "manual":
                await asyncio.to_thread(
                    client.set_promotion_policy, part_type.name, "manual", reason=_REPEAT_REASON
                )


def _add_removals(client: Client, entries: Sequence[BackupEntry]) -> None:
    """Unite the cluster's removals with those of `entries`, and wait until they are applied."""
    changed_ids = {
        entry.part_type.name: client.add_removals(entry.part_type.name, entry.removals)
        for entry in entries
    }
    for name, contribution_ids in changed_ids.items():
        if contribution_ids:
            client.wait_until_retracted(name, contribution_ids, _PUBLICATION_TIMEOUT_SECONDS)


def _repeat_policy(client: Client, directory: Directory, entry: BackupEntry) -> None:
    """A change that the backup lacks is a later one. Revisions of two histories do not compare."""
    name, stored = entry.part_type.name, entry.channel
    if (
        stored.policy_revision
        and stored.policy != client.get_channel(name, raises_floor=False).policy
    ):
        stored_ids = {record.record_id for record in read_all_records(directory, entry)}
        changes = client.list_audit_entries(name, action="promotion_policy")
        if stored_ids.issuperset(change.entry_id for change in changes):
            client.set_promotion_policy(name, stored.policy, reason=_REPEAT_REASON)


def _repeat_promotion(client: Client, entry: BackupEntry) -> None:
    """A promotion of a version that the cluster has lost cannot be repeated."""
    name, stored = entry.part_type.name, entry.channel
    if (
        stored.stable
        and stored.stable.version > client.get_channel(name, raises_floor=False).version
    ):
        manifest = find_manifest(client, name, stored.stable.version)
        if manifest is not None and manifest.digest == stored.stable.digest:
            with contextlib.suppress(ConflictError):  # It has moved beyond that version.
                client.promote_version(
                    name, manifest.version, reason=_REPEAT_REASON, override_gate=True
                )


async def _resume_promotions(
    config: ClientConfig, part_types: Sequence[PartType], entries: Sequence[BackupEntry]
) -> list[str]:
    """Return the names of the part types of which a station knows later decisions."""
    revisions = {e.part_type.name: e.channel.protection_revision for e in entries}
    async with open_restore_client(config) as restore:
        channels = [
            await restore.resume_promotions(item.name, revisions.get(item.name, 0))
            for item in part_types
        ]
    return [channel.part_type for channel in channels if channel.is_suspended]


def _restore_decisions(
    client: Client, directory: Directory, config: Path, index: BackupIndex
) -> None:
    """Repeat the backup's decisions on a running cluster. No part type is created or deleted."""
    identity = client.fetch_cluster_identity()
    if index.cluster and classify_cluster(index.cluster, identity) == "foreign":
        raise ConflictError(f"this is {describe_foreign_cluster(index.cluster, identity)}")
    part_types = client.list_part_types(from_quorum=True)
    current_ids = {item.part_type_id for item in part_types}
    revoked = [c for c in _select_credentials(index, identity, config, True, ()) if c.revoked]
    tombstones = [item for item in index.tombstones if item.part_type_id not in current_ids]
    run_coroutine(_restore_records(read_config_file(config, ClientConfig), revoked, tombstones))
    deleted_ids = {item.part_type_id for item in client.list_deleted_part_types()}
    remaining_steps = [
        f"run `refbank part-type delete {item.name}`, which the backup has as deleted"
        for item in index.tombstones
        if item.part_type_id in current_ids
    ]
    entries = []
    for entry in (*index.entries, *index.deleted_entries):
        if (key := entry.part_type.part_type_id) not in deleted_ids:
            removals = tuple(read_all_removals(directory, entry))
            if key in current_ids:
                entries.append(msgspec.structs.replace(entry, removals=removals))
            elif removals or entry.records:
                command = f"refbank part-type create {entry.part_type.name} --part-type-id {key}"
                remaining_steps.append(f"run `{command}` with its parameters, and repeat this")
    for entry in entries:
        if entry.channel.policy == "manual":
            _repeat_policy(client, directory, entry)
    _add_removals(client, entries)
    run_coroutine(_restore_cluster_records(read_config_file(config, ClientConfig), index))
    run_coroutine(_repeat_records(read_config_file(config, ClientConfig), directory, entries))
    for entry in entries:  # `stable` may move only once the gate has the defects and removals.
        _repeat_promotion(client, entry)
        if entry.channel.policy == "auto":
            _repeat_policy(client, directory, entry)
    remaining_steps += (
        f"a station knows a later policy or protected defect of {name} than the backup has, so "
        f"repeat it, and run `refbank channel policy {name} auto` or `manual`"
        for name in run_coroutine(
            _resume_promotions(read_config_file(config, ClientConfig), part_types, entries)
        )
    )
    if remaining_steps:
        raise ConflictError(f"the other decisions are restored; {'; '.join(remaining_steps)}")


def _wait_until_republished(client: Client, entry: BackupEntry) -> BackupEntry:
    """Return `entry` with the version that the cluster has published after it."""
    if entry.digest is None:
        return entry
    deadline = time.monotonic() + _PUBLICATION_TIMEOUT_SECONDS
    while (head := client.get_manifest(entry.part_type.name)).version == entry.version:
        if time.monotonic() > deadline:
            raise UnavailableError(
                f"part_type={head.part_type!r} is restored, but has published no new version "
                f"within {_PUBLICATION_TIMEOUT_SECONDS:g} seconds; see `refbank status`"
            )
        time.sleep(_POLL_INTERVAL_SECONDS)
    return msgspec.structs.replace(entry, version=head.version, digest=head.digest)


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


def _select_credentials(
    index: BackupIndex,
    identity: ClusterIdentity,
    config: Path,
    keep_credentials: bool,
    revoked_ids: Sequence[str],
) -> list[Credential]:
    """Return the credentials to record: every revoked one, and with `keep_credentials` all."""
    if _has_old_keys(index, identity, config) and not keep_credentials:
        raise ConflictError(
            "this cluster has the old cluster's keys, so it accepts tokens that were revoked after "
            f"the backup of {format_time(index.created_at)}; restore into a newly initialized "
            "cluster, or pass --keep-credentials, and --revoke for each of those tokens"
        )
    credentials = {credential.credential_id: credential for credential in index.credentials}
    for credential_id in revoked_ids:
        credential = credentials.get(credential_id) or create_unlisted_credential(
            validate_unlisted_id(credential_id, index.credentials)
        )
        credentials[credential_id] = msgspec.structs.replace(credential, revoked=True)
    own_id = read_claims(read_config_file(config, ClientConfig).token).credential_id
    if own_id in credentials and credentials[own_id].revoked:
        raise ConflictError(
            f"the restore would revoke its own credential_id={own_id!r}; pass the --config of "
            "another administrator, or issue one with `refbank credential create --role admin`"
        )
    return [c for c in credentials.values() if c.revoked or keep_credentials]


def _select_successor_ids(index: BackupIndex, skipped: Sequence[str]) -> list[str]:
    """Return the values of --skip that are IDs of a reused name, and that `index` lacks."""
    stored_ids = {e.part_type.part_type_id for e in (*index.entries, *index.deleted_entries)}
    return [item for item in skipped if get_part_type_name(item) != item and item not in stored_ids]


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
        typer.Option(help="A surviving storage node's data, whose removals are kept. Repeatable."),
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
    directory = open_backup_directory(target)
    read_backup_index(directory)  # raises before a lock file is created in a mistyped directory
    if decisions_only and (keep_credentials or revoke or undelete or skip or old_data_directory):
        raise InvalidInputError("--decisions-only excludes the options of a whole restore")
    with wait_for_lock(directory, is_shared=True), open_client(config) as client:
        stored_index = read_backup_with_warning(directory)
        if decisions_only:
            _restore_decisions(client, directory, config, stored_index)
            print("The cluster has all of the backup's decisions.", file=sys.stderr)
            return
        successor_ids = (
            _select_successor_ids(stored_index, skip or ()) if old_data_directory else []
        )
        skipped_names = [item for item in skip or () if item not in successor_ids]
        index = undelete_entries(stored_index, undelete or (), skipped_names)
        undeleted_entries = [e for e in index.entries if e not in stored_index.entries]
        skipped_ids = [
            e.part_type.part_type_id for e in stored_index.entries if e not in index.entries
        ]
        index = add_old_removals(index, old_data_directory or (), skipped_ids + successor_ids)
        identity = client.fetch_cluster_identity()
        if index.cluster and index.cluster.cluster_id == identity.cluster_id:
            raise ConflictError(f"the cluster is not empty: {directory} is its own backup")
        remaining = {entry.part_type.name: entry for entry in index.entries}
        for name in (part_type.name for part_type in client.list_part_types(from_quorum=True)):
            if name in remaining and find_manifest(client, name) is None:
                continue
            entry = remaining.pop(name, None)
            # Only a restore adds this version and then skips the next number.
            if (
                entry is None
                or not has_version(client, entry)
                or find_manifest(client, name, entry.version + 1) is not None
            ):
                raise ConflictError(f"the cluster is not empty: it has part_type={name!r}")
        for entry in remaining.values():
            with open_local_backup(directory, entry) as local_directory:
                list_entry_blobs(local_directory, entry, verify=True)  # raises before any change
        settings = read_config_file(config, ClientConfig)
        if remaining or revoke or not index.entries:
            credentials = _select_credentials(
                index, identity, config, keep_credentials, revoke or ()
            )
            run_coroutine(
                _restore_entries(
                    client,
                    settings,
                    directory,
                    list(remaining.values()),
                    credentials,
                    index.tombstones,
                    revoke or (),
                    functools.partial(_compute_first_version, directory, stored_index, index),
                    old_data_directory or (),
                )
            )
        else:  # The earlier run may have lacked an --old-data-directory.
            credentials = _select_credentials(index, identity, config, True, ())
            revoked = [credential for credential in credentials if credential.revoked]
            run_coroutine(_restore_records(settings, revoked, index.tombstones))
        if old_data_directory:
            restored = [entry for entry in index.entries if entry.part_type.name not in remaining]
            for entry in restored:
                if entry.channel.policy == "manual":
                    _repeat_policy(client, directory, entry)
            run_coroutine(_repeat_records(settings, directory, restored, old_data_directory))
        _add_removals(client, index.entries)  # No station resends before the next step.
        run_coroutine(_restore_cluster_records(settings, index))
        run_coroutine(_record_ancestors(settings, index))
        entries = tuple(_wait_until_republished(client, entry) for entry in index.entries)
    print_index(msgspec.structs.replace(index, entries=entries), as_json)
    undeleted = _read_heads(directory, undeleted_entries)
    copied_at = min([index.created_at, *(head.created_at for head in undeleted)])
    print(
        f"warning: the backup lacks the retractions after {format_time(copied_at)} that were not "
        "reported as backed up. Those that a station, a scoring-only node or --old-data-directory "
        "has are repeated; repeat any others now, also of contributions that have not been resent.",
        file=sys.stderr,
    )
