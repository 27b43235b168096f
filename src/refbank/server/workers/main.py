"""A worker process: `main PARENT_PID NICENESS` runs pickled calls from its parent node."""

from __future__ import annotations

import contextlib
import os
import pickle
import pkgutil
import sys
import threading
import time
import traceback

from refbank.errors import RefbankError
from refbank.storage.blobs import MissingBlobError
from refbank.system.memory import prefer_as_oom_victim


def _exit_with_parent(parent_id: int) -> None:
    while os.getppid() == parent_id:
        time.sleep(0.5)
    os._exit(1)


def main() -> None:
    prefer_as_oom_victim()  # The kernel would otherwise choose the larger, scoring process.
    with contextlib.suppress(AttributeError, OSError):
        os.nice(int(sys.argv[2]))
    threading.Thread(target=_exit_with_parent, args=(int(sys.argv[1]),), daemon=True).start()
    replies = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)
    while size := sys.stdin.buffer.read(8):
        function_name, arguments, options = pickle.loads(
            sys.stdin.buffer.read(int.from_bytes(size, "little"))
        )
        try:
            result = pkgutil.resolve_name(function_name)(*arguments, **options)
        except (MissingBlobError, OSError) as error:
            result = error
        except MemoryError as error:
            result = MemoryError(str(error))
        except Exception:
            result = RefbankError(f"{function_name} failed: {traceback.format_exc()}")
        reply = pickle.dumps(result)
        replies.write(len(reply).to_bytes(8, "little") + reply)
        replies.flush()


if __name__ == "__main__":
    main()
