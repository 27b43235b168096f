"""The node process: `python -m refbank.server.main CONFIG`, or `refbank node`."""

from __future__ import annotations

import asyncio
import contextlib
import faulthandler
import functools
import gc
import os
import resource
import signal
import socket
import sys
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any, cast
from urllib.parse import urlsplit

import uvloop
from aiohttp import web
from threadpoolctl import threadpool_limits

from refbank.concurrency import log_loop_error
from refbank.interpreter import IS_FREE_THREADED
from refbank.server.api.application import create_application
from refbank.server.api.connections import Connection, ConnectionRegistry
from refbank.server.cluster.spares import apply_assigned_roles
from refbank.server.concurrency import run_periodically
from refbank.server.config import NodeConfig, read_node_config
from refbank.server.gate import Gate
from refbank.server.logs import configure_logging
from refbank.server.network.openssl import create_tls_factory
from refbank.server.network.transport import accept_connections
from refbank.server.node import Node
from refbank.server.rejoin.tasks import run_until_first_ends
from refbank.system.files import lock_directory
from refbank.system.memory import reuse_request_buffers
from refbank.system.sockets import create_listener
from refbank.thread_pool import ThreadPool

_DRAIN_SECONDS = 1.0
_IO_THREAD_COUNT = 64
# Tells the process that replaces a superseded one not to serve merely because no peer answers.
_SUPERSEDED_VARIABLE = "REFBANK_SUPERSEDED"


def _configure_process() -> None:
    os.umask(0o077)
    faulthandler.enable()  # A crash in native code would otherwise leave nothing in the log.
    threadpool_limits(1)  # Idle BLAS threads spin, and the node has its own threads.
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.suppress(OSError, ValueError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    reuse_request_buffers()
    # A full collection stops all threads, for 50 ms with 1,000 connections. Without a GIL, each one
    # is full: it follows 40 times this many new objects, or fewer if the memory has grown by 10%.
    gc.set_threshold(25_000 if IS_FREE_THREADED else 2000, 10, 100)


@contextlib.asynccontextmanager
async def _serve_application(
    config: NodeConfig, listener: socket.socket, application: web.Application
) -> AsyncIterator[ConnectionRegistry]:
    create_stream = None
    if urlsplit(config.member.url).scheme == "https":
        create_stream = create_tls_factory(config.certificate, config.private_key)
    connections = ConnectionRegistry()
    runner = web.AppRunner(application, handler_cancellation=True, shutdown_timeout=1.0)
    await runner.setup()
    assert runner.server is not None
    try:
        create_protocol = functools.partial(Connection, runner.server, connections)
        with listener.dup() as copy, accept_connections(copy, create_stream, create_protocol):
            yield connections
    finally:
        await runner.cleanup()


async def _run_until_stopped(
    config: NodeConfig, listener: socket.socket, stop_requested: asyncio.Event
) -> None:
    node = Node(config)
    async with _serve_application(config, listener, create_application(node)) as connections:
        listener.close()

        async def close_revoked_connections() -> None:
            connections.close_connections(node.catalog.revoked_ids)

        revoking = asyncio.create_task(
            run_periodically(close_revoked_connections, 1.0, node.catalog.changed)
        )
        gc.freeze()
        running = asyncio.create_task(node.run())
        stopping = asyncio.create_task(stop_requested.wait())
        await asyncio.wait([running, stopping], return_when=asyncio.FIRST_COMPLETED)
        node.start_draining()
        await asyncio.sleep(_DRAIN_SECONDS)
    revoking.cancel()
    running.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await running
    if node.identity.is_superseded:
        os.environ[_SUPERSEDED_VARIABLE] = "1"


async def _serve_requests(config: NodeConfig) -> bool:
    """Return whether the node must restart."""
    loop, stop_requested = asyncio.get_running_loop(), asyncio.Event()
    loop.set_exception_handler(log_loop_error)
    loop.set_default_executor(cast(Any, ThreadPool(_IO_THREAD_COUNT, "io")))
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(signal_number, stop_requested.set)
    gate = Gate(config, was_refused=os.environ.pop(_SUPERSEDED_VARIABLE, None) is not None)
    with create_listener(config.listen_host, urlsplit(config.member.url).port or 0) as listener:
        async with _serve_application(config, listener, gate.create_application()):
            await run_until_first_ends(gate.wait_until_passed(), stop_requested.wait())
        if not stop_requested.is_set():
            await _run_until_stopped(config, listener, stop_requested)
    return not stop_requested.is_set()


def run_node(config_path: Path) -> None:
    """Run a node until SIGTERM or SIGINT."""
    config = read_node_config(config_path)
    config.check_files()
    config.check_listen_host()
    configure_logging(config.node_id)
    _configure_process()
    with lock_directory(config.data_directory, "node"):
        must_restart = uvloop.run(_serve_requests(apply_assigned_roles(config)))
    if must_restart:
        os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])


if __name__ == "__main__":
    run_node(Path(sys.argv[1]))
