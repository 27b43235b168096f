"""A PC fetches its credential with a one-time code."""

import asyncio
from pathlib import Path

import msgspec
import pytest
from stand_in_extractor import create_model

from refbank import Client, errors
from refbank.client.enrollment import redeem_code
from refbank.protocol import enrollment
from refbank.testing import LocalCluster

BUNDLE = enrollment.ClientBundle(endpoints=(), token="token", site=None, certificate=None)


def test_a_code_works_once_over_tls_and_no_node_stores_the_token(cli):
    with LocalCluster(Path("cluster").absolute(), 1, tls=True) as cluster:
        assert cluster.create_client().get_status().is_upgraded  # before the level is stored
        create = ("credential", "create", "p01-s08", "--enroll", "-c", cluster.client_config_path)
        issued, revoked = cli.read_json(*create), cli.read_json(*create)
        assert [path.name for path in Path().iterdir()] == ["cluster"]
        enroll, code = ("credential", "enroll", issued["url"]), issued["code"]
        assert "20 letters" in cli.read_error(*enroll, code[:-1])
        assert "mistyped" in cli.read_error(*enroll, enrollment.create_code())
        assert "exists" in cli.read_error(*enroll, code, "-o", "cluster")
        assert "station p01-s08" in cli.read_text(
            *enroll, code.lower().replace("-", " "), "-o", "pc"
        )
        assert "used" in cli.read_error(*enroll, code, "-o", "other")
        with Client.from_config("pc/client.toml") as client:
            assert client.list_part_types() == []
            assert client.credential_id == issued["credential"]["credential_id"]
        admin = cluster.create_client()
        admin.revoke_credential(revoked["credential"]["credential_id"])
        assert "revoked" in cli.read_error(*enroll, revoked["code"], "-o", "other")
        (entry,) = admin.list_audit_entries(action="enrollment")
        assert (entry.author, entry.description.split()[-1]) == ("p01-s08", "address=127.0.0.1")
    proof = Path("pc/client.toml").read_text().partition("rb2~")[2].partition('"')[0][-32:]
    for path in filter(Path.is_file, Path("cluster").rglob("*")):
        assert not any(text.encode() in path.read_bytes() for text in (proof, code)), path


async def test_of_concurrent_uses_on_different_nodes_one_succeeds(shared_cluster, admin_client):
    token = admin_client.create_credential("station", "s1").token
    bundle = enrollment.ClientBundle(endpoints=(), token=token, site="p01", certificate=b"PEM")
    code = admin_client.create_enrollment(bundle)
    with pytest.raises(errors.InvalidInputError, match="storage node"):
        await redeem_code(shared_cluster.endpoints[3], code)
    calls = (redeem_code(url, code) for url in shared_cluster.endpoints[:3] * 3)
    outcomes = await asyncio.gather(*calls, return_exceptions=True)
    assert [item for item in outcomes if not isinstance(item, errors.RefbankError)] == [bundle]


def test_only_its_own_code_decrypts_a_bundle():
    encrypted = enrollment.encrypt_bundle(code := enrollment.create_code(), BUNDLE)
    assert enrollment.decrypt_bundle(code, encrypted) == BUNDLE
    with pytest.raises(errors.AuthenticationError, match="not from the cluster"):
        enrollment.decrypt_bundle(enrollment.create_code(), encrypted)


def test_a_command_that_needs_the_upgrade_creates_nothing_before_it(
    admin_cli, admin_client, monkeypatch
):
    status = msgspec.structs.replace(admin_client.get_status(), is_upgraded=False)
    monkeypatch.setattr(Client, "get_status", lambda _: status)
    Path("model.onnx").write_bytes(create_model(64))
    for command in (
        ("credential", "create", "before-upgrade", "--enroll"),
        ("part-type", "create", "before-upgrade", "--extractor", "model.onnx"),
    ):
        assert f"{command[3]} before every node runs" in admin_cli.read_error(*command)
    assert "before-upgrade" not in [item.subject for item in admin_client.list_credentials()]
    assert "before-upgrade" not in [item.name for item in admin_client.list_part_types()]
