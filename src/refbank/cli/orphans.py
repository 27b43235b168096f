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
    open_client,
)
from refbank.cli.output import format_time, print_json, print_records
from refbank.client.sync_client import Client
from refbank.errors import NotFoundError
from refbank.protocol.orphans import Orphan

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


def _select_batches(
    client: Client, part_type: str, contribution_ids: list[str] | None
) -> list[list[str]]:
    ids = [item.contribution_id for item in client.list_orphans() if item.part_type == part_type]
    if unknown_ids := sorted(set(contribution_ids or ()).difference(ids)):
        raise NotFoundError(f"part_type={part_type!r} has no orphans with the IDs {unknown_ids}")
    if not ids:
        raise NotFoundError(f"part_type={part_type!r} has no orphans on the reachable nodes")
    ids = contribution_ids or ids
    return [ids[start : start + _BATCH_SIZE] for start in range(0, len(ids), _BATCH_SIZE)]


@application.command("list")
def list_orphans(config: ConfigOption = DEFAULT_CONFIG, as_json: JsonOption = False) -> None:
    """List the acknowledged contributions and retractions that the ledger has lost."""
    with open_client(config) as client:
        _print_orphans(client.list_orphans(), as_json)


@application.command("restore")
def restore_orphans(
    part_type: PartTypeArgument,
    contribution_ids: IdsArgument = None,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Put orphans back into the ledger, with their original receipts and their retractions."""
    with open_client(config) as client:
        batches = _select_batches(client, part_type, contribution_ids)
        orphans = [item for ids in batches for item in client.restore_orphans(part_type, ids)]
    _print_orphans(orphans, as_json)


@application.command("discard")
def discard_orphans(
    part_type: PartTypeArgument,
    contribution_ids: IdsArgument = None,
    yes: Annotated[bool, typer.Option("--yes", help="Do not ask for confirmation.")] = False,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Delete orphans for good. Discarding a retraction leaves its vectors in the bank."""
    with open_client(config) as client:
        batches = _select_batches(client, part_type, contribution_ids)
        if not yes:
            question = f"Delete {sum(map(len, batches))} acknowledged orphans for good?"
            typer.confirm(question, abort=True, err=True)
        orphans = [item for ids in batches for item in client.discard_orphans(part_type, ids)]
    _print_orphans(orphans, as_json)
