"""Who may use etcd's two ports when the authority also signs for other machines."""

import asyncio
import ssl

import pytest
from aiohttp import web

from refbank.deployment.topology import NodeSpec, get_host
from refbank.errors import UnavailableError
from refbank.server.etcd.node_certificates import NodeCertificates
from refbank.server.network import certificates
from refbank.storage.etcd_client import EtcdClient

# On Linux, connections to these addresses come from 127.0.0.1.
HOSTS = ("127.0.0.2", "127.0.0.3", "127.0.0.4")


def install_company_certificates(cluster):
    """Give each node a certificate that names its host only. Return the authority."""
    authority = certificates.create_authority()
    for node in cluster.nodes:
        host = get_host(node.config.member)
        key_pair = certificates.issue_node_certificate(authority, f"server {host}", [host])
        node.config.ca_certificate.write_bytes(authority.certificate)
        node.config.certificate.write_bytes(key_pair.certificate)
        node.config.private_key.write_bytes(key_pair.private_key)
    return authority


@pytest.fixture(autouse=True)
def omit_loopback_names(monkeypatch):
    monkeypatch.setattr(certificates, "_LOOPBACK_HOSTS", ())


async def request_both_ports(node, key_pair, directory):
    """Return the answers, or the errors, of `node`'s client port and peer port."""
    await node.wait_for_peer_port()
    (directory / "client.pem").write_bytes(key_pair.certificate + key_pair.private_key)
    context = ssl.create_default_context(cafile=node.config.ca_certificate)
    context.load_cert_chain(directory / "client.pem")
    client, member, answers = EtcdClient(list, context), node.config.member, []
    for request in (
        (member.etcd_client_url, "/v3/kv/put", b'{"key": "d3JpdHRlbg==", "value": ""}'),
        (member.etcd_peer_url, "/members", None),
    ):
        try:
            answers.append(await client.send_request(*request, 60))
        except UnavailableError as error:
            answers.append(error)
    await client.close()
    return answers


def read_key_pair(node):
    config = node.config
    return certificates.KeyPair(config.certificate.read_bytes(), config.private_key.read_bytes())


async def test_voters_need_no_source_address_in_their_certificates(create_cluster):
    async with create_cluster([NodeSpec(host=host) for host in HOSTS]) as cluster:
        install_company_certificates(cluster)
        await cluster.start(*cluster.nodes)
        for index, node in enumerate(cluster.nodes):
            await cluster.kill(node)
            values = await cluster.write_values(cluster.nodes[index - 1], f"without-{index}", 1)
            await cluster.start(node)
            await cluster.check_values(values, node)
        assert [node.repair_count for node in cluster.nodes] == [0, 0, 0]


async def test_only_nodes_are_served(create_cluster, tmp_path):
    specs = [NodeSpec(host=HOSTS[0], voting=True), NodeSpec(host=HOSTS[1], voting=False)]
    async with create_cluster(specs) as cluster:
        authority = install_company_certificates(cluster)
        await cluster.start(*cluster.nodes)
        voter, other = cluster.nodes
        for name, hosts in (
            ("printer", ["printer.example"]),
            (f"server {HOSTS[1]}", [HOSTS[1]]),  # another service on a node's machine
            (other.config.node_id, [*HOSTS, "127.0.0.1"]),
        ):
            key_pair = certificates.issue_node_certificate(authority, name, hosts)
            for answer in await request_both_ports(voter, key_pair, tmp_path):
                assert "belongs to no storage node" in str(answer)
        assert not (await cluster.transact(voter, reads=["written"])).records

        certificates.renew_node_certificate(authority, other.config.certificate)
        renewed = read_key_pair(other)
        replaced = certificates.issue_node_certificate(authority, "replaced", [HOSTS[1]])
        other.config.certificate.write_bytes(replaced.certificate)
        for key_pair in (renewed, replaced):
            written, members = await request_both_ports(voter, key_pair, tmp_path)
            assert b"revision" in written and b"peerURLs" in members


async def test_voter_is_recognized_by_its_peer_port(create_cluster, monkeypatch, tmp_path):
    async def refuse_request(_self, _request: web.Request):
        raise UnavailableError("the node is paused")

    monkeypatch.setattr(NodeCertificates, "answer_key_digests", refuse_request)
    async with create_cluster([NodeSpec(host=host) for host in HOSTS]) as cluster:
        await cluster.start(*cluster.nodes)
        voter, other, _ = cluster.nodes
        await cluster.check_values(await cluster.write_values(other, "committed", 1), other)
        authority = cluster.directory._read_authority()
        key_pair = certificates.issue_node_certificate(authority, "printer", ["127.0.0.1"])
        for answer in await request_both_ports(voter, key_pair, tmp_path):
            assert "belongs to no storage node" in str(answer)


async def test_removed_node_loses_new_and_open_connections(create_cluster, tmp_path):
    specs = [NodeSpec(host=HOSTS[0], voting=True), NodeSpec(host=HOSTS[1], voting=False)]
    async with create_cluster(specs) as cluster:
        await cluster.start(*cluster.nodes)
        voter, removed = cluster.nodes
        await cluster.transact(removed)
        cluster.members = [voter.config.member]
        for answer in await request_both_ports(voter, read_key_pair(removed), tmp_path):
            assert "belongs to no storage node" in str(answer)
        with pytest.raises(UnavailableError, match="belongs to no storage node"):
            async with asyncio.timeout(180):
                while True:
                    await removed.store.transact()
