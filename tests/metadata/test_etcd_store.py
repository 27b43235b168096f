import asyncio
import base64
import bisect
import os
import ssl
from types import SimpleNamespace
from unittest.mock import AsyncMock

import psutil
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from refbank.errors import UnavailableError
from refbank.server.etcd import member as etcd_member
from refbank.server.etcd import process as etcd_process
from refbank.storage import etcd_client, etcd_store
from refbank.storage.etcd_client import EtcdClient, RequestRejectedError
from refbank.storage.etcd_store import EtcdStore, encode_transaction, run_transaction
from refbank.testing.waiting import wait_until


async def call_members(outcomes, *, is_idempotent):
    """Return the result or error of one call, and the endpoints that it reached."""
    called = []

    async def call_member(endpoint):
        called.append(endpoint)
        if outcomes[endpoint] is None:
            await asyncio.Event().wait()
        if isinstance(outcomes[endpoint], Exception):
            raise outcomes[endpoint]
        return outcomes[endpoint]

    client = EtcdClient(lambda: list(outcomes), ssl.create_default_context())
    call = client.call_any_member(call_member, is_idempotent=is_idempotent)
    return (await asyncio.gather(call, return_exceptions=True))[0], called


async def test_write_is_resent_only_after_a_certain_rejection():
    outcomes = {"a": RequestRejectedError("no leader"), "b": UnavailableError("timeout"), "c": 1}
    assert await call_members(outcomes, is_idempotent=False) == (outcomes["b"], ["a", "b"])
    assert await call_members(outcomes, is_idempotent=True) == (1, ["a", "b", "c"])


async def test_only_intact_values_of_the_known_format_are_read():
    async def read_value(stored):
        async def post_request(path, body):
            item = {"key": base64.b64encode(b"key"), "value": base64.b64encode(stored)}
            responses = [{}, {"response_range": {"kvs": [item]}}]
            return {"header": {"revision": 1}, "succeeded": True, "responses": responses}

        result = await run_transaction(post_request, encode_transaction(reads=["key"]))
        return result.records["key"].value

    checksum = bytes.fromhex("ed94207f5fdf7fa5")
    assert await read_value(b"\1" + checksum + b"value") == b"value"
    for stored in (b"\2" + checksum + b"value", b"\1" + checksum + b"other"):
        with pytest.raises(UnavailableError, match="corrupt, or its format version is not 1"):
            await read_value(stored)


async def test_only_reads_are_hedged():
    assert await call_members({"a": None, "b": 1}, is_idempotent=True) == (1, ["a", "b"])
    error, called = await call_members({"a": None, "b": 1}, is_idempotent=False)
    assert isinstance(error, UnavailableError)
    assert called == ["a"]


async def test_unresponsive_member_does_not_exhaust_the_connection_pool(monkeypatch):
    monkeypatch.setattr("refbank.storage.etcd_client._CONNECT_TIMEOUT_SECONDS", 600)
    stalled_requests = asyncio.Semaphore(0)

    async def stall_request(_):
        stalled_requests.release()
        await asyncio.Event().wait()

    async def answer_request(_):
        return web.json_response({"answered": True})

    client = EtcdClient(list, ssl.create_default_context())
    async with RawTestServer(stall_request) as stalled, RawTestServer(answer_request) as healthy:
        stalled_url, healthy_url = (f"http://127.0.0.1:{s.port}" for s in (stalled, healthy))
        calls = [client.post_request(stalled_url, "kv/txn", {}, 600) for _ in range(100)]
        stalled_calls = asyncio.gather(*calls, return_exceptions=True)
        try:
            for _ in calls:
                await stalled_requests.acquire()
            assert await client.post_request(healthy_url, "kv/txn", {}) == {"answered": True}
        finally:
            await client.close()
            await stalled_calls


def is_thread_stopped(thread):
    return psutil.Process(thread.id).status() == psutil.STATUS_STOPPED


async def test_paused_member_does_not_block_and_a_minority_refuses(create_cluster):
    async with create_cluster(3) as cluster:
        await cluster.start(*cluster.nodes)
        first, second, third = cluster.nodes
        values = await cluster.write_values(first, "before", 2)
        first.find_etcd().suspend()
        values |= await cluster.write_values(first, "during", 2)
        await cluster.check_values(values, *cluster.nodes)
        (etcd := second.find_etcd()).suspend()
        # The other threads run until the one that gets the signal is scheduled.
        wait_until(lambda: all(map(is_thread_stopped, etcd.threads())))
        for arguments in ({"reads": ["before/"]}, {"puts": {"refused": b""}}):
            with pytest.raises(UnavailableError):
                await third.store.transact(**arguments)
        first.find_etcd().resume()
        await cluster.check_values(values, *cluster.nodes)


async def test_every_etcd_port_requires_a_client_certificate(create_cluster):
    async with create_cluster(1) as cluster:
        await cluster.start(node := cluster.nodes[0])
        member = node.config.member
        etcd = node.rejoin._etcd_member._etcd
        assert etcd.client_socket_path.parent.stat().st_mode & 0o077 == 0
        assert node.find_etcd().net_connections("inet") == []
        context = ssl.create_default_context(cafile=node.config.ca_certificate)
        client = EtcdClient(list, context)
        await node.wait_for_peer_port()
        for url in (member.etcd_client_url, member.etcd_peer_url):
            with pytest.raises(UnavailableError, match=r"did not answer|is unreachable"):
                await client.post_request(url, "kv/txn", {})
        await client.close()
        context.load_cert_chain(node.config.certificate, node.config.private_key)
        store = EtcdStore(lambda: [member.etcd_client_url], context)
        assert (await store.transact()).succeeded
        await store.close()


async def test_writes_resume_after_the_space_quota_is_exceeded(create_cluster, monkeypatch):
    list_arguments = etcd_process._list_arguments
    monkeypatch.setattr(
        etcd_process,
        "_list_arguments",
        lambda *arguments: [*list_arguments(*arguments), f"--quota-backend-bytes={2**22}"],
    )
    monkeypatch.setattr(etcd_member, "VERIFICATION_INTERVAL_SECONDS", 3.0)
    async with create_cluster(3) as cluster:
        await cluster.start(*cluster.nodes)
        node = cluster.nodes[0]
        with pytest.raises(UnavailableError, match="space exceeded"):
            while True:
                await node.store.transact(puts={"overwritten": os.urandom(200_000)})
        values = await cluster.write_values(node, "after")
        await cluster.check_values(values, *cluster.nodes)
        assert [node.repair_count for node in cluster.nodes] == [0, 0, 0]


async def read_pages(monkeypatch, key_count, failing_page=None):
    """Read from members whose clock advances by 3 s for each page. Return the requests."""
    clock, requests = SimpleNamespace(now=0.0), []
    monkeypatch.setattr(etcd_client, "time", SimpleNamespace(monotonic=lambda: clock.now))
    keys = [f"tail/{index:06}" for index in range(key_count)]

    def create_page(read):
        first = bisect.bisect_left(keys, read["key"].decode())
        kvs = [
            {
                "key": base64.b64encode(key.encode()),
                "value": base64.b64encode(etcd_store._encode_value(key, b"value")),
            }
            for key in keys[first : first + read["limit"]]
        ]
        return {"kvs": kvs, "more": first + len(kvs) < key_count}

    async def post_request(endpoint, path, body):
        requests.append(endpoint)
        if failing_page is not None and len(requests) >= failing_page:
            raise UnavailableError("timeout")
        clock.now += 3
        if path == "kv/range":
            return create_page(body)
        page = create_page(body["success"][0]["request_range"])
        return {
            "header": {"revision": 1},
            "succeeded": True,
            "responses": [{"response_range": page}],
        }

    store = EtcdStore(lambda: ["a", "b"], ssl.create_default_context())
    store._client.post_request, store._revision_check = post_request, AsyncMock()
    assert list((await store.read_cached(["tail/"])).records) == keys
    return requests


async def test_a_long_read_takes_few_pages(monkeypatch):
    assert len(await read_pages(monkeypatch, 120_000)) < 12


async def test_a_failed_page_is_no_lost_quorum(monkeypatch):
    with pytest.raises(UnavailableError, match=r"^a read of etcd failed after 2 responses"):
        await read_pages(monkeypatch, 10_000, failing_page=3)


async def test_each_response_restarts_the_timeout_and_the_hedge_delay(monkeypatch):
    clock, progress, called = SimpleNamespace(now=0.0), etcd_client.CallProgress(), []
    monkeypatch.setattr(etcd_client, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(etcd_client, "_HEDGE_DELAY_SECONDS", 0.001)

    async def read_slowly(endpoint):
        called.append(endpoint)
        for _ in range(10):
            clock.now += 3
            progress.record_response()
            await asyncio.sleep(0.002)  # The caller checks its deadlines.
        return "pages"

    client = EtcdClient(lambda: ["a", "b"], ssl.create_default_context())
    result = await client.call_any_member(read_slowly, is_idempotent=True, progress=progress)
    assert (result, called) == ("pages", ["a"])


def create_stalled_client(monkeypatch):
    """Return a client whose clock stands still, and whose members all wait for one event."""
    monkeypatch.setattr(etcd_client, "time", SimpleNamespace(monotonic=lambda: 0.0))
    monkeypatch.setattr(etcd_client, "_HEDGE_DELAY_SECONDS", 0.0)
    monkeypatch.setattr(etcd_client, "_RETRY_DELAY_SECONDS", 0.001)
    monkeypatch.setattr(etcd_client, "REQUEST_TIMEOUT_SECONDS", 600)
    return EtcdClient(lambda: ["own", "other"], ssl.create_default_context())


async def test_reads_that_wait_for_a_slow_quorum_are_not_repeated_at_other_members(monkeypatch):
    client, called, cancelled = create_stalled_client(monkeypatch), [], []

    async def read_slowly(endpoint):
        called.append(endpoint)
        try:
            for _ in range(20 if endpoint == "own" else 10**9):
                await asyncio.sleep(0.001)
        except asyncio.CancelledError:
            cancelled.append(endpoint)
            raise

    await client.call_any_member(read_slowly, is_idempotent=True)
    calls = (client.call_any_member(read_slowly, is_idempotent=True) for _ in range(30))
    await asyncio.gather(*calls)
    assert (called.count("own"), called.count("other")) == (31, 1)
    assert not cancelled  # That would close a connection.
    await client.close()


def test_one_success_of_another_member_lets_all_calls_fail_over():
    limit = etcd_client.FailoverLimit()
    assert [limit.acquire_permit(0.0) for _ in range(3)] == [True] * 3
    limit.record_outcome(False)
    assert [limit.acquire_permit(now) for now in (0.1, 1.0, 1.1)] == [False, True, False]
    limit.record_outcome(True)
    assert [limit.acquire_permit(1.2) for _ in range(3)] == [True] * 3


@pytest.mark.parametrize("has_answered_others", [True, False])
async def test_only_a_silent_member_loses_the_next_calls(monkeypatch, has_answered_others):
    client, called = create_stalled_client(monkeypatch), []

    async def time_out(endpoint):
        called.append(endpoint)
        if has_answered_others:
            client._answered_at[endpoint] = 0.0
        raise UnavailableError("timeout")

    for _ in range(2):
        with pytest.raises(UnavailableError):
            await client.call_any_member(time_out, is_idempotent=False)
    assert called == ["own", "own" if has_answered_others else "other"]


def test_a_read_puts_each_key_into_the_raft_log_once():
    assert str(encode_transaction(reads=["heads/door"])).count("heads/door") == 1
