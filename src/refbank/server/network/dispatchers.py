"""Spreads a node's scoring connections over as many dispatchers as its interpreter can run."""

from __future__ import annotations

import math
from collections.abc import Callable

from refbank.interpreter import is_gil_enabled
from refbank.server.network.dispatcher import Dispatcher

# Receiving a part takes up to a fifth of the time of the fastest search.
_CORES_PER_RECEIVER = 2
# All workers wait for the GIL of a preempted dispatcher. Beyond this, one worker fewer is faster.
_MAX_WAITING_CORE_COUNT = 1.3


class Dispatchers:
    """With a GIL, one dispatcher has several readers. Without, each dispatcher decrypts itself.

    See journal/node-interpreter-lock.md.
    """

    def __init__(self, core_count: int, record_inflow: Callable[[int, float], None]) -> None:
        """`record_inflow` gets the number of requests that are being received, and their wait."""
        self._core_count, self._has_gil = core_count, is_gil_enabled()
        count = math.ceil(core_count / _CORES_PER_RECEIVER)
        self._dispatchers = [*map(Dispatcher, [count] if self._has_gil else count * [0])]
        self._record_inflow, self._selected_index = record_inflow, 0

    def start(self) -> None:
        for dispatcher in self._dispatchers:
            dispatcher.start()

    def stop(self) -> None:
        for dispatcher in self._dispatchers:
            dispatcher.stop()

    @property
    def needs_own_core(self) -> bool:
        waiting_core_count = self._dispatchers[0].core_share * self._core_count
        is_busy = self._core_count > 2 and waiting_core_count > _MAX_WAITING_CORE_COUNT
        return self._has_gil and is_busy

    def select_dispatcher(self) -> Dispatcher:
        """Call it on the event loop."""
        self._selected_index = (self._selected_index + 1) % len(self._dispatchers)
        return self._dispatchers[self._selected_index]

    def report_backlog(self, dispatcher: Dispatcher) -> None:
        """Call it on the thread of `dispatcher`. Connections are spread evenly, so its backlog
        stands for that of each other one."""
        count, seconds = dispatcher.measure_backlog()
        self._record_inflow(count * len(self._dispatchers), seconds)

    def supervise_channels(self) -> None:
        """Call it periodically."""
        for dispatcher in self._dispatchers:
            dispatcher.call_soon(dispatcher.supervise_channels)
            dispatcher.call_soon(self.report_backlog, dispatcher)  # No further frame may arrive.
