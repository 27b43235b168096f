"""The contract of MetadataStore, for both implementations."""

import asyncio
import contextlib

import pytest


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
