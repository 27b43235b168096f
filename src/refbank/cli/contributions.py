"""`refbank contributions`: the ledger, traceability and retraction."""

from __future__ import annotations

from typing import Annotated, Literal

import msgspec
import typer

from refbank.cli.options import (
    DEFAULT_CONFIG,
    ConfigOption,
    JsonOption,
    PartTypeArgument,
    VersionOption,
    open_client,
)
from refbank.cli.output import create_progress, format_time, print_fields, print_json, print_records
from refbank.protocol.ledger import ContributionRecord

application = typer.Typer()

ContributionArgument = Annotated[str, typer.Argument(help="ID from a receipt, `list` or `trace`.")]


def _print_record(record: ContributionRecord, as_json: bool) -> None:
    if as_json:
        print_json(record)
        return
    fields = msgspec.structs.asdict(record.receipt) | {
        "acknowledged_at": format_time(record.receipt.acknowledged_at),
        "version": record.version,
        "first_vector_id": record.first_vector_id,
        "residual_radius": record.residual_radius,
    }
    if record.novelty is not None:
        fields |= msgspec.structs.asdict(record.novelty)
    if record.retraction is not None:
        fields |= msgspec.structs.asdict(record.retraction) | {
            "retracted_at": format_time(record.retraction.retracted_at),
            "retracted_version": record.retracted_version,
        }
    print_fields(fields)


@application.command("list")
def list_contributions(
    part_type: PartTypeArgument,
    version: VersionOption = None,
    station_id: Annotated[str | None, typer.Option(help="Only this station's.")] = None,
    sort: Annotated[
        Literal["ledger", "novelty"],
        typer.Option(help="Ledger order, or the largest distance to the earlier bank first."),
    ] = "ledger",
    limit: Annotated[int | None, typer.Option(min=1, help="Show only the first ones.")] = None,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """List a version's contributions, each with its distances to the bank that it joined."""
    with open_client(config) as client:
        records = client.list_contributions(part_type, version, station_id=station_id)
    if sort == "novelty":
        records.sort(key=lambda r: r.novelty.max_distance if r.novelty else -1.0, reverse=True)
    if as_json:
        print_json(records[:limit])
        return
    print_records(
        {
            "Contribution": lambda r: r.receipt.contribution_id,
            "Station": lambda r: r.receipt.station_id,
            "Acknowledged": lambda r: format_time(r.receipt.acknowledged_at),
            "Rows": lambda r: r.receipt.row_count,
            "Version": lambda r: r.version,
            "Median": lambda r: r.novelty and r.novelty.median_distance,
            "Max": lambda r: r.novelty and r.novelty.max_distance,
            "Uncovered": lambda r: r.novelty and f"{r.novelty.uncovered_fraction:.1%}",
            "Retracted": lambda r: r.retraction is not None,
        },
        records[:limit],
    )


@application.command("show")
def show_contribution(
    part_type: PartTypeArgument,
    contribution_id: ContributionArgument,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Show one contribution, published or not."""
    with open_client(config) as client:
        _print_record(client.get_contribution(part_type, contribution_id), as_json)


@application.command("trace")
def trace_vector(
    part_type: PartTypeArgument,
    vector_id: Annotated[int, typer.Argument(min=0, help="A nearest row from `refbank score`.")],
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Show the contribution, station and time behind a bank row."""
    with open_client(config) as client:
        _print_record(client.trace_vector(part_type, vector_id), as_json)


@application.command("retract")
def retract_contribution(
    part_type: PartTypeArgument,
    contribution_id: ContributionArgument,
    reason: Annotated[str, typer.Option(help="Recorded in the ledger with your name.")],
    wait: Annotated[bool, typer.Option(help="Wait for the version without its vectors.")] = True,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Remove a contribution's vectors from all later versions. This cannot be undone."""
    with open_client(config) as client, create_progress() as progress:
        record = client.retract_contribution(part_type, contribution_id, reason=reason)
        if wait:
            progress.add_task("Merging", total=None)
            client.wait_until_retracted(part_type, contribution_id)
            record = client.get_contribution(part_type, contribution_id)
    _print_record(record, as_json)


@application.command("stations")
def list_stations(
    part_type: PartTypeArgument, config: ConfigOption = DEFAULT_CONFIG, as_json: JsonOption = False
) -> None:
    """Show when each station last contributed."""
    with open_client(config) as client:
        stations = client.list_stations(part_type)
    if as_json:
        print_json(stations)
        return
    print_records(
        {
            "Station": lambda s: s.station_id,
            "Contributions": lambda s: s.contribution_count,
            "Last sequence": lambda s: s.last_sequence,
            "Last acknowledged": lambda s: format_time(s.last_acknowledged_at),
        },
        stations,
    )
