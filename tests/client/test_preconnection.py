import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

from refbank.protocol import transport
from refbank.protocol.failover import NodeHealth
from refbank.protocol.messages import Replica
from refbank.protocol.scores import ShardReply
from refbank.scoring.remote.replicas import Replicas


def test_prepared_client_opens_no_connection_for_its_first_part(
    shared_cluster, published_bank, monkeypatch
):
    addresses, create_socket = [], transport.create_keepalive_socket

    def record_socket(address):
        addresses.append(address)
        return create_socket(address)

    monkeypatch.setattr(transport, "create_keepalive_socket", record_socket)
    monkeypatch.setattr("refbank.protocol.stream_pool.IDLE_SECONDS", 0.0)

    async def score_first_part():
        async with shared_cluster.create_async_client() as client:
            await client.prepare_scoring("absent")
            await client.prepare_scoring(published_bank.name)
            await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})
            prepared_count = len(addresses)
            result = await client.score_patches(published_bank.name, published_bank.rows[:5])
            assert not result.distances.any()
            assert len(addresses) == prepared_count > 0

    asyncio.run(score_first_part())


def test_replica_gets_parts_only_after_a_background_handshake():
    async def answer_probe(*_):
        return SimpleNamespace(header=b'{"backlog_seconds": 0, "is_full": false}')

    async def answer_with_url(url):
        return url, ShardReply()

    route = Mock(replicas=[Replica(url=u, site="main", version=1, shards=(0,)) for u in "ab"])
    health = NodeHealth()
    health.sort_urls = sorted
    health.record_connection("b")
    replicas = Replicas(
        Mock(exchange_frames=answer_probe), health, Mock(get_route=lambda: route), None
    )

    async def send_two_parts():
        request = Mock(shards=(0,), patch_count=1)
        return [await replicas.send_request(request, answer_with_url) for _ in range(2)]

    assert asyncio.run(send_two_parts()) == ["b", "a"]
