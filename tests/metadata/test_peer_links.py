"""A link between two etcd members fails while their nodes still reach each other."""

import re
import ssl

import pytest

from refbank.server.etcd import member as etcd_member
from refbank.server.etcd import peer_links
from refbank.server.etcd.process import EtcdProcess


def list_broken_links(cluster):
    problems = [p for node in cluster.nodes for p in node.rejoin.list_etcd_problems()]
    return {problem.subject for problem in problems if problem.kind == "peer_link_broken"}


def block_peers(monkeypatch, blocked_pairs):
    """Make each (receiver, sender) pair of nodes refuse connections, as a firewall would."""
    start_peer_proxy = etcd_member.start_peer_proxy

    def start_filtered_proxy(config, socket_path, is_allowed):
        async def filter_sender(certificate):
            return await is_allowed(certificate) and not any(
                receiver.config.node_id == config.node_id
                and ssl.PEM_cert_to_DER_cert(sender.config.certificate.read_text()) == certificate
                for receiver, sender in blocked_pairs
            )

        return start_peer_proxy(config, socket_path, filter_sender)

    monkeypatch.setattr(etcd_member, "start_peer_proxy", start_filtered_proxy)
    monkeypatch.setattr(peer_links, "CHECK_INTERVAL_SECONDS", 0.2)


async def transfer_leadership(source, target):
    source_etcd, target_etcd = (node.rejoin._etcd_member._etcd for node in (source, target))
    status = await target_etcd.post_request("maintenance/status", {})
    if (target_id := status["header"]["member_id"]) != status["leader"]:
        await source_etcd.post_request("maintenance/transfer-leadership", {"targetID": target_id})


def test_a_link_that_etcd_counts_twice_is_active():
    """etcd 3.4 reported this after a restart that followed the replacement of a member."""
    lines = [f'etcd_network_active_peers{{Local="f",Remote="a{n}"}} {n}' for n in range(3)]
    assert peer_links._ACTIVE_PEER_PATTERN.findall("\n".join(lines)) == ["a1", "a2"]


async def test_a_broken_link_is_reported_although_etcd_counts_it(create_cluster, monkeypatch):
    read_text = EtcdProcess.read_text
    async with create_cluster(3) as cluster:
        _, first, second = cluster.nodes
        block_peers(monkeypatch, pairs := [])
        await cluster.start(*cluster.nodes)
        await cluster.wait_for_progress(*cluster.nodes)

        async def count_links_twice(etcd, path):
            pattern = r"(?m)^(etcd_network_active_peers\{.*\}) (\d+)$"
            return re.sub(pattern, lambda m: f"{m[1]} {int(m[2]) + 1}", await read_text(etcd, path))

        monkeypatch.setattr(EtcdProcess, "read_text", count_links_twice)
        pairs += [(first, second), (second, first)]
        await cluster.kill(second)
        await second.start()
        await cluster.wait_until(lambda: "node-1->node-2" in list_broken_links(cluster))


@pytest.mark.parametrize("leader", ["any", "hub", "first"])
async def test_a_broken_link_is_reported_until_it_works(create_cluster, monkeypatch, leader):
    async with create_cluster(3) as cluster:
        hub, first, second = cluster.nodes
        block_peers(monkeypatch, pairs := [(first, second), (second, first)])
        if leader == "any":
            await cluster.start(*cluster.nodes)
        else:
            await cluster.start(hub, first)
            await transfer_leadership(*((first, hub) if leader == "hub" else (hub, first)))
            await cluster.start(second)
        expected = {"node-1->node-2", "node-2->node-1"}
        await cluster.wait_until(lambda: list_broken_links(cluster) == expected)
        pairs.clear()
        await cluster.wait_until(lambda: not list_broken_links(cluster))
        await cluster.kill(hub)
        await cluster.check_values(await cluster.write_values(first, "committed", 1), second)


async def test_an_isolated_member_keeps_its_directory(create_cluster, monkeypatch):
    monkeypatch.setattr(etcd_member, "MAX_FAILURE_SECONDS", 0.1)
    monkeypatch.setattr(etcd_member, "_MIN_FAILURE_COUNT", 2)
    async with create_cluster(3) as cluster:
        isolated, *others = cluster.nodes
        block_peers(monkeypatch, pairs := [])
        with monkeypatch.context() as patch:
            patch.setattr(etcd_member, "MAX_FAILURE_SECONDS", 3600.0)
            await cluster.start(*cluster.nodes)
        await cluster.kill(isolated)
        processes = [node.find_etcd() for node in others]
        pairs += [pair for other in others for pair in ((isolated, other), (other, isolated))]
        await isolated.start()
        await cluster.wait_until(
            lambda: (
                isolated.repair_count
                or any(p.kind == "etcd_failing" for p in isolated.rejoin.list_etcd_problems())
            )
        )
        assert isolated.repair_count == 0
        assert [node.find_etcd() for node in others] == processes  # They survive being refused.
        expected = {"node-1->node-0", "node-2->node-0"}
        await cluster.wait_until(lambda: expected <= list_broken_links(cluster))
        monkeypatch.setattr(etcd_member, "MAX_FAILURE_SECONDS", 3600.0)
        pairs.clear()
        await cluster.wait_until_admitted(isolated)
        assert isolated.repair_count == 0
