"""A configuration file as people type it is read as meant, or refused with its cause."""

import pytest

from refbank.deployment.topology import NodeSpec, create_members
from refbank.errors import InvalidInputError
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.server.config import read_node_config
from refbank.simulation.scenario import Scenario

CLIENT = 'endpoints = ["https://a:7700"]\ntoken = "t"\n'
NODE = """node_id = "n"
data_directory = "data"
secret_file = "secret"
ca_certificate = "ca"
certificate = "crt"
private_key = "key"
metadata = "etcd"
[[members]]
node_id = "n"
group = "main"
voting = true
scoring = true
site = "main"
"""


def write_file(directory, text):
    (directory / "config.toml").write_text(text, encoding="utf-8")
    return directory / "config.toml"


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ('ca_certificate = "~no-such-user/ca.crt"', "unknown user.*ca_certificate"),
        ('ca_certificate = "$HOME/ca.crt"', r"\$HOME, but variables are not expanded"),
        ('ca_certificate = "/home/${USER}/ca.crt"', "variables are not expanded"),
        ('ca_certificate = "%APPDATA%/ca.crt"', "variables are not expanded"),
        (r'ca_certificate = "bank\refbank\front"', "single quotes"),
        ('site =\u00a0"a"', "U[+]00A0 .no-break space"),
        ('site =\u200b"a"', "U[+]200B .zero width space"),
        ("site = \u201ca\u201d", "left double quotation mark"),
        ('site = "plant 01"', "site='plant 01' is not a valid name"),
        ('site = ""', "site='' is not a valid name"),
    ],
)
def test_a_near_miss_names_its_cause(tmp_path, line, cause):
    with pytest.raises(InvalidInputError, match=cause):
        read_config_file(write_file(tmp_path, CLIENT + line + "\n"), ClientConfig)


def test_an_existing_path_may_look_like_a_variable(tmp_path):
    (tmp_path / "$HOME").touch()
    path = write_file(tmp_path, CLIENT + 'ca_certificate = "$HOME"')
    assert read_config_file(path, ClientConfig).ca_certificate == tmp_path / "$HOME"


def test_an_empty_file_is_not_the_default_scenario(tmp_path):
    with pytest.raises(InvalidInputError, match="is empty"):
        read_config_file(write_file(tmp_path, "\n"), Scenario)


@pytest.mark.parametrize(
    ("lines", "cause"),
    [
        ('url = "https://a"', "expected https://HOST:PORT"),
        ('url = "a:7700"', "expected https://HOST:PORT"),
        ('url = "https://a:7700"\nmerge_thread_count = 2', r"precede the first \[\[members]]"),
    ],
)
def test_a_mistake_in_a_node_file_names_its_cause(tmp_path, lines, cause):
    with pytest.raises(InvalidInputError, match=cause):
        read_node_config(write_file(tmp_path, NODE + lines))


@pytest.mark.parametrize(
    ("node", "cause"),
    [
        (NodeSpec(), "loopback host='127.0.0.1'"),
        (NodeSpec(host="localhost"), "loopback host='localhost'"),
        (NodeSpec(host="c.test", site="main."), "final dot"),
    ],
)
def test_a_mistake_in_a_topology_names_its_cause(node, cause):
    with pytest.raises(InvalidInputError, match=cause):
        create_members([NodeSpec(host="a.test"), NodeSpec(host="b.test"), node], metadata="etcd")
