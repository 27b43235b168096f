"""The metrics and the alert rules of a real cluster, healthy and degraded."""

import re
import ssl
import subprocess
import sys
import time
import urllib.error
import urllib.request
from datetime import timedelta
from pathlib import Path

import numpy as np
import pytest
from cryptography import x509
from prometheus_client.parser import text_string_to_metric_families

from refbank.protocol.stations import StationReport
from refbank.server.network import certificates
from refbank.testing import LocalCluster

REPOSITORY = Path(__file__).parents[2]
EXTRACTOR_ID = '<img src="x"><b>ResNet & "Größe"</b>'


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), 3, scoring_node_count=1) as cluster:
        client, rng = cluster.create_client(), np.random.default_rng(0)
        client.create_part_type("empty", dimension=4)
        client.create_part_type("door", dimension=4, capacity=50, extractor_id=EXTRACTOR_ID)
        for sequence, station_id in enumerate(["p01-s01", "p01-s02", "p01-s01"]):
            receipt = client.submit_contribution(
                "door",
                rng.normal(size=(100, 4)),
                station_id=station_id,
                sequence=sequence,
                extractor_id=EXTRACTOR_ID,
            )
            client.wait_until_published(receipt)
        yield cluster


@pytest.fixture(scope="module")
def token(cluster):
    return cluster.create_client().create_credential("reader", "monitor").token


def request_text(url, token, context=None):
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    with urllib.request.build_opener(*handlers).open(request) as response:
        return response.read().decode()


def scrape_samples(endpoint, token, context=None):
    """Return {(name, *label values): value}."""
    families = text_string_to_metric_families(request_text(f"{endpoint}/metrics", token, context))
    return {(s.name, *s.labels.values()): s.value for family in families for s in family.samples}


def wait_until_exported(endpoint, token, expected):
    deadline = time.monotonic() + 120
    while not expected.items() <= (samples := scrape_samples(endpoint, token)).items():
        assert time.monotonic() < deadline, {key: samples.get(key) for key in expected}
        time.sleep(0.2)
    return samples


@pytest.mark.parametrize("path", ["/", "/console.js", "/console.css", "/metrics"])
def test_monitoring_needs_a_reader_credential(cluster, token, path):
    station_token = cluster.create_client().create_credential("station", "p01-s01").token
    for refused_token in ("", station_token):
        with pytest.raises(urllib.error.HTTPError) as caught:
            request_text(cluster.endpoints[0] + path, refused_token)
        with caught.value as response:
            assert response.code == 401
            assert response.headers["WWW-Authenticate"].startswith("Basic")
    assert request_text(cluster.endpoints[0] + path, token)


def test_the_metrics_hold_the_state_and_every_name_of_the_rules_and_the_manual(cluster, token):
    client = cluster.create_client()
    client.score_patches("door", np.ones((800, 4)), extractor_id=EXTRACTOR_ID)
    expected = {
        ("refbank_quorum",): 1,
        ("refbank_bank_version", "door"): 3,
        ("refbank_bank_version", "empty"): 0,
        ("refbank_bank_rows", "door"): 50,
        ("refbank_bank_coverage_radius", "door"): client.get_manifest("door").coverage_radius,
        ("refbank_oldest_pending_seconds", "door"): 0,
        ("refbank_oldest_held_seconds", "door"): 0,
        ("refbank_station_bank_share_ratio", "door", "p01-s02"): np.mean(
            client.export_vector_ids("door") // 100 == 1
        ),
        ("refbank_spare_storage_nodes", "main"): 1,
        ("refbank_node_admitted", "node-3"): 1,
        **{
            ("refbank_station_last_contribution_timestamp_seconds", "door", s.station_id): (
                s.last_acknowledged_at
            )
            for s in client.list_stations("door")
        },
    }
    report = StationReport(
        session_id="a",
        scoring="local",
        loaded_version=2,
        threshold=1.5,
        reject_rate=0.0,
        uninspected_share=0.0,
    )
    client.send_station_report("door", "s1", report)
    samples = wait_until_exported(cluster.endpoints[0], token, expected)
    for endpoint in cluster.endpoints[1:]:
        samples |= scrape_samples(endpoint, token)
    rules = (REPOSITORY / "deploy/alerts.yml").read_text()
    manual = (REPOSITORY / "docs/monitoring.md").read_text()
    names = {re.sub("_bucket$", "", key[0]) for key in samples}
    names.add("refbank_problem")  # It has no sample while the cluster is healthy.
    assert set(re.findall(r"\brefbank_\w+", rules + manual)) - names == set()
    assert [name for name in re.findall(r"alert: (\w+)", rules) if name not in manual] == []
    assert rules.count(" description: ") == rules.count("- alert: ")
    paths = {key[1] for key in samples if key[0] == "refbank_requests_total"}
    for pattern in re.findall(r'path=~?"([^"]+)"', rules):
        assert any(re.fullmatch(pattern, path) for path in paths), pattern


@pytest.mark.parametrize("patch_count", [7, 3001])
def test_a_live_part_counts_once_whatever_its_patch_count(cluster, token, patch_count):
    client, name = cluster.create_client(), f"size-{patch_count}"
    client.create_part_type(name, dimension=4)
    client.wait_until_published(
        client.submit_contribution(name, np.eye(4), station_id="s", sequence=1)
    )
    client.score_patches(name, np.ones((800, 4)), priority="background")
    client.score_patches(name, np.ones((patch_count, 4)))
    rate = scrape_samples(cluster.endpoints[0], token)["refbank_parts_per_second", name]
    assert rate in (0.1, 0.2)  # in 10 s; a slow request may be hedged


def test_a_retired_part_type_exports_only_the_ages_that_alerts_need(cluster, token):
    client = cluster.create_client()
    client.create_part_type("retired", dimension=4)
    client.retire_part_type("retired")
    expected = {
        ("refbank_oldest_pending_seconds", "retired"): 0,
        ("refbank_oldest_held_seconds", "retired"): 0,
    }
    deadline = time.monotonic() + 60
    while True:
        samples = scrape_samples(cluster.endpoints[0], token)
        exported = {key: value for key, value in samples.items() if key[1:] == ("retired",)}
        if exported == expected:
            break
        assert time.monotonic() < deadline, exported
        time.sleep(0.2)


def test_a_scrape_succeeds_if_the_directory_of_a_part_type_cannot_be_created(tmp_path):
    with LocalCluster(tmp_path, 1) as cluster, cluster.create_client() as client:
        client.create_part_type("door", dimension=4)
        client.wait_until_published(
            client.submit_contribution("door", np.eye(4), station_id="s", sequence=1)
        )
        (blob_directory,) = tmp_path.rglob("door@*/blobs")
        blob_directory.parent.with_name("hood").touch()  # `mkdir` fails, as on a full disk.
        client.create_part_type("hood", dimension=4)
        expected = {("refbank_station_bank_share_ratio", "door", "s"): 1}
        samples = wait_until_exported(cluster.endpoints[0], cluster.admin_token, expected)
        assert ("refbank_disk_writable",) in samples


def test_a_lost_majority_shows_in_the_metrics(cluster, token):
    endpoint = cluster.endpoints[0]
    try:
        cluster.kill_node(1)
        expected = {("refbank_spare_storage_nodes", "main"): 0, ("refbank_node_live", "node-1"): 0}
        wait_until_exported(endpoint, token, expected | {("refbank_quorum",): 1})
        cluster.kill_node(2)
        expected = {("refbank_quorum",): 0, ("refbank_spare_storage_nodes", "main"): -1}
        expected["refbank_problem", "group_without_majority", "main"] = 1
        samples = wait_until_exported(endpoint, token, expected)
        assert ("refbank_pending_contributions", "door") not in samples
    finally:
        for index in (1, 2):
            cluster.start_node(index)
        cluster.wait_until_ready()


def test_a_rolling_restart_applies_renewed_certificates(tmp_path, monkeypatch):
    monkeypatch.setattr(certificates, "NODE_LIFETIME", timedelta(days=3))
    with LocalCluster(tmp_path, 3, "etcd", tls=True) as cluster:
        context = ssl.create_default_context(cafile=cluster.ca_certificate)

        def count_remaining_days(endpoint):
            samples = scrape_samples(endpoint, cluster.admin_token, context)
            expires_at = samples["refbank_certificate_expiry_timestamp_seconds", "node"]
            return round((expires_at - time.time()) / 86400)

        client = cluster.create_client()
        command = [sys.executable, "-m", "refbank", "cluster", "renew-certificates", "-d", tmp_path]
        subprocess.run(command, check=True)
        for index, endpoint in enumerate(cluster.endpoints):
            assert count_remaining_days(endpoint) == 3
            cluster.stop_node(index)
            cluster.start_node(index)
            cluster.wait_until_ready()
            client.create_part_type(f"door-{index}", dimension=4, timeout_seconds=120)
            assert count_remaining_days(endpoint) == 3650

    subprocess.run([*command, "--days", "800"], check=True)
    renewed = x509.load_pem_x509_certificate((tmp_path / "nodes/node-0/node.crt").read_bytes())
    assert (renewed.not_valid_after_utc - renewed.not_valid_before_utc).days == 801

    foreign_certificate = certificates.create_authority().certificate
    (tmp_path / "nodes/node-0/node.crt").write_bytes(foreign_certificate)
    assert "not issued by" in subprocess.run(command, capture_output=True, text=True).stderr
