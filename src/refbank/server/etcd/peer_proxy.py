"""Serves etcd's peer port from a child process, so that a busy node delays no Raft message."""

from __future__ import annotations

import asyncio
import contextlib
import sys
from collections.abc import AsyncIterator, Callable, Coroutine
from pathlib import Path
from typing import NoReturn
from urllib.parse import urlsplit

from refbank.errors import UnavailableError
from refbank.server.concurrency import start_background_task
from refbank.server.config import NodeConfig
from refbank.server.etcd import tls_proxy
from refbank.server.etcd.process import get_launcher_command


@contextlib.asynccontextmanager
async def start_peer_proxy(
    config: NodeConfig, socket_path: Path, is_allowed: tls_proxy.IsAllowed
) -> AsyncIterator[Callable[[], Coroutine[None, None, NoReturn]]]:
    """Yield a function that admits new connections until the process exits, and then raises.

    Open connections stay until the context exits, so etcd can transfer its leadership on a stop.
    """
    port = urlsplit(config.member.etcd_peer_url).port
    process = await asyncio.create_subprocess_exec(
        *get_launcher_command(),
        *(sys.executable, "-I", "-S", tls_proxy.__file__, config.listen_host, str(port)),
        *(socket_path, config.ca_certificate, config.certificate, config.private_key),
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
        limit=2**20,
    )
    answers, requests = process.stdin, process.stdout
    assert answers is not None and requests is not None

    async def answer_request(request_id: str, certificate: bytes) -> None:
        answer = await is_allowed(certificate)
        if not answers.is_closing():
            answers.write(f"{request_id} {answer:d}\n".encode())

    async def answer_requests() -> NoReturn:
        cause = "it was killed"
        async for line in requests:
            request_id, _, value = line.decode().rstrip().partition(" ")
            if request_id == "error":
                cause = value
            elif line.endswith(b"\n"):
                answering = answer_request(request_id, bytes.fromhex(value))
                start_background_task(answering, "checking an etcd peer's certificate")
        raise UnavailableError(f"the proxy of etcd's peer port={port} exited: {cause}")

    try:
        yield answer_requests
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        answers.close()
        await process.wait()
