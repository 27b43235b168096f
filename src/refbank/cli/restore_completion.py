"""The last step of `refbank restore`: names the holders of copies, and lets `stable` resume."""

from __future__ import annotations

import contextlib
import sys
from collections.abc import Sequence

from refbank.banks.backup import BackupEntry, BackupIndex, read_all_records
from refbank.cli.copy_waits import print_copy_waits
from refbank.client.restore import RestoreClient, open_restore_client
from refbank.client.sync_client import Client
from refbank.concurrency import run_coroutine
from refbank.errors import NotFoundError
from refbank.protocol.channels import Channel, ChannelState
from refbank.protocol.config_files import ClientConfig
from refbank.protocol.credentials import may_access_part_type
from refbank.protocol.messages import PartType
from refbank.protocol.records import LedgerRecord, create_inferred_holder
from refbank.storage.directories import Directory


def infer_holders(
    directory: Directory, index: BackupIndex, entry: BackupEntry
) -> list[LedgerRecord]:
    """Return the records of the stations that may hold copies, for a backup that lists none.

    Those are the subjects of its valid station credentials, and the stations that its records name.
    """
    station_ids = {
        item.subject
        for item in index.credentials
        if item.role == "station"
        and not item.revoked
        and may_access_part_type(item, entry.part_type.name)
    }
    values = (record.value for record in read_all_records(directory, entry))
    station_ids.update(filter(None, (getattr(value, "station_id", None) for value in values)))
    return list(map(create_inferred_holder, sorted(station_ids)))


async def _name_holders(
    restore: RestoreClient, directory: Directory, index: BackupIndex, waiting_names: set[str]
) -> None:
    for entry in index.entries if index.holder_nodes is None else ():
        if entry.part_type.name in waiting_names:
            await restore.add_records(entry.part_type.name, infer_holders(directory, index, entry))
    await restore.set_awaited_nodes(index.holder_nodes)


def _select_revisions(
    part_types: Sequence[PartType], index: BackupIndex, *, decisions_only: bool
) -> dict[str, int | None]:
    """Return by name up to which `protection_revision` the restore has repeated the decisions.

    That is None if the backup's own cluster still lacked some after a recovery.
    """
    channels = {entry.part_type.part_type_id: entry.channel for entry in index.entries}
    revisions: dict[str, int | None] = {}
    for part_type in part_types:
        channel = channels.get(part_type.part_type_id, ChannelState())
        suspension = None if decisions_only else channel.suspension
        is_unknown = suspension and not (suspension.is_repeated or suspension.lost_revision)
        revisions[part_type.name] = None if is_unknown else channel.protection_revision
    return revisions


def finish_restore(
    client: Client,
    config: ClientConfig,
    directory: Directory,
    index: BackupIndex,
    *,
    decisions_only: bool,
) -> list[str]:
    """Print what the lines wait for, and return the steps that `--decisions-only` has left.

    The cluster has all of `index`, and has recorded its ancestors. Idempotent.
    """
    part_types, waiting_names = client.list_part_types(from_quorum=True), None
    revisions = _select_revisions(part_types, index, decisions_only=decisions_only)
    with contextlib.suppress(NotFoundError):  # A node of release 0.6.0 has no such endpoint.
        waiting_names = set(client.list_copy_waits())

    async def resume_promotions() -> list[Channel]:
        async with open_restore_client(config) as restore:
            if waiting_names is not None and not decisions_only:
                await _name_holders(restore, directory, index, waiting_names)
            return [await restore.resume_promotions(*item) for item in revisions.items()]

    steps = [
        f"a later policy or protected defect of {channel.part_type} than the backup has may be "
        f"lost, so repeat it, and run `refbank channel policy {channel.part_type} auto` or `manual`"
        for channel in run_coroutine(resume_promotions())
        if channel.awaits_decisions or (channel.is_suspended and waiting_names is None)
    ]
    if waiting_names:
        print_copy_waits(client)
    for step in () if decisions_only else steps:
        print(f"warning: stable is suspended: {step}", file=sys.stderr)
    return steps if decisions_only else []
