"""`refbank part-type`."""

from __future__ import annotations

import contextlib
import secrets
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from refbank.cli.copy_waits import print_copy_waits
from refbank.cli.options import (
    DEFAULT_CONFIG,
    ConfigOption,
    ExtractorOption,
    JsonOption,
    PartTypeArgument,
    ReasonOption,
    open_client,
    require_upgrade,
)
from refbank.cli.output import (
    format_time,
    print_backup_state,
    print_fields,
    print_json,
    print_records,
)
from refbank.cli.selection import YesOption, confirm_action
from refbank.client.sync_client import Client
from refbank.errors import InvalidInputError, NotFoundError
from refbank.protocol.messages import DEFAULT_CAPACITY, DEFAULT_EPSILON, PartType, Tombstone
from refbank.protocol.stations import StationReport

application = typer.Typer()

VersionArgument = Annotated[int, typer.Argument(min=1, help="Version number.")]


def _print_part_types(part_types: Sequence[PartType]) -> None:
    print_records(
        {
            "Name": lambda p: p.name,
            "Dimension": lambda p: p.dimension,
            "Capacity": lambda p: p.capacity,
            "Extractor": lambda p: p.extractor_id,
            "Group": lambda p: p.group,
            "Shards": lambda p: p.shard_count,
            "Replicas": lambda p: p.settings.replica_count,
            "Shards/node": lambda p: p.settings.max_shards_per_node,
            "Sites": lambda p: p.settings.sites,
            "Pinned": lambda p: p.settings.pinned_versions,
            "ID": lambda p: p.part_type_id,
            "Retired": lambda p: p.is_retired,
        },
        part_types,
    )


def _print_part_type(part_type: PartType, as_json: bool) -> None:
    if as_json:
        print_json(part_type)
    else:
        _print_part_types([part_type])


def _update_settings(client: Client, part_type: PartType, **changes: object) -> PartType:
    settings = msgspec.structs.replace(part_type.settings, **changes)
    return client.configure_part_type(part_type.name, settings)


@application.command("create")
def create_part_type(
    name: PartTypeArgument,
    dimension: Annotated[
        int | None, typer.Option(help="Length of one feature vector.", show_default="256")
    ] = None,
    capacity: Annotated[int, typer.Option(help="Maximum rows in the bank.")] = DEFAULT_CAPACITY,
    extractor: Annotated[
        Path | None, typer.Option(help="An ONNX model, with which stations take images.")
    ] = None,
    extractor_id: ExtractorOption = None,
    epsilon: Annotated[
        float, typer.Option(help="The certified factor is at most 2 (1 + epsilon).")
    ] = DEFAULT_EPSILON,
    shard_count: Annotated[
        int | None, typer.Option(help="Number of shards.", show_default="from the capacity")
    ] = None,
    group: Annotated[
        str | None, typer.Option(help="Its storage group.", show_default="one with free space")
    ] = None,
    part_type_id: Annotated[
        str | None, typer.Option(help="Its ID, if a restore or a recovery has lost the part type.")
    ] = None,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Create a part type. Repeating the command with the same values changes nothing."""
    if extractor is not None:
        from refbank.images.extractor import Extractor  # Other commands need no Pillow.

        model = Extractor.from_file(extractor)
        is_expected = extractor_id in (None, model.extractor_id)
        if dimension not in (None, model.dimension) or not is_expected:
            raise InvalidInputError(
                f"the model {extractor} has dimension={model.dimension} and extractor_id="
                f"{model.extractor_id!r}; --dimension and --extractor-id must match or be omitted"
            )
        dimension, extractor_id = model.dimension, model.extractor_id
    with open_client(config) as client:
        if extractor is not None:
            require_upgrade(client.get_status(), "--extractor")
        part_type = client.create_part_type(
            name,
            256 if dimension is None else dimension,
            capacity,
            extractor_id=extractor_id,
            epsilon=epsilon,
            shard_count=shard_count,
            group=group,
            is_restored=part_type_id is not None,
            restored_id=part_type_id,
        )
        if extractor is not None:
            client.store_extractor(name, extractor)
        if part_type_id is not None:
            with contextlib.suppress(
                NotFoundError
            ):  # A node of release 0.6.0 has no such endpoint.
                print_copy_waits(client)
    _print_part_type(part_type, as_json)


def _print_tombstones(tombstones: Sequence[Tombstone]) -> None:
    print_records(
        {
            "Name": lambda t: t.name,
            "ID": lambda t: t.part_type_id,
            "Last version": lambda t: t.last_version,
            "Deleted": lambda t: format_time(t.deleted_at),
            "By": lambda t: t.deleted_by,
        },
        tombstones,
    )


@application.command("list")
def list_part_types(
    deleted: Annotated[
        bool, typer.Option("--deleted", help="List the deleted part types instead.")
    ] = False,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """List all part types."""
    with open_client(config) as client:
        if deleted:
            (print_json if as_json else _print_tombstones)(client.list_deleted_part_types())
        else:
            (print_json if as_json else _print_part_types)(client.list_part_types())


@application.command("resize")
def resize_part_type(
    name: PartTypeArgument,
    capacity: Annotated[int, typer.Option(help="Maximum rows in the bank.")],
    reason: ReasonOption = None,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Change the capacity, and wait for the first version that is certified for it.

    A smaller bank gives larger distances, so stations may then need a recalibration.
    """
    with open_client(config) as client:
        head = client.resize_part_type(name, capacity, reason=reason)
    if as_json:
        print_json(head)
    elif head is None:
        print(f"{name} has no version yet; its first one will have capacity {capacity}.")
    else:
        print_fields(
            {
                "Version": head.version,
                "Capacity": head.capacity,
                "Rows": head.row_count,
                "Coverage radius": head.coverage_radius,
                "Certified factor": head.certified_factor,
            }
        )


@application.command("move")
def move_part_type(
    name: PartTypeArgument,
    group: Annotated[str, typer.Option(help="The new storage group; its own cancels a move.")],
    reason: ReasonOption = None,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Move a part type to another storage group, while uploads and scoring continue.

    The nodes finish the move if this command ends early. Repeat it to wait again.
    """
    with open_client(config) as client:
        _print_part_type(client.move_part_type(name, group, reason=reason), as_json)


@application.command("retire")
def retire_part_type(
    name: PartTypeArgument,
    reason: ReasonOption = None,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Stop uploads and scoring, and free the nodes' memory. All data stays."""
    with open_client(config) as client:
        _print_part_type(client.retire_part_type(name, reason=reason), as_json)


@application.command("reactivate")
def reactivate_part_type(
    name: PartTypeArgument,
    reason: ReasonOption = None,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Undo `retire`."""
    with open_client(config) as client:
        _print_part_type(client.reactivate_part_type(name, reason=reason), as_json)


@application.command("forget-station")
def forget_station(
    name: PartTypeArgument,
    station_id: Annotated[str, typer.Argument(help="Of a PC that is out of service.")],
    config: ConfigOption = DEFAULT_CONFIG,
) -> None:
    """Remove a silent station and its problems from the status, until it reports again."""
    with open_client(config) as client:
        if station_id not in {item.station_id for item in client.list_station_reports(name)}:
            raise NotFoundError(f"part_type={name!r} has no report of station_id={station_id!r}")
        report = StationReport(session_id=secrets.token_hex(8), is_closed=True)
        client.send_station_report(name, station_id, report)
    print(f"The status no longer lists station {station_id} on {name}.")


def _preview_deletion(client: Client, part_type: PartType) -> None:
    heads = client.list_manifests(part_type.name, limit=1)
    reports = client.list_station_reports(part_type.name)
    open_ids = [received.station_id for received in reports if not received.report.is_closed]
    print(
        f"{part_type.part_type_id} has version {heads[0].version if heads else 0} with "
        f"{heads[0].contribution_count if heads else 0} contributions. Open stations, which will "
        f"stop inspecting: {', '.join(open_ids) or 'none'}.",
        file=sys.stderr,
    )


@application.command("delete")
def delete_part_type(
    name: PartTypeArgument,
    reason: ReasonOption = None,
    discard_audit_entries: Annotated[
        bool,
        typer.Option(
            "--discard-audit-entries", help="Delete it also if its audit entries cannot be read."
        ),
    ] = False,
    yes: YesOption = False,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Delete a part type with all of its contributions and versions, and free its disk."""
    with open_client(config) as client:
        part_type = client.get_part_type(name, from_quorum=True)
        if not yes:
            _preview_deletion(client, part_type)
            confirm_action(f"delete part type {name} with all of its data")
        tombstone = client.delete_part_type(
            name,
            part_type_id=part_type.part_type_id,
            reason=reason,
            discard_audit_entries=discard_audit_entries,
        )
    print_backup_state([tombstone.is_backed_up])
    if as_json:
        print_json(tombstone)
    else:
        _print_tombstones([tombstone])


@application.command("configure")
def configure_part_type(
    name: PartTypeArgument,
    replica_count: Annotated[
        int | None, typer.Option(min=2, help="Minimum replicas of each shard at each site.")
    ] = None,
    max_shards_per_node: Annotated[
        int | None, typer.Option(min=0, help="Spread the shards; 0 means as many as fit.")
    ] = None,
    add_site: Annotated[
        list[str] | None, typer.Option(help="Load the bank on this site's scoring nodes.")
    ] = None,
    remove_site: Annotated[list[str] | None, typer.Option(help="Undo --add-site.")] = None,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Change where the shards are loaded. Settings that are not given stay as they are."""
    with open_client(config) as client:
        part_type = client.get_part_type(name, from_quorum=True)
        known_sites = {node.member.site for node in client.get_status().nodes}
        if unknown_sites := set(add_site or ()) - known_sites:
            raise InvalidInputError(
                f"no node has site={min(unknown_sites)!r}; the sites are {sorted(known_sites)}"
            )
        sites = {*part_type.settings.sites, *(add_site or ())} - set(remove_site or ())
        changes: dict[str, object] = {"sites": tuple(sorted(sites))}
        if replica_count is not None:
            changes["replica_count"] = replica_count
        if max_shards_per_node is not None:
            changes["max_shards_per_node"] = max_shards_per_node or None
        _print_part_type(_update_settings(client, part_type, **changes), as_json)


@application.command("pin")
def pin_version(
    name: PartTypeArgument,
    version: VersionArgument,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Keep a version loaded, so that scoring on it stays fast."""
    with open_client(config) as client:
        client.get_manifest(name, version)
        part_type = client.get_part_type(name, from_quorum=True)
        versions = tuple(sorted({*part_type.settings.pinned_versions, version}))
        _print_part_type(_update_settings(client, part_type, pinned_versions=versions), as_json)


@application.command("unpin")
def unpin_version(
    name: PartTypeArgument,
    version: VersionArgument,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Let the nodes unload a pinned version. It can still be scored on and exported."""
    with open_client(config) as client:
        part_type = client.get_part_type(name, from_quorum=True)
        versions = tuple(v for v in part_type.settings.pinned_versions if v != version)
        _print_part_type(_update_settings(client, part_type, pinned_versions=versions), as_json)
