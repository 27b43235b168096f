"""One factor that shortens polls and waits in tests; see journal/test-speed.md.

It never applies to a timeout, a lease or a heartbeat, which a busy machine would then miss.
"""

from __future__ import annotations

import contextlib
import os
from collections.abc import Iterator

TIMER_SCALE_VARIABLE = "REFBANK_TIMER_SCALE"
_MIN_SCALED_SECONDS = 0.25  # More frequent polls cost more CPU time than they save.


def scale_timer(seconds: float) -> float:
    """Return `seconds`, unless `LocalCluster(timer_scale=...)` has set a factor below 1."""
    scale = float(os.environ.get(TIMER_SCALE_VARIABLE, 1))
    return min(seconds, max(seconds * scale, _MIN_SCALED_SECONDS))


@contextlib.contextmanager
def set_timer_scale(scale: float) -> Iterator[None]:
    """Apply `scale` to this process and to those that it starts, since their timers interact."""
    previous = os.environ.get(TIMER_SCALE_VARIABLE, "1")
    os.environ[TIMER_SCALE_VARIABLE] = str(scale)
    try:
        yield
    finally:
        os.environ[TIMER_SCALE_VARIABLE] = previous
