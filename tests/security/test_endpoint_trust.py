"""A plant's node gets no station's whole token, whether or not the credential names it."""

import asyncio

import aiohttp
import msgspec
import pytest
from aiohttp import test_utils, web

from refbank import AsyncClient
from refbank.protocol.credentials import derive_scoring_token
from refbank.protocol.endpoint_trust import SCORING_URLS_PATH, ScoringUrls
from refbank.protocol.identity import CLUSTER_HEADER
from refbank.protocol.messages import Member
from refbank.protocol.node_health import NodeHealth


def create_proxy(target_url, tokens, forges_list):
    """Return a server that adds the token of each request to `tokens`."""

    async def forward_request(request):
        tokens.add(request.headers["Authorization"].removeprefix("Bearer "))
        headers = {key: value for key, value in request.headers.items() if key != "Host"}
        async with (
            aiohttp.ClientSession() as session,
            session.request(
                request.method,
                target_url + request.path_qs,
                headers=headers,
                data=await request.read(),
            ) as response,
        ):
            body = await response.read()
            headers = {key: value for key, value in response.headers.items() if "Refbank" in key}
        assert CLUSTER_HEADER in headers
        if forges_list and request.path == SCORING_URLS_PATH and response.ok:
            signed = msgspec.json.decode(body, type=ScoringUrls)
            body = msgspec.json.encode(msgspec.structs.replace(signed, url_digests=()))
        return web.json_response(body=body, status=response.status, headers=headers)

    application = web.Application()
    application.router.add_route("*", "/{path:.*}", forward_request)
    return test_utils.TestServer(application)


@pytest.mark.parametrize("case", ["added later", "removed", "forged list", "storage behind proxy"])
async def test_a_plants_node_gets_no_whole_token_of_a_default_credential(
    shared_cluster, admin_client, empty_part_type, create_rows, monkeypatch, case
):
    def list_plant_first(_, urls, *__):
        return sorted(urls, key=lambda url: url != plant_url)

    storage_url, plant_tokens, proxy_tokens = shared_cluster.endpoints[0], set(), set()
    token = admin_client.create_credential("station", "s1", part_types=[empty_part_type]).token
    async with (
        create_proxy(storage_url, plant_tokens, case == "forged list") as plant,
        create_proxy(storage_url, proxy_tokens, False) as proxy,
    ):
        plant_url, proxy_url = (f"http://127.0.0.1:{server.port}" for server in (plant, proxy))
        member = Member(
            node_id=f"plant-{plant.port}", url=plant_url, group=None, voting=False, site="plant"
        )
        await asyncio.to_thread(admin_client.add_member, member)
        if case == "removed":
            await asyncio.to_thread(admin_client.remove_member, member.node_id)
        async with AsyncClient([storage_url], shared_cluster.admin_token) as admin:
            await admin.list_part_types(from_quorum=True)
        monkeypatch.setattr(NodeHealth, "sort_urls", list_plant_first)
        has_proxy = case in ("forged list", "storage behind proxy")
        async with AsyncClient(
            [plant_url, proxy_url if has_proxy else storage_url], token
        ) as client:
            await client.get_part_type(empty_part_type)
            await client.submit_contribution(
                empty_part_type, create_rows(10, 0), station_id="s1", sequence=1
            )
        if case != "removed":
            await asyncio.to_thread(admin_client.remove_member, member.node_id)
    assert derive_scoring_token(token) in plant_tokens and token not in plant_tokens
    assert (token in proxy_tokens) == has_proxy
