"""Socket options that a system or a build of Python may lack or deny."""

import contextlib
import ipaddress
import math
import socket
import struct
import sys
from typing import Any

# Python omits a constant that the headers of its build machine lacked, as conda-forge's does.
_LINUX_OPTIONS = {"SO_MAX_PACING_RATE": 47, "TCP_NOTSENT_LOWAT": 25, "TCP_USER_TIMEOUT": 18}
_UNORDERED = struct.Struct("=20xI200xI")  # tcpi_rcv_mss and, since Linux 5.4, tcpi_rcv_ooopack


def is_loopback_host(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def set_optional_option(connection: Any, name: str, value: int) -> None:
    """Set the option `name`, "SO_..." or "TCP_...", if possible. `connection` may be closed."""
    option = getattr(socket, name, _LINUX_OPTIONS.get(name) if sys.platform == "linux" else None)
    if option is not None:
        level = socket.SOL_SOCKET if name.startswith("SO_") else socket.IPPROTO_TCP
        with contextlib.suppress(OSError, ValueError):  # uvloop's closed socket raises ValueError.
            connection.setsockopt(level, option, value)


def discard_unsent_bytes(connection: Any) -> None:
    """Make the close of `connection`, which may be closed, reset it instead of sending the rest."""
    linger = struct.pack("HH" if sys.platform == "win32" else "ii", 1, 0)
    with contextlib.suppress(OSError, ValueError):
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)


def count_unread_bytes(descriptor: int) -> int:
    """Return the bytes in the kernel's receive buffer, or 0 if `descriptor` is closed."""
    import fcntl  # Windows, which only stations use, has neither.
    import termios

    with contextlib.suppress(OSError):
        return int(struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)))[0])
    return 0


def count_unordered_bytes(connection: Any) -> int:
    """Return about how many bytes have ever arrived behind a lost packet, or 0 if it is unknown."""
    if sys.platform == "linux":
        with contextlib.suppress(AttributeError, OSError, ValueError, struct.error):
            content = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _UNORDERED.size)
            return math.prod(_UNORDERED.unpack(content))
    return 0


def create_listener(host: str, port: int) -> socket.socket:
    """An empty `host` means all interfaces, with those of IPv6 if the system has it."""
    is_dual_stack = not host and socket.has_dualstack_ipv6()
    family = socket.AF_INET6 if is_dual_stack or ":" in host else socket.AF_INET
    return socket.create_server((host, port), family=family, dualstack_ipv6=is_dual_stack)
