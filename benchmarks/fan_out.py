"""Compares the ways in which a part can reach all shards: CPU, bytes and latency per part.

Usage: python benchmarks/fan_out.py [--profile clustered] [--row-count 2000000] [--tls]

One bank is published, then scored with its 4 shards on one node and with one shard on each node.
Broadcast is not part of the product; it is implemented here, on the shard endpoint.
"""

import argparse
import asyncio
import contextvars
import tempfile
import time

import numpy as np
import uvloop

from refbank.protocol.messages import PartTypeSettings, Route
from refbank.protocol.npy import encode_array
from refbank.protocol.scores import ScoreQuery, ScoreResult, ShardRequest
from refbank.protocol.transport import Transport
from refbank.scoring.remote.fan_out import request_shard_scores
from refbank.simulation.mixture import PROFILES, Mixture
from refbank.testing import LocalCluster

SHARD_COUNT = 4
PATH = "/v1/part-types/bank"
sent_sizes = contextvars.ContextVar("sent_sizes", default=None)


def count_sent_bytes():
    """Record the size of every binary request body that this process sends."""
    open_response, exchange_frames = Transport.open_response, Transport.exchange_frames

    def record_size(chunks):
        if (sizes := sent_sizes.get()) is not None:
            sizes.append(sum(map(len, chunks)))

    def open_counted_response(self, *arguments, **options):
        record_size(options.get("chunks") or ())
        return open_response(self, *arguments, **options)

    async def exchange_counted_frames(self, url, path, header, body, *options):
        record_size(body)
        return await exchange_frames(self, url, path, header, body, *options)

    Transport.open_response = open_counted_response
    Transport.exchange_frames = exchange_counted_frames


async def post_patches(transport, url, endpoint, patches, **query):
    async with transport.open_response(
        url, "POST", PATH + endpoint, query=query, chunks=encode_array(patches), timeout_seconds=60
    ) as response:
        return ScoreResult.decode(response.headers, await response.read()).distances


async def wait_for_route(transport, url, shards_per_node):
    while True:
        route = await transport.request_json(url, "GET", PATH + "/route", Route, timeout_seconds=9)
        shards = [shard for replica in route.replicas for shard in replica.shards]
        sizes = {len(replica.shards) for replica in route.replicas}
        if sizes == {shards_per_node} and len(set(shards)) == SHARD_COUNT:
            return route
        await asyncio.sleep(1)


async def measure_method(client, label, score, parts, expected):
    async def get_server_seconds():
        return sum(node.cpu_seconds for node in (await client.get_status()).nodes)

    for part in parts[:10]:
        await score(part)
    await asyncio.sleep(3)
    idle_start = await get_server_seconds()
    await asyncio.sleep(3)
    server_start = await get_server_seconds()
    sent_sizes.set(sizes := [])
    client_start, latencies = time.process_time(), []
    for index, part in enumerate(parts):
        started_at = time.perf_counter()
        distances = (await score(part)).astype(np.float32)
        latencies.append(time.perf_counter() - started_at)
        assert np.array_equal(expected.setdefault(index, distances), distances), label
    client_seconds = time.process_time() - client_start
    sent_sizes.set(None)
    idle_seconds = (server_start - idle_start) / 3 * sum(latencies)
    server_seconds = await get_server_seconds() - server_start - idle_seconds
    print(
        f"| {label} | {1000 * server_seconds / len(parts):.2f} "
        f"| {1000 * client_seconds / len(parts):.2f} "
        f"| {sum(sizes) / sum(part.nbytes for part in parts):.2f} "
        f"| {1000 * np.median(latencies):.1f} | {(server_start - idle_start) / 3:.2f} |",
        flush=True,
    )


async def run_benchmark(cluster, arguments):
    mixture = Mixture(arguments.profile, 0, arguments.seed)
    parts = [mixture.sample_image(i, 1, 40 * (i % 2)) for i in range(arguments.part_count)]
    transport, expected = Transport(cluster.admin_token, cluster.ca_certificate), {}
    async with cluster.create_async_client() as client:
        await client.create_part_type("bank", 256, arguments.row_count, shard_count=SHARD_COUNT)
        for index in range(40):
            vectors = mixture.sample_patches(arguments.row_count // 40, index, 0)
            receipt = await client.submit_contribution(
                "bank", vectors, station_id=f"s{index}", sequence=1, timeout_seconds=900
            )
        await client.wait_until_published(receipt)

    print("| Method | Server CPU ms | Client CPU ms | Client bytes / part | p50 ms | Idle cores |")
    for layout, shards_per_node in (("one node", SHARD_COUNT), ("4 nodes", 1)):
        async with cluster.create_async_client() as client:
            settings = PartTypeSettings(max_shards_per_node=shards_per_node)
            await client.configure_part_type("bank", settings)
            route = await wait_for_route(transport, cluster.endpoints[0], shards_per_node)
            shard_urls = {r.shards[0]: r.url for r in route.replicas}

            async def score_directly(part, client=client):
                return (await client.score_patches("bank", part)).distances

            async def score_by_gateway(part):
                return await post_patches(transport, cluster.endpoints[0], "/scores", part)

            async def score_by_broadcast(part, shard_urls=shard_urls):
                requests = [
                    request_shard_scores(
                        transport,
                        url,
                        ShardRequest(
                            part_type="bank",
                            shards=(shard,),
                            query=ScoreQuery(),
                            patch_count=len(part),
                        ),
                        part,
                    )
                    for shard, url in shard_urls.items()
                ]
                return np.min([r.distances for r, _ in await asyncio.gather(*requests)], axis=0)

            methods = {"client": score_directly, "gateway": score_by_gateway}
            if shards_per_node == 1:
                methods["client broadcast"] = score_by_broadcast
            for name, score in methods.items():
                await measure_method(client, f"{layout}, {name}", score, parts, expected)
    await transport.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profile", choices=PROFILES, default="clustered")
    parser.add_argument("--row-count", type=int, default=2_000_000)
    parser.add_argument("--part-count", type=int, default=300)
    parser.add_argument("--seed", type=int, default=time.time_ns() % 2**32)
    parser.add_argument("--tls", action="store_true")
    arguments = parser.parse_args()
    count_sent_bytes()
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(
            directory,
            1,
            scoring_node_count=8,
            tls=arguments.tls,
            # The storage node gets no shards, so that as a gateway it always forwards.
            config_overrides=lambda index: {"shard_memory_bytes": 1} if index == 0 else {},
        ) as cluster,
    ):
        uvloop.run(run_benchmark(cluster, arguments))


if __name__ == "__main__":
    main()
