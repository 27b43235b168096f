"""A worker's requests to the storage group, which its node passes on."""

from __future__ import annotations

import threading
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from refbank.banks.subtasks import DraftProgress, NewBase, Subtask
from refbank.server.workers.channel import ask_node

# Subtasks start a batch, and None says that the worker has run the one that it was given. The
# answer to both is the index of the next one to run, or else the other nodes' results.
GroupRequest = list[Subtask] | None | DraftProgress | NewBase
GroupAnswer = int | dict[int, bytes] | None

_report_lock = threading.Lock()


@dataclass(frozen=True)
class WorkerGroup:
    """Implements `Group`."""

    node_count: int

    def run_subtasks(
        self, subtasks: Sequence[Subtask], run_locally: Callable[[int], None]
    ) -> dict[int, bytes]:
        answer: int | dict[int, bytes] = ask_node(list(subtasks))
        while isinstance(answer, int):
            run_locally(answer)
            answer = ask_node(None)
        return answer

    def report_progress(self, progress: DraftProgress | NewBase) -> None:
        with _report_lock:
            ask_node(progress)
