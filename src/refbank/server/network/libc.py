"""System calls that keep the GIL. They must not block. Exchanging the GIL would take longer."""

import ctypes
from typing import Any

LIBC = ctypes.PyDLL(None)
for _function in LIBC.read, LIBC.write:
    _function.argtypes = ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t


def get_address(function: Any) -> int:
    return ctypes.cast(function, ctypes.c_void_p).value or 0
