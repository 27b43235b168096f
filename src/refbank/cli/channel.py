"""`refbank channel`: shows and moves the version that a part type's stations inspect on."""

from __future__ import annotations

import contextlib
import sys
from collections.abc import Sequence
from enum import StrEnum
from typing import Annotated

import typer
from msgspec.structs import replace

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
from refbank.client.sync_client import Client
from refbank.errors import UnavailableError
from refbank.protocol.channels import (
    BlockingDefect,
    Channel,
    GateResult,
    RevertedStation,
    RevertPreview,
)

_GATE_TIMEOUT_SECONDS = 120.0

application = typer.Typer()


class Policy(StrEnum):
    auto = "auto"
    manual = "manual"


def _print_channel(channel: Channel, as_json: bool) -> None:
    if as_json:
        print_json(channel)
        return
    condition = "it is set again" if channel.awaits_decisions else "the awaited copies arrive"
    print_fields(
        {
            "Part type": channel.part_type,
            "Policy": channel.policy + f", suspended until {condition}" * channel.is_suspended,
            "Stable": channel.version,
            "Latest": channel.head_version,
            "Promoted": format_time(channel.promoted_at),
            "Promoted by": channel.promoted_by,
            "Reason": channel.reason,
        }
    )
    if (block := channel.block) is not None:
        _print_defects("The latest version", block.defect_count, block.defects)


def _print_defects(subject: str, defect_count: int, defects: Sequence[BlockingDefect]) -> None:
    print(f"\n{subject} would pass {defect_count} protected defects:")
    print_records(
        {
            "Defect": lambda defect: defect.defect_id,
            "Registered by": lambda defect: defect.station_id or "the evaluation set",
            "Covered by": lambda defect: (*defect.contribution_ids, *["..."] * defect.is_truncated),
            "From stations": lambda defect: defect.contributing_station_ids,
        },
        defects,
    )
    if len(defects) < defect_count:
        print(f"and {defect_count - len(defects)} more, which `refbank channel show` lists")


def _complete_block(client: Client, channel: Channel) -> Channel:
    """The channel stores only the first defects and contributions."""
    if (block := channel.block) is None or (
        len(block.defects) == block.defect_count and not any(d.is_truncated for d in block.defects)
    ):
        return channel
    try:
        defects = client.check_gate(
            channel.part_type, channel.head_version, timeout_seconds=_GATE_TIMEOUT_SECONDS
        ).defects
    except UnavailableError as error:
        print(f"The list of defects is incomplete: {error}", file=sys.stderr)
        return channel
    block = replace(block, defect_count=len(defects), defects=defects)
    return replace(channel, block=block if defects else None)


def _print_stations(stations: Sequence[RevertedStation]) -> None:
    print_records(
        {
            "Station": lambda station: station.station_id,
            "Contributions": lambda station: station.contribution_count,
            "Rows": lambda station: station.row_count,
            "First": lambda station: format_time(station.first_acknowledged_at),
            "Last": lambda station: format_time(station.last_acknowledged_at),
        },
        stations,
    )


def _print_preview(preview: RevertPreview, as_json: bool) -> None:
    if as_json:
        print_json(preview)
        return
    if preview.stations:
        _print_stations(preview.stations)
    else:
        print("No contribution remains to be retracted.")
    if preview.promoted_stations:
        print("\nThese contributions stay, and the promotion brings them to the lines:")
        _print_stations(preview.promoted_stations)


def _describe_revert(preview: RevertPreview) -> str:
    count = sum(item.contribution_count for item in preview.stations)
    action = f"promote the version without what came after version {preview.scope.to_version}"
    if count:
        action = f"retract these {count} contributions, healthy approvals included, and promote"
    if kept_count := sum(item.contribution_count for item in preview.promoted_stations or ()):
        action += f", with {kept_count} contributions that stay"
    return action


def _confirm_override(result: GateResult, yes: bool, as_json: bool) -> None:
    """Without a terminal, --override-gate is the confirmation."""
    with contextlib.redirect_stdout(sys.stderr if as_json else sys.stdout):
        _print_defects(f"Version {result.version}", len(result.defects), result.defects)
        print()
    if not yes and sys.stdin.isatty():
        confirm_action(f"let these {len(result.defects)} defects pass on the lines")


@application.command("show")
def show_channel(
    part_type: PartTypeArgument, config: ConfigOption = DEFAULT_CONFIG, as_json: JsonOption = False
) -> None:
    """Show stable and latest, and the defects that keep stable behind."""
    with open_client(config) as client:
        _print_channel(_complete_block(client, client.get_channel(part_type, "stable")), as_json)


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
        bool,
        typer.Option(
            "--override-gate",
            help="List and accept the protected defects that would pass on it.",
        ),
    ] = False,
    yes: YesOption = False,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Move stable forward to a version. Its stations follow within seconds."""
    with open_client(config) as client:
        defects = None
        if override_gate and (result := client.check_gate(part_type, version)).defects:
            _confirm_override(result, yes, as_json)
            defects = result.defects
        channel = client.promote_version(
            part_type, version, reason=reason, override_gate=bool(defects), accepted_defects=defects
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
        if not yes:
            print_preview(_print_preview, preview, as_json)
            confirm_action(_describe_revert(preview))
        elif not as_json:
            _print_preview(preview, False)
            print()
        print("Waiting for a version without the retracted rows.", file=sys.stderr)
        result = client.apply_revert(part_type, preview, reason=reason)
    if as_json:
        print_json(result)
    else:
        _print_channel(result.stable, False)
    print_backup_state([result.is_backed_up])
