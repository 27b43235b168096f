import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from refbank import errors
from refbank.deployment.topology import choose_listen_host
from refbank.system.sockets import create_listener
from refbank.testing import LocalCluster, NodeSpec
from refbank.testing.waiting import wait_until


def list_processes(directory):
    """Return the nodes and etcd members that use `directory`, with their children."""
    processes = [
        process
        for process in psutil.process_iter(["cmdline"])
        if f"{directory}/nodes/" in " ".join(process.info["cmdline"] or [])
    ]
    return {*processes, *(child for process in processes for child in process.children())}


@pytest.mark.parametrize("metadata", ["sqlite", "etcd"])
def test_lifecycle_and_reopening(tmp_path, metadata, create_rows):
    rows = create_rows(100, 0)
    with LocalCluster(tmp_path, node_count=3, metadata=metadata) as cluster:
        client, endpoints = cluster.create_client(), cluster.endpoints
        client.create_part_type("door", dimension=16, capacity=1000)
        receipt = client.submit_contribution("door", rows, station_id="s1", sequence=1)
        version = client.wait_until_published(receipt)
        for path in (cluster.get_config_path(0), cluster.get_log_path(0)):
            assert path.exists() and not path.is_relative_to(cluster.get_data_directory(0))

        node = psutil.Process(cluster.get_process_id(1))
        processes = [node, *node.children()]
        cluster.pause_node(1)
        wait_until(lambda: all(p.status() == psutil.STATUS_STOPPED for p in processes))
        cluster.resume_node(1)
        wait_until(lambda: all(p.status() != psutil.STATUS_STOPPED for p in processes))

        for end_node in (cluster.kill_node, cluster.stop_node):
            end_node(1)
            assert not cluster.is_node_running(1)
            assert not list_processes(tmp_path) & set(processes)
            assert client.score_patches("door", rows).version == version
            cluster.start_node(1)
            cluster.wait_until_ready()
    assert list_processes(tmp_path) == set()

    with LocalCluster(tmp_path) as cluster:
        assert (cluster.endpoints, cluster.metadata) == (endpoints, metadata)
        assert cluster.create_client().list_contribution_ids("door") == [receipt.contribution_id]


def test_rolling_restart_refuses_no_query(tmp_path, create_rows):
    rows, is_finished = create_rows(500, 0), threading.Event()
    with LocalCluster(tmp_path, 3, "etcd", tls=True) as cluster, ThreadPoolExecutor() as executor:
        client = cluster.create_client()
        client.create_part_type("door", 16)
        client.wait_until_published(
            client.submit_contribution("door", rows, station_id="s1", sequence=1)
        )

        def score_until_finished():
            query_count = 0
            while not is_finished.wait(0.02):
                assert client.score_patches("door", rows, timeout_seconds=5).distances.max() == 0
                query_count += 1
            return query_count

        def is_redundant():
            status = client.get_status()
            is_admitted = all(node.live and node.admitted for node in status.nodes)
            return is_admitted and status.part_types[0].live_replica_count >= 2

        scoring = executor.submit(score_until_finished)
        try:
            for index in range(3):
                wait_until(is_redundant)
                cluster.stop_node(index)
                cluster.start_node(index)
                cluster.wait_until_ready()
        finally:
            is_finished.set()
        assert scoring.result() > 0


def test_per_node_options(tmp_path):
    nodes = [NodeSpec(host="127.0.0.2"), NodeSpec(storage=False, site="p01", node_id="edge")]
    with LocalCluster(
        tmp_path,
        nodes=nodes,
        config_overrides=lambda index: {"scoring_thread_count": index + 1},
        environment={"SHARED": "1"},
        command_prefix=lambda index: ["env", f"FROM_PREFIX={index}"],
    ) as cluster:
        environment = psutil.Process(cluster.get_process_id(1)).environ()
        assert (environment["SHARED"], environment["FROM_PREFIX"]) == ("1", "1")
        assert "scoring_thread_count = 2" in cluster.get_config_path(1).read_text()
        members = {node.member for node in cluster.create_client().get_status().nodes}
        assert members == set(cluster.members)
        assert {(m.site, m.group) for m in members} == {("main", "main"), ("p01", None)}


def test_failed_start_reports_the_log_and_leaves_no_process(tmp_path):
    cluster = LocalCluster(tmp_path, 2)
    (cluster.get_config_path(1).parent / "cluster.secret").unlink()
    with pytest.raises(errors.UnavailableError, match=r"(?s)node-1 exited.*cluster\.secret"):
        cluster.__enter__()
    assert list_processes(tmp_path) == set()


def test_nodes_die_with_their_killed_owner(tmp_path):
    script = (
        "import sys; from refbank.testing import LocalCluster\n"
        "with LocalCluster(sys.argv[1], 2, 'etcd') as cluster:\n"
        "    cluster.pause_node(0); print('ready', flush=True); sys.stdin.read()"
    )
    with subprocess.Popen(
        [sys.executable, "-c", script, tmp_path], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as owner:
        assert owner.stdout.readline() == b"ready\n"
        assert len(list_processes(tmp_path)) >= 4
        owner.kill()
    wait_until(lambda: not list_processes(tmp_path))


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="needs IPv6")
def test_a_node_with_a_dns_name_listens_on_both_ip_versions():
    with create_listener(choose_listen_host("node-0.example"), 0) as listener:
        for host in ("127.0.0.1", "::1"):
            with socket.create_connection((host, listener.getsockname()[1])):
                listener.accept()[0].close()
