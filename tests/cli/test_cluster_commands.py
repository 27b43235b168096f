import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from refbank.cli.main import COMMANDS
from refbank.deployment.ports import PortReservations
from refbank.deployment.processes import NodeProcess
from refbank.server.config import read_node_config

TOPOLOGY_PATH = Path(__file__).parents[2] / "deploy" / "topology.toml"


def run_process(*arguments):
    command = [sys.executable, "-m", "refbank", *arguments, "--json"]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)


@pytest.mark.parametrize("name", COMMANDS)
def test_every_command_has_help(cli, name):
    assert name in cli.read_text("--help")
    assert "Usage" in cli.read_text(name, "--help")


def test_daily_commands_do_not_import_numba():
    script = (
        "import sys; from refbank.cli.main import create_application\n"
        "for name in sys.argv[1:]: create_application(name)\n"
        "assert 'numba' not in sys.modules"
    )
    names = ["cluster", "part-type", "contribute", "score", "status", "versions", "export"]
    subprocess.run([sys.executable, "-c", script, *names], check=True)


def test_up_and_down_keep_the_data(cli, create_rows):
    assert "cluster up" in cli.read_error("status")
    assert "no cluster" in cli.read_error("cluster", "down")
    np.save("rows.npy", create_rows(20, 0))
    try:
        cluster = run_process("cluster", "up", "--node-count", "2")
        cli.read_text("part-type", "create", "door", "--dimension", 16)
        cli.read_text("contribute", "door", "rows.npy")
        assert run_process("cluster", "up") == cluster
        assert "--node-count=2" in cli.read_error("cluster", "up", "--node-count", 3)
        assert cli.read_json("cluster", "down") == {"stopped_node_ids": ["node-0", "node-1"]}
        assert cli.read_json("cluster", "down") == {"stopped_node_ids": []}
        assert "did not answer" in cli.read_error("status", "--timeout-seconds", 1)
        assert run_process("cluster", "up") == cluster
        assert cli.read_json("score", "door", "rows.npy")["distances"] == [0] * 20
    finally:
        cli.run_command("cluster", "down")


def test_moved_bundle_runs_with_the_node_command(cli):
    ports = PortReservations()
    cli.read_text("cluster", "init", f"localhost:{ports.choose_port()}", "--tls")
    bundle_directory = Path("refbank-cluster/nodes/node-0").rename("machine")
    command = [sys.executable, "-m", "refbank", "node", "--config", bundle_directory / "node.toml"]
    with subprocess.Popen(command) as node:
        try:
            while cli.run_command("part-type", "create", "door").exit_code != 0:
                assert node.poll() is None
            second_node = subprocess.run(command, capture_output=True, text=True)
            assert second_node.returncode == 1 and "another node" in second_node.stderr
        finally:
            node.terminate()
    assert node.returncode == 0
    ports.close()


def test_node_refuses_an_incomplete_bundle(cli):
    cli.read_text("cluster", "init", "localhost")
    directory = Path("refbank-cluster/nodes/node-0")
    config_path, arguments = directory / "node.toml", ("node", "--config", directory / "node.toml")
    (directory / "node.key").unlink()
    assert "node.key" in cli.read_error(*arguments)
    (directory / "cluster.secret").write_text("\n")
    assert "cluster.secret is empty" in cli.read_error(*arguments)
    config_path.write_text(config_path.read_text().replace('"data"', '""'))
    assert "data_directory" in cli.read_error(*arguments)


def test_init_from_hosts(cli):
    result = cli.read_json("cluster", "init", "a.example", "192.0.2.2:8000", "c.example")
    urls = ["https://a.example:7700", "https://192.0.2.2:8000", "https://c.example:7700"]
    assert [member["url"] for member in result["members"]] == urls
    config = read_node_config(Path("refbank-cluster/nodes/node-1/node.toml"))
    assert (config.listen_host, config.metadata) == ("192.0.2.2", "etcd")
    assert "exists" in cli.read_error("cluster", "init", "a.example")


def test_up_refuses_a_cluster_of_other_machines(cli, monkeypatch):
    monkeypatch.setattr(NodeProcess, "start", lambda *_: pytest.fail("a node was started"))
    cli.read_text("cluster", "init", "a.example")
    assert "refbank node" in cli.read_error("cluster", "up")


def test_init_from_the_example_topology(cli):
    members = cli.read_json("cluster", "init", "--topology", TOPOLOGY_PATH)["members"]
    assert [member["group"] for member in members] == ["a"] * 3 + ["b"] * 3 + [None] * 2
    assert sum(member["voting"] for member in members) == 5
    assert {member["site"] for member in members} == {"main", "plant-01"}


def test_invalid_init_writes_nothing(cli):
    Path("topology.toml").write_text('[[nodes]]\nhots = "a.example"\n')
    spare = '{host = "b.example", storage = false, scoring = false}'
    Path("spare.toml").write_text(f'nodes = [{{host = "a.example"}}, {spare}]')
    for arguments, expected in (
        (("--topology", "spare.toml", "--metadata", "sqlite"), "one host"),
        ((), "HOST"),
        (("--topology", "topology.toml"), "hots"),
        (("--topology", "absent.toml"), "absent.toml"),
        (("a.example", "a.example"), "a.example:7700"),
        (("a.example", "b.example", "--metadata", "sqlite"), "one host"),
    ):
        assert expected in cli.read_error("cluster", "init", *arguments)
    assert not Path("refbank-cluster").exists()
