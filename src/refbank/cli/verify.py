"""`refbank verify`: recomputes a version's certificate on this machine."""

from __future__ import annotations

import contextlib
import tempfile
from pathlib import Path
from typing import Annotated

import typer

from refbank.banks.backup import iterate_permanent_blobs
from refbank.banks.store import PartTypeStore
from refbank.banks.verify import verify_version
from refbank.cli.downloads import download_missing_blob
from refbank.cli.options import (
    DEFAULT_CONFIG,
    ConfigOption,
    JsonOption,
    PartTypeArgument,
    VersionOption,
    open_client,
)
from refbank.cli.output import create_progress, print_json
from refbank.system.cores import count_available_cores


def verify_bank(
    part_type: PartTypeArgument,
    version: VersionOption = None,
    cache_directory: Annotated[
        Path | None,
        typer.Option(help="Keep the downloads here for later runs.", show_default="temporary"),
    ] = None,
    thread_count: Annotated[
        int | None, typer.Option(min=1, help="Search threads.", show_default="all cores")
    ] = None,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Download a version and all its input, and recompute its digest, ledger and certificate.

    The newest version's shards are checked too. Exits with status 1 if a check fails.
    """
    with contextlib.ExitStack() as resources:
        client = resources.enter_context(open_client(config))
        progress = resources.enter_context(create_progress())
        manifest = client.get_manifest(part_type, version)
        # The status needs no quorum, and includes retired part types.
        is_head = version is None or not any(
            status.part_type.name == part_type and status.version > version
            for status in client.get_status().part_types
        )
        if cache_directory is None:
            cache_directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        store = PartTypeStore(cache_directory.absolute() / part_type)

        # The shards come first, because nodes delete them some time after a newer version.
        shard_digests = [manifest.router, *(d for s in manifest.shards for d in s.list_blobs())]
        for digest in progress.track(shard_digests if is_head else [], description="Shards"):
            download_missing_blob(client, part_type, store.blobs, digest)
        for digest in progress.track(
            iterate_permanent_blobs(store.blobs, manifest.digest), description="Ledger and input"
        ):
            download_missing_blob(client, part_type, store.blobs, digest)
        task = progress.add_task("Verifying", total=None)
        report = verify_version(
            store,
            manifest,
            thread_count or count_available_cores(),
            lambda count, total: progress.update(task, completed=count, total=total),
            check_shards=is_head,
        )
    if as_json:
        print_json(report)
    else:
        print(f"{report.part_type} version {report.version}, digest {report.digest}")
        for check in report.checks:
            print(f"{'PASS' if check.passed else 'FAIL'}  {check.name}: {check.detail}")
    if not report.passed:
        raise typer.Exit(1)
