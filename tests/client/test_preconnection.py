import asyncio

from refbank import AsyncClient
from refbank.protocol import transport
from refbank.protocol.connection import format_path
from refbank.protocol.handshakes import Handshakes
from refbank.protocol.messages import Route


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


def test_first_part_reuses_the_connection_of_the_route(shared_cluster, published_bank, monkeypatch):
    durations = []
    monkeypatch.setattr(Handshakes, "record_duration", lambda _, seconds: durations.append(seconds))
    monkeypatch.setattr(Handshakes, "get_cooldown_seconds", lambda _: 60.0)

    async def score_first_part():
        async with shared_cluster.create_async_client() as client:
            route = await client._request(
                "GET", format_path(published_bank.name, "route"), Route, 60
            )
        durations.clear()
        urls = [
            replica.url for replica in route.replicas if replica.url in shared_cluster.endpoints
        ]
        options = {"ca_certificate": shared_cluster.ca_certificate}
        async with AsyncClient(urls, shared_cluster.admin_token, **options) as client:
            await client.score_patches(published_bank.name, published_bank.rows[:5])

    asyncio.run(score_first_part())
    assert len(durations) == 1
