"""`refbank channel`: shows and moves the version that a part type's stations inspect on."""

from __future__ import annotations

import sys
from enum import StrEnum
from typing import Annotated

import typer

from refbank.cli.options import (
    DEFAULT_CONFIG,
    ConfigOption,
    JsonOption,
    PartTypeArgument,
    ReasonOption,
    RequiredReasonOption,
    open_client,
)
from refbank.cli.output import (
    format_time,
    print_backup_state,
    print_fields,
    print_json,
    print_records,
)
from refbank.cli.selection import YesOption, confirm_action, print_preview
from refbank.protocol.channels import Channel, RevertPreview

application = typer.Typer()


class Policy(StrEnum):
    auto = "auto"
    manual = "manual"


def _print_channel(channel: Channel, as_json: bool) -> None:
    if as_json:
        print_json(channel)
        return
    print_fields(
        {
            "Part type": channel.part_type,
            "Policy": channel.policy + ", suspended until it is set again" * channel.is_suspended,
            "Stable": channel.version,
            "Latest": channel.head_version,
            "Promoted": format_time(channel.promoted_at),
            "Promoted by": channel.promoted_by,
            "Reason": channel.reason,
        }
    )
    if (block := channel.block) is not None:
        print(f"\nThe latest version would pass {block.defect_count} registered defects:")
        print_records(
            {
                "Defect": lambda defect: defect.defect_id,
                "Registered by": lambda defect: defect.station_id or "the evaluation set",
                "Covered by": lambda defect: defect.contribution_ids,
                "From stations": lambda defect: defect.contributing_station_ids,
            },
            block.defects,
        )


def _print_preview(preview: RevertPreview, as_json: bool) -> None:
    if as_json:
        print_json(preview)
        return
    print_records(
        {
            "Station": lambda station: station.station_id,
            "Contributions": lambda station: station.contribution_count,
            "Rows": lambda station: station.row_count,
            "First": lambda station: format_time(station.first_acknowledged_at),
            "Last": lambda station: format_time(station.last_acknowledged_at),
        },
        preview.stations,
    )


@application.command("show")
def show_channel(
    part_type: PartTypeArgument, config: ConfigOption = DEFAULT_CONFIG, as_json: JsonOption = False
) -> None:
    """Show stable and latest, and the defects that keep stable behind."""
    with open_client(config) as client:
        _print_channel(client.get_channel(part_type, "stable"), as_json)


@application.command("policy")
def set_policy(
    part_type: PartTypeArgument,
    policy: Annotated[Policy, typer.Argument(help="How stable moves.")],
    reason: ReasonOption = None,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """With auto, stable moves to each version that passes the gate; with manual, by promote."""
    with open_client(config) as client:
        channel = client.set_promotion_policy(
            part_type, "manual" if policy is Policy.manual else "auto", reason=reason
        )
    _print_channel(channel, as_json)
    print_backup_state([channel.is_backed_up])


@application.command("promote")
def promote_version(
    part_type: PartTypeArgument,
    version: Annotated[int, typer.Argument(min=1, help="A version above stable, of any age.")],
    reason: RequiredReasonOption,
    override_gate: Annotated[
        bool, typer.Option("--override-gate", help="Also if registered defects would pass on it.")
    ] = False,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Move stable forward to a version. Its stations follow within seconds."""
    with open_client(config) as client:
        channel = client.promote_version(
            part_type, version, reason=reason, override_gate=override_gate
        )
    _print_channel(channel, as_json)
    print_backup_state([channel.is_backed_up])


@application.command("revert")
def revert_part_type(
    part_type: PartTypeArgument,
    to_version: Annotated[int, typer.Option(min=1, help="The last version to keep.")],
    reason: RequiredReasonOption,
    station: Annotated[
        list[str] | None,
        typer.Option(help="Retract only this station's contributions. Repeatable."),
    ] = None,
    yes: YesOption = False,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Retract what was acknowledged after a version, and promote the result as a new version."""
    with open_client(config) as client:
        preview = client.preview_revert(part_type, to_version, station_ids=station or None)
        if preview.stations and not yes:
            print_preview(_print_preview, preview, as_json)
            count = sum(item.contribution_count for item in preview.stations)
            confirm_action(f"retract these {count} contributions, healthy approvals included")
        elif preview.stations and not as_json:
            _print_preview(preview, False)
            print()
        print("Waiting for a version without the retracted rows.", file=sys.stderr)
        result = client.apply_revert(part_type, preview, reason=reason)
    if as_json:
        print_json(result)
    else:
        _print_channel(result.stable, False)
    print_backup_state([result.is_backed_up])
