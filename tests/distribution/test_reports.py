"""What stations report through a scoring-only node, and how the status shows it."""

import asyncio
import subprocess
import sys

import pytest

from refbank.protocol.credentials import derive_scoring_token
from refbank.protocol.identity import CLUSTER_ID_HEADER
from refbank.protocol.node_tokens import Audience
from refbank.protocol.stations import StationReport
from refbank.protocol.transport import Transport
from refbank.server.config import read_node_config
from refbank.server.distribution.report_batches import BATCH_PATH, RelayedReport
from refbank.storage.blobs import BlobStore

pytestmark = pytest.mark.timeout(600)


async def wait_for_stations(client, part_type, condition):
    while True:
        status = await client.get_status()
        (item,) = (item for item in status.part_types if item.part_type.name == part_type)
        if item.stations and condition(item.stations):
            return item.stations, [p.kind for p in status.problems if part_type in p.subject]
        await asyncio.sleep(0.1)


async def read_metrics(cluster):
    transport = Transport(cluster.admin_token)
    texts = [
        await transport.request_bytes(url, "GET", "/metrics", timeout_seconds=60)
        for url in cluster.endpoints
    ]
    await transport.close()
    return [text.decode() for text in texts]


async def test_the_status_shows_a_station_that_lags_a_retraction(
    shared_cluster, admin_client, empty_part_type, create_rows, tmp_path
):
    name = empty_part_type
    for sequence in (1, 2):
        rows = create_rows(50, sequence)
        receipt = admin_client.submit_contribution(name, rows, station_id="s1", sequence=sequence)
        admin_client.wait_until_published(receipt)
    token = admin_client.create_credential("station", "s1", may_replicate=True).token
    async with (
        shared_cluster.create_async_client(token) as client,
        shared_cluster.create_async_client() as admin,
    ):
        source = client.create_version_source(name, BlobStore(tmp_path))
        while source.head_url != shared_cluster.endpoints[3]:
            await source.wait_for_head(0, 0.1)

        async def report_version(version):
            report = StationReport(session_id="a", scoring="local", loaded_version=version)
            await client.send_station_report(name, "s1", report)

        await report_version(2)
        (station,), kinds = await wait_for_stations(admin, name, bool)
        assert (station.station_id, station.scoring, station.loaded_version) == ("s1", "local", 2)
        assert "station_lags_retraction" not in kinds

        admin_client.retract_contribution(name, receipt.contribution_id, reason="a defect")
        version = admin_client.wait_until_retracted(name, receipt.contribution_id)
        _, kinds = await wait_for_stations(admin, name, lambda items: items[0].lags_retraction)
        assert "station_lags_retraction" in kinds
        *storage_metrics, relay_metrics = await read_metrics(shared_cluster)
        sample = f'refbank_station_loaded_version{{part_type="{name}",station="s1"}} 2.0'
        assert sum(sample in text for text in storage_metrics) == 1
        assert "/replica/reports/" in relay_metrics
        command = ["-m", "refbank", "status", "--config", shared_cluster.client_config_path]
        lines = subprocess.check_output([sys.executable, *command], text=True).splitlines()
        assert ["s1", name, "local", "2"] in [line.split()[:4] for line in lines]

        await report_version(version)
        _, kinds = await wait_for_stations(admin, name, lambda s: s[0].loaded_version == version)
        assert "station_lags_retraction" not in kinds


async def test_a_scoring_node_cannot_report_for_a_station_whose_token_it_lacks(
    shared_cluster, admin_client, empty_part_type
):
    def issue_token(role, subject, **rights):
        return admin_client.create_credential(role, subject, **rights).token

    revoked = admin_client.create_credential("station", "revoked")
    admin_client.revoke_credential(revoked.credential.credential_id)
    tokens = {
        "own": issue_token("station", "own"),
        "other": issue_token("station", "own"),
        "reader": issue_token("reader", "reader"),
        "limited": issue_token("station", "limited", part_types=["another"]),
        "scoring": derive_scoring_token(shared_cluster.admin_token),
        "revoked": revoked.token,
        "forged": "rb2~a~b",
    }
    report = StationReport(session_id="a")
    batch = [RelayedReport(empty_part_type, *item, report) for item in tokens.items()]
    keyring = read_node_config(shared_cluster.get_config_path(3)).read_keyring()
    cluster_header = {CLUSTER_ID_HEADER: admin_client.get_cluster_identity().cluster_id}
    transport = Transport("unused")
    for member in shared_cluster.members[:3]:
        audience = Audience(node_id=member.node_id, url=member.url)
        headers = {**keyring.create_headers(audience), **cluster_header}
        await transport.request_bytes(
            member.url, "POST", BATCH_PATH, message=batch, headers=headers, timeout_seconds=60
        )
    await transport.close()
    assert [item.station_id for item in admin_client.list_station_reports(empty_part_type)] == [
        "own"
    ]
