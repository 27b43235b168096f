"""A worker process: `main PARENT_PID NICENESS` runs pickled calls from its parent node."""

from __future__ import annotations

import contextlib
import os
import pkgutil
import sys
import threading
import time
import traceback
from typing import Any

from refbank.errors import RefbankError
from refbank.server.workers.channel import connect_to_node, receive_message, send_message
from refbank.storage.blobs import MissingBlobError
from refbank.system.memory import prefer_as_oom_victim


def _exit_with_parent(parent_id: int) -> None:
    while os.getppid() == parent_id:
        time.sleep(0.5)
    os._exit(1)


def _call_function(function_name: str, arguments: tuple[Any, ...], options: dict[str, Any]) -> Any:
    try:
        return pkgutil.resolve_name(function_name)(*arguments, **options)
    except (MissingBlobError, OSError) as error:
        return error
    except MemoryError as error:
        return MemoryError(str(error))
    except Exception:
        return RefbankError(f"{function_name} failed: {traceback.format_exc()}")


def main() -> None:
    prefer_as_oom_victim()  # The kernel would otherwise choose the larger, scoring process.
    with contextlib.suppress(AttributeError, OSError):
        os.nice(int(sys.argv[2]))
    threading.Thread(target=_exit_with_parent, args=(int(sys.argv[1]),), daemon=True).start()
    connect_to_node(sys.stdin.buffer, os.fdopen(os.dup(1), "wb"))
    os.dup2(2, 1)
    with contextlib.suppress(EOFError):
        while True:
            send_message(_call_function(*receive_message()))


if __name__ == "__main__":
    main()
