"""Starts, signals and stops the nodes of a cluster directory on this machine."""

from __future__ import annotations

import contextlib
import fcntl
import functools
import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import time
from collections.abc import Callable, Mapping, Sequence
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import psutil

from refbank.deployment.cluster_directory import ClusterDirectory
from refbank.deployment.topology import list_addresses
from refbank.errors import ConflictError, NotFoundError, UnavailableError
from refbank.protocol.messages import Member
from refbank.protocol.node_tokens import Audience
from refbank.server.config import read_node_config
from refbank.system.files import create_directory

STARTUP_TIMEOUT_SECONDS = 180.0
_EXIT_TIMEOUT_SECONDS = 30.0
_POLL_INTERVAL_SECONDS = 0.02
_LOG_TAIL_LINE_COUNT = 20
_NODE_MODULE = "refbank.server.main"
_COMPILATION_SCRIPTS = (
    "import refbank.search; refbank.search.compile_kernels()",
    "import refbank.coreset; refbank.coreset.compile_kernels()",
)


@functools.cache
def warm_kernel_cache() -> None:
    """Fill Numba's disk cache once, so that nodes on this machine do not each compile."""
    with contextlib.ExitStack() as stack:
        lock_descriptor = os.open(Path(__file__).parent, os.O_RDONLY)
        stack.callback(os.close, lock_descriptor)
        fcntl.flock(lock_descriptor, fcntl.LOCK_EX)
        processes = [
            stack.enter_context(
                subprocess.Popen([sys.executable, "-P", "-c", script], stderr=subprocess.PIPE)
            )
            for script in _COMPILATION_SCRIPTS
        ]
        for process in processes:
            _, error_output = process.communicate()
            if process.returncode != 0:
                raise UnavailableError(f"compiling the kernels failed:\n{error_output.decode()}")


def _has_exited(process: psutil.Process) -> bool:
    """A zombie holds its files and ports until its last thread has ended."""
    try:
        is_zombie = process.status() == psutil.STATUS_ZOMBIE
        return not process.is_running() or (is_zombie and process.num_threads() <= 1)
    except psutil.NoSuchProcess:
        return True


def _wait_until_exited(processes: Sequence[psutil.Process]) -> bool:
    deadline = time.monotonic() + _EXIT_TIMEOUT_SECONDS
    while not all(map(_has_exited, processes)):
        if time.monotonic() > deadline:
            return False
        time.sleep(_POLL_INTERVAL_SECONDS)
    return True


def check_etcd_program(member: Member, program: str = "etcd", path: str | None = None) -> None:
    if member.etcd_peer_url and not shutil.which(program, path=path):
        raise NotFoundError(
            f"etcd_program={program!r} is not on PATH; install etcd, or use the sqlite metadata "
            "store"
        )


def check_unused_ports(member: Member, replaced: Member | None) -> None:
    """Refuse a loopback `member` if a process other than `replaced` listens on one of its ports."""
    for address in set(list_addresses(member)).difference(
        list_addresses(replaced) if replaced else ()
    ):
        parts = urlsplit(f"//{address}")
        with (
            contextlib.suppress(OSError),
            socket.create_connection((parts.hostname, parts.port or 0), 2.0),
        ):
            raise ConflictError(f"address={address!r} is in use; choose another port")


class NodeProcess:
    """One node. It leads a process group, which holds its etcd member and merge workers."""

    def __init__(self, directory: ClusterDirectory, member: Member) -> None:
        self.member = member
        self.config_path = directory.get_config_path(member.node_id)
        self.log_path = directory.get_log_path(member.node_id)
        self._ca_certificate_path = directory.ca_certificate_path
        self._process: psutil.Process | None = None

    @property
    def process_id(self) -> int | None:
        """The ID of the last process started, until `kill` or `stop` has cleaned up after it."""
        return None if self._process is None else self._process.pid

    @property
    def is_running(self) -> bool:
        return self._process is not None and not _has_exited(self._process)

    def attach(self) -> None:
        """Find the process if another program started this node, as the leader of a session.

        No other command line is read, since that blocks while its process hangs in the kernel.
        """
        for process in psutil.process_iter():
            with contextlib.suppress(OSError, psutil.Error):
                if (
                    os.getsid(process.pid) == process.pid
                    and (arguments := process.cmdline())[-2:-1] == [_NODE_MODULE]
                    and self.config_path.samefile(arguments[-1])
                ):
                    self._process = process

    def start(
        self, command_prefix: Sequence[str] = (), environment: Mapping[str, str] | None = None
    ) -> None:
        """Spawn the node without waiting for it. `environment` extends this process's."""
        config, variables = (
            read_node_config(self.config_path),
            {**os.environ, **(environment or {})},
        )
        check_etcd_program(self.member, config.etcd_program, variables.get("PATH"))
        create_directory(self.log_path.parent)
        with open(self.log_path, "ab", opener=functools.partial(os.open, mode=0o600)) as log_file:
            self._process = psutil.Popen(
                [*command_prefix, sys.executable, "-P", "-m", _NODE_MODULE, str(self.config_path)],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env=variables,
                start_new_session=True,
            )

    def signal_group(self, signal_number: int) -> None:
        if self._process is not None:
            with contextlib.suppress(ProcessLookupError, PermissionError):
                os.killpg(self._process.pid, signal_number)

    def request_stop(self) -> None:
        """Send SIGTERM to the node alone; it drains and stops its own children."""
        if self._process is not None:
            with contextlib.suppress(psutil.NoSuchProcess):
                self._process.terminate()
            self.signal_group(signal.SIGCONT)

    def wait_until_stopped(self) -> None:
        """Wait for the exit that `request_stop` began, then kill whatever remains."""
        if self._process is not None:
            _wait_until_exited([self._process])
        self.kill()

    def kill(self) -> None:
        """Send SIGKILL to the process group; return once its ports and files are released."""
        if self._process is None:
            return
        self.signal_group(signal.SIGKILL)
        group = []
        for process_id in psutil.pids():
            with contextlib.suppress(OSError, psutil.NoSuchProcess):
                if os.getpgid(process_id) == self._process.pid:
                    group.append(psutil.Process(process_id))
        if not _wait_until_exited(group):
            raise UnavailableError(f"node {self.member.node_id} has not exited after SIGKILL")
        if isinstance(self._process, psutil.Popen):
            self._process.wait()
        self._process = None

    def _read_path(self, path: str, headers: Mapping[str, str]) -> bytes | None:
        """Return the response body, or None unless the node answers 200."""
        url = urlsplit(self.member.url)
        connection = HTTPConnection(url.netloc, timeout=2.0)
        if url.scheme == "https":
            context = ssl.create_default_context(cafile=self._ca_certificate_path)
            connection = HTTPSConnection(url.netloc, timeout=2.0, context=context)
        try:
            connection.request("GET", path, headers=headers)
            response = connection.getresponse()
            return response.read() if response.status == 200 else None
        except (OSError, HTTPException):
            return None
        finally:
            connection.close()

    def is_healthy(self) -> bool:
        """Return whether the node answers requests, which needs no quorum."""
        return self._read_path("/health", {}) is not None

    def is_admitted(self) -> bool:
        """Return whether the node is healthy and also counts toward majorities."""
        keyring = read_node_config(self.config_path).read_keyring()
        headers = keyring.create_headers(Audience(self.member.node_id, self.member.url))
        state = self._read_path("/internal/state", dict(headers))
        return state is not None and msgspec.json.decode(state)["admitted"] and self.is_healthy()

    def create_error(self, problem: str) -> UnavailableError:
        lines = self.log_path.read_text(errors="replace").splitlines()[-_LOG_TAIL_LINE_COUNT:]
        heading = f"node {self.member.node_id} {problem}; the end of {self.log_path}:"
        return UnavailableError("\n".join([heading, *lines]))


def wait_until_ready(
    nodes: Sequence[NodeProcess],
    is_ready: Callable[[NodeProcess], bool] = NodeProcess.is_admitted,
    timeout_seconds: float = STARTUP_TIMEOUT_SECONDS,
) -> None:
    """Wait until every node is ready. Raise with a node's log as soon as that node exits."""
    deadline = time.monotonic() + timeout_seconds
    for node in nodes:
        while True:
            for other_node in nodes:
                if not other_node.is_running:
                    raise other_node.create_error("exited")
            if is_ready(node):
                break
            if time.monotonic() > deadline:
                raise node.create_error(f"is not ready after timeout_seconds={timeout_seconds:g}")
            time.sleep(5 * _POLL_INTERVAL_SECONDS)
