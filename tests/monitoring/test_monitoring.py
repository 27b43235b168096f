"""The metrics, the alert rules and the status page of a real cluster, healthy and degraded."""

import os
import re
import shutil
import ssl
import subprocess
import sys
import time
import urllib.error
import urllib.request
from datetime import timedelta
from html.parser import HTMLParser
from pathlib import Path

import numpy as np
import pytest
from prometheus_client.parser import text_string_to_metric_families

from refbank.deployment import certificates
from refbank.protocol.stations import StationReport
from refbank.testing import LocalCluster

REPOSITORY = Path(__file__).parents[2]
EXTRACTOR_ID = '<img src="x"><b>ResNet & "Größe"</b>'
SCORING_NODE = 3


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


class RenderedPage(HTMLParser):
    """The DOM that Chromium builds from the page, with every other host unresolvable."""

    def __init__(self, endpoint, token, profile_directory):
        super().__init__()
        self.texts, self.elements = [], []
        browser = shutil.which("chromium")
        assert browser is not None, "chromium is not on PATH; `make test` provides it"
        command = [
            browser,
            *(["--no-sandbox"] if os.geteuid() == 0 else []),
            "--headless",
            "--disable-gpu",
            "--disable-quic",
            "--no-first-run",
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync",
            "--no-proxy-server",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            f"--user-data-dir={profile_directory}",
            "--virtual-time-budget=5000",
            "--dump-dom",
            endpoint.replace("://", f"://reader:{token}@"),
        ]
        process = subprocess.run(command, capture_output=True, text=True, timeout=120)
        assert process.returncode == 0, process.stderr
        self.feed(process.stdout)

    def handle_starttag(self, tag, attrs):
        self.elements.append((tag, dict(attrs)))

    def handle_data(self, data):
        self.texts.append(data)

    def list_values(self, label):
        """Return the text that follows each occurrence of `label`."""
        return [self.texts[index + 1] for index, text in enumerate(self.texts) if text == label]


@pytest.mark.parametrize("path", ["/", "/dashboard.js", "/dashboard.css", "/metrics"])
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
    paths = {key[1] for key in samples if key[0] == "refbank_requests_total"}
    for pattern in re.findall(r'path=~?"([^"]+)"', rules):
        assert any(re.fullmatch(pattern, path) for path in paths), pattern


def test_the_page_shows_the_cluster_and_keeps_text_as_text(cluster, token, tmp_path):
    page = RenderedPage(cluster.endpoints[SCORING_NODE], token, tmp_path)
    assert {"Quorum", "4 of 4 nodes up"} <= set(page.texts)
    assert page.list_values("door") == [f"4 dimensions, extractor {EXTRACTOR_ID}"]
    assert {"img", "b"}.isdisjoint(tag for tag, _ in page.elements)
    assert [text.split(",")[0] for text in page.list_values("Version")] == ["3", "none yet"]
    assert page.list_values("Rows") == ["50 of 50", "0 of 2,000,000"]
    assert page.list_values("Pending contributions") == ["0", "0"]
    assert (page.list_values("p01-s01"), page.list_values("p01-s02")) == (["2"], ["1"])
    (polyline,) = [attributes for tag, attributes in page.elements if tag == "polyline"]
    assert len(re.findall(r"[\d.]+,[\d.]+", polyline["points"])) == 3


def test_a_lost_majority_shows_in_the_metrics_and_on_the_page(cluster, token, tmp_path):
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
        page = RenderedPage(endpoint, token, tmp_path)
        assert "No quorum: publishing waits" in page.texts
        assert page.list_values("group_without_majority") == ["main"]
        assert page.list_values("node_down") == ["node-1", "node-2"]
        assert page.list_values("node-1")[-1] == page.list_values("node-2")[-1] == "down"
        assert page.list_values("Rows")[0] == "50 of 50"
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

    foreign_certificate = certificates.create_authority().certificate
    (tmp_path / "nodes/node-0/node.crt").write_bytes(foreign_certificate)
    assert "not issued by" in subprocess.run(command, capture_output=True, text=True).stderr
