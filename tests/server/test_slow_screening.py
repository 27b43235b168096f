"""A screening whose preparation outlasts the upload's timeout is not repeated by the retry."""

import asyncio
import threading

import pytest

from refbank.protocol.ledger import ContributionQuery
from refbank.server.review.copy_screen import CopyScreen
from refbank.server.review.screening import Screen


@pytest.mark.parametrize(
    ("owner", "name"), [(Screen, "_create_snapshot"), (CopyScreen, "_read_removed_rows")]
)
async def test_a_retry_uses_the_preparation_of_its_cancelled_attempt(
    nodes, create_rows, monkeypatch, owner, name
):
    def submit_rows(station_id, rows, **options):
        query = ContributionQuery(station_id=station_id, sequence=1, **options)
        return asyncio.create_task(nodes[0].ingest.submit_contribution(query, rows))

    def prepare_slowly(*arguments):
        calls.append(arguments)
        has_started.set()
        may_finish.wait(60)
        return prepare(*arguments)

    await submit_rows("seed", create_rows(500, 1), skip_review=True)
    receipt = await submit_rows("a", 10 * create_rows(1, 2), skip_review=True)
    await nodes[0].retract_contribution(receipt)
    await nodes[0].publish_version()
    prepare, calls = getattr(owner, name), []
    has_started, may_finish = threading.Event(), threading.Event()
    monkeypatch.setattr(owner, name, prepare_slowly)
    attempt = submit_rows("b", rows := create_rows(50, 3))
    assert await asyncio.to_thread(has_started.wait, 60)
    attempt.cancel()
    retry = submit_rows("b", rows)
    may_finish.set()
    assert (await retry).station_id == "b"
    assert len(calls) == 1
