"""A signal handler may close the Client whose call it has interrupted."""

import asyncio
import contextlib
import threading
from concurrent.futures import CancelledError

import pytest

from refbank import Client, errors


@pytest.mark.parametrize("is_submitted", [False, True])
def test_a_close_within_the_submission_of_a_call_ends_that_call(
    shared_cluster, monkeypatch, is_submitted
):
    def submit_and_close(coroutine, loop):
        future = submit_coroutine(coroutine, loop) if is_submitted else None
        client.close()
        return future or submit_coroutine(coroutine, loop)

    def run_endless_call():
        try:
            client.submit_call(lambda _: asyncio.Event().wait()).result()
        except (CancelledError, errors.InvalidInputError):
            has_ended.set()

    submit_coroutine, has_ended = asyncio.run_coroutine_threadsafe, threading.Event()
    client = Client(shared_cluster.endpoints, shared_cluster.admin_token)
    monkeypatch.setattr(asyncio, "run_coroutine_threadsafe", submit_and_close)
    threading.Thread(target=run_endless_call, daemon=True).start()
    assert has_ended.wait(60)


def test_a_close_under_the_lock_of_a_calls_future_ends_that_call(shared_cluster, monkeypatch):
    def close_and_wait(future):
        monkeypatch.undo()
        with future._condition:
            client.close()
        return future.result()

    def submit_endless_call(_):
        future = Client.submit_call(client, lambda _: asyncio.Event().wait())
        monkeypatch.setattr(future, "result", lambda: close_and_wait(future))
        return future

    def run_call():
        with contextlib.suppress(errors.UnavailableError):
            client.list_part_types()
        has_ended.set()

    client = Client(shared_cluster.endpoints, shared_cluster.admin_token)
    has_ended = threading.Event()
    monkeypatch.setattr(client, "submit_call", submit_endless_call)
    threading.Thread(target=run_call, daemon=True).start()
    assert has_ended.wait(60)
