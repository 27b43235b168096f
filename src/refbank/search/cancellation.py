"""Stops running searches from another thread."""

from __future__ import annotations

import numpy as np

from refbank.errors import UnavailableError


class SearchCancelledError(UnavailableError):
    """The search was stopped through its `Cancellation`, and has no result."""


class Cancellation:
    """A flag that the kernels poll. It is thread-safe, and any number of searches can share it."""

    def __init__(self) -> None:
        self.flag = np.zeros(1, np.int64)

    @property
    def is_cancelled(self) -> bool:
        return bool(self.flag[0])

    def cancel(self) -> None:
        """Make the running and all later searches with this object raise. It does not block."""
        self.flag[0] = 1

    def raise_if_cancelled(self) -> None:
        if self.is_cancelled:
            raise SearchCancelledError("the search was cancelled before it finished")
