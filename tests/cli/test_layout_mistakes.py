"""An operator's misspelled names, and the status of a cluster that lacks redundancy."""

import resource
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

from refbank.deployment.topology import NodeSpec
from refbank.errors import InvalidInputError
from refbank.protocol.messages import PartTypeSettings
from refbank.testing import LocalCluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), 3) as cluster:
        yield cluster


@pytest.fixture
def admin_cli(cli, cluster, monkeypatch):
    monkeypatch.setenv("REFBANK_CONFIG", str(cluster.client_config_path))
    return cli


def test_init_refuses_a_group_that_differs_by_case(cli):
    nodes = ", ".join(f'{{host = "h{i}.example", group = "{g}"}}' for i, g in enumerate("aaA"))
    Path("topology.toml").write_text(f"nodes = [{nodes}]")
    assert "only by case" in cli.read_error("cluster", "init", "--topology", "topology.toml")
    assert not Path("refbank-cluster").exists()


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (("--group", "mian"), "--new-group"),
        (("--group", "Main", "--new-group"), "only by case"),
        (("--site", "Main"), "only by case"),
        (("--node-id", "NODE-1"), "only by case"),
    ],
)
def test_add_node_refuses_a_misspelled_name(cli, cluster, arguments, expected):
    assert expected in cli.read_error(
        "cluster", "add-node", "-d", cluster.directory.path, *arguments
    )
    assert len(cluster.create_client().get_status().nodes) == 3


def test_part_types_and_sites_differ_by_more_than_case(admin_cli, cluster):
    admin_cli.read_text("part-type", "create", "door")
    assert "part_type='door' only by case" in admin_cli.read_error("part-type", "create", "Door")
    with pytest.raises(InvalidInputError, match="site='MAIN'"):
        cluster.create_client().configure_part_type("door", PartTypeSettings(sites=("MAIN",)))


def test_a_backup_with_similar_names_is_restored(cli, tmp_path):
    with LocalCluster(tmp_path / "old", 1) as old, LocalCluster(tmp_path / "new", 1) as new:
        client, settings = old.create_client(), PartTypeSettings(sites=("MAIN",))
        for name in ("lid", "Lid"):
            client.create_part_type(name, 16, is_restored=True)
            client.configure_part_type(name, settings, is_restored=True)
        cli.read_text("backup", "backup", "--config", old.client_config_path)
        cli.read_text("restore", "backup", "--config", new.client_config_path)
        restored = new.create_client().list_part_types()
        assert [(p.name, p.settings) for p in restored] == [("Lid", settings), ("lid", settings)]
        assert new.create_client().create_part_type("Lid", 16) == restored[0]


def test_one_spelling_of_a_subject_wins_until_it_is_revoked(cluster):
    client, subjects = cluster.create_client(), ["p01-s07", "P01-s07", "p01-S07", "P01-S07"]
    with ThreadPoolExecutor() as executor:
        calls = [executor.submit(client.create_credential, "station", name) for name in subjects]
    (issued,) = [call.result().credential for call in calls if call.exception() is None]
    assert sum("only by case" in str(call.exception()) for call in calls) == 3
    second = client.create_credential("station", issued.subject).credential
    for credential in (issued, second):
        client.revoke_credential(credential.credential_id)
    client.create_credential("station", issued.subject.swapcase())


def test_a_group_of_one_node_is_reported_and_gets_no_part_type(admin_cli, cluster):
    assert admin_cli.read_text("status").startswith("Problems: none")
    client = cluster.create_client()
    client.create_part_type("first", 16)
    index = cluster.add_node_bundle(NodeSpec(group="archive"))
    member = cluster.members[index]
    client.add_member(member)
    try:
        assert client.create_part_type("second", 16).group == "main"
        problems = admin_cli.read_json("status")["problems"]
        assert ("group_without_majority", "archive") in [
            (p["kind"], p["subject"]) for p in problems
        ]
        lines = admin_cli.read_text("status").splitlines()
        assert lines[1].split()[:2] == ["group_without_majority", "archive"]
    finally:
        client.remove_member(member.node_id)


def test_a_disk_that_cannot_write_is_reported_until_it_can(admin_cli, cluster):
    def wait_for_problems(expected):
        deadline = time.monotonic() + 120
        while True:
            problems = {
                (p["kind"], p["subject"]) for p in admin_cli.read_json("status")["problems"]
            }
            if problems == expected:
                return
            assert time.monotonic() < deadline, problems
            time.sleep(0.2)

    process = psutil.Process(cluster.get_process_id(2))
    process.rlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    wait_for_problems(
        {
            ("disk_not_writable", "node-2"),
            ("group_without_redundancy", "main"),
            ("quorum_without_redundancy", "voters"),
        }
    )
    process.rlimit(resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    wait_for_problems(set())
