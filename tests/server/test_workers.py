import asyncio
import sys

import pytest
import uvloop

from refbank.server.workers.pool import WorkerPool

WRITER = """
import pathlib, time
from refbank.system.files import AtomicFile
file = AtomicFile(pathlib.Path(directory))
time.sleep(3600)
"""


@pytest.mark.skipif(sys.platform != "linux", reason="needs /proc")
@pytest.mark.timeout(120)
def test_a_cancelled_worker_leaves_no_partial_blob(tmp_path):
    async def cancel_writer():
        call = WorkerPool().run_function("p", "builtins:exec", WRITER, {"directory": tmp_path})
        task = asyncio.create_task(call)
        while not any(tmp_path.iterdir()):
            await asyncio.sleep(0.05)
        task.cancel()
        while any(tmp_path.iterdir()):
            await asyncio.sleep(0.05)
        assert task.cancelled()

    uvloop.run(cancel_writer())
