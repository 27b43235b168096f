"""Every query of the Grafana dashboard has a result in a Prometheus that scrapes a real cluster."""

import contextlib
import json
import shutil
import subprocess
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path

import pytest

from refbank.deployment.ports import PortReservations
from refbank.protocol.stations import StationReport
from refbank.testing.waiting import wait_until

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"
DASHBOARD = json.loads((DEPLOY_DIRECTORY / "grafana-dashboard.json").read_text())

pytestmark = pytest.mark.skipif(not shutil.which("prometheus"), reason="run `make test-alerts`")


@pytest.fixture
def query_values(shared_cluster, admin_client, tmp_path):
    def query_values(expression):
        url = f"http://{address}/api/v1/query?{urllib.parse.urlencode({'query': expression})}"
        try:
            with opener.open(url) as response:
                return [float(item["value"][1]) for item in json.load(response)["data"]["result"]]
        except urllib.error.URLError as error:
            assert getattr(error, "code", 503) == 503, expression  # It is still starting.
            return []

    job = {
        "job_name": "refbank",
        "scrape_interval": "2s",
        "authorization": {"credentials": admin_client.create_credential("reader", "grafana").token},
        "static_configs": [{"targets": [url.split("//")[1] for url in shared_cluster.endpoints]}],
    }
    config = {"rule_files": [str(DEPLOY_DIRECTORY / "alerts.yml")], "scrape_configs": [job]}
    (tmp_path / "prometheus.yml").write_text(json.dumps(config))
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.closing(PortReservations()) as ports:
        address = f"127.0.0.1:{ports.choose_port()}"
        options = ["--config.file=prometheus.yml", "--storage.tsdb.path=data"]
        command = ["prometheus", *options, f"--web.listen-address={address}"]
        with subprocess.Popen(command, cwd=tmp_path) as process:
            yield query_values
            process.kill()


def test_each_panel_has_a_result(query_values, admin_client, published_bank):
    def has_expected_values(title, expression):
        admin_client.score_patches(published_bank.name, published_bank.rows[:4])
        values = query_values(expression)
        return values == expected_values[title] if title in expected_values else values

    rates = {"reject_rate": 0.25, "uninspected_share": 0.5}
    report = StationReport(session_id="a", scoring="local", **rates)
    admin_client.send_station_report(published_bank.name, "s1", report)
    expected_values = {
        "Quorum": [1],
        "Nodes that are down": [0],
        "Reporting stations": [1],
        "Uploads that await a review": [0],
        "Problems by kind": [1],
        "Reject rate: the 10 highest stations": [0.25],
        "Uninspected parts: the 10 highest stations": [0.5],
        "Versions that stable is behind": [0],
    }
    assert expected_values.keys() <= {panel["title"] for panel in DASHBOARD["panels"]}
    for panel in DASHBOARD["panels"]:
        (target,) = panel["targets"]
        for part_type in (".+", published_bank.name):
            expression = target["expr"].replace("$part_type", part_type)
            arguments = panel["title"], expression.replace("$__rate_interval", "1m")
            print(arguments)
            wait_until(lambda arguments=arguments: has_expected_values(*arguments))
