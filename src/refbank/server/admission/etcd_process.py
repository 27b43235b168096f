"""One etcd child process. Its client port is private to this node; see client_proxy.py."""

from __future__ import annotations

import asyncio
import collections
import contextlib
import logging
import os
import shutil
import signal
import socket
import sys
from collections.abc import AsyncIterator, Sequence
from pathlib import Path
from urllib.parse import urlsplit

from blake3 import blake3

from refbank.errors import InvalidInputError
from refbank.server.admission.state import EtcdOrigin
from refbank.server.admission.stores import create_ssl_context
from refbank.server.config import NodeConfig
from refbank.storage.etcd_client import REQUEST_TIMEOUT_SECONDS, EtcdClient, Json

ETCD_DIRECTORY_NAME = "etcd"
LOOPBACK_HOST = "127.0.0.1"
_STOP_TIMEOUT_SECONDS = 1.0
_MAX_LOGGED_LINE_COUNT = 40
# An exit with one of these messages says nothing about etcd's data.
_ENVIRONMENT_ERRORS = (
    "no space left on device",
    "disk quota exceeded",
    "file too large",
    "too many open files",
    "cannot allocate memory",
    "address already in use",
)

logger = logging.getLogger(__name__)


def find_etcd_program(config: NodeConfig) -> str:
    if (program := shutil.which(config.etcd_program)) is None:
        raise InvalidInputError(
            f"etcd_program={config.etcd_program!r} was not found; install etcd 3.4 or later"
        )
    return program


def find_free_port() -> int:
    with socket.create_server((LOOPBACK_HOST, 0)) as listener:
        return int(listener.getsockname()[1])


def _list_arguments(
    config: NodeConfig, directory: Path, origin: EtcdOrigin, epoch: int, client_url: str
) -> list[str]:
    member = config.member
    host = f"[{config.listen_host}]" if ":" in config.listen_host else config.listen_host
    tls_options = {
        "cert-file": config.certificate,
        "key-file": config.private_key,
        "trusted-ca-file": config.ca_certificate,
        "client-cert-auth": "true",
    }
    options = {
        "name": member.node_id,
        "data-dir": directory,
        "listen-client-urls": client_url,
        "advertise-client-urls": member.etcd_client_url,
        "listen-peer-urls": f"https://{host}:{urlsplit(member.etcd_peer_url).port}",
        "initial-advertise-peer-urls": member.etcd_peer_url,
        "initial-cluster": ",".join(f"{name}={url}" for name, url in origin.peer_urls.items()),
        "initial-cluster-state": origin.cluster_state,
        "initial-cluster-token": blake3(
            f"etcd/{epoch}/{config.read_secret()}".encode()
        ).hexdigest(),
        **tls_options,
        **{f"peer-{name}": value for name, value in tls_options.items()},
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
        self, process: asyncio.subprocess.Process, client_port: int, config: NodeConfig
    ) -> None:
        self._process, self.client_port = process, client_port
        self._output: collections.deque[str] = collections.deque(maxlen=_MAX_LOGGED_LINE_COUNT)
        self._has_environment_error = False
        self.client_url = f"https://{LOOPBACK_HOST}:{client_port}"
        self._client = EtcdClient(lambda: [self.client_url], create_ssl_context(config))

    async def post_request(
        self, path: str, body: Json, timeout_seconds: float = REQUEST_TIMEOUT_SECONDS
    ) -> Json:
        return await self._client.post_request(self.client_url, path, body, timeout_seconds)

    async def wait_for_exit(self) -> bool:
        """Consume etcd's output until it exits. Return whether its data may be the cause."""
        assert self._process.stdout is not None
        async for raw_line in self._process.stdout:
            line = raw_line.decode(errors="replace").rstrip()
            self._has_environment_error |= any(error in line for error in _ENVIRONMENT_ERRORS)
            if not line.startswith("\t") and not line.endswith(")"):  # Omit Go stack frames.
                self._output.append(line[:500])
        status = await self._process.wait()
        fields = {"output": list(self._output)}
        logger.warning("etcd exited with status=%d", status, extra={"fields": fields})
        return status not in (-signal.SIGKILL, -signal.SIGTERM) and not self._has_environment_error

    async def stop_gracefully(self) -> None:
        """Give a leader time to transfer its leadership, which avoids an election."""
        with contextlib.suppress(ProcessLookupError, TimeoutError):
            self._process.terminate()
            await asyncio.wait_for(self._process.wait(), _STOP_TIMEOUT_SECONDS)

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
    client_port = find_free_port()
    client_url = f"https://{LOOPBACK_HOST}:{client_port}"
    # etcd reads its options, and proxies for its peer traffic, from the environment.
    environment = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith("ETCD_") and not name.lower().endswith("_proxy")
    }
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-I", "-S", Path(__file__).with_name("etcd_launcher.py")),
        *(str(os.getpid()), find_etcd_program(config)),
        *_list_arguments(config, directory, origin, epoch, client_url),
        *extra_arguments,
        stdin=asyncio.subprocess.DEVNULL,
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
        env={"GOMAXPROCS": "2", **environment},
        limit=2**24,
    )
    etcd = EtcdProcess(process, client_port, config)
    try:
        yield etcd
    finally:
        await etcd.kill()
