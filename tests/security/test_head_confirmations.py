"""A node that relays heads cannot make an old one look current."""

import asyncio
from types import SimpleNamespace

import aiohttp
import msgspec
import pytest
from aiohttp import test_utils, web
from msgspec.structs import replace

from refbank import AsyncClient
from refbank.protocol.channels import VersionPointer
from refbank.protocol.confirmations import (
    get_confirmed_digest,
    sign_confirmation,
    verify_confirmation,
)
from refbank.protocol.credentials import create_credential, sign_token
from refbank.protocol.heads import HeadStatement, SignedHead, read_statement, sign_head
from refbank.protocol.identity import CLUSTER_HEADER
from refbank.protocol.signatures import SigningKey
from refbank.storage.blobs import BlobStore


async def request_head(cluster, path, query, min_version):
    """Return the body and the headers of a voter's confirmed head."""
    headers = {"Authorization": f"Bearer {cluster.admin_token}"}
    async with aiohttp.ClientSession(headers=headers) as session, asyncio.timeout(180):
        while True:
            async with session.get(cluster.endpoints[0] + path, params=query) as response:
                body = await response.json()
            if body["version"] >= min_version and body["age_seconds"] is not None:
                return body, {CLUSTER_HEADER: response.headers[CLUSTER_HEADER]}


@pytest.mark.parametrize(
    "confirmation",
    [
        "omitted",
        "replayed",
        "forwarded",
        "earlier release",
        "earlier release and token",
    ],
)
async def test_withheld_version_leaves_the_old_head_unconfirmed(
    shared_cluster, admin_client, empty_part_type, create_rows, tmp_path, confirmation
):
    def publish_rows(sequence):
        receipt = admin_client.submit_contribution(
            empty_part_type, create_rows(50, sequence), station_id="s1", sequence=sequence
        )
        return admin_client.wait_until_published(receipt)

    async def send_old_head(request):
        body = old_body | {"age_seconds": 0.0, "sources": []}
        if confirmation.startswith(("omitted", "earlier release")):
            body.pop("confirmation", None)
        elif confirmation == "forwarded":
            new_body, _ = await request_head(shared_cluster, path, request.query, new_version)
            body["confirmation"] = new_body.get("confirmation")
        return web.json_response(body, headers=headers)

    path = f"/v1/part-types/{empty_part_type}/replica/head"
    old_body, headers = await request_head(shared_cluster, path, {"nonce": "old"}, publish_rows(1))
    new_version, application = publish_rows(2), web.Application()
    application.router.add_get(path, send_old_head)
    async with test_utils.TestServer(application) as server:
        url, token = str(server.make_url("")), shared_cluster.admin_token
        if confirmation.startswith("earlier release"):  # Its signed heads require no confirmation.
            key = shared_cluster.directory.keys.read_signing_key()
            statement = read_statement(msgspec.convert(old_body["signed"], SignedHead))
            statement = msgspec.structs.replace(statement, needs_confirmation=False)
            old_body["signed"] = msgspec.to_builtins(sign_head(key, statement))
            credential = create_credential("station", "s1", may_replicate=True)
            token = sign_token(key, credential, scoring_urls=[url] * ("token" not in confirmation))
        async with AsyncClient([url], token) as client:
            source = client.create_version_source(empty_part_type, BlobStore(tmp_path))
            notice = await source.wait_for_head(None, 0)
    assert (notice.version, notice.age_seconds) == (1, None)


async def test_every_kind_of_node_proves_the_age(shared_cluster, published_bank, tmp_path):
    for url in shared_cluster.endpoints:
        async with AsyncClient([url], shared_cluster.admin_token) as client, asyncio.timeout(180):
            age_seconds = None
            while age_seconds is None:  # A new source knows no node but `url`.
                source = client.create_version_source("published", BlobStore(tmp_path))
                age_seconds = (await source.wait_for_head(None, 0)).age_seconds
            assert source.head_url == url and age_seconds >= 0


def test_a_confirmation_names_a_digest_and_the_last_removal():
    def is_confirmed(confirmation, **changes):
        return verify_confirmation(key.public_key, "n", replace(head, **changes), confirmation)

    key, part_type = SigningKey("secret"), SimpleNamespace(part_type_id="p")
    head = HeadStatement(
        cluster=None,
        part_type=part_type,
        version=3,
        digest="d3",
        epoch="0",
        removal_revision=8,
        needs_confirmed_state=True,
    )
    confirmation = sign_confirmation([key], "n", head, 0.0)
    assert is_confirmed(confirmation) and is_confirmed(confirmation, removal_revision=9)
    for changes in {"digest": "lost"}, {"removal_revision": 7}, {"epoch": "1-a"}:
        assert not is_confirmed(confirmation, **changes)
    assert get_confirmed_digest(confirmation, VersionPointer(7, "lost")) == "d3"
    forged = replace(confirmation, state=replace(confirmation.state, digest="lost"))
    assert not is_confirmed(forged, digest="lost")
    stripped = replace(confirmation, state=None)  # as a node of release 0.6.0 relays it
    assert not is_confirmed(stripped) and is_confirmed(stripped, needs_confirmed_state=False)
