"""A late read continues at a faster source, and wastes little if there is none."""

import asyncio
from collections import Counter

import pytest

from refbank.errors import NotFoundError, UnavailableError
from refbank.lateness import EXPECTED_BYTES_PER_SECOND as FAST
from refbank.replication.hedged_reads import SourceRates, read_hedged

CONTENT = bytes(range(251)) * 40_000
CHUNK_BYTES, SLOW = 10_000, 25_000


class Sources:
    """Each of `rates` maps an offset to the bytes per second, or to an error."""

    def __init__(self, **rates):
        self._rates, self._measured = rates, SourceRates()
        self.sent_bytes, self.request_counts = Counter(), Counter()

    async def _read_source(self, url, offset):
        self.request_counts[url] += 1
        await asyncio.sleep(0.5)
        for start in range(offset, len(CONTENT), CHUNK_BYTES):
            if isinstance(rate := self._rates[url](start), Exception):
                raise rate
            await asyncio.sleep(CHUNK_BYTES / rate)
            self.sent_bytes[url] += CHUNK_BYTES
            yield CONTENT[start : start + CHUNK_BYTES]

    async def time_read(self, write_seconds=0.0):
        loop, content = asyncio.get_running_loop(), bytearray()
        started_at = loop.time()
        async for chunk in read_hedged(self._read_source, [*self._rates], 0, self._measured):
            content += chunk
            await asyncio.sleep(write_seconds)
        assert content == CONTENT
        return loop.time() - started_at


@pytest.mark.parametrize("slow_offset", [0, len(CONTENT) // 2])
@pytest.mark.parametrize("rate", [1e-3, SLOW])
def test_a_late_read_continues_at_a_faster_source(run_in_virtual_time, slow_offset, rate):
    sources = Sources(a=lambda offset: rate if offset >= slow_offset else FAST, b=lambda _: FAST)
    assert run_in_virtual_time(sources.time_read()) < 5
    assert run_in_virtual_time(sources.time_read()) < 1
    assert sources.sent_bytes.total() < 2.01 * len(CONTENT)


def test_a_source_that_gets_the_blob_later_takes_over(run_in_virtual_time):
    def get_rate(offset):
        return FAST if offset > 20 * SLOW else NotFoundError("no blob")

    sources = Sources(a=lambda _: SLOW, b=lambda _: NotFoundError("no blob"), c=get_rate)
    assert run_in_virtual_time(sources.time_read()) < 30
    assert sources.request_counts["a"] == 1


def test_the_first_source_resumes_if_the_second_fails(run_in_virtual_time):
    def get_rate(offset):
        return FAST if offset < 0.99 * len(CONTENT) else UnavailableError("it has crashed")

    assert run_in_virtual_time(Sources(a=lambda _: SLOW, b=get_rate).time_read()) < 15


def test_a_failure_of_the_first_source_is_raised(run_in_virtual_time):
    with pytest.raises(NotFoundError):
        run_in_virtual_time(Sources(a=lambda _: NotFoundError(""), b=lambda _: FAST).time_read())


def test_the_search_ends_if_the_link_of_the_receiver_is_slow(run_in_virtual_time):
    sources = Sources(a=lambda _: 4 * SLOW, b=lambda _: 4 * SLOW, c=lambda _: 4 * SLOW)
    assert run_in_virtual_time(sources.time_read()) < len(CONTENT) / (4 * SLOW) + 2
    assert sources.request_counts.total() == 3


def test_a_slow_disk_of_the_receiver_makes_no_source_late(run_in_virtual_time):
    sources = Sources(a=lambda _: FAST, b=lambda _: FAST)
    run_in_virtual_time(sources.time_read(write_seconds=0.1))
    assert sources.request_counts == {"a": 1}
