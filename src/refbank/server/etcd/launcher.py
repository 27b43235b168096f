"""A script: `launcher.py PARENT_PID PROGRAM [ARGUMENT ...]` runs a program that Linux kills
when its parent dies. It is a separate process because `preexec_fn` is unsafe with threads."""

import ctypes
import os
import signal
import sys

_PR_SET_PDEATHSIG = 1

if __name__ == "__main__":
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() == int(sys.argv[1]):
        os.execv(sys.argv[2], sys.argv[2:])
