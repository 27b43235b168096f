"""Runs a node's SQLite connections in a detached process.

A process that is paused within a transaction keeps SQLite's locks, and so blocks every other node.
This one is in neither the node's process group nor its tree of children, so pausing the node lets
the transaction end. It exits when its socket closes, as it does when the node is killed. If it
is paused itself, the kernel kills it, which releases the locks.
"""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import os
import pickle
import signal
import socket
import sys
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from refbank.errors import UnavailableError
from refbank.storage.metadata import TransactionResult
from refbank.storage.sqlite_guard import RevisionMarks
from refbank.storage.sqlite_store import SqliteStore
from refbank.system.kill_timer import KillTimer

_MAX_PAUSE_SECONDS = 10
CALL_TIMEOUT_SECONDS = 30.0  # includes the start of the process
_SIZE_BYTES = 8

_Replies = dict[int, asyncio.Future[TransactionResult | Exception]]  # by request ID


def _write_message(writer: asyncio.StreamWriter, message: object) -> None:
    if not writer.is_closing():
        content = pickle.dumps(message)
        writer.write(len(content).to_bytes(_SIZE_BYTES, "little") + content)


async def _read_message(reader: asyncio.StreamReader) -> Any:
    size = int.from_bytes(await reader.readexactly(_SIZE_BYTES), "little")
    return pickle.loads(await reader.readexactly(size))


class DetachedSqliteStore:
    """Implements `MetadataStore`. The first call starts the process, as does one after its exit."""

    def __init__(self, path: Path, marks: RevisionMarks | None = None) -> None:
        self._path, self._marks = path, marks
        self._connection: asyncio.Task[None] | None = None
        self._requests: asyncio.Queue[object] = asyncio.Queue()
        self._replies: _Replies = {}
        self._request_ids = itertools.count()

    async def _start_process(self, process_socket: socket.socket) -> None:
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-P", "-m", __name__, str(process_socket.fileno())),
            stdin=asyncio.subprocess.DEVNULL,
            stdout=asyncio.subprocess.DEVNULL,
            pass_fds=[process_socket.fileno()],
            start_new_session=True,
        )
        await process.wait()  # It exits after its fork.

    async def _send_requests(self, writer: asyncio.StreamWriter) -> None:
        _write_message(writer, (self._path, self._marks))
        while True:
            _write_message(writer, await self._requests.get())

    async def _run_connection(self) -> None:
        cause = "it exited"
        try:
            with contextlib.ExitStack() as stack:
                own_socket, process_socket = map(stack.enter_context, socket.socketpair())
                await self._start_process(process_socket)
                process_socket.close()
                reader, writer = await asyncio.open_unix_connection(sock=own_socket.dup())
                stack.callback(writer.close)
                stack.callback(asyncio.create_task(self._send_requests(writer)).cancel)
                while True:
                    request_id, result = await _read_message(reader)
                    if not (reply := self._replies.pop(request_id)).done():
                        reply.set_result(result)
        except asyncio.IncompleteReadError:
            pass
        except OSError as error:
            cause = str(error)
        finally:
            message = f"the process for the metadata file {self._path} failed: {cause}"
            for reply in self._replies.values():
                if not reply.done():
                    reply.set_result(UnavailableError(message))
            self._connection, self._requests, self._replies = None, asyncio.Queue(), {}

    async def transact(
        self,
        *,
        conditions: Mapping[str, int | bytes] | None = None,
        puts: Mapping[str, bytes] | None = None,
        deletes: Sequence[str] = (),
        reads: Sequence[str] = (),
    ) -> TransactionResult:
        self._connection = self._connection or asyncio.create_task(self._run_connection())
        request_id = next(self._request_ids)
        self._replies[request_id] = asyncio.get_running_loop().create_future()
        arguments = {"conditions": conditions, "puts": puts, "deletes": deletes, "reads": reads}
        self._requests.put_nowait((request_id, arguments))
        try:
            async with asyncio.timeout(CALL_TIMEOUT_SECONDS):  # wait_for can lose a cancellation.
                result = await self._replies[request_id]
        except TimeoutError:
            raise UnavailableError(
                f"the process for the metadata file {self._path} did not answer within "
                f"{CALL_TIMEOUT_SECONDS:g} s"
            ) from None
        if isinstance(result, Exception):
            raise result
        return result

    async def read_cached(self, keys: Sequence[str]) -> TransactionResult:
        return await self.transact(reads=keys)

    async def close(self) -> None:
        if self._connection is not None:
            self._requests.put_nowait(None)
            with contextlib.suppress(TimeoutError):  # Cancelling it closes the socket.
                await asyncio.wait_for(self._connection, CALL_TIMEOUT_SECONDS)


def _start_watchdog() -> None:
    def extend_deadline(timer: KillTimer) -> None:
        timer.set_timeout(_MAX_PAUSE_SECONDS)
        asyncio.get_running_loop().call_later(1.0, extend_deadline, timer)

    with contextlib.suppress(OSError):
        extend_deadline(KillTimer())


async def _answer_requests(node_socket: socket.socket) -> None:
    _start_watchdog()
    reader, writer = await asyncio.open_unix_connection(sock=node_socket)

    async def answer_request(store: SqliteStore, request_id: int, arguments: Any) -> None:
        try:
            _write_message(writer, (request_id, await store.transact(**arguments)))
        except Exception as error:
            _write_message(writer, (request_id, error))

    async def read_request() -> Any:
        try:
            return await _read_message(reader)
        except (asyncio.IncompleteReadError, OSError):
            os._exit(1)  # Nothing may write to the files of a killed node, not even a checkpoint.

    store = SqliteStore(*await read_request())
    async with asyncio.TaskGroup() as group:
        while request := await read_request():
            group.create_task(answer_request(store, *request))
        end_of_file = asyncio.create_task(read_request())  # The node may stop waiting.
    await store.close()
    end_of_file.cancel()
    writer.close()


if __name__ == "__main__":
    if os.fork():
        os._exit(0)
    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # systemd sends it while the node still drains.
    asyncio.run(_answer_requests(socket.socket(fileno=int(sys.argv[1]))))
