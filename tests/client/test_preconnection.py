import asyncio

from refbank.protocol import transport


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
