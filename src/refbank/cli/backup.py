"""`refbank backup`: copies a cluster's versions and decisions to a directory or to S3."""

from __future__ import annotations

import contextlib
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import typer

from refbank.banks.backup import INDEX_NAME, BackupIndex, describe_missing_blobs, lock_backup
from refbank.banks.backup_decisions import has_follower
from refbank.cli.backup_follower import follow_cluster
from refbank.cli.backup_pass import BackupPass
from refbank.cli.options import DEFAULT_CONFIG, ConfigOption, JsonOption, open_client
from refbank.cli.output import print_json, print_table
from refbank.errors import ConflictError, InvalidInputError, UnavailableError
from refbank.storage.directories import Directory, LocalDirectory
from refbank.system.files import check_file_owner
from refbank.system.paths import check_local_path

_LOCK_POLL_SECONDS = 0.2

BackupArgument = Annotated[str, typer.Argument(help="Backup directory, or s3://BUCKET/PREFIX.")]


def open_backup_directory(target: str) -> Directory:
    if not target.lower().startswith("s3://"):
        check_local_path(target, "target", alternative="s3:// URLs")
        return LocalDirectory(Path(target))
    try:
        from refbank.storage.s3.directory import S3Directory
    except ImportError as error:
        raise InvalidInputError(
            f"an s3:// target needs boto3 ({error}); install refbank with the extra [s3]"
        ) from error
    return S3Directory.open_url(target)


@contextlib.contextmanager
def wait_for_lock(directory: Directory, *, is_shared: bool = False) -> Iterator[None]:
    """Like `lock_backup`, but wait while a follower runs, which releases it between passes."""
    with contextlib.ExitStack() as stack:
        is_waiting = False
        while True:
            if (is_followed := has_follower(directory)) and not is_shared and directory.path:
                check_file_owner(directory.path / INDEX_NAME)  # The follower reads the new files.
            try:
                stack.enter_context(lock_backup(directory, is_shared=is_shared))
                break
            except ConflictError as error:
                if not is_followed:
                    raise
                if not is_waiting:
                    print(f"note: {error}; waiting until it has finished", file=sys.stderr)
            is_waiting = True
            time.sleep(_LOCK_POLL_SECONDS)
        yield


def print_index(index: BackupIndex, as_json: bool) -> None:
    if as_json:
        print_json(index)
    else:
        rows = [(entry.part_type.name, entry.version, entry.digest) for entry in index.entries]
        print_table(("part type", "version", "digest"), rows)


def run_backup_command(
    target: BackupArgument,
    follow: Annotated[
        bool, typer.Option("--follow", help="Keep running, and copy each change as it happens.")
    ] = False,
    verify: Annotated[
        bool, typer.Option("--verify", help="Also check the earlier copies, and repair them.")
    ] = False,
    prune_deleted: Annotated[
        bool, typer.Option("--prune-deleted", help="Also delete the copies of deleted part types.")
    ] = False,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Copy a running cluster's versions and decisions. A later run copies only what is new."""
    directory = open_backup_directory(target)
    if follow:
        if verify or prune_deleted or as_json:
            raise InvalidInputError(
                "--follow excludes --verify, --prune-deleted and --json; pass those to a second "
                "`refbank backup` of the same directory, which can run beside the follower"
            )
        follow_cluster(directory, config)
        return
    with open_client(config) as client, wait_for_lock(directory):
        backup_pass = BackupPass(client, directory, config, verify=verify, prunes=prune_deleted)
        index = backup_pass.update_backup()
    for entry in index.deleted_entries:
        print(
            f"note: the backup keeps the deleted part_type_id={entry.part_type.part_type_id!r} for "
            "`refbank restore --undelete`; --prune-deleted frees its space",
            file=sys.stderr,
        )
    if message := describe_missing_blobs(directory, index):
        raise UnavailableError(message)
    print_index(index, as_json)
