"""The dispatcher's backlog counts for admission only while it exists."""

import asyncio
import threading
from unittest.mock import Mock

from refbank.server.scoring.service import ScoringService
from refbank.server.scoring.workers import ScoringWorkers


async def test_the_backlog_of_the_last_frame_expires():
    service = ScoringService(Mock(), Mock(), Mock(), Mock(), workers := ScoringWorkers(1), Mock())
    service.start()
    try:
        workers.record_inflow(700, 5.0)
        assert workers.answer_probe(("station", "live")).is_full
        await service.supervise_threads()
        service.dispatchers.select_dispatcher().call_soon((is_done := threading.Event()).set)
        await asyncio.to_thread(is_done.wait)
        assert not workers.answer_probe(("station", "live")).is_full
    finally:
        service.stop()
