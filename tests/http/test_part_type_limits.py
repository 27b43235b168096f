import asyncio
import re

import msgspec
import pytest

from refbank import errors
from refbank.protocol.credentials import may_hold_replica, read_claims
from refbank.protocol.scores import SHARD_SCORES_PATH, ScoreQuery, ShardReply, ShardRequest
from refbank.protocol.transport import Transport


@pytest.mark.parametrize("role", ["station", "reader"])
def test_no_endpoint_answers_for_another_part_type(
    send_request, admin_client, published_bank, openapi, role
):
    token = admin_client.create_credential(role, "s1", part_types=["other"]).token
    paths = {path: item for path, item in openapi["paths"].items() if "{part_type}" in path}
    assert len(paths) > 15
    for template, item in paths.items():
        path = re.sub(r"\{\w+\}", "1", template.replace("{part_type}", "published"))
        for method in item.keys() & {"get", "put", "post", "delete"}:
            for index in (0, 3):  # The last node is a gateway.
                response = send_request(method.upper(), path, token=token, index=index)
                assert response.get_error() == (401, "authentication"), (method, path)
    for path in ("/metrics", "/v1/orphans"):
        assert send_request("GET", path, token=token).status == 401


def test_lists_and_status_name_only_the_permitted_part_types(
    send_request, admin_client, published_bank, empty_part_type
):
    token = admin_client.create_credential("reader", "s1", part_types=[empty_part_type]).token
    for index in (0, 3):
        for path in ("/v1/part-types", "/v1/status"):
            assert b'"published"' in send_request("GET", path, index=index).body
            body = send_request("GET", path, token=token, index=index).body
            assert b'"published"' not in body and empty_part_type.encode() in body


def test_frames_are_limited_to_the_part_types(shared_cluster, admin_client, published_bank):
    async def score_frame(token):
        request = ShardRequest(
            part_type="published", shards=(0,), query=ScoreQuery(), patch_count=1
        )
        transport = Transport(token)
        try:
            frame = await transport.exchange_frames(
                shared_cluster.endpoints[0],
                SHARD_SCORES_PATH,
                msgspec.json.encode(request),
                [published_bank.rows[:1].tobytes()],
            )
        finally:
            await transport.close()
        error = msgspec.json.decode(frame.header, type=ShardReply).error
        return error and error.code

    limited, permitted = (
        admin_client.create_credential("station", "s1", part_types=[name]).token
        for name in ("other", "published")
    )
    assert asyncio.run(score_frame(limited)) == "authentication"
    assert asyncio.run(score_frame(permitted)) != "authentication"
    result = shared_cluster.create_client(permitted).score_patches("published", published_bank.rows)
    assert result.distances.max() == 0


def test_token_states_its_rights(admin_client, shared_cluster):
    issued = admin_client.create_credential(
        "station", "s1", part_types=["b", "a"], may_replicate=True
    )
    credential = read_claims(issued.token)
    assert credential == issued.credential and credential in admin_client.list_credentials()
    assert may_hold_replica(credential, "a") and not may_hold_replica(credential, "c")
    for role in ("station", "reader"):
        assert not may_hold_replica(
            read_claims(admin_client.create_credential(role, "s1").token), "a"
        )
    assert may_hold_replica(read_claims(shared_cluster.admin_token), "a")


@pytest.mark.parametrize(
    ("role", "part_types"),
    [
        ("admin", ["a"]),
        ("station", []),
        ("station", "door-panel"),
        ("station", ["a~b"]),
        ("station", [f"p{index}" for index in range(65)]),
    ],
)
def test_invalid_limits_are_refused(admin_client, role, part_types):
    with pytest.raises(errors.InvalidInputError, match="part_types"):
        admin_client.create_credential(role, "s1", part_types=part_types)


def test_longest_token_fits_in_a_header(shared_cluster, admin_client):
    names = [f"{index:064}" for index in range(64)]
    token = admin_client.create_credential("station", "s" * 64, part_types=names).token
    assert shared_cluster.create_client(token).list_part_types() == []
