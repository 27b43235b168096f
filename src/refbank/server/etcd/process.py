"""One etcd child process. It listens on private Unix sockets only; see tls_proxy.py."""

from __future__ import annotations

import asyncio
import collections
import contextlib
import logging
import os
import shutil
import signal
import sys
import tempfile
from collections.abc import AsyncIterator, Iterator, Sequence
from pathlib import Path

from blake3 import blake3

from refbank.errors import ConflictError, UnavailableError
from refbank.protocol.config_files import read_text_file
from refbank.server.config import NodeConfig
from refbank.server.etcd.database import check_page_sizes
from refbank.server.etcd.failures import EtcdFailure, LogPosition, classify_exit
from refbank.server.etcd.version import find_etcd_program
from refbank.server.identity.label import label_etcd_directory, load_identity
from refbank.server.rejoin.state import EtcdOrigin
from refbank.server.rejoin.stores import create_ssl_context
from refbank.storage.etcd_client import REQUEST_TIMEOUT_SECONDS, SOCKET_SCHEME, EtcdClient, Json
from refbank.system.files import lock_directory, write_file_atomically

ETCD_DIRECTORY_NAME = "etcd"
# etcd requires the form HOST:PORT, and creates a socket of that name in its working directory.
_CLIENT_SOCKET_NAME, _PEER_SOCKET_NAME = "client:0", "peer:0"
_SOCKET_DIRECTORY_PREFIX = "refbank-etcd-"
_MAX_SOCKET_PARENT_BYTES = 70  # The path of a socket is limited to 104 bytes.
_STOP_TIMEOUT_SECONDS = 1.0
_MAX_LOGGED_LINE_COUNT = 40
_MAX_KEPT_LINE_COUNT = 10_000  # A crash dumps the stack of every goroutine.

logger = logging.getLogger(__name__)


def get_launcher_command() -> list[str]:
    """Return the prefix of a command whose process must not outlive this one."""
    launcher_path = Path(__file__).with_name("launcher.py")
    return [sys.executable, "-I", "-S", str(launcher_path), str(os.getpid())]


@contextlib.contextmanager
def _create_socket_directory() -> Iterator[Path]:
    """Yield a directory that only this user can open, and delete those of killed nodes.

    It is outside the data directory, whose path may be too long and which must stay copyable.
    """
    parent = Path(tempfile.gettempdir())
    if len(bytes(parent)) > _MAX_SOCKET_PARENT_BYTES:
        parent = Path("/tmp")
    for path in parent.glob(f"{_SOCKET_DIRECTORY_PREFIX}*"):
        with contextlib.suppress(ConflictError, OSError):
            if (path / "locked").exists():  # Otherwise its owner has yet to take the lock.
                with lock_directory(path, "etcd"):
                    shutil.rmtree(path)
    path = Path(tempfile.mkdtemp(prefix=_SOCKET_DIRECTORY_PREFIX, dir=parent))
    with lock_directory(path, "etcd"):  # systemd-tmpfiles also spares a locked directory.
        try:
            (path / "locked").touch()
            yield path
        finally:
            shutil.rmtree(path, ignore_errors=True)


def _create_cluster_token(config: NodeConfig, epoch: int) -> str:
    """Return the source of etcd's cluster ID. Members with different IDs exchange no messages."""
    identity = load_identity(config)
    suffix = "" if identity.is_upgraded else f"/{identity.cluster_id}"
    return blake3(
        f"etcd/{epoch}/{config.read_secrets().cluster_secret}{suffix}".encode()
    ).hexdigest()


def _list_tls_arguments(config: NodeConfig, private_directory: Path) -> list[str]:
    """Return those for outgoing connections. etcd cannot read a BOM, so it gets a decoded copy."""
    arguments = []
    for name, path in (
        ("peer-cert-file", config.certificate),
        ("peer-key-file", config.private_key),
        ("peer-trusted-ca-file", config.ca_certificate),
    ):
        if (content := read_text_file(path).encode()) != path.read_bytes():
            write_file_atomically(path := private_directory / name, content)
        arguments.append(f"--{name}={path.absolute()}")
    return arguments


def _list_arguments(
    config: NodeConfig, directory: Path, origin: EtcdOrigin, epoch: int
) -> list[str]:
    member = config.member
    options = {
        "name": member.node_id,
        "data-dir": directory.absolute(),
        "listen-client-urls": f"unix://{_CLIENT_SOCKET_NAME}",
        "advertise-client-urls": member.etcd_client_url,
        "listen-peer-urls": f"unix://{_PEER_SOCKET_NAME}",
        "initial-advertise-peer-urls": member.etcd_peer_url,
        "initial-cluster": ",".join(f"{name}={url}" for name, url in origin.peer_urls.items()),
        "initial-cluster-state": origin.cluster_state,
        "initial-cluster-token": _create_cluster_token(config, epoch),
        "pre-vote": "true",  # A returning member does not depose the leader.
        # The strict check refuses to replace one of five members while another is down.
        "strict-reconfig-check": "false",
        "auto-compaction-mode": "revision",
        "auto-compaction-retention": 1000,
        "snapshot-count": 10_000,
        "max-wals": 2,
        "logger": "zap",
        "log-level": "error",
    }
    return [f"--{name}={value}" for name, value in options.items()]


class EtcdProcess:
    def __init__(
        self, process: asyncio.subprocess.Process, socket_directory: Path, config: NodeConfig
    ) -> None:
        self._process = process
        self._output: collections.deque[str] = collections.deque(maxlen=_MAX_KEPT_LINE_COUNT)
        self.client_socket_path = socket_directory / _CLIENT_SOCKET_NAME
        self.peer_socket_path = socket_directory / _PEER_SOCKET_NAME
        self.client_url = f"{SOCKET_SCHEME}{self.client_socket_path}"
        self._client = EtcdClient(lambda: [self.client_url], create_ssl_context(config))

    async def post_request(
        self, path: str, body: Json, timeout_seconds: float = REQUEST_TIMEOUT_SECONDS
    ) -> Json:
        return await self._client.post_request(self.client_url, path, body, timeout_seconds)

    async def read_text(self, path: str) -> str:
        body = await self._client.send_request(self.client_url, path, None, REQUEST_TIMEOUT_SECONDS)
        return body.decode(errors="replace")

    async def can_reach_peer(self, peer_url: str) -> bool:
        """Return whether the member at `peer_url` answers a request with this one's certificate."""
        try:
            await self._client.send_request(
                peer_url, "/raft/probing", None, REQUEST_TIMEOUT_SECONDS
            )
        except UnavailableError:
            return False
        return True

    async def read_position(self) -> LogPosition:
        """Return the applied index, and a revision that includes all entries up to it."""
        index = (await self.post_request("maintenance/status", {})).get("raftAppliedIndex", 0)
        header = (await self.post_request("maintenance/status", {}))["header"]
        return LogPosition(int(index), int(header.get("revision", 0)))

    async def wait_for_exit(self) -> EtcdFailure:
        """Consume etcd's output until it exits."""
        assert self._process.stdout is not None
        async for raw_line in self._process.stdout:
            self._output.append(raw_line.decode(errors="replace").rstrip())
        status, lines = await self._process.wait(), list(self._output)
        result = classify_exit(status in (-signal.SIGKILL, -signal.SIGTERM), lines)
        # Omit Go stack frames.
        logged = [line[:500] for line in lines if line[:1] != "\t" and not line.endswith(")")]
        logger.warning(
            "etcd exited with status=%d, cause=%s: %s",
            *(status, result.cause, result.message),
            extra={"fields": {"output": logged[-_MAX_LOGGED_LINE_COUNT:]}},
        )
        return result

    async def stop_gracefully(self) -> None:
        """Give a leader time to transfer its leadership, which avoids an election."""
        with contextlib.suppress(ProcessLookupError, TimeoutError):
            self._process.terminate()
            async with asyncio.timeout(_STOP_TIMEOUT_SECONDS):
                await self._process.wait()

    async def kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            self._process.kill()
        await self._process.communicate()
        await self._client.close()


@contextlib.asynccontextmanager
async def start_etcd(
    config: NodeConfig,
    directory: Path,
    origin: EtcdOrigin,
    epoch: int,
    extra_arguments: Sequence[str] = (),
) -> AsyncIterator[EtcdProcess]:
    """Run etcd on `directory` in this process group, until the context exits."""
    # etcd reads its options, and proxies for its peer traffic, from the environment.
    environment = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith("ETCD_") and not name.lower().endswith("_proxy")
    }
    await asyncio.to_thread(check_page_sizes, directory)
    await asyncio.to_thread(label_etcd_directory, directory, load_identity(config))
    with _create_socket_directory() as socket_directory:
        process = await asyncio.create_subprocess_exec(
            *get_launcher_command(),
            Path(find_etcd_program(config)).absolute(),
            *_list_arguments(config, directory, origin, epoch),
            *await asyncio.to_thread(_list_tls_arguments, config, socket_directory),
            *extra_arguments,
            stdin=asyncio.subprocess.DEVNULL,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
            cwd=socket_directory,
            env={"GOMAXPROCS": "2", **environment},
            limit=2**24,
        )
        etcd = EtcdProcess(process, socket_directory, config)
        try:
            yield etcd
        finally:
            await etcd.kill()
