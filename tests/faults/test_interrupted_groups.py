"""A node dies in the middle of a group of uploads. Each is still listed exactly once."""

import asyncio

import pytest

from refbank import AsyncClient
from refbank.failpoints import FAILPOINT_DIRECTORY_VARIABLE, FORWARDING_FAILPOINT, hold_failpoint
from refbank.testing import LocalCluster
from refbank.testing.faults import audit
from refbank.testing.faults.targets import wait_until_triggered

pytestmark = pytest.mark.timeout(900)

NAMES = ("door", "hood")
UPLOAD_COUNT = 24
TIMEOUT_SECONDS = audit.LIVENESS_TIMEOUT_SECONDS
FAILPOINTS = ("ingest-after-local-write", "ingest-after-replication", "ingest-after-ledger-commit")


async def submit_uploads(endpoints, cluster, uploads, sequence):
    async with AsyncClient(endpoints, cluster.admin_token) as client:
        options = {"sequence": sequence, "skip_review": True, "timeout_seconds": TIMEOUT_SECONDS}
        return await asyncio.gather(
            *(
                client.submit_contribution(NAMES[i % 2], rows, station_id=f"s{i}", **options)
                for i, rows in enumerate(uploads)
            )
        )


async def test_a_group_survives_the_death_of_its_node(tmp_path, create_rows):
    environment, receipts = {FAILPOINT_DIRECTORY_VARIABLE: str(tmp_path)}, []
    with (
        hold_failpoint(tmp_path, FORWARDING_FAILPOINT),
        LocalCluster(tmp_path / "cluster", 3, "etcd", environment=environment) as cluster,
    ):
        client = cluster.create_client()
        for name in NAMES:
            client.create_part_type(name, 16, 1000)
        for index, failpoint in enumerate(FAILPOINTS):
            uploads = [create_rows(3, 100 * index + i) for i in range(UPLOAD_COUNT)]
            (armed_path := tmp_path / f"{failpoint}.kill").touch()
            # These calls are repeated until their node is back.
            own = asyncio.create_task(
                submit_uploads(cluster.endpoints[:1], cluster, uploads, index)
            )
            await asyncio.to_thread(wait_until_triggered, armed_path)
            resent = await submit_uploads(cluster.endpoints[1:], cluster, uploads, index)
            cluster.kill_node(0)
            cluster.start_node(0)
            assert await own == resent
            receipts += resent
        for name in NAMES:
            expected = [receipt for receipt in receipts if receipt.part_type == name]
            version = max(client.wait_until_published(r, TIMEOUT_SECONDS) for r in expected)
            listed = [record.receipt for record in client.list_contributions(name, version)]
            assert len(listed) == len(expected) and set(listed) == set(expected)
            assert len(client.export_vectors(name)) == 3 * len(expected)
