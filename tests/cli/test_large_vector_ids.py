"""Packing, compaction and replicas keep the vector IDs above 2**48 that follow a restore."""

import itertools

import numpy as np

from refbank import Station
from refbank.banks.compaction import needs_compaction
from refbank.server.archive.packer import PACK_BLOB_COUNT_VARIABLE
from refbank.storage.blobs import BlobStore
from refbank.testing import LocalCluster
from refbank.testing.directories import find_part_type_directory
from refbank.testing.waiting import wait_until


def test_a_restored_bank_is_packed_compacted_and_replicated(cli):
    def publish_rows(row_count):
        rows = rng.standard_normal((row_count, 8), np.float32)
        receipt = client.submit_contribution(
            "door", rows, station_id="s", sequence=next(sequences), skip_review=True
        )
        manifest = client.get_manifest("door", client.wait_until_published(receipt))
        record = client.get_contribution("door", receipt.contribution_id)
        rows_by_id.update(enumerate(rows, record.first_vector_id))
        return manifest

    def check_bank(manifest):
        vector_ids, rows = list(rows_by_id), np.stack(list(rows_by_id.values()))
        assert client.export_vector_ids("door").tolist() == vector_ids
        np.testing.assert_array_equal(client.export_vectors("door"), rows)
        assert client.score_patches("door", rows).vector_ids.tolist() == vector_ids
        wait_until(lambda: station.inspect_part(rows).version == manifest.version)
        verdict = station.inspect_part(rows)
        assert (verdict.score, verdict.vector_ids.tolist()) == (0, vector_ids)
        cli.read_text("verify", "door", "-c", cluster.client_config_path)

    rng, sequences, rows_by_id = np.random.default_rng(0), itertools.count(1), {}
    with LocalCluster("old", 1) as cluster:
        (client := cluster.create_client()).create_part_type("door", 8, 100_000, shard_count=2)
        publish_rows(1000)
        cli.read_text("backup", "backup", "-c", cluster.client_config_path)
    with LocalCluster("new", 1, environment={PACK_BLOB_COUNT_VARIABLE: "4"}) as cluster:
        cli.read_text("restore", "backup", "-c", cluster.client_config_path)
        client = cluster.create_client()
        with Station(
            client, "door", station_id="s1", state_directory="s1", scoring="local"
        ) as station:
            station.wait_until_ready()
            first = due = publish_rows(100)
            while not needs_compaction(due):
                due = publish_rows(100)
            wait_until(lambda: "prepared a compaction" in cluster.get_log_path(0).read_text())
            compacted = publish_rows(10)
            assert {shard.base for shard in compacted.shards} - {shard.base for shard in due.shards}
            assert min(rows_by_id) == 0 and max(rows_by_id) > 2**48
            check_bank(compacted)

            record = client.list_contributions("door")[1]
            client.retract_contribution("door", record.receipt.contribution_id, reason="a scratch")
            client.wait_until_retracted("door", record.receipt.contribution_id)
            for offset in range(record.receipt.row_count):
                del rows_by_id[record.first_vector_id + offset]
            blobs = BlobStore(
                find_part_type_directory(cluster.get_data_directory(0), "door") / "blobs"
            )
            wait_until(lambda: first.ledger not in blobs.list_digests())
            assert first.ledger in blobs
            cluster.stop_node(0)
            cluster.start_node(0)
            check_bank(publish_rows(10))
