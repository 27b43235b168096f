"""Turns a description of machines and roles into the cluster's member list."""

from __future__ import annotations

import ipaddress
import re
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Annotated, Literal
from urllib.parse import urlsplit

import msgspec
from msgspec import Meta

from refbank.errors import InvalidInputError
from refbank.protocol.layout_rules import check_new_cluster
from refbank.protocol.limits import MAX_VOTER_COUNT, validate_name
from refbank.protocol.messages import Member
from refbank.server.config import ALL_INTERFACES, format_etcd_urls
from refbank.system.sockets import is_loopback_host

MetadataKind = Literal["sqlite", "etcd"]

DEFAULT_PORT = 7700
_VOTER_COUNT_OF_LARGE_CLUSTER = 5
_HOST_NAME_PATTERN = re.compile(r"(?=.{1,253}$)(?![0-9.]+$)[\w][\w-]*(\.[\w-]+)*", re.ASCII)


class NodeSpec(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """One node of a topology."""

    host: str = "127.0.0.1"  # the name or address at which stations and other nodes reach it
    port: Annotated[int, Meta(ge=1, le=65533)] | None = None  # etcd uses the next two ports
    node_id: str | None = None  # default: node-<index>
    site: str = "main"
    storage: bool = True
    scoring: bool = True  # a node with neither role is a spare
    group: str = "main"  # storage group
    voting: bool | None = None  # default: all storage nodes, or the first 5 of more than 7


class Topology(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The topology file."""

    nodes: tuple[NodeSpec, ...]


def list_uniform_nodes(node_count: int, scoring_node_count: int = 0) -> list[NodeSpec]:
    """Return `node_count` loopback nodes with both roles, then the scoring-only nodes."""
    return [NodeSpec()] * node_count + [NodeSpec(storage=False)] * scoring_node_count


def parse_address(address: str) -> NodeSpec:
    """Parse `HOST` or `HOST:PORT`. An IPv6 address goes in brackets."""
    try:
        parts = urlsplit(f"//{address}")
        if parts.netloc != address or parts.username is not None:
            raise ValueError("it has a scheme, a user or a path")
        return msgspec.convert({"host": parts.hostname, "port": parts.port}, NodeSpec)
    except (ValueError, msgspec.ValidationError) as error:
        raise InvalidInputError(f"address={address!r} is not HOST or HOST:PORT: {error}") from error


def get_host(member: Member) -> str:
    return urlsplit(member.url).hostname or ""


def list_addresses(member: Member) -> list[str]:
    """Return each HOST:PORT on which the node listens."""
    urls = (member.url, member.etcd_client_url, member.etcd_peer_url)
    return [urlsplit(url).netloc for url in urls if url]


def _parse_ip_address(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
    try:
        return ipaddress.ip_address(host)
    except ValueError:
        return None


def choose_listen_host(host: str) -> str:
    """A machine often resolves its own name to loopback, so a name means all interfaces."""
    if host == "localhost":
        return "127.0.0.1"
    return host if _parse_ip_address(host) else ALL_INTERFACES


def create_member(
    node: NodeSpec, node_id: str, port: int, *, metadata: MetadataKind, tls: bool, voting: bool
) -> Member:
    """Return the member for `node`, with its unset fields taken from the other arguments."""
    address = _parse_ip_address(node.host)
    if address.is_unspecified if address else not _HOST_NAME_PATTERN.fullmatch(node.host):
        raise InvalidInputError(
            f"host={node.host!r}; expected the DNS name or IP address at which others reach the "
            "node, without a scheme or port"
        )
    node_id = validate_name(node_id if node.node_id is None else node.node_id, "node_id")
    port, voting = node.port or port, voting if node.voting is None else node.voting
    if not node.storage and voting:
        raise InvalidInputError(f"node_id={node_id!r} has storage=false; expected voting=false")
    host = f"[{node.host}]" if ":" in node.host else node.host.lower()
    scheme = "https" if tls or not is_loopback_host(node.host) else "http"
    url = f"{scheme}://{host}:{port}"
    client_url, peer_url = format_etcd_urls(url) if voting and metadata == "etcd" else (None, None)
    return Member(
        node_id=node_id,
        url=url,
        group=validate_name(node.group, "group") if node.storage else None,
        voting=voting,
        scoring=node.scoring,
        site=validate_name(node.site, "site"),
        etcd_client_url=client_url,
        etcd_peer_url=peer_url,
    )


def create_members(
    nodes: Sequence[NodeSpec],
    *,
    metadata: MetadataKind,
    tls: bool = False,
    choose_port: Callable[[], int] = lambda: DEFAULT_PORT,
) -> list[Member]:
    """Return the members of a new cluster. All use TLS unless every host is loopback."""
    if metadata not in ("sqlite", "etcd"):
        raise InvalidInputError(f'metadata={metadata!r}; expected "sqlite" or "etcd"')
    tls = tls or not all(is_loopback_host(node.host) for node in nodes)
    candidates = [i for i, node in enumerate(nodes) if node.storage and node.voting is not False]
    if any(node.voting for node in nodes):
        candidates = []
    elif len(candidates) > MAX_VOTER_COUNT:
        candidates = candidates[:_VOTER_COUNT_OF_LARGE_CLUSTER]
    members = [
        create_member(
            node,
            f"node-{index}",
            node.port or choose_port(),
            metadata=metadata,
            tls=tls,
            voting=index in candidates,
        )
        for index, node in enumerate(nodes)
    ]
    check_new_cluster(members)
    for member in members:
        check_member_host(member, members)
    return members


def check_member_host(member: Member, others: Sequence[Member]) -> None:
    """Refuse a new loopback address in a cluster of several machines."""
    remote_hosts = [host for host in map(get_host, others) if not is_loopback_host(host)]
    if remote_hosts and is_loopback_host(host := get_host(member)):
        raise InvalidInputError(
            f"node_id={member.node_id!r} has the loopback host={host!r}, which the node on "
            f"host={remote_hosts[0]!r} cannot reach; set host to its machine's name or address"
        )


def check_members(members: Sequence[Member]) -> None:
    """Refuse a member list with which no cluster could work."""
    for parameter, values in (
        ("node_id", [member.node_id for member in members]),
        ("address", [address for member in members for address in list_addresses(member)]),
    ):
        for value, count in Counter(values).items():
            if count > 1:
                raise InvalidInputError(
                    f"{count} nodes use {parameter}={value!r}; each node needs its own node_id "
                    "and three consecutive ports"
                )
    voter_count = sum(member.voting for member in members)
    if not 1 <= voter_count <= MAX_VOTER_COUNT:
        raise InvalidInputError(
            f"the cluster has {voter_count} voting storage nodes; expected 1 to {MAX_VOTER_COUNT}"
        )
    if not any(member.scoring for member in members):
        raise InvalidInputError("the cluster has no node with scoring=true")


def check_sqlite_hosts(members: Sequence[Member], metadata: MetadataKind) -> None:
    hosts = {get_host(member) for member in members if member.group is not None or member.is_spare}
    if metadata == "sqlite" and len(hosts) > 1:
        raise InvalidInputError("metadata=sqlite requires all storage nodes and spares on one host")
