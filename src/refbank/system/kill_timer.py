"""A kernel timer that kills this process, also while it is stopped or its cgroup v2 is frozen."""

from __future__ import annotations

import ctypes
import os
import signal
import time

_SIGEV_SIGNAL = 0


class _SignalEvent(ctypes.Structure):
    _fields_ = (
        ("value", ctypes.c_void_p),
        ("signal_number", ctypes.c_int),
        ("notification", ctypes.c_int),
        ("padding", ctypes.c_byte * 64),
    )


def _check_status(status: int) -> None:
    if status != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


class KillTimer:
    """`signal.alarm` would not do: a stopped process acts on no signal but SIGKILL and SIGCONT."""

    def __init__(self) -> None:
        """Raises OSError on a system without POSIX timers."""
        self._library, self._timer_id = ctypes.CDLL("librt.so.1", use_errno=True), ctypes.c_void_p()
        event = _SignalEvent(signal_number=signal.SIGKILL, notification=_SIGEV_SIGNAL)
        pointers = ctypes.byref(event), ctypes.byref(self._timer_id)
        _check_status(self._library.timer_create(time.CLOCK_MONOTONIC, *pointers))

    def set_timeout(self, seconds: int) -> None:
        """Replace the previous deadline."""
        interval_and_timeout = (ctypes.c_long * 4)(0, 0, seconds, 0)
        _check_status(self._library.timer_settime(self._timer_id, 0, interval_and_timeout, None))
