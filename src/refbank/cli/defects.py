"""`refbank defects`: the known defects that stations have registered for the gate."""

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
from refbank.cli.output import format_time, print_backup_state, print_json, print_records
from refbank.protocol.evaluation import RegisteredDefect

application = typer.Typer()


def _describe_state(defect: RegisteredDefect) -> str:
    if defect.dismissed_by is not None:
        return f"dismissed by {defect.dismissed_by}: {defect.dismissal_reason}"
    return "active"


def _print_defects(defects: Sequence[RegisteredDefect]) -> None:
    print_records(
        {
            "Station": lambda defect: defect.station_id,
            "Defect": lambda defect: defect.defect_id,
            "Patches": lambda defect: defect.patch_count,
            "Threshold": lambda defect: defect.threshold,
            "Cap": lambda defect: defect.threshold_cap,
            "Since": lambda defect: format_time(defect.updated_at),
            "State": _describe_state,
        },
        defects,
    )


@application.command("list")
def list_defects(
    part_type: PartTypeArgument,
    station_id: Annotated[str | None, typer.Option(help="Only this station's.")] = None,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """List the stations' registered defects."""
    with open_client(config) as client:
        defects = client.list_registered_defects(part_type, station_id=station_id)
    (print_json if as_json else _print_defects)(defects)


@application.command("dismiss")
def dismiss_defect(
    part_type: PartTypeArgument,
    station_id: Annotated[str, typer.Argument(help="The station that has registered it.")],
    defect_id: Annotated[str, typer.Argument(help="ID from `refbank defects list`.")],
    reason: Annotated[str, typer.Option(help="For the audit log.")],
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Let the gate ignore a defect. Its station passes no part on a version that passes it."""
    with open_client(config) as client:
        client.dismiss_defect(part_type, station_id, defect_id, reason=reason)
        print_backup_state([client.wait_until_backed_up(part_type)])
        defects = client.list_registered_defects(part_type, station_id=station_id)
    (print_json if as_json else _print_defects)([d for d in defects if d.defect_id == defect_id])
