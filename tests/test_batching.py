import asyncio

import pytest

from refbank import batching
from refbank.batching import Batcher


class Doubler:
    def __init__(self):
        self.batches, self.may_finish, self.batcher = [], asyncio.Event(), Batcher(self.run_batch)

    async def run_batch(self, calls):
        self.batches.append([call.argument for call in calls])
        if self.batches[-1] == [0]:
            await self.may_finish.wait()
        for call in calls:
            if call.argument is None:
                raise ValueError("no argument")
            call.finish(2 * call.argument)

    async def start_calls(self, *arguments):
        tasks = [asyncio.create_task(self.batcher.submit(argument)) for argument in arguments]
        for _ in range(5):
            await asyncio.sleep(0)
        return tasks


async def test_calls_that_arrive_during_a_batch_form_the_next_one(monkeypatch):
    monkeypatch.setattr(batching, "_WINDOW_SECONDS", 3600.0)
    doubler = Doubler()
    tasks = [task for argument in range(4) for task in await doubler.start_calls(argument)]
    assert doubler.batches == [[0]]
    tasks.pop(2).cancel()
    doubler.may_finish.set()
    assert await asyncio.gather(*tasks) == [0, 2, 6]
    assert doubler.batches == [[0], [1, 3]]


async def test_a_batch_that_hangs_delays_only_its_own_calls():
    doubler = Doubler()
    (hanging,) = await doubler.start_calls(0)
    assert await doubler.batcher.submit(1) == 2
    assert not hanging.done()
    doubler.may_finish.set()
    assert await hanging == 0


async def test_an_error_of_a_batch_is_that_of_its_unfinished_calls():
    finished, failed = await Doubler().start_calls(1, None)
    assert await finished == 2
    with pytest.raises(ValueError, match="no argument"):
        await failed
