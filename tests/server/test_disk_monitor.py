import asyncio
import errno
import threading

import pytest

from refbank.errors import UnavailableError
from refbank.server import disk_monitor
from refbank.server.disk_monitor import DiskMonitor


def test_only_disk_errors_count_and_they_expire(tmp_path, monkeypatch):
    monitor = DiskMonitor(tmp_path)
    asyncio.run(monitor.probe_disk())
    monitor.record_error(ConnectionResetError(errno.ECONNRESET, "reset"))
    monitor.record_error(UnavailableError("no quorum"))
    assert monitor.can_write
    monitor.record_error(OSError(errno.ENOSPC, "full"))
    asyncio.run(monitor.probe_disk())
    assert not monitor.can_write
    monkeypatch.setattr(disk_monitor, "_FAILURE_SECONDS", 0.0)
    assert monitor.can_write


def test_stall_diverts_new_work_before_it_abandons_running_work(tmp_path, monkeypatch):
    is_unblocked = threading.Event()
    monkeypatch.setattr(disk_monitor, "write_file_atomically", lambda *_: is_unblocked.wait(60))
    monkeypatch.setattr(disk_monitor, "_STALL_SECONDS", 0.0)
    monkeypatch.setattr(disk_monitor, "_POLL_SECONDS", 0.01)

    async def stall_disk():
        monitor, work = DiskMonitor(tmp_path), asyncio.Future()
        probe = asyncio.create_task(monitor.probe_disk())
        call = asyncio.create_task(monitor.watch_merge_step(work))
        assert await monitor.watch_merge_step(asyncio.sleep(0.05, "result")) == "result"
        assert await monitor.watch_request(asyncio.sleep(0, "result")) == "result"
        with pytest.raises(UnavailableError, match="stalled"):
            await monitor.watch_request(asyncio.Future())
        assert not monitor.can_write and not call.done()
        work.set_result("merged")
        assert await call == "merged"
        monkeypatch.setattr(disk_monitor, "_ABANDON_SECONDS", 0.0)
        with pytest.raises(UnavailableError, match="stalled"):
            await monitor.watch_merge_step(work := asyncio.Future())
        assert work.cancelled()
        is_unblocked.set()
        await probe
        assert monitor.can_write

    asyncio.run(stall_disk())
