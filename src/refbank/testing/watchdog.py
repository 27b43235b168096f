"""A script that kills a LocalCluster's process groups when their owner dies without cleaning up.

Each line of standard input lists all current process group IDs. The argument is the owner's ID:
a forked child of the owner can keep the pipe open after the owner's death.
"""

import contextlib
import os
import select
import signal
import sys


def watch_owner(owner_process_id: int) -> None:
    received = b"\n"
    while True:
        if select.select([sys.stdin], [], [], 0.5)[0]:
            if not (chunk := os.read(sys.stdin.fileno(), 2**16)):
                break
            received += chunk
        elif os.getppid() != owner_process_id:
            break
    for group_id in received.split(b"\n")[-2].split():
        with contextlib.suppress(ProcessLookupError):
            os.killpg(int(group_id), signal.SIGKILL)


if __name__ == "__main__":
    watch_owner(int(sys.argv[1]))
