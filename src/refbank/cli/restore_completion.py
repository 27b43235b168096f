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
from refbank.protocol.identity import get_cluster_id
from refbank.protocol.messages import Credential, PartType
from refbank.protocol.records import LedgerRecord, create_inferred_holder, format_holder_key
from refbank.storage.directories import Directory


def _list_unlisted_credentials(directory: Directory, index: BackupIndex) -> list[Credential]:
    """Return the valid station credentials whose stations the backup's lists of holders may lack.

    After an upgrade, those are the earlier ones whose station has not reported since.
    """
    credentials = [c for c in index.credentials if c.role == "station" and not c.revoked]
    if index.holder_nodes is None:
        return credentials
    legacy_ids = set(index.legacy_credential_ids)
    credentials = [item for item in credentials if item.credential_id in legacy_ids]
    for entry in index.entries:
        if credentials:
            record_keys = {record.key for record in read_all_records(directory, entry)}
            credentials = [
                c for c in credentials if format_holder_key(c.subject) not in record_keys
            ]
    return credentials


def infer_holders(
    directory: Directory, index: BackupIndex, entry: BackupEntry, credentials: Sequence[Credential]
) -> list[LedgerRecord]:
    """Return the records of the stations that may hold copies, and that the backup does not list.

    Those are the subjects of `credentials`, and without any list the stations that records name.
    """
    name = entry.part_type.name
    station_ids = {item.subject for item in credentials if may_access_part_type(item, name)}
    if index.holder_nodes is None:
        values = (record.value for record in read_all_records(directory, entry))
        station_ids.update(filter(None, (getattr(value, "station_id", None) for value in values)))
    return list(map(create_inferred_holder, sorted(station_ids)))


async def _name_holders(restore: RestoreClient, directory: Directory, index: BackupIndex) -> None:
    credentials = _list_unlisted_credentials(directory, index)
    for entry in index.entries:
        records = infer_holders(directory, index, entry, credentials)
        await restore.add_records(entry.part_type.name, records)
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
    part_types, lists_holders = client.list_part_types(from_quorum=True), None
    revisions = _select_revisions(part_types, index, decisions_only=decisions_only)
    with contextlib.suppress(NotFoundError):  # A node of release 0.6.0 has no such endpoint.
        lists_holders = client.list_holder_nodes() is not None

    is_own_backup = get_cluster_id(index.cluster) in (
        None,
        client.fetch_cluster_identity().cluster_id,
    )

    async def resume_promotions() -> list[Channel]:
        async with open_restore_client(config) as restore:
            if lists_holders and not (decisions_only and is_own_backup):
                await _name_holders(restore, directory, index)
            return [await restore.resume_promotions(*item) for item in revisions.items()]

    steps = [
        f"a later policy or protected defect of {channel.part_type} than the backup has may be "
        f"lost, so repeat it, and run `refbank channel policy {channel.part_type} auto` or `manual`"
        for channel in run_coroutine(resume_promotions())
        if channel.awaits_decisions or (channel.is_suspended and lists_holders is None)
    ]
    if lists_holders:
        print_copy_waits(client)
    for step in () if decisions_only else steps:
        print(f"warning: stable is suspended: {step}", file=sys.stderr)
    return steps if decisions_only else []
