"""The contract of MetadataStore, for both implementations."""

import asyncio
import contextlib

import aiohttp
import pytest

from refbank.errors import InvalidInputError
from refbank.storage.metadata import RecentKeys


@pytest.fixture(params=["sqlite", "etcd"])
def open_stores(request, create_cluster):
    @contextlib.asynccontextmanager
    async def open_stores():
        async with create_cluster(3, request.param) as cluster:
            await cluster.start(*cluster.nodes)
            yield [node.store for node in cluster.nodes]

    return open_stores


def get_values(result):
    return {key: record.value for key, record in result.records.items()}


async def test_conditions_decide_whether_all_writes_or_none_apply(open_stores):
    async with open_stores() as (store, other_store, _):
        created = await store.transact(conditions={"a": 0}, puts={"a": b"1", "b": b""}, reads=["a"])
        assert created.succeeded
        assert created.get_revision("a") == created.revision > 0
        assert created.get_revision("absent") == 0

        for conditions in (
            {"a": 0},
            {"a": created.revision + 1},
            {"a": b"2"},
            {"absent": b""},
            {"absent": created.revision},
            {"a": b"1", "b": b"other"},
        ):
            result = await other_store.transact(
                conditions=conditions, puts={"c": b"1"}, deletes=["b"], reads=["a", "b", "c"]
            )
            assert not result.succeeded
            assert get_values(result) == {"a": b"1", "b": b""}
            assert not (await store.transact(conditions=conditions)).succeeded

        conditions = {"a": created.revision, "b": b"", "absent": 0}
        result = await other_store.transact(
            conditions=conditions, puts={"a": b"1"}, deletes=["b"], reads=["a", "b"]
        )
        assert result.succeeded
        assert get_values(result) == {"a": b"1"}
        assert result.get_revision("a") > created.revision


async def test_prefixes_match_only_whole_path_segments(open_stores):
    async with open_stores() as (store, other_store, _):
        inside = {"p/a": b"\0\xff", "p/a/b": b"2", "p/\U0001f600%_": b"3"}
        outside = {"p": b"4", "p-changed": b"5", "p0": b"6", "P/a": b"7"}
        await store.transact(puts=inside | outside)
        assert get_values(await other_store.transact(reads=["p/"])) == inside
        assert get_values(await other_store.transact(reads=["p/a"])) == {"p/a": b"\0\xff"}
        result = await other_store.transact(deletes=["p/"], reads=["p/", *outside])
        assert get_values(result) == outside


async def test_concurrent_compare_and_swap_loses_no_update(open_stores):
    async def increment_counter(store):
        for _ in range(10):
            while True:
                seen = await store.transact(reads=["counter"])
                count = int(get_values(seen).get("counter", b"0"))
                result = await store.transact(
                    conditions={"counter": seen.get_revision("counter")},
                    puts={"counter": b"%d" % (count + 1)},
                )
                if result.succeeded:
                    break

    async with open_stores() as stores:
        await asyncio.gather(*map(increment_counter, stores * 2))
        assert get_values(await stores[0].transact(reads=["counter"])) == {"counter": b"60"}


async def test_cached_reads_are_snapshots_that_never_go_back(open_stores):
    async def write_pairs(store):
        for index in range(50):
            await store.transact(puts=dict.fromkeys(["pair/a", "pair/b"], b"%d" % index))

    async with open_stores() as (store, other_store, _):
        writing, revision, values = asyncio.create_task(write_pairs(store)), 0, {}
        while values.get("pair/a") != b"49":
            result = await other_store.read_cached(["pair/a", "pair/b"])
            values = get_values(result)
            assert values.get("pair/a") == values.get("pair/b")
            assert result.revision >= max(revision, result.get_revision("pair/a"))
            revision = result.revision
        await writing


async def test_largest_transaction_and_large_read(open_stores):
    async with open_stores() as (store, other_store, _):
        expected = {}
        for batch in range(50):  # 5 MB in all: above gRPC's default limit of 4 MiB
            puts = {f"large/{batch}/{index}": bytes([index]) * 1000 for index in range(100)}
            await store.transact(puts=puts)
            expected |= puts
        assert get_values(await other_store.transact(reads=["large/"])) == expected
        assert get_values(await store.read_cached(["large/"])) == expected
        result = await store.transact(puts={"large/last": b""}, reads=["large/", "absent/"])
        assert get_values(result) == expected | {"large/last": b""}


async def test_both_stores_refuse_a_transaction_beyond_the_limits_of_etcd(open_stores):
    async with open_stores() as (store, _, _):
        for puts in {f"p/{index}": b"" for index in range(128)}, {"p/0": bytes(1_600_000)}:
            with pytest.raises(InvalidInputError, match="the limits are"):
                await store.transact(puts=puts)
        assert not (await store.transact(reads=["p/"])).records
        puts = {f"p/{index:0200}": bytes(11_400) for index in range(127)}
        assert (await store.transact(conditions=dict.fromkeys(puts, 0), puts=puts)).succeeded


async def test_large_values_are_read_through_a_gateway_that_limits_responses(
    create_cluster, monkeypatch
):
    read_body = aiohttp.ClientResponse.read

    async def read_limited_body(response):  # as etcd 3.4.16 answers
        if len(body := await read_body(response)) <= 2**22:
            return body
        response.status = 429
        return b"grpc: received message larger than max (%d vs. 4194304)" % len(body)

    monkeypatch.setattr(aiohttp.ClientResponse, "read", read_limited_body)
    expected = {f"large/{index}": bytes([index]) * 600_000 for index in range(8)}
    async with create_cluster(3, "etcd") as cluster:
        await cluster.start(*cluster.nodes)
        store, other_store, _ = (node.store for node in cluster.nodes)
        for key, value in expected.items():
            await store.transact(puts={key: value})
        assert get_values(await store.read_cached(["large/"])) == expected
        assert get_values(await other_store.transact(reads=["large/"])) == expected
        result = await store.transact(puts={"hold": b"1"}, reads=["absent", "large/", "hold"])
        assert get_values(result) == expected | {"hold": b"1"}
        await cluster.nodes[2].kill()
        await cluster.start(cluster.nodes[2])  # Its admission reads all keys.


async def test_a_read_of_recent_keys_omits_the_earlier_ones(open_stores):
    async with open_stores() as (store, other_store, _):
        revisions = [(await store.transact(puts={f"a/{i}": b""})).revision for i in range(3)]
        reads = [RecentKeys.create("a/", revisions[1])]
        assert (await other_store.transact(reads=reads)).records.keys() == {"a/1", "a/2"}
        result = await store.transact(puts={"a/3": b""}, reads=[*reads, "a/0"])
        assert result.records.keys() == {"a/0", "a/1", "a/2", "a/3"}
        assert not (await store.read_cached([RecentKeys.create("a/", result.revision + 1)])).records
