"""A cluster of real node processes on this machine, for tests, benchmarks and the demo."""

from __future__ import annotations

import contextlib
import os
import signal
import subprocess
import sys
import threading
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Self, TypeAlias, TypeVar
from urllib.parse import urlsplit

import psutil

from refbank.client.async_client import AsyncClient
from refbank.client.sync_client import Client
from refbank.deployment.cluster_directory import ClusterDirectory
from refbank.deployment.ports import PortReservations
from refbank.deployment.processes import (
    STARTUP_TIMEOUT_SECONDS,
    NodeProcess,
    wait_until_ready,
    warm_kernel_cache,
)
from refbank.deployment.topology import (
    MetadataKind,
    NodeSpec,
    create_member,
    create_members,
    list_uniform_nodes,
)
from refbank.errors import InvalidInputError, NotFoundError
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.protocol.messages import Member
from refbank.server.config import read_node_config
from refbank.testing.waiting import wait_until
from refbank.timers import set_timer_scale

T = TypeVar("T")
# One value for all nodes, or a function of the node index.
PerNode: TypeAlias = T | Callable[[int], T]


def _get_for_node(option: PerNode[T], index: int) -> T:
    return option(index) if callable(option) else option


class LocalCluster:
    """Entering starts all nodes and waits until they are admitted; leaving it kills them.

    If `directory` already holds a cluster, that one is reopened with its own topology, ports and
    data. No node outlives this process, even if this process is killed.
    """

    def __init__(
        self,
        directory: Path | str,
        node_count: int = 3,
        metadata: MetadataKind = "sqlite",
        *,
        scoring_node_count: int = 0,
        nodes: Sequence[NodeSpec] | None = None,
        tls: bool = False,
        config_overrides: PerNode[Mapping[str, object]] | None = None,
        environment: PerNode[Mapping[str, str]] | None = None,
        command_prefix: PerNode[Sequence[str]] = (),
        timer_scale: float | None = None,
    ) -> None:
        """Write the cluster's configuration without starting it.

        Args:
            scoring_node_count: scoring-only nodes, indexed after the `node_count` storage nodes.
            nodes: the host, site, group and roles of each node; replaces both counts.
            config_overrides: fields of the node's configuration file.
            environment: variables added to this process's environment.
            command_prefix: a wrapper that executes the node, such as `taskset -c 0`.
            timer_scale: shortens the polls and waits of the nodes and, until `close`, of this
                process's stations. The default is the enclosing setting, or 1 for the real values.
        """
        if timer_scale is not None and not 0 < timer_scale <= 1:
            raise InvalidInputError(f"{timer_scale=}; expected a number above 0 and at most 1")
        self._timer_scale, self._timer_scope = timer_scale, contextlib.ExitStack()
        self.directory = ClusterDirectory(directory)
        self._config_overrides, self._environment = config_overrides or {}, environment or {}
        self._command_prefix = command_prefix
        self._ports, self._lock = PortReservations(), threading.Lock()
        self._clients: list[Client] = []
        self._watchdog: subprocess.Popen[bytes] | None = None
        if not self.directory.has_cluster:
            members = create_members(
                nodes or list_uniform_nodes(node_count, scoring_node_count),
                metadata=metadata,
                tls=tls,
                choose_port=self._ports.choose_port,
            )
            # A test addresses any node, proxy or mock with `admin_token`.
            self.directory.create_cluster(members, metadata, trusts_any_url=True)
        description = self.directory.read_description()
        self.metadata = description.metadata
        self.client_config_path = self.directory.client_config_path
        self.ca_certificate = self.directory.ca_certificate_path
        self.admin_token = read_config_file(self.client_config_path, ClientConfig).token
        self._nodes: list[NodeProcess] = []
        for member in description.members:
            self._register_node(member)

    def __enter__(self) -> Self:
        try:
            if self._timer_scale is not None:
                self._timer_scope.enter_context(set_timer_scale(self._timer_scale))
            for index in range(self.node_count):
                self.start_node(index)
            wait_until_ready(self._nodes)
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the clients from `create_client` and kill all nodes. The files stay."""
        while self._clients:
            self._clients.pop().close()
        for node in self._nodes:
            node.signal_group(signal.SIGKILL)
        for index in range(self.node_count):
            self.kill_node(index)
        if self._watchdog is not None:
            self._watchdog.kill()
            self._watchdog.communicate()
            self._watchdog = None
        self._ports.close()
        self._timer_scope.close()

    # Clients

    @property
    def endpoints(self) -> list[str]:
        return [node.member.url for node in self._nodes]

    def create_client(self, token: str | None = None, *, site: str | None = None) -> Client:
        """Return a client of all nodes, by default with an administrator's credential."""
        token = self.admin_token if token is None else token
        client = Client(self.endpoints, token, ca_certificate=self.ca_certificate, site=site)
        self._clients.append(client)
        return client

    def create_async_client(
        self, token: str | None = None, *, site: str | None = None
    ) -> AsyncClient:
        """Like `create_client`, but the caller closes the client, on its own event loop."""
        token = self.admin_token if token is None else token
        return AsyncClient(self.endpoints, token, ca_certificate=self.ca_certificate, site=site)

    # Nodes

    @property
    def members(self) -> list[Member]:
        return [node.member for node in self._nodes]

    @property
    def node_count(self) -> int:
        return len(self._nodes)

    def get_config_path(self, index: int) -> Path:
        return self._nodes[index].config_path

    def get_data_directory(self, index: int) -> Path:
        """Return the directory with all of the node's state, and none of its configuration."""
        return read_node_config(self.get_config_path(index)).data_directory

    def get_log_path(self, index: int) -> Path:
        return self._nodes[index].log_path

    def is_node_running(self, index: int) -> bool:
        """Return whether the node's process exists, paused or not."""
        return self._nodes[index].is_running

    def get_process_id(self, index: int) -> int:
        """Return the ID of the node's process, which is also that of its process group."""
        process_id = self._nodes[index].process_id
        if process_id is None:
            raise NotFoundError(f"the node with index={index} is not running")
        return process_id

    def start_node(self, index: int) -> None:
        """Return once the node is spawned. Does nothing if it is running."""
        node = self._nodes[index]
        if node.is_running:
            return
        warm_kernel_cache()
        node.kill()  # the children of a node that crashed
        self._ports.reserve_port(urlsplit(node.member.url).port or 0)
        node.start(
            _get_for_node(self._command_prefix, index), _get_for_node(self._environment, index)
        )
        self._update_watchdog()

    def wait_until_ready(
        self,
        indices: Iterable[int] | None = None,
        timeout_seconds: float = STARTUP_TIMEOUT_SECONDS,
    ) -> None:
        """Wait until the given nodes, by default all started ones, pass their health check."""
        if indices is None:
            indices = [index for index, node in enumerate(self._nodes) if node.process_id]
        nodes = [self._nodes[index] for index in indices]
        wait_until_ready(nodes, NodeProcess.is_healthy, timeout_seconds)

    def kill_node(self, index: int) -> None:
        """Send SIGKILL to the node and its children, and wait until they have exited."""
        self._nodes[index].kill()
        self._update_watchdog()

    def stop_node(self, index: int) -> None:
        """Send SIGTERM, and wait until the node has drained and exited."""
        self._nodes[index].request_stop()
        self._nodes[index].wait_until_stopped()
        self._update_watchdog()

    def pause_node(self, index: int) -> None:
        self._nodes[index].signal_group(signal.SIGSTOP)
        # Other threads still score until the main one gets a core. A hung disk can prevent that.
        with contextlib.suppress(TimeoutError, NotFoundError, psutil.NoSuchProcess):
            process = psutil.Process(self.get_process_id(index))
            wait_until(lambda: process.status() == psutil.STATUS_STOPPED, 2.0)

    def resume_node(self, index: int) -> None:
        self._nodes[index].signal_group(signal.SIGCONT)

    def add_node_bundle(self, node: NodeSpec) -> int:
        """Configure one more node and return its index. It votes only with `voting=True`.

        To join it, call `Client.add_member(cluster.members[index])` and `start_node(index)`.
        """
        member = create_member(
            node,
            f"node-{self.node_count}",
            self._ports.choose_port(),
            metadata=self.metadata,
            tls=self.endpoints[0].startswith("https:"),
            voting=False,
        )
        self.directory.add_node_bundle(member)
        self._register_node(member)
        return self.node_count - 1

    def _register_node(self, member: Member) -> None:
        if overrides := _get_for_node(self._config_overrides, self.node_count):
            self.directory.update_node_config(member.node_id, overrides)
        self._nodes.append(NodeProcess(self.directory, member))

    def _update_watchdog(self) -> None:
        with self._lock:
            group_ids = [str(node.process_id) for node in self._nodes if node.process_id]
            if self._watchdog is None and group_ids:
                script_path = Path(__file__).with_name("watchdog.py")
                self._watchdog = subprocess.Popen(
                    [sys.executable, "-I", "-S", script_path, str(os.getpid())],
                    stdin=subprocess.PIPE,
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.DEVNULL,
                    bufsize=0,
                    start_new_session=True,
                )
            if self._watchdog is not None:
                assert self._watchdog.stdin is not None
                self._watchdog.stdin.write(f"{' '.join(group_ids)}\n".encode())
