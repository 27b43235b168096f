"""`refbank cluster add-node`, `remove-node`, `replace-node` and `recover`."""

from __future__ import annotations

import asyncio
from pathlib import Path
from typing import Annotated
from urllib.parse import urlsplit

import msgspec
import typer

from refbank.cli.member_editor import MemberEditor, open_member_editor
from refbank.cli.options import (
    DEFAULT_DIRECTORY,
    DirectoryConfigOption,
    DirectoryOption,
    JsonOption,
    ReasonOption,
)
from refbank.cli.output import create_progress, print_fields, print_json
from refbank.client.calls.base import encode_reason
from refbank.deployment.cluster_directory import ClusterDirectory
from refbank.deployment.member_changes import Addition
from refbank.deployment.topology import (
    get_host,
    parse_address,
)
from refbank.errors import ConflictError, InvalidInputError
from refbank.protocol.layout_rules import (
    MIN_REDUNDANT_NODE_COUNT,
    count_group_nodes,
)
from refbank.protocol.messages import Member
from refbank.server.config import read_node_config
from refbank.system.sockets import is_loopback_host

application = typer.Typer()

NodeIdArgument = Annotated[str, typer.Argument(help="ID of a current member.")]
NewNodeIdOption = Annotated[
    str | None, typer.Option("--node-id", help="ID of the new node.", show_default="node-N")
]


def _print_addition(cluster: ClusterDirectory, member: Member, as_json: bool) -> None:
    bundle_directory = cluster.get_bundle_directory(member.node_id)
    is_local = is_loopback_host(get_host(member))
    if as_json:
        print_json({"member": member, "bundle": str(bundle_directory), "is_started": is_local})
    elif is_local:
        print(f"Added {member.node_id} at {member.url}. It has caught up.")
    else:
        print(f"Added {member.node_id}. Copy {bundle_directory} to {get_host(member)}, and there")
        print("run `refbank node --config node.toml`. The node catches up before it counts.")


@application.command("add-node")
def add_node(
    address: Annotated[
        str, typer.Argument(metavar="[HOST[:PORT]]", help="A node on loopback is also started.")
    ] = "127.0.0.1",
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    node_id: NewNodeIdOption = None,
    site: Annotated[str, typer.Option(help="Site label.")] = "main",
    group: Annotated[str, typer.Option(help="Storage group.")] = "main",
    new_group: Annotated[
        bool, typer.Option("--new-group", help="Make this node the first of a new storage group.")
    ] = False,
    storage: Annotated[bool, typer.Option(help="Keep durable data and run merges.")] = True,
    scoring: Annotated[bool, typer.Option(help="Load shards and score.")] = True,
    voting: Annotated[
        bool | None,
        typer.Option(help="Vote in the metadata store.", show_default="the first 7 storage nodes"),
    ] = None,
    reason: ReasonOption = None,
    config: DirectoryConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Add a node to a running cluster, and write its bundle."""
    spec = msgspec.structs.replace(
        parse_address(address),
        node_id=node_id,
        site=site,
        group=group,
        storage=storage,
        scoring=scoring,
        voting=voting,
    )
    arguments = msgspec.json.encode(spec).decode()
    with open_member_editor(directory, config, reason) as editor:
        addition = editor.find_pending_addition(arguments)
        member = addition.member if addition else editor.plan_member(spec)
        sizes = count_group_nodes([other for other in editor.members.values() if other != member])
        if member.group is not None and member.group not in sizes and not new_group:
            raise InvalidInputError(
                f"group={group!r} does not exist, and a group of one node cannot survive a "
                f"failure; choose a --group of {sorted(sizes)}, or pass --new-group and add "
                f"{MIN_REDUNDANT_NODE_COUNT} nodes to it"
            )
        editor.add_member(Addition(arguments=arguments, member=member))
    _print_addition(editor.cluster, member, as_json)
    editor.finish_addition()
    missing_count = MIN_REDUNDANT_NODE_COUNT - sizes[group] - 1
    if member.group is not None and missing_count > 0 and not as_json:
        print(f"Group {group} cannot survive a failure until you add {missing_count} more.")


@application.command("remove-node")
def remove_node(
    node_id: NodeIdArgument,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    reason: ReasonOption = None,
    config: DirectoryConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Remove a running or dead node, once the others hold its data. Its files stay."""
    with open_member_editor(directory, config, reason) as editor:
        editor.remove_member(node_id)
    if as_json:
        print_json({"removed_node_id": node_id})
    else:
        print(f"Removed {node_id}.")


def _plan_replacement(
    editor: MemberEditor, node_id: str, address: str | None, new_node_id: str | None
) -> Addition:
    arguments = msgspec.json.encode((node_id, address, new_node_id)).decode()
    if addition := editor.find_pending_addition(arguments):
        return addition
    old = editor.get_member(node_id)
    spec = msgspec.structs.replace(
        parse_address(address or urlsplit(old.url).netloc),
        node_id=new_node_id,
        site=old.site,
        storage=old.group is not None,
        scoring=old.scoring,
        voting=old.voting,
        **({"group": old.group} if old.group else {}),
    )
    return Addition(arguments=arguments, member=editor.plan_member(spec, old), replaced=old)


def _matches_arguments(member: Member, address: str | None, node_id: str | None) -> bool:
    url = urlsplit(member.url)
    spec = parse_address(address or url.netloc)
    has_address = spec.host == url.hostname and spec.port in (None, url.port)
    return has_address and node_id in (None, member.node_id)


@application.command("replace-node")
def replace_node(
    node_id: NodeIdArgument,
    address: Annotated[
        str | None, typer.Argument(metavar="[HOST[:PORT]]", show_default="the old node's address")
    ] = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    new_node_id: NewNodeIdOption = None,
    reason: ReasonOption = None,
    config: DirectoryConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Remove a node, and add a new one with the same roles, site and group."""
    with open_member_editor(directory, config, reason) as editor:
        addition = editor.changes.pending
        if (member := editor.find_replacement(node_id)) is None:
            addition = _plan_replacement(editor, node_id, address, new_node_id)
            member = addition.member
        elif not _matches_arguments(member, address, new_node_id):
            raise ConflictError(
                f"node {node_id} is already replaced by {member.node_id} at {member.url}; to "
                f"change its address or ID, run `refbank cluster replace-node {member.node_id}`"
            )
        if addition is not None and addition.member == member:
            editor.add_member(addition)
            editor.finish_addition()
    _print_addition(editor.cluster, member, as_json)


@application.command("recover")
def recover_metadata(
    config: Annotated[
        Path, typer.Option("--config", "-c", help="node.toml of a stopped node with its disk.")
    ],
    lost: Annotated[
        list[str] | None, typer.Option(help="ID of a node that will not return. Repeatable.")
    ] = None,
    reason: ReasonOption = None,
    yes: Annotated[bool, typer.Option("--yes", help="Do not ask for confirmation.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Rebuild the metadata from one node after a majority of the disks is lost for good."""
    from refbank.deployment.recovery import recover_cluster  # It imports most of the server.
    from refbank.deployment.restored_disks import mark_sibling_disks

    node_config = read_node_config(config)
    encode_reason(reason)  # raises before any change
    if not yes:
        question = "Whatever only the lost disks held is given up. Continue?"
        typer.confirm(question, abort=True, err=True)
    with create_progress() as progress:
        progress.add_task("Collecting blobs and rebuilding the metadata", total=None)
        report = asyncio.run(recover_cluster(node_config, lost or (), reason))
        marked_ids = asyncio.run(mark_sibling_disks(config, node_config))
    if as_json:
        print_json(report)
        return
    print_fields(
        {
            "Members": report.node_ids,
            "Current versions": [f"{name}={number}" for name, number in report.versions.items()],
            "Next version": report.epoch,
            "Old metadata was readable": report.has_old_store,
            "Recovered contributions": len(report.recovered_contribution_ids),
            "Recovered retractions": len(report.recovered_retraction_ids),
            "Dropped contributions": report.dropped_contribution_ids,
            "Dropped retractions": report.dropped_retraction_ids,
            "Nodes without readable data": report.unread_node_ids,
        }
    )
    if report.incomplete_part_types:
        print(
            "\nContributions, retractions and revocations that only those nodes held are missing, "
            "and cannot be listed. So are those that a disk lost by going back to a snapshot. This "
            f"can affect the part types {', '.join(report.incomplete_part_types)}. Their lines "
            "inspect on the recovered bank, and stable waits for `refbank restore BACKUP "
            "--decisions-only` or `refbank channel policy`."
        )
    if marked_ids:
        print(f"\nMarked as stale: {', '.join(marked_ids)}.")
    print("\nRun `refbank cluster mark-stale` on every other stopped storage node that has a disk.")
    print("Then start this node and the other members, in any order. They catch up from it.")


@application.command("mark-stale")
def mark_node_stale(
    config: Annotated[Path, typer.Option("--config", "-c", help="node.toml of a stopped node.")],
    abandon_recovery: Annotated[
        bool,
        typer.Option("--abandon-recovery", help="Accept a disk that has not run since `recover`."),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Make a node whose disk was restored catch up before it votes. No data is deleted."""
    from refbank.deployment.restored_disks import mark_disk_stale

    node_config = read_node_config(config)
    asyncio.run(mark_disk_stale(node_config, abandon_recovery=abandon_recovery))
    if as_json:
        print_json({"marked_node_id": node_config.node_id})
    else:
        print(f"Marked {node_config.node_id} as stale. It catches up at its next start.")
