"""Usage: sync_delay.py DELAY_PATH COMMAND...  Runs COMMAND as if its disk were slow.

Each fsync and fdatasync of COMMAND and of its descendants first waits for the seconds in
DELAY_PATH, if that file exists. A seccomp filter reports the calls, so it works for etcd too, and
without root. It needs Linux 5.19.
"""

from __future__ import annotations

import contextlib
import ctypes
import fcntl
import os
import select
import socket
import struct
import sys
import time
from pathlib import Path

# The numbers of seccomp, fsync and fdatasync
_SYSTEM_CALLS = {"x86_64": (317, 74, 75), "aarch64": (277, 82, 83)}
_PR_SET_NO_NEW_PRIVS, _SECCOMP_SET_MODE_FILTER = 38, 1
_NEW_LISTENER, _WAIT_KILLABLE = 1 << 3, 1 << 5  # Other signals then do not interrupt a call.
_BPF_LOAD_WORD, _BPF_JUMP_IF_EQUAL, _BPF_RETURN = 0x20, 0x15, 0x06
_RETURN_ALLOW, _RETURN_NOTIFY = 0x7FFF0000, 0x7FC00000
_NOTIFY_RECEIVE, _NOTIFY_SEND, _FLAG_CONTINUE = 0xC0502100, 0xC0182101, 1
_NOTIFICATION_BYTES = 80
_POLL_MILLISECONDS = 10


def _install_filter() -> int:
    """Return the descriptor on which the calls are reported."""
    seccomp, fsync, fdatasync = _SYSTEM_CALLS[os.uname().machine]
    instructions = [
        (_BPF_LOAD_WORD, 0, 0, 0),
        (_BPF_JUMP_IF_EQUAL, 2, 0, fsync),
        (_BPF_JUMP_IF_EQUAL, 1, 0, fdatasync),
        (_BPF_RETURN, 0, 0, _RETURN_ALLOW),
        (_BPF_RETURN, 0, 0, _RETURN_NOTIFY),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *i) for i in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    libc = ctypes.CDLL(None, use_errno=True)
    libc.prctl(_PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
    flags = _NEW_LISTENER | _WAIT_KILLABLE
    descriptor: int = libc.syscall(seccomp, _SECCOMP_SET_MODE_FILTER, flags, program)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), "seccomp(SECCOMP_SET_MODE_FILTER) failed")
    return descriptor


def _read_delay_seconds(path: Path) -> float:
    try:
        return float(path.read_text() or 0)
    except FileNotFoundError:
        return 0.0


def _delay_calls(descriptor: int, delay_path: Path) -> None:
    """Return once the last filtered process has exited. Concurrent calls wait concurrently."""
    poller = select.poll()
    poller.register(descriptor, select.POLLIN)
    waiting: list[tuple[float, int]] = []  # each call's start time and ID, oldest first
    while True:
        for _, flags in poller.poll(_POLL_MILLISECONDS if waiting else None):
            if not flags & select.POLLIN:
                return
            with contextlib.suppress(FileNotFoundError):  # The caller was killed.
                fcntl.ioctl(descriptor, _NOTIFY_RECEIVE, request := bytearray(_NOTIFICATION_BYTES))
                waiting.append((time.monotonic(), struct.unpack_from("Q", request)[0]))
        due_at = time.monotonic() - _read_delay_seconds(delay_path)
        while waiting and waiting[0][0] <= due_at:
            response = struct.pack("QqiI", waiting.pop(0)[1], 0, 0, _FLAG_CONTINUE)
            with contextlib.suppress(FileNotFoundError):
                fcntl.ioctl(descriptor, _NOTIFY_SEND, response)


def get_command_prefix(delay_path: Path) -> list[str]:
    return [sys.executable, "-I", "-S", __file__, str(delay_path)]


def main() -> None:
    command_socket, supervisor_socket = socket.socketpair()
    if (child_id := os.fork()) == 0:
        if os.fork() == 0:  # Not a descendant of COMMAND, so the signals of a fault miss it.
            os.setsid()
            command_socket.close()
            for descriptor in socket.recv_fds(supervisor_socket, 1, 1)[1]:
                _delay_calls(descriptor, Path(sys.argv[1]))
        os._exit(0)
    os.waitpid(child_id, 0)
    socket.send_fds(command_socket, [b"\0"], [listener := _install_filter()])
    os.close(listener)
    os.execvp(sys.argv[2], sys.argv[2:])


if __name__ == "__main__":
    main()
