"""`refbank backup`: copies every part type's published versions to a directory."""

from __future__ import annotations

import contextlib
import itertools
import sys
import time
from pathlib import Path
from typing import Annotated, NamedTuple

import typer

from refbank.banks.backup import (
    INDEX_COPY_NAME,
    INDEX_NAME,
    BackupEntry,
    BackupIndex,
    has_backup_index,
    iterate_permanent_blobs,
    list_entry_blobs,
    lock_backup,
    open_backup_blobs,
    prune_deleted_entries,
    read_backup_index,
    write_backup_index,
)
from refbank.banks.disk_space import InsufficientSpaceError
from refbank.banks.packing import (
    plan_packs,
    rewrite_damaged_packs,
    select_missing_packs,
    write_pack,
)
from refbank.cli.downloads import download_missing_blob
from refbank.cli.options import DEFAULT_CONFIG, ConfigOption, JsonOption, open_client
from refbank.cli.output import create_progress, format_time, print_json, print_table
from refbank.client.sync_client import Client
from refbank.errors import (
    ConflictError,
    InvalidInputError,
    NotFoundError,
    RefbankError,
    UnavailableError,
)
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.protocol.identity import (
    classify_cluster,
    compute_authority_digest,
    describe_foreign_cluster,
    get_cluster_id,
)
from refbank.protocol.ledger import PendingRemovals, Retraction
from refbank.protocol.manifests import Manifest
from refbank.protocol.messages import Tombstone
from refbank.storage.blobs import BlobStore, MissingBlobError
from refbank.storage.packs import PackIndex, decode_digests, encode_digests
from refbank.system.files import read_checked_file

BackupArgument = Annotated[Path, typer.Argument(help="Backup directory.")]


class _CopiedVersion(NamedTuple):
    blobs: BlobStore
    head: Manifest
    pack_index: PackIndex
    unpacked: list[str]  # the permanent blobs that `pack_index` lacks, oldest first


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


def read_index_with_warning(directory: Path) -> BackupIndex:
    """Like `read_backup_index`, but report a fallback to the copy."""
    index = read_backup_index(directory)
    if read_checked_file(directory / INDEX_NAME) is None:
        print(
            f"warning: {directory / INDEX_NAME} is missing or corrupt; using {INDEX_COPY_NAME} of "
            f"{format_time(index.created_at)}",
            file=sys.stderr,
        )
    return index


def print_index(index: BackupIndex, as_json: bool) -> None:
    if as_json:
        print_json(index)
    else:
        rows = [(entry.part_type.name, entry.version, entry.digest) for entry in index.entries]
        print_table(("part type", "version", "digest"), rows)


def _list_tombstones(client: Client) -> tuple[Tombstone, ...]:
    try:
        return tuple(client.list_deleted_part_types())
    except NotFoundError:  # A node of release 0.3.0 has no such endpoint.
        return ()


def _list_unmatched_retractions(client: Client, part_type: str) -> tuple[Retraction, ...]:
    try:
        return tuple(item.retraction for item in client.list_unmatched_retractions(part_type))
    except NotFoundError:  # A node of release 0.3.0 has no such endpoint.
        return ()


def _get_pending_removals(client: Client, part_type: str) -> PendingRemovals:
    with contextlib.suppress(NotFoundError):  # A node of release 0.4.0 has no such endpoint.
        return client.get_pending_removals(part_type)
    if (head := find_manifest(client, part_type)) is None:
        return PendingRemovals()
    records = [
        record
        for station in client.list_stations(part_type)
        for record in client.list_station_changes(
            part_type, station.station_id, after_version=head.version
        )
        if record.get_event_version("retracted") is None
    ]
    withdrawals = (item for record in records for item in record.withdrawals)
    return PendingRemovals(
        retractions=tuple(record.retraction for record in records if record.retraction),
        withdrawals=tuple(w for w in withdrawals if not w.is_partial),
    )


def _copy_packs(client: Client, blobs: BlobStore, part_type: str, verify: bool) -> None:
    """The blobs of a pack that cannot be copied are then downloaded singly."""
    for digest in blobs.packs.read_index().names if verify else ():
        blobs.verify(digest)
    try:
        missing = select_missing_packs(blobs, client.list_packs(part_type))
    except NotFoundError:  # A node of release 0.3.0 has no packs.
        return
    with create_progress() as progress, contextlib.suppress(UnavailableError):
        for digest in progress.track(missing, description=f"packs of {part_type}"):
            download_missing_blob(client, part_type, blobs, digest)
            blobs.packs.install_pack(blobs.get_path(digest))


def _copy_version(client: Client, blobs: BlobStore, head: Manifest, verify: bool) -> _CopiedVersion:
    def download_blob(digest: str) -> None:
        download_missing_blob(client, head.part_type, blobs, digest, verify=verify)

    blobs.delete_partial_files()
    # These only make a restore faster, and the cluster keeps them for just a few versions.
    with create_progress() as progress, contextlib.suppress(UnavailableError):
        for digest in progress.track(head.list_recomputable_blobs(), description="shards"):
            download_blob(digest)
    _copy_packs(client, blobs, head.part_type, verify)
    with create_progress() as progress:
        while True:
            # With `verify`, `_copy_packs` has checked the packs.
            index, unpacked = blobs.packs.read_index(), []
            digests = iterate_permanent_blobs(blobs, head.digest, index)
            try:
                for digest in progress.track(digests, description=head.part_type):
                    download_blob(digest)
                    unpacked.append(digest)
                return _CopiedVersion(blobs, head, index, unpacked[::-1])
            except MissingBlobError as error:  # a corrupt local copy, which is now deleted
                download_blob(error.digest)


def _compact_backup(client: Client, copied: _CopiedVersion) -> None:
    """Delete the superseded blobs, and pack the permanent ones."""
    blobs, head, index, unpacked = copied
    others = list(
        set(decode_digests(blobs.list_digests_compactly())).difference(
            unpacked, head.list_recomputable_blobs()
        )
    )
    is_packed = index.find_packed(encode_digests(others))
    blobs.delete_duplicates(list(itertools.compress(others, is_packed)))
    for digest in itertools.compress(others, ~is_packed):
        blobs.delete(digest)
    with contextlib.suppress(InsufficientSpaceError):
        rewrite_damaged_packs(blobs)
        for sizes in plan_packs(blobs, unpacked):
            try:
                write_pack(blobs, sizes)
            except MissingBlobError as error:  # a corrupt copy, which is now deleted
                download_missing_blob(client, head.part_type, blobs, error.digest)


def _verify_deleted_entries(directory: Path, index: BackupIndex) -> None:
    """The cluster no longer has these part types, so their copies cannot be repaired."""
    failures = []
    for entry in index.deleted_entries:
        try:
            list_entry_blobs(directory, entry, verify=True)
        except InvalidInputError as error:
            failures.append(f"part_type_id={entry.part_type.part_type_id!r} ({error})")
    if failures:
        raise InvalidInputError(
            "the current part types are backed up, but `refbank restore --undelete` cannot restore "
            f"{', '.join(failures)}; copy the blob from another backup, or pass --prune-deleted"
        )


def _update_backup(
    client: Client,
    directory: Path,
    config: Path,
    tombstones: tuple[Tombstone, ...],
    pruned_ids: set[str],
    verify: bool,
) -> BackupIndex:
    """Copy the cluster and replace the index. Fails if `tombstones` are no longer current."""
    stored = read_index_with_warning(directory) if has_backup_index(directory) else None
    identity = client.fetch_cluster_identity()
    if stored and stored.cluster and classify_cluster(stored.cluster, identity) == "foreign":
        raise ConflictError(
            f"{directory} holds a backup of another cluster: this is "
            f"{describe_foreign_cluster(stored.cluster, identity)}; use a new directory"
        )
    deleted_ids = {tombstone.part_type_id for tombstone in tombstones}
    stored_entries = (*stored.entries, *stored.deleted_entries) if stored else ()
    deleted = [e for e in stored_entries if e.part_type.part_type_id in deleted_ids]
    previous = [entry for entry in stored_entries if entry not in deleted]
    for entry in previous:
        if entry.digest is not None and not has_version(client, entry):
            raise ConflictError(
                f"{directory} holds version={entry.version} of part_type="
                f"{entry.part_type.name!r}, which this cluster lacks; use a new directory"
            )
    if pruned_ids:  # Before the copying, which may need the space.
        pruned = tuple(t for t in tombstones if t.part_type_id in pruned_ids)
        prune_deleted_entries(directory, stored, pruned)
    credentials = tuple(client.list_credentials())
    created_at, entries, copies = time.time(), [], []
    for part_type in client.list_part_types(from_quorum=True):
        if part_type.part_type_id in deleted_ids:  # The node's catalog lags.
            raise UnavailableError(f"part_type={part_type.name!r} is being deleted; retry")
        version, digest = 0, None
        # Before the head, which then lists those that are matched and published meanwhile.
        unmatched = _list_unmatched_retractions(client, part_type.name)
        pending = _get_pending_removals(client, part_type.name)
        if (head := find_manifest(client, part_type.name)) is not None:
            blobs = open_backup_blobs(directory, part_type.name, part_type.part_type_id)
            copies.append(_copy_version(client, blobs, head, verify))
            version, digest = head.version, head.digest
        entries.append(
            BackupEntry(
                part_type=part_type,
                version=version,
                digest=digest,
                unmatched_retractions=unmatched,
                pending_removals=pending,
            )
        )
    index = BackupIndex(
        created_at=created_at,
        entries=tuple(entries),
        credentials=credentials,
        authority_digest=read_authority_digest(config),
        cluster=identity,
        receipt_keys=tuple(client.list_receipt_keys()),
        tombstones=tombstones,
        deleted_entries=tuple(e for e in deleted if e.part_type.part_type_id not in pruned_ids),
    )
    # A head that was read after a deletion may be that of the name's next part type.
    if _list_tombstones(client) != tombstones:
        raise UnavailableError("a part type was deleted during the backup; retry")
    if get_cluster_id(client.get_cluster_identity()) != identity.cluster_id:
        raise UnavailableError("the cluster was restored during the backup; retry")
    if omitted := {e.part_type.name for e in previous if e.digest} - {
        copied.head.part_type for copied in copies
    }:
        raise UnavailableError(f"the node did not list part types {sorted(omitted)}; retry")
    write_backup_index(directory, index)
    for copied in copies:
        _compact_backup(client, copied)
    if verify:
        _verify_deleted_entries(directory, index)
    return index


def run_backup_command(
    directory: BackupArgument,
    verify: Annotated[
        bool, typer.Option("--verify", help="Also check the earlier copies, and repair them.")
    ] = False,
    prune_deleted: Annotated[
        bool, typer.Option("--prune-deleted", help="Also delete the copies of deleted part types.")
    ] = False,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Copy a running cluster's published versions. A later run copies only what is new."""
    with open_client(config) as client, lock_backup(directory):
        tombstones = _list_tombstones(client)
        # The option does not cover later deletions, whose copies may be needed for `--undelete`.
        pruned_ids = {tombstone.part_type_id for tombstone in tombstones if prune_deleted}
        while True:
            try:
                index = _update_backup(client, directory, config, tombstones, pruned_ids, verify)
                break
            except RefbankError:
                # A deletion can fail any step. The next attempt reuses the copied blobs.
                previous_tombstones, tombstones = tombstones, _list_tombstones(client)
                if tombstones == previous_tombstones:
                    raise
    for entry in index.deleted_entries:
        print(
            f"note: the backup keeps the deleted part_type_id={entry.part_type.part_type_id!r} for "
            "`refbank restore --undelete`; --prune-deleted frees its space",
            file=sys.stderr,
        )
    print_index(index, as_json)
