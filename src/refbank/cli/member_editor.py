"""Changes the members of a running cluster and of its directory together.

A change is validated, then recorded, and then made in steps that can each be repeated.
"""

from __future__ import annotations

import contextlib
import itertools
from collections.abc import Iterator
from pathlib import Path

import msgspec
import typer

from refbank.cli.options import DEFAULT_DIRECTORY
from refbank.cli.orphans import describe_unsearched_nodes
from refbank.cli.output import create_progress
from refbank.client.calls.base import encode_reason
from refbank.client.restore import open_restore_client
from refbank.client.sync_client import Client
from refbank.concurrency import run_coroutine
from refbank.deployment.cluster_directory import ClusterDirectory
from refbank.deployment.member_changes import Addition, read_member_changes, write_member_changes
from refbank.deployment.ports import PortReservations
from refbank.deployment.processes import (
    NodeProcess,
    check_etcd_program,
    check_unused_ports,
    wait_until_ready,
    warm_kernel_cache,
)
from refbank.deployment.topology import (
    DEFAULT_PORT,
    NodeSpec,
    check_member_host,
    check_members,
    check_sqlite_hosts,
    create_member,
    get_host,
)
from refbank.errors import ConflictError, InvalidInputError, NotFoundError
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.protocol.layout_rules import check_member_names
from refbank.protocol.limits import MAX_VOTER_COUNT
from refbank.protocol.messages import Member
from refbank.server.keyring import derive_scorer_credential
from refbank.system.sockets import is_loopback_host

# Before a removal, the remaining nodes fetch the blobs that they lack.
_REMOVAL_TIMEOUT_SECONDS = 600.0


def select_admin_config(cluster: ClusterDirectory, config: Path | None) -> Path:
    """Return `config` unless it is that of another cluster, whose nodes may have the same IDs."""
    cluster.read_description()  # Raises if the directory holds no cluster.
    if config is not None and cluster.owns_client_config(config):
        return config
    if config is not None and cluster.path.resolve() == DEFAULT_DIRECTORY.resolve():
        raise InvalidInputError(
            f"{config} is for another cluster than {cluster.path}; pass the --directory of the "
            "cluster that you mean, or a configuration of this one"
        )
    if config is not None:
        typer.echo(f"Note: {config} is for another cluster than {cluster.path}.", err=True)
    return cluster.client_config_path


class MemberEditor:
    def __init__(
        self,
        cluster: ClusterDirectory,
        client: Client,
        config: ClientConfig,
        reason: str | None = None,
    ) -> None:
        self._reason = reason
        self.cluster, self._client, self._config = cluster, client, config
        self.changes = read_member_changes(cluster.path)
        # This call also requires a quorum and an administrator's token.
        credentials = client.list_credentials()
        self._revoked_node_ids = {c.subject for c in credentials if c.role == "scorer"}
        status = client.get_status()
        self._unsearched_ids = set(describe_unsearched_nodes(status))
        current = [node.member for node in status.nodes]
        cluster.update_members(current)
        # After a restore or a recovery, either list can have nodes that the other lacks.
        self.members = {m.node_id: m for m in (*cluster.read_description().members, *current)}

    def get_member(self, node_id: str) -> Member:
        pending = self.changes.pending
        if pending and pending.replaced and pending.replaced.node_id == node_id:
            return self.members.get(node_id, pending.replaced)
        if node_id not in self.members:
            raise NotFoundError(f"the cluster in {self.cluster.path} has no node_id={node_id!r}")
        return self.members[node_id]

    def find_pending_addition(self, arguments: str) -> Addition | None:
        pending = self.changes.pending
        return pending if pending and pending.arguments == arguments else None

    def find_replacement(self, node_id: str) -> Member | None:
        """Return the member that an earlier call, even an interrupted one, added for `node_id`."""
        pending = self.changes.pending
        if pending and pending.replaced and pending.replaced.node_id == node_id:
            return self.members.get(pending.member.node_id)
        if node_id in self.members:
            return None
        return self.members.get(self.changes.removed.get(node_id) or "")

    def _choose_node_id(self) -> str:
        used_ids = {*self.members, *self.changes.removed, *self._revoked_node_ids}
        return next(
            node_id
            for node_id in (f"node-{index}" for index in itertools.count())
            if node_id not in used_ids and not self.cluster.get_bundle_directory(node_id).exists()
        )

    def plan_member(self, spec: NodeSpec, replaced: Member | None = None) -> Member:
        """Return the member for `spec`, or raise before anything has changed."""
        cluster, description = self.cluster, self.cluster.read_description()
        others = [member for member in self.members.values() if member != replaced]
        with contextlib.closing(PortReservations()) as ports:
            member = create_member(
                spec,
                self._choose_node_id(),
                ports.choose_port() if is_loopback_host(spec.host) else DEFAULT_PORT,
                metadata=description.metadata,
                tls=description.members[0].url.startswith("https:"),
                voting=spec.storage and sum(other.voting for other in others) < MAX_VOTER_COUNT,
            )
        check_member_host(member, others)
        check_members([*others, member])
        check_member_names(member, others)
        cluster.check_new_member(member)
        if (bundle_directory := cluster.get_bundle_directory(member.node_id)).exists():
            raise ConflictError(f"{bundle_directory} exists; choose another --node-id")
        is_revoked = member.is_scoring_only and member.node_id in self._revoked_node_ids
        if is_revoked or (replaced and replaced.node_id == member.node_id):
            raise ConflictError(
                f"node_id={member.node_id!r} cannot be used again; choose another --node-id"
            )
        if len({is_loopback_host(get_host(m)) for m in [*others, member]}) > 1:
            raise InvalidInputError(
                f"host={spec.host!r}: either all nodes of a cluster listen on loopback, or none "
                "does"
            )
        check_sqlite_hosts([*others, member], description.metadata)
        if is_loopback_host(spec.host):
            check_etcd_program(member)
            check_unused_ports(member, replaced)
        return member

    async def _revoke_new_secret(self, node_id: str) -> None:
        """During a rotation, nodes that have not restarted cannot derive the new credential."""
        public_key = self.cluster.keys.read_signing_key().public_key
        credential = derive_scorer_credential(public_key, node_id)
        async with open_restore_client(self._config) as restore:
            await restore.restore_credential(msgspec.structs.replace(credential, revoked=True))

    def _unregister_member(self, node_id: str, member: Member | None, *, is_replaced: bool) -> None:
        """Remove the node from the running cluster, and stop it if it runs from this directory."""
        if member and member.is_scoring_only and self.cluster.keys.get_state() == "rotating":
            run_coroutine(self._revoke_new_secret(node_id))
        if node_id in self._unsearched_ids:
            typer.echo(
                f"Warning: {node_id} may have the only copy of acknowledged contributions and "
                'retractions. Keep its data directory, and follow "Orphans of a removed node" in '
                "docs/recovery.md.",
                err=True,
            )
        with create_progress() as progress:
            progress.add_task(f"Removing {node_id}", total=None)
            self._client.remove_member(
                node_id,
                is_replaced=is_replaced,
                reason=self._reason,
                timeout_seconds=_REMOVAL_TIMEOUT_SECONDS,
            )
        if member is not None:
            node = NodeProcess(self.cluster, member)
            node.attach()
            node.request_stop()
            node.wait_until_stopped()

    def _forget_member(self, node_id: str, replacement_id: str | None) -> None:
        self.changes.removed[node_id] = replacement_id
        write_member_changes(self.cluster.path, self.changes)
        self.cluster.remove_member(node_id)

    def remove_member(self, node_id: str) -> None:
        is_repeated = node_id in self.changes.removed and node_id not in self.members
        member = None if is_repeated else self.get_member(node_id)
        self._unregister_member(node_id, member, is_replaced=False)
        if self.changes.pending and self.changes.pending.member.node_id == node_id:
            self.changes.pending = None
        self._forget_member(node_id, None)
        self.cluster.update_client_endpoints()

    def _start_node(self, member: Member) -> None:
        with create_progress() as progress:
            progress.add_task(f"Waiting for {member.node_id} to catch up", total=None)
            node = NodeProcess(self.cluster, member)
            node.attach()
            if not node.is_running:
                warm_kernel_cache()
                node.start()
            wait_until_ready([node])

    def add_member(self, addition: Addition) -> None:
        """Also start a node on loopback, and wait until it has caught up."""
        cluster, member, replaced = self.cluster, addition.member, addition.replaced
        self.changes.pending = addition
        write_member_changes(cluster.path, self.changes)
        if replaced is not None:
            self._unregister_member(replaced.node_id, replaced, is_replaced=True)
        self._client.add_member(member, reason=self._reason)
        if replaced is not None:
            self._forget_member(replaced.node_id, member.node_id)
        if member not in cluster.read_description().members:
            cluster.add_node_bundle(member, is_planned=True)
        cluster.update_client_endpoints()
        if is_loopback_host(get_host(member)):
            self._start_node(member)

    def finish_addition(self) -> None:
        """Call it once the result is printed. The same arguments then add another node."""
        self.changes.pending = None
        write_member_changes(self.cluster.path, self.changes)


@contextlib.contextmanager
def open_member_editor(
    directory: Path, config: Path | None, reason: str | None = None
) -> Iterator[MemberEditor]:
    encode_reason(reason)  # raises before any change
    cluster = ClusterDirectory(directory)
    config_path = select_admin_config(cluster, config)
    client_config = cluster.add_member_endpoints(read_config_file(config_path, ClientConfig))
    with Client(**msgspec.structs.asdict(client_config)) as client:
        yield MemberEditor(cluster, client, client_config, reason)
