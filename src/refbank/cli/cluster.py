"""`refbank cluster`: a local cluster in the background, and bundles for separate machines."""

from __future__ import annotations

import contextlib
from collections.abc import Sequence
from datetime import timedelta
from pathlib import Path
from typing import Annotated

import typer

from refbank.cli import copy_waits
from refbank.cli import members as member_commands
from refbank.cli import secret as secret_commands
from refbank.cli.options import DEFAULT_CONFIG, DEFAULT_DIRECTORY, DirectoryOption, JsonOption
from refbank.cli.output import create_progress, format_time, print_json, print_table
from refbank.deployment.cluster_directory import ClusterDirectory
from refbank.deployment.ports import PortReservations
from refbank.deployment.processes import NodeProcess, wait_until_ready, warm_kernel_cache
from refbank.deployment.topology import (
    MetadataKind,
    Topology,
    check_sqlite_hosts,
    create_members,
    get_host,
    list_uniform_nodes,
    parse_address,
)
from refbank.errors import ConflictError, InvalidInputError, UnavailableError
from refbank.protocol.config_files import read_config_file
from refbank.server.cluster.catalog import CATALOG_FILE_NAME, Catalog
from refbank.server.config import read_node_config
from refbank.server.network.certificates import NODE_LIFETIME
from refbank.system.sockets import is_loopback_host

DEFAULT_NODE_COUNT = 3

application = typer.Typer()
application.add_typer(member_commands.application)
application.add_typer(secret_commands.application)
application.add_typer(copy_waits.application)

TlsOption = Annotated[bool, typer.Option("--tls", help="Use HTTPS on loopback too.")]


def _print_cluster(directory: ClusterDirectory, as_json: bool) -> None:
    description, config_path = directory.read_description(), directory.client_config_path
    # The page's password is the administrator's token, which no scoring-only node may receive.
    status_page = next(f"{m.url}/" for m in description.members if not m.is_scoring_only)
    if as_json:
        print_json(
            {
                "client_config": str(config_path),
                "status_page": status_page,
                "metadata": description.metadata,
                "members": description.members,
            }
        )
        return
    print_table(
        ["Node", "URL", "Site", "Group", "Voting", "Scoring"],
        [(m.node_id, m.url, m.site, m.group, m.voting, m.scoring) for m in description.members],
    )
    print(f"\nNode bundles: {directory.path / 'nodes'}")
    print(f"Administrator's client configuration: {config_path}")
    if config_path != DEFAULT_CONFIG.absolute():
        print("Pass it to other commands with --config, or set REFBANK_CONFIG.")
    print(f"Console: {status_page} (its password is the token in that file)")


def _attach_nodes(directory: ClusterDirectory) -> list[NodeProcess]:
    nodes = [NodeProcess(directory, member) for member in directory.read_description().members]
    for node in nodes:
        node.attach()
    return nodes


def _select_members(nodes: Sequence[NodeProcess]) -> list[NodeProcess]:
    """Omit the nodes that the newest stored catalog lacks, as after `recover --lost`."""
    directories = [
        read_node_config(n.config_path).data_directory for n in nodes if n.config_path.exists()
    ]
    catalogs = [Catalog(directory / CATALOG_FILE_NAME, ()) for directory in directories]
    newest = max(catalogs, key=lambda catalog: catalog.position, default=None)
    selected = []
    for node in nodes:
        if newest and newest.has_members_record and node.member.node_id not in newest.members:
            typer.echo(
                f"Note: {node.member.node_id} is not started, because it is no longer a member; "
                "run `refbank cluster remove-node` or `replace-node` for it.",
                err=True,
            )
        else:
            selected.append(node)
    return selected


def _start_nodes(nodes: Sequence[NodeProcess]) -> None:
    """Start the nodes that are down. If one fails, the others keep running."""
    with create_progress() as progress:
        task = progress.add_task("Compiling kernels", total=None)
        warm_kernel_cache()
        progress.update(task, description="Starting nodes")
        for node in nodes:
            if not node.is_running:
                node.start()
        try:
            wait_until_ready(nodes)
        except UnavailableError as error:
            raise UnavailableError(
                f"{error}\nThe other nodes keep running; `refbank cluster down` stops them."
            ) from error


@application.command("up")
def start_cluster(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    node_count: Annotated[
        int | None,
        typer.Option(
            min=1, max=1000, help="Number of nodes.", show_default=str(DEFAULT_NODE_COUNT)
        ),
    ] = None,
    metadata: Annotated[
        MetadataKind | None, typer.Option(help="Metadata store.", show_default="sqlite")
    ] = None,
    tls: TlsOption = False,
    as_json: JsonOption = False,
) -> None:
    """Start all nodes on this machine in the background. The first call creates the cluster."""
    cluster = ClusterDirectory(directory)
    with contextlib.closing(PortReservations()) as ports:
        if not cluster.has_cluster:
            metadata = metadata or "sqlite"
            nodes = list_uniform_nodes(node_count or DEFAULT_NODE_COUNT)
            cluster.create_cluster(
                create_members(nodes, metadata=metadata, tls=tls, choose_port=ports.choose_port),
                metadata,
            )
        description = cluster.read_description()
        for host in map(get_host, description.members):
            if not is_loopback_host(host):  # Starting it here would use up its bootstrap marker.
                raise InvalidInputError(
                    f"the cluster in {directory} has a node on host={host!r}; run `refbank node` "
                    "there, or choose another --directory"
                )
        for option, requested, existing in (
            ("--node-count", node_count, len(description.members)),
            ("--metadata", metadata, description.metadata),
            ("--tls", tls or None, description.members[0].url.startswith("https:")),
        ):
            if requested not in (None, existing):
                raise ConflictError(
                    f"the cluster in {directory} has {option}={existing}, not {requested}; omit "
                    "the option or choose another --directory"
                )
        _start_nodes(_select_members(_attach_nodes(cluster)))
    _print_cluster(cluster, as_json)


@application.command("down")
def stop_cluster(
    directory: DirectoryOption = DEFAULT_DIRECTORY, as_json: JsonOption = False
) -> None:
    """Stop the nodes that `cluster up` started. Their data stays."""
    nodes = [node for node in _attach_nodes(ClusterDirectory(directory)) if node.is_running]
    for node in nodes:
        node.request_stop()
    for node in nodes:
        node.wait_until_stopped()
    if as_json:
        print_json({"stopped_node_ids": [node.member.node_id for node in nodes]})
    else:
        print(f"Nodes stopped: {len(nodes)}")


@application.command("init")
def initialize_cluster(
    addresses: Annotated[
        list[str] | None,
        typer.Argument(metavar="[HOST[:PORT]]...", help="One storage and scoring node for each."),
    ] = None,
    topology: Annotated[
        Path | None, typer.Option(help="TOML file with each node's host, site, group and roles.")
    ] = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    metadata: Annotated[MetadataKind, typer.Option(help="Metadata store.")] = "etcd",
    tls: TlsOption = False,
    as_json: JsonOption = False,
) -> None:
    """Write each node's configuration, secret and certificates. Nothing is started."""
    if bool(addresses) == (topology is not None):
        raise InvalidInputError("expected either HOST arguments or --topology")
    nodes = (
        read_config_file(topology, Topology).nodes
        if topology is not None
        else tuple(map(parse_address, addresses or ()))
    )
    members = create_members(nodes, metadata=metadata, tls=tls)
    check_sqlite_hosts(members, metadata)
    cluster = ClusterDirectory(directory)
    cluster.create_cluster(members, metadata)
    _print_cluster(cluster, as_json)


@application.command("renew-certificates")
def renew_certificates(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    days: Annotated[
        int,
        typer.Option(min=1, max=NODE_LIFETIME.days, help="From now; at most 823 for Safari."),
    ] = NODE_LIFETIME.days,
    as_json: JsonOption = False,
) -> None:
    """Extend node.crt in every bundle. Keys, tokens and the stations' files stay valid."""
    cluster = ClusterDirectory(directory)
    cluster.check_bundles()
    expiry_times = {
        member.node_id: cluster.renew_certificate(member.node_id, timedelta(days)).timestamp()
        for member in cluster.read_description().members
    }
    if as_json:
        print_json({"expires_at": expiry_times})
        return
    print_table(["Node", "Expires"], [(n, format_time(t)) for n, t in expiry_times.items()])
    print("\nCopy each node.crt to its node, then restart the nodes one at a time.")
