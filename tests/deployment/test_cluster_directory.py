import shutil
import ssl
import stat

import pytest
from cryptography import x509
from cryptography.x509.oid import ExtendedKeyUsageOID

from refbank import errors
from refbank.deployment.cluster_directory import ClusterDirectory
from refbank.deployment.ports import PortReservations
from refbank.deployment.topology import (
    NodeSpec,
    create_member,
    create_members,
    list_uniform_nodes,
    parse_address,
)
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.server.config import BOOTSTRAP_MARKER_NAME, read_node_config

NODES = [
    NodeSpec(host="192.0.2.1"),
    NodeSpec(host="storage.example"),
    NodeSpec(host="2001:db8::1", port=9000),
    NodeSpec(host="192.0.2.4", node_id="plant-1", site="p01", storage=False),
]


def create_directory(path, nodes=NODES):
    directory = ClusterDirectory(path)
    directory.create_cluster(create_members(nodes, metadata="etcd"), "etcd")
    return directory


def read_files(path):
    return {file: file.read_bytes() for file in path.rglob("*") if file.is_file()}


def run_handshake(server_config, client_config, host):
    """Run a mutual TLS handshake in memory."""
    server_context = ssl.create_default_context(
        ssl.Purpose.CLIENT_AUTH, cafile=server_config.ca_certificate
    )
    server_context.verify_mode = ssl.CERT_REQUIRED
    client_context = ssl.create_default_context(cafile=client_config.ca_certificate)
    for context, config in ((server_context, server_config), (client_context, client_config)):
        context.verify_flags |= ssl.VERIFY_X509_STRICT
        context.load_cert_chain(config.certificate, config.private_key)
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server, server_hostname=host)
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    for side in (client, server):
        with pytest.raises(ssl.SSLWantReadError):
            side.do_handshake()
    client.do_handshake()
    server.do_handshake()


def test_bundle_is_self_contained(tmp_path):
    directory = create_directory(tmp_path / "cluster")
    members = directory.read_description().members
    token = read_config_file(directory.client_config_path, ClientConfig).token
    authority_key = (directory.path / "authority" / "ca.key").read_bytes()
    shutil.move(directory.path / "nodes", tmp_path / "moved")
    shutil.rmtree(directory.path)
    assert authority_key not in read_files(tmp_path).values()
    for member in members:
        config = read_node_config(tmp_path / "moved" / member.node_id / "node.toml")
        assert config.members == members and config.member == member
        assert config.read_keyring().authenticate_caller(token, {}, ()).credential.role == "admin"
        assert (config.data_directory / BOOTSTRAP_MARKER_NAME).exists() == bool(member.group)
    assert [member.group for member in members] == ["main", "main", "main", None]
    assert [member.voting for member in members] == [True, True, True, False]
    assert members[2].etcd_peer_url == "https://[2001:db8::1]:9002"


def test_only_the_owner_can_read_any_file(tmp_path):
    paths = list(create_directory(tmp_path / "cluster").path.rglob("*"))
    assert len(paths) > 20
    assert all(stat.S_IMODE(path.stat().st_mode) & 0o077 == 0 for path in paths)


def test_certificates_authenticate_servers_and_clients_of_one_cluster(tmp_path):
    directory, other_directory = create_directory(tmp_path / "a"), create_directory(tmp_path / "b")
    server, client = (read_node_config(directory.get_config_path(f"node-{i}")) for i in (1, 0))
    for host in ("storage.example", "127.0.0.1"):
        run_handshake(server, client, host)
    with pytest.raises(ssl.SSLCertVerificationError):
        run_handshake(server, client, "192.0.2.1")
    with pytest.raises(ssl.SSLCertVerificationError):
        outsider = read_node_config(other_directory.get_config_path("node-0"))
        run_handshake(server, outsider, "storage.example")
    extensions = x509.load_pem_x509_certificate(server.certificate.read_bytes()).extensions
    usage = extensions.get_extension_for_class(x509.ExtendedKeyUsage).value
    assert ExtendedKeyUsageOID.CLIENT_AUTH in usage
    assert not extensions.get_extension_for_class(x509.BasicConstraints).value.ca


def test_existing_cluster_is_never_overwritten(tmp_path):
    directory = create_directory(tmp_path)
    (tmp_path / "cluster.toml").unlink()
    expected = read_files(tmp_path)
    with pytest.raises(errors.ConflictError):
        create_directory(directory.path)
    assert read_files(tmp_path) == expected


def test_added_node_has_no_bootstrap_marker(tmp_path):
    directory = create_directory(tmp_path)
    member = create_member(
        NodeSpec(host="192.0.2.5"), "added", 7700, metadata="etcd", tls=True, voting=True
    )
    config = read_node_config(directory.add_node_bundle(member) / "node.toml")
    assert list(config.data_directory.iterdir()) == []
    assert config.members == directory.read_description().members and len(config.members) == 5
    run_handshake(config, read_node_config(directory.get_config_path("node-0")), "192.0.2.5")
    with pytest.raises(errors.InvalidInputError, match="node_id='added'"):
        directory.add_node_bundle(member)


def test_unknown_format_version_is_refused(tmp_path):
    directory = create_directory(tmp_path)
    path = tmp_path / "cluster.toml"
    path.write_text(path.read_text().replace("format_version = 1", "format_version = 2"))
    with pytest.raises(errors.InvalidInputError, match="format_version=2"):
        directory.read_description()


def test_tls_is_used_unless_every_host_is_loopback():
    loopback = [NodeSpec(host="localhost"), NodeSpec(host="127.0.0.2"), NodeSpec(host="::1")]
    for nodes, scheme in ((loopback, "http:"), (NODES[:1], "https:")):
        assert all(m.url.startswith(scheme) for m in create_members(nodes, metadata="sqlite"))


@pytest.mark.parametrize(("node_count", "voter_count"), [(1, 1), (7, 7), (8, 5), (30, 5)])
def test_default_voter_count(node_count, voter_count):
    members = create_members(list_uniform_nodes(node_count, 2), metadata="etcd")
    assert sum(member.voting for member in members) == voter_count
    assert all(member.voting == bool(member.etcd_peer_url) for member in members)


@pytest.mark.parametrize(
    ("nodes", "message"),
    [
        ([], "0 voting"),
        ([NodeSpec(), NodeSpec(port=7702)], "address="),
        ([NodeSpec(node_id="../x")], "not a valid name"),
        ([NodeSpec(host="0.0.0.0")], "host="),
        ([NodeSpec(host="192.0.2.300")], "host="),
        ([NodeSpec(host="https://a.example")], "host="),
        ([NodeSpec(host="a.example:7700")], "host="),
        ([NodeSpec(storage=False, voting=True)], "storage=false"),
        ([NodeSpec(scoring=False)], "no node with scoring"),
    ],
)
def test_invalid_topology_writes_nothing(tmp_path, nodes, message):
    with pytest.raises(errors.InvalidInputError, match=message):
        create_directory(tmp_path, nodes)
    assert list(tmp_path.iterdir()) == []


def test_parse_address():
    assert parse_address("a.example") == NodeSpec(host="a.example")
    assert parse_address("[::1]:80") == NodeSpec(host="::1", port=80)
    for address in ("", "http://a.example", "a.example:port", "a.example:65535", "a/b", "u@a"):
        with pytest.raises(errors.InvalidInputError):
            parse_address(address)


def test_port_reservation_excludes_others_until_closed():
    first, second = PortReservations(), PortReservations()
    port = first.choose_port()
    assert not second.reserve_port(port)
    first.close()
    assert second.reserve_port(port)
    second.close()
