"""Socket options that a system or a build of Python may lack or deny."""

import contextlib
import socket
import sys
from typing import Any

# Python omits a constant that the headers of its build machine lacked, as conda-forge's does.
_LINUX_OPTIONS = {"SO_MAX_PACING_RATE": 47, "TCP_NOTSENT_LOWAT": 25}


def set_optional_option(connection: Any, name: str, value: int) -> None:
    """Set the option `name`, "SO_..." or "TCP_...", if possible. `connection` may be closed."""
    option = getattr(socket, name, _LINUX_OPTIONS.get(name) if sys.platform == "linux" else None)
    if option is not None:
        level = socket.SOL_SOCKET if name.startswith("SO_") else socket.IPPROTO_TCP
        with contextlib.suppress(OSError, ValueError):  # uvloop's closed socket raises ValueError.
            connection.setsockopt(level, option, value)
