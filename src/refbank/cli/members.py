"""`refbank cluster add-node`, `remove-node`, `replace-node` and `recover`."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
from pathlib import Path
from typing import Annotated
from urllib.parse import urlsplit

import msgspec
import typer

from refbank.cli.options import DEFAULT_DIRECTORY, DirectoryOption, JsonOption, open_client
from refbank.cli.output import create_progress, print_fields, print_json
from refbank.deployment.cluster_directory import ClusterDirectory
from refbank.deployment.ports import PortReservations
from refbank.deployment.processes import NodeProcess, wait_until_ready, warm_kernel_cache
from refbank.deployment.topology import (
    DEFAULT_PORT,
    NodeSpec,
    check_members,
    check_sqlite_hosts,
    create_member,
    get_host,
    is_loopback_host,
    parse_address,
)
from refbank.errors import ConflictError, InvalidInputError, NotFoundError
from refbank.protocol.layout_rules import (
    MIN_REDUNDANT_NODE_COUNT,
    check_member_names,
    count_group_nodes,
)
from refbank.protocol.limits import MAX_VOTER_COUNT
from refbank.protocol.messages import Member
from refbank.server.config import read_node_config

# Before a removal, the remaining nodes fetch the blobs that they lack.
_REMOVAL_TIMEOUT_SECONDS = 600.0

application = typer.Typer()

NodeIdArgument = Annotated[str, typer.Argument(help="ID of a current member.")]
NewNodeIdOption = Annotated[
    str | None, typer.Option("--node-id", help="ID of the new node.", show_default="node-N")
]


def open_cluster(directory: Path) -> ClusterDirectory:
    cluster = ClusterDirectory(directory)
    if any(member.is_spare for member in cluster.read_description().members):
        with open_client(cluster.client_config_path) as client:
            cluster.update_roles([node.member for node in client.get_status().nodes])
    return cluster


def _get_member(cluster: ClusterDirectory, node_id: str) -> Member:
    for member in cluster.read_description().members:
        if member.node_id == node_id:
            return member
    raise NotFoundError(f"the cluster in {cluster.path} has no node_id={node_id!r}")


def _plan_member(
    cluster: ClusterDirectory, spec: NodeSpec, replaced: Member | None = None
) -> Member:
    """Return the member for `spec`, or raise before anything has changed."""
    description = cluster.read_description()
    others = [member for member in description.members if member != replaced]
    node_ids = (f"node-{index}" for index in itertools.count())
    with contextlib.closing(PortReservations()) as ports:
        member = create_member(
            spec,
            next(name for name in node_ids if not cluster.get_bundle_directory(name).exists()),
            ports.choose_port() if is_loopback_host(spec.host) else DEFAULT_PORT,
            metadata=description.metadata,
            tls=description.members[0].url.startswith("https:"),
            voting=spec.storage and sum(other.voting for other in others) < MAX_VOTER_COUNT,
        )
    check_members([*others, member])
    check_member_names(member, others)
    cluster.keys.check_new_member(member)
    if (bundle_directory := cluster.get_bundle_directory(member.node_id)).exists():
        raise ConflictError(f"{bundle_directory} exists; choose another --node-id")
    if len({is_loopback_host(get_host(m)) for m in [*others, member]}) > 1:
        raise InvalidInputError(
            f"host={spec.host!r}: either all nodes of a cluster listen on loopback, or none does"
        )
    check_sqlite_hosts([*others, member], description.metadata)
    return member


def _unregister_member(cluster: ClusterDirectory, member: Member, *, is_replaced: bool) -> None:
    """Remove `member` from the running cluster, and stop it if it runs from this directory."""
    with open_client(cluster.client_config_path) as client, create_progress() as progress:
        progress.add_task(f"Removing {member.node_id}", total=None)
        client.remove_member(
            member.node_id, is_replaced=is_replaced, timeout_seconds=_REMOVAL_TIMEOUT_SECONDS
        )
    node = NodeProcess(cluster, member)
    node.attach()
    node.request_stop()
    node.wait_until_stopped()


def _add_member(
    cluster: ClusterDirectory, member: Member, replaced: Member | None, as_json: bool
) -> None:
    with open_client(cluster.client_config_path) as client:
        client.add_member(member)
    if replaced is not None:
        cluster.remove_member(replaced.node_id)
    bundle_directory = cluster.add_node_bundle(member)
    cluster.update_client_endpoints()
    if is_local := is_loopback_host(get_host(member)):
        with create_progress() as progress:
            progress.add_task(f"Waiting for {member.node_id} to catch up", total=None)
            warm_kernel_cache()
            node = NodeProcess(cluster, member)
            node.start()
            wait_until_ready([node])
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
    cluster = open_cluster(directory)
    member = _plan_member(cluster, spec)
    sizes = count_group_nodes(cluster.read_description().members)
    if member.group is not None and member.group not in sizes and not new_group:
        raise InvalidInputError(
            f"group={group!r} does not exist, and a group of one node cannot survive a failure; "
            f"choose a --group of {sorted(sizes)}, or pass --new-group and add "
            f"{MIN_REDUNDANT_NODE_COUNT} nodes to it"
        )
    _add_member(cluster, member, None, as_json)
    missing_count = MIN_REDUNDANT_NODE_COUNT - sizes[group] - 1
    if member.group is not None and missing_count > 0 and not as_json:
        print(f"Group {group} cannot survive a failure until you add {missing_count} more.")


@application.command("remove-node")
def remove_node(
    node_id: NodeIdArgument,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Remove a running or dead node, once the others hold its data. Its files stay."""
    cluster = open_cluster(directory)
    _unregister_member(cluster, _get_member(cluster, node_id), is_replaced=False)
    cluster.remove_member(node_id)
    cluster.update_client_endpoints()
    if as_json:
        print_json({"removed_node_id": node_id})
    else:
        print(f"Removed {node_id}.")


@application.command("replace-node")
def replace_node(
    node_id: NodeIdArgument,
    address: Annotated[
        str | None, typer.Argument(metavar="[HOST[:PORT]]", show_default="the old node's address")
    ] = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    new_node_id: NewNodeIdOption = None,
    as_json: JsonOption = False,
) -> None:
    """Remove a node, and add a new one with the same roles, site and group."""
    cluster = open_cluster(directory)
    old = _get_member(cluster, node_id)
    spec = msgspec.structs.replace(
        parse_address(address or urlsplit(old.url).netloc),
        node_id=new_node_id,
        site=old.site,
        storage=old.group is not None,
        scoring=old.scoring,
        voting=old.voting,
        **({"group": old.group} if old.group else {}),
    )
    member = _plan_member(cluster, spec, old)
    _unregister_member(cluster, old, is_replaced=True)
    _add_member(cluster, member, old, as_json)


@application.command("recover")
def recover_metadata(
    config: Annotated[
        Path, typer.Option("--config", "-c", help="node.toml of a stopped node with its disk.")
    ],
    lost: Annotated[
        list[str] | None, typer.Option(help="ID of a node that will not return. Repeatable.")
    ] = None,
    yes: Annotated[bool, typer.Option("--yes", help="Do not ask for confirmation.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Rebuild the metadata from one node after a majority of the disks is lost for good."""
    from refbank.deployment.recovery import recover_cluster  # It imports most of the server.

    node_config = read_node_config(config)
    if not yes:
        question = "Whatever only the lost disks held is given up. Continue?"
        typer.confirm(question, abort=True, err=True)
    with create_progress() as progress:
        progress.add_task("Collecting blobs and rebuilding the metadata", total=None)
        report = asyncio.run(recover_cluster(node_config, lost or ()))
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
            "\nContributions and retractions that only those nodes held are missing, and cannot be "
            f"listed. This can affect the part types {', '.join(report.incomplete_part_types)}."
        )
    print("\nStart this node and the other members. They catch up from it.")
