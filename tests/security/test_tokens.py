import msgspec
import pytest
from aiohttp import test_utils, web
from hypothesis import given
from hypothesis import strategies as st

from refbank.deployment.cluster_keys import ClusterKeys
from refbank.errors import AuthenticationError, UnavailableError
from refbank.protocol import credentials
from refbank.protocol.cluster_tracker import ClusterTracker
from refbank.protocol.heads import HeadStatement, read_head_key, sign_head, verify_head
from refbank.protocol.messages import Member, PartType
from refbank.protocol.node_tokens import NODE_TOKEN_HEADER, Audience, address_token
from refbank.protocol.signatures import SigningKey
from refbank.protocol.transport import Transport
from refbank.server.api.authorization import check_audience
from refbank.server.keyring import Caller, Keyring, NodeSecrets

KEY = SigningKey("secret")
KEYRING = Keyring(
    NodeSecrets(format_version=1, upgraded_cluster_id="", cluster_secret="secret"), "a"
)
TOKEN = credentials.sign_token(KEY, credentials.create_credential("station", "s1", ["door"]))
SCORER = Member(node_id="plant", url="http://plant", group=None, voting=False)


def test_every_character_of_a_token_is_verified():
    assert KEYRING.authenticate_caller(TOKEN, {}, ()).credential.part_types == ("door",)
    for index, character in enumerate(TOKEN):
        changed = TOKEN[:index] + ("1" if character == "0" else "0") + TOKEN[index + 1 :]
        with pytest.raises(AuthenticationError):
            KEYRING.authenticate_caller(changed, {}, ())


@given(st.integers(0, len(TOKEN) - 1), st.text(st.sampled_from("~.@=é\udc80rb1a"), min_size=1))
def test_malformed_token_is_an_authentication_error(index, text):
    for token in (text, TOKEN[:index] + "!" + text + TOKEN[index:], f"{TOKEN}@{text}@@"):
        with pytest.raises(AuthenticationError):
            KEYRING.authenticate_caller(token, {}, [""])


def test_token_of_release_0_2_0_needs_the_shared_secret():
    token = credentials.sign_legacy_token("secret", credentials.create_credential("admin", "a"))
    with pytest.raises(AuthenticationError):
        KEYRING.authenticate_caller(token, {}, ())
    with pytest.raises(AuthenticationError, match="may-replicate"):
        read_head_key(token)


def test_only_its_holder_can_address_a_node_token(tmp_path):
    keys = ClusterKeys(tmp_path)
    keys.create_secret()
    secrets = msgspec.json.decode(keys.encode_secret_file(SCORER), type=NodeSecrets)
    keyring, audience = Keyring(secrets, "plant"), Audience("b", "http://b")
    own = address_token(secrets.token, SigningKey(secrets.holder_secret), audience)
    assert keyring.authenticate_caller(own, {}, ["http://b"]).credential.subject == "plant"
    for token in (secrets.token, address_token(secrets.token, KEY, audience)):
        with pytest.raises(AuthenticationError):
            keyring.authenticate_caller(token, {}, ["http://b"])


def test_token_for_an_earlier_node_at_the_same_url_reads_no_bank():
    caller = Caller(KEYRING.credential, Audience("earlier", SCORER.url))
    storage_node = Member(node_id="store", url=SCORER.url)
    check_audience(caller, storage_node, "/internal/heartbeats")
    for member, path in ((SCORER, "/internal/heartbeats"), (storage_node, "/internal/catalog")):
        with pytest.raises(UnavailableError, match="earlier"):
            check_audience(caller, member, path)


def test_head_is_valid_only_for_its_key_content_and_part_type():
    fields = {"dimension": 4, "capacity": 9, "epsilon": 0.01, "shard_count": 1, "group": "main"}
    part_type = PartType(name="door", extractor_id=None, **fields)
    statement = HeadStatement(cluster=None, part_type=part_type, version=7, digest="d")
    head, public_key = sign_head(KEY, statement), read_head_key(TOKEN)
    assert verify_head(public_key, "door", head) == statement
    for name, wrong in (
        ("hood", head),
        ("door", sign_head(SigningKey("other"), statement)),
        ("door", msgspec.structs.replace(head, statement=head.statement.replace("7", "8"))),
        (
            "door",
            msgspec.structs.replace(
                head, signature=KEY.sign_message("receipt", head.statement.encode())
            ),
        ),
    ):
        with pytest.raises(UnavailableError):
            verify_head(public_key, name, wrong)


async def test_forwarded_request_carries_no_token_of_the_forwarding_node():
    secrets = NodeSecrets(
        format_version=1, upgraded_cluster_id="", cluster_secret="new", shared_secret="old"
    )
    keyring, received = Keyring(secrets, "a"), []

    async def record_tokens(request):
        received.append(
            [request.headers.get(name) for name in ("Authorization", NODE_TOKEN_HEADER)]
        )
        return web.Response()

    application = web.Application()
    application.router.add_get("/", record_tokens)
    transport = Transport(lambda url: keyring.create_headers(Audience("b", url)))
    async with test_utils.TestServer(application) as server:
        for headers in (None, {"Authorization": "Bearer caller"}):
            await transport.request_bytes(
                str(server.make_url("")), "GET", "/", headers=headers, timeout_seconds=60
            )
    await transport.close()
    assert all(received[0]) and received[1] == ["Bearer caller", None]


def test_node_with_the_shared_secret_sends_only_an_addressed_token_until_the_rotation():
    secrets = NodeSecrets(
        format_version=1, upgraded_cluster_id="", cluster_secret="old", shared_secret="old"
    )
    headers = Keyring(secrets, "a").create_headers(audience := Audience("b", "http://b"))
    assert list(headers) == ["Authorization"]
    token = headers["Authorization"].removeprefix("Bearer ")
    for cluster_secret in ("old", "new"):
        receiver = Keyring(msgspec.structs.replace(secrets, cluster_secret=cluster_secret), "b")
        assert receiver.authenticate_caller(token, headers, [audience.url]).audience == audience


async def test_client_refuses_an_answer_without_a_cluster_identity():
    async def answer_request(_):
        return web.json_response([])

    application, transport = web.Application(), Transport(TOKEN, guard=ClusterTracker())
    application.router.add_get("/", answer_request)
    async with test_utils.TestServer(application) as server:
        with pytest.raises(UnavailableError, match="without the header Refbank-Cluster"):
            await transport.request_bytes(str(server.make_url("")), "GET", "/", timeout_seconds=60)
    await transport.close()
