"""A bounded pool of merge worker processes, which keeps merging off the scoring process's GIL."""

from __future__ import annotations

import asyncio
import contextlib
import os
import pickle
import signal
import sys
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Protocol

import psutil

from refbank.errors import UnavailableError
from refbank.protocol.messages import Problem
from refbank.server.concurrency import start_background_task
from refbank.server.workers.channel import LENGTH_BYTES, Request, encode_message
from refbank.server.workers.cpu_usage import CpuSample, CpuSampler
from refbank.server.workers.priority import (
    NICENESS,
    IdlePriority,
    can_leave_idle_priority,
    restore_priority,
    should_start_idle,
)
from refbank.system.cores import count_available_cores
from refbank.system.files import AtomicFile
from refbank.system.memory import read_available_memory_bytes, read_total_memory_bytes

_IDLE_SECONDS = 90.0
_MAX_STOPPED_SECONDS = 5
_MAX_BLOCKED_SECONDS = 180  # without CPU time, as on a hung disk
_MAX_OPTIONAL_STARVED_SECONDS = 5  # It holds a slot, which this node's own merges may need.
_LONG_CALL_SECONDS = 2.0
_MEMORY_BYTES_PER_WORKER = 6 * 2**30
_MAX_MEMORY_SHARE = 0.75  # of the machine's, for all workers that run at once
_MIN_COUNTED_BYTES = 2**29  # A smaller merge never waits for memory.
_MEMORY_POLL_SECONDS = 0.1
_PROBLEM_SECONDS = 900.0  # for which the status lists a worker that ran out of memory


class CallSupervisor(Protocol):
    """Follows the calls for one part type."""

    is_urgent: bool  # They then compete with scoring, at the node's own priority.

    def record_sample(self, sample: CpuSample) -> None: ...


@dataclass(frozen=True)
class _Call:
    request: bytes
    supervisor: CallSupervisor | None
    answer_request: Callable[[Any], Awaitable[Any]] | None
    is_optional: bool
    starts_idle: bool


def _send_to_worker(stdin: asyncio.StreamWriter, message: bytes) -> None:
    if not stdin.is_closing():  # The next read reports the worker's exit.
        stdin.write(message)


@dataclass(eq=False)
class _Worker:
    process: asyncio.subprocess.Process
    is_urgent: bool
    part_type: str = ""  # whose bank it has cached
    estimated_bytes: int = 0  # of its last call, much of which it keeps
    idle_since: float = 0.0
    was_killed_by_pool: bool = False
    partial_paths: Sequence[Path] = ()  # a second ago; the system's kill leaves no way to list them

    def _list_partial_files(self) -> list[Path]:
        """Unlike `psutil.Process.open_files`, this does not touch a disk that may have stalled."""
        paths = []
        with contextlib.suppress(OSError):
            for link in Path(f"/proc/{self.process.pid}/fd").iterdir():
                with contextlib.suppress(OSError):
                    paths.append(link.readlink())
        return [path for path in paths if path.suffix == AtomicFile.SUFFIX]

    def measure_private_bytes(self) -> int:
        with contextlib.suppress(psutil.Error):
            memory = psutil.Process(self.process.pid).memory_info()
            return int(memory.rss - getattr(memory, "shared", 0))
        return 0

    def kill(self) -> None:
        """Also delete the blob that it is writing, which would stay until the node restarts."""
        paths = [*self.partial_paths]
        paths += self._list_partial_files() if self.process.returncode is None else []
        self.was_killed_by_pool = True
        with contextlib.suppress(ProcessLookupError):
            self.process.kill()
        for path in paths:
            deletion = asyncio.to_thread(path.unlink, missing_ok=True)
            start_background_task(deletion, "deleting a partial blob")

    async def call_function(self, call: _Call) -> Any:
        stdin, stdout = self.process.stdin, self.process.stdout
        assert stdin is not None and stdout is not None
        _send_to_worker(stdin, call.request)
        try:
            while True:
                size = int.from_bytes(await stdout.readexactly(LENGTH_BYTES), "little")
                message = pickle.loads(await stdout.readexactly(size))
                if not isinstance(message, Request):
                    return message
                assert call.answer_request is not None
                _send_to_worker(stdin, encode_message(await call.answer_request(message.content)))
        except asyncio.IncompleteReadError as error:
            if await self.process.wait() == -signal.SIGKILL and not self.was_killed_by_pool:
                raise MemoryError("the system killed it") from error
            raise UnavailableError("the merge worker exited") from error

    async def watch_progress(self, take_sample: Callable[[], CpuSample], call: _Call) -> None:
        """Kill the worker if it is frozen, or if its call needs a higher priority or idle cores."""
        idle_seconds, active_cpu_seconds, priority = 0, 0.0, IdlePriority(self.process.pid)
        supervisor, starved_seconds = call.supervisor, 0
        is_idle = call.is_optional or (call.starts_idle and not self.is_urgent)
        priority.set_idle(is_idle and can_leave_idle_priority())
        try:
            with contextlib.suppress(psutil.NoSuchProcess):
                process = psutil.Process(self.process.pid)
                while idle_seconds < _MAX_BLOCKED_SECONDS:
                    await asyncio.sleep(1.0)
                    idle_seconds += 1
                    self.partial_paths = self._list_partial_files() or self.partial_paths
                    sample = take_sample()
                    if self.needs_restart(supervisor) and restore_priority(self.process.pid):
                        priority.set_idle(False)
                        self.is_urgent = True
                    if self.needs_restart(supervisor):
                        break
                    cpu_seconds = sample.cpu_seconds
                    starved_seconds = starved_seconds + 1 if sample.is_starved else 0
                    if call.is_optional and starved_seconds >= _MAX_OPTIONAL_STARVED_SECONDS:
                        break
                    if not (self.is_urgent or call.is_optional):
                        priority.record_sample(cpu_seconds)
                    if (active_cpu_seconds := active_cpu_seconds + cpu_seconds) > 0.05:
                        idle_seconds, active_cpu_seconds = 0, 0.0
                    if (
                        idle_seconds > _MAX_STOPPED_SECONDS
                        and process.status() == psutil.STATUS_STOPPED
                    ):
                        break
            self.kill()
        finally:
            priority.set_idle(False)

    def needs_restart(self, supervisor: CallSupervisor | None) -> bool:
        """Unless `restore_priority` succeeds."""
        return supervisor is not None and supervisor.is_urgent and not self.is_urgent


_used_core_counts: dict[_Worker, float] = {}  # of each running call of this process's pools


def _count_used_cores(worker: _Worker) -> float:
    """Return the cores of the calls with `worker`'s priority. Sharing with them is no lateness:
    admission counts on it, and a restart elsewhere or at a higher priority only repeats work."""
    return sum(count for w, count in _used_core_counts.items() if w.is_urgent == worker.is_urgent)


class WorkerPool:
    """One part type uses one worker at a time, so that its backlog cannot starve the others."""

    def __init__(self, estimate_bytes: Callable[[str], int] = lambda _: 0) -> None:
        """`estimate_bytes` returns the memory of a worker for the next merge of a part type."""
        total_bytes, self._estimate_bytes = read_total_memory_bytes(), estimate_bytes
        self._max_bytes = _MAX_MEMORY_SHARE * total_bytes
        worker_count = total_bytes // _MEMORY_BYTES_PER_WORKER
        self._slot_count = min(max(worker_count, 2), 4)
        self._slots = asyncio.Semaphore(self._slot_count)
        self._part_type_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._idle: list[_Worker] = []
        self._busy: list[_Worker] = []
        self._running_names: set[str] = set()  # of the part types whose call has its memory
        self._started_at: dict[
            int, float
        ] = {}  # of the running calls that are not optional, by process
        self._core_count = count_available_cores()
        self.supervisors: dict[str, CallSupervisor] = {}  # by part type
        self.get_scoring_utilization: Callable[[], float] = lambda: 0.0
        # By part type and function, until that call succeeds.
        self._out_of_memory_at: dict[tuple[str, str], float] = {}

    @property
    def is_full(self) -> bool:
        return self._slots.locked()

    @property
    def has_worker(self) -> bool:
        return bool(self._idle or self._busy)

    def _estimate_total_bytes(self, names: Iterable[str]) -> int:
        return sum(size for size in map(self._estimate_bytes, names) if size >= _MIN_COUNTED_BYTES)

    def _measure_budget_bytes(self) -> float:
        """Return the memory for all workers. The node's shards and other programs reduce it."""
        held_bytes = sum(worker.measure_private_bytes() for worker in (*self._idle, *self._busy))
        return min(self._max_bytes, held_bytes + read_available_memory_bytes())

    def _fits_beside(self, part_type: str, names: set[str], is_exclusive: bool) -> bool:
        if (own_bytes := self._estimate_bytes(part_type)) < _MIN_COUNTED_BYTES:
            return True
        if not (other_bytes := self._estimate_total_bytes(names - {part_type})):
            return True
        is_exclusive |= any(self.list_problems(""))
        return not is_exclusive and own_bytes + other_bytes <= self._measure_budget_bytes()

    def has_memory(self, part_type: str, *, is_reserved: bool = False) -> bool:
        """Return whether its merge fits beside the running ones.

        No large one does if the memory `is_reserved` for another, or has recently run out.
        """
        return self._fits_beside(part_type, {*self._running_names, *self.supervisors}, is_reserved)

    @contextlib.asynccontextmanager
    async def _reserve_memory(self, part_type: str) -> AsyncIterator[None]:
        """Merges that started small grow with a burst, so each call waits until it fits."""
        while not self._fits_beside(part_type, self._running_names, is_exclusive=False):
            await asyncio.sleep(_MEMORY_POLL_SECONDS)
        self._running_names.add(part_type)
        try:
            yield
        finally:
            self._running_names.remove(part_type)

    def has_spare_worker(self, part_type: str, is_urgent: bool) -> bool:
        """Return whether to accept a call for another node's merge. Only an urgent one may slow
        this node's own merges."""
        long_since = time.monotonic() - _LONG_CALL_SECONDS
        has_long_call = any(started_at < long_since for started_at in self._started_at.values())
        is_busy = self.is_full or part_type in self.supervisors or not self.has_memory(part_type)
        return not (is_busy or (has_long_call and not is_urgent))

    @property
    def has_waiting_part_type(self) -> bool:
        locked_count = sum(lock.locked() for lock in self._part_type_locks.values())
        return locked_count > min(self._slot_count, len(self._running_names))

    def list_problems(self, node_id: str) -> Iterator[Problem]:
        for (part_type, _), failed_at in self._out_of_memory_at.items():
            if time.monotonic() - failed_at < _PROBLEM_SECONDS:
                yield Problem(
                    "worker_out_of_memory",
                    f"{node_id}/{part_type}",
                    f"A merge worker of {part_type} was killed or could not allocate memory, so "
                    "publishing may wait; scoring continues. The node's limit is "
                    f"{read_total_memory_bytes() / 1e9:.1f} GB; raise it (docs/sizing.md).",
                )

    def _stop_large_idle_workers(self) -> None:
        """Keep those that fit beside the running calls, first the ones of unfinished merges."""
        if large := [w for w in self._idle if w.estimated_bytes >= _MIN_COUNTED_BYTES]:
            free_bytes = self._measure_budget_bytes()
            free_bytes -= self._estimate_total_bytes(self._running_names)
            for worker in sorted(large, key=lambda w: w.part_type not in self.supervisors):
                if (free_bytes := free_bytes - worker.estimated_bytes) < 0:
                    self._idle.remove(worker)
                    worker.kill()

    async def _take_worker(self, part_type: str, is_urgent: bool) -> _Worker:
        self._idle = [worker for worker in self._idle if worker.process.returncode is None]
        if self._idle:
            worker = max(self._idle, key=lambda worker: worker.part_type == part_type)
            self._idle.remove(worker)
            if worker.is_urgent == is_urgent:
                return worker
            worker.kill()
        process = await asyncio.create_subprocess_exec(
            sys.executable,
            *("-P", "-m", "refbank.server.workers.main", str(os.getpid())),
            str(0 if is_urgent else NICENESS),
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            # Merges run their own threads; BLAS threads would only spin beside them.
            env={**os.environ, "OPENBLAS_NUM_THREADS": "1"},
        )
        return _Worker(process, is_urgent)

    async def _call_worker(self, worker: _Worker, call: _Call) -> Any:
        def take_sample() -> CpuSample:
            sample = sampler.take_sample()
            _used_core_counts.pop(worker, None)
            if call.supervisor is not None:
                call.supervisor.record_sample(sample.exclude_cores(_count_used_cores(worker)))
            _used_core_counts[worker] = sample.used_core_count
            return sample

        try:
            sampler = CpuSampler(worker.process.pid, self._core_count)
        except psutil.NoSuchProcess as error:
            raise UnavailableError("the merge worker exited") from error
        watchdog = asyncio.create_task(worker.watch_progress(take_sample, call))
        if not call.is_optional:
            self._started_at[worker.process.pid] = time.monotonic()
        try:
            if isinstance(result := await worker.call_function(call), MemoryError):
                raise result
            with contextlib.suppress(psutil.NoSuchProcess):
                take_sample()
            return result
        except BaseException:
            worker.kill()
            raise
        finally:
            watchdog.cancel()
            _used_core_counts.pop(worker, None)
            self._started_at.pop(worker.process.pid, None)

    async def run_function(
        self,
        part_type: str,
        function_name: str,
        *arguments: Any,
        answer_request: Callable[[Any], Awaitable[Any]] | None = None,
        is_optional: bool = False,
        is_urgent: bool = False,
        **options: Any,
    ) -> Any:
        """Call "module:function" in a worker. Cancellation kills the worker.

        It runs at the normal priority if it `is_urgent`, or once the part type's supervisor turns
        urgent. Without the privilege to lower a niceness, it then starts again.
        `answer_request` answers the function's calls of `ask_node`. Another node repeats a call
        that `is_optional` if it is late, so it uses only idle cores, and fails without them.
        """
        async with self._part_type_locks[part_type], self._reserve_memory(part_type), self._slots:
            request = encode_message((function_name, arguments, options))
            supervisor = None if is_optional else self.supervisors.get(part_type)
            starts_idle = should_start_idle(self.get_scoring_utilization())
            call = _Call(request, supervisor, answer_request, is_optional, starts_idle)
            while True:
                is_urgent |= bool(supervisor and supervisor.is_urgent)
                worker = await self._take_worker(part_type, is_urgent)
                worker.estimated_bytes = self._estimate_bytes(part_type)
                self._busy.append(worker)
                try:
                    self._stop_large_idle_workers()
                    result = await self._call_worker(worker, call)
                    break
                except MemoryError as error:
                    self._out_of_memory_at[part_type, function_name] = time.monotonic()
                    raise UnavailableError(f"the worker ran out of memory: {error}") from error
                except UnavailableError:
                    if not worker.needs_restart(supervisor):
                        raise
                finally:
                    self._busy.remove(worker)
            self._out_of_memory_at.pop((part_type, function_name), None)
            worker.part_type, worker.idle_since = part_type, time.monotonic()
            self._idle.append(worker)
        if isinstance(result, Exception):
            raise result
        return result

    async def stop_idle_workers(self, idle_seconds: float = _IDLE_SECONDS) -> None:
        for worker in list(self._idle):
            if time.monotonic() - worker.idle_since >= idle_seconds:
                self._idle.remove(worker)
                worker.kill()
