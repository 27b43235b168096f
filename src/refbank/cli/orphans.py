"""`refbank orphans`: acknowledged data that some nodes keep, but that the ledger has lost."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Annotated

import typer

from refbank.cli.options import (
    DEFAULT_CONFIG,
    ConfigOption,
    JsonOption,
    PartTypeArgument,
    ReasonOption,
    open_client,
)
from refbank.cli.output import format_time, print_json, print_records
from refbank.client.sync_client import Client
from refbank.errors import NotFoundError
from refbank.protocol.ledger import is_contribution_id
from refbank.protocol.messages import ClusterStatus
from refbank.protocol.orphans import Orphan
from refbank.protocol.part_type_ids import get_part_type_name, resolve_first_id

_BATCH_SIZE = 500  # IDs in one request

application = typer.Typer()

IdsArgument = Annotated[
    list[str] | None, typer.Argument(help="IDs from `list`. Default: all of the part type.")
]


def _print_orphans(orphans: Sequence[Orphan], as_json: bool) -> None:
    if as_json:
        print_json(orphans)
        return
    print_records(
        {
            "Part type": lambda o: o.part_type,
            "Contribution": lambda o: o.contribution_id,
            "Station": lambda o: o.receipt and o.receipt.station_id,
            "Sequence": lambda o: o.receipt and o.receipt.sequence,
            "Rows": lambda o: o.receipt and o.receipt.row_count,
            "Acknowledged": lambda o: o.receipt and format_time(o.receipt.acknowledged_at),
            "Retracted": lambda o: o.retraction and format_time(o.retraction.retracted_at),
            "Withdrawn rows": lambda o: sum(len(w.row_indices) for w in o.withdrawals),
            "Nodes": lambda o: o.node_ids,
        },
        orphans,
    )


def _is_in_ledger(client: Client, part_type: str, contribution_id: str) -> bool:
    try:
        client.get_contribution(part_type, contribution_id)
    except NotFoundError:
        return False
    return True


def describe_unsearched_nodes(status: ClusterStatus) -> dict[str, str]:
    """Return a message for each node that may hold unlisted orphans, by node ID."""
    problems = (problem for problem in status.problems if problem.kind == "orphans_unreachable")
    return {p.subject: f"{p.subject} cannot list its orphans: {p.message}" for p in problems}


def _check_storage_nodes(client: Client, description: str) -> None:
    """Raise unless every storage node is live, since an absent one may hold the orphans."""
    status = client.get_status()
    if absent_ids := [n.member.node_id for n in status.nodes if n.member.group and not n.live]:
        raise NotFoundError(f"{description} on the reachable nodes; start {', '.join(absent_ids)}")
    if notes := describe_unsearched_nodes(status):
        raise NotFoundError(f"{description} on the searched nodes. {'. '.join(notes.values())}")


def _select_batches(
    client: Client, part_type: str, contribution_ids: list[str] | None, *, is_restore: bool
) -> list[tuple[str, list[str]]]:
    """Skip what an earlier run of the same command can have handled, and refuse other IDs.

    Each batch starts with its part type as listed. A name also selects its lost first part type.
    """
    orphans, name = client.list_orphans(), get_part_type_name(part_type)
    part_type = resolve_first_id(part_type, (item.part_type for item in orphans))
    if is_restore:
        client.get_part_type(name, from_quorum=True)  # raises if it does not exist
    ids = [item.contribution_id for item in orphans if item.part_type == part_type]
    absent_ids = sorted(set(contribution_ids or ()).difference(ids))
    description = f"part_type={part_type!r} has no orphans"
    if unknown_ids := [
        key
        for key in absent_ids
        if not is_contribution_id(key) or (is_restore and not _is_in_ledger(client, name, key))
    ]:
        raise NotFoundError(f"{description} with the IDs {unknown_ids}")
    if absent_ids or not ids:
        description += f" with the IDs {absent_ids}" if absent_ids else ""
        for item in orphans:
            is_requested = not absent_ids or item.contribution_id in absent_ids
            if is_requested and part_type == get_part_type_name(item.part_type):
                raise NotFoundError(f"{description}; pass the listed ID {item.part_type!r}")
        _check_storage_nodes(client, description)
        if absent_ids and not is_restore:
            entries = client.list_audit_entries(action="orphan_discard")
            discarded = "".join(entry.description for entry in entries if entry.part_type == name)
            if unknown_ids := [key for key in absent_ids if key not in discarded]:
                raise NotFoundError(f"{description}, and no discard has named {unknown_ids}")
        typer.echo(f"note: {description}", err=True)
    ids = [key for key in contribution_ids or ids if key not in absent_ids]
    return [
        (part_type, ids[start : start + _BATCH_SIZE]) for start in range(0, len(ids), _BATCH_SIZE)
    ]


@application.command("list")
def list_orphans(config: ConfigOption = DEFAULT_CONFIG, as_json: JsonOption = False) -> None:
    """List the acknowledged contributions and retractions that the ledger has lost."""
    with open_client(config) as client:
        _print_orphans(client.list_orphans(), as_json)
        for note in describe_unsearched_nodes(client.get_status()).values():
            typer.echo(f"note: {note}", err=True)


@application.command("restore")
def restore_orphans(
    part_type: PartTypeArgument,
    contribution_ids: IdsArgument = None,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Put orphans back into the ledger, with their original receipts and their retractions."""
    with open_client(config) as client:
        batches = _select_batches(client, part_type, contribution_ids, is_restore=True)
        orphans = [item for batch in batches for item in client.restore_orphans(*batch)]
    _print_orphans(orphans, as_json)


@application.command("discard")
def discard_orphans(
    part_type: PartTypeArgument,
    contribution_ids: IdsArgument = None,
    reason: ReasonOption = None,
    yes: Annotated[bool, typer.Option("--yes", help="Do not ask for confirmation.")] = False,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Delete orphans for good. That undoes no retraction or withdrawal."""
    with open_client(config) as client:
        batches = _select_batches(client, part_type, contribution_ids, is_restore=False)
        if batches and not yes:
            orphan_count = sum(len(ids) for _, ids in batches)
            question = f"Delete {orphan_count} acknowledged orphans for good?"
            typer.confirm(question, abort=True, err=True)
        orphans = [
            item for batch in batches for item in client.discard_orphans(*batch, reason=reason)
        ]
    _print_orphans(orphans, as_json)
