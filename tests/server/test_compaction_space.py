"""A compaction waits for disk space on every node that would store it, and says so."""

import itertools
import os

import numpy as np
import pytest

from refbank.banks.compaction import needs_compaction
from refbank.banks.disk_space import InsufficientSpaceError
from refbank.errors import ConflictError
from refbank.server.cluster.part_types import update_part_type
from refbank.server.merging.publication import Publication
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until

# Makes a node's processes see a nearly full disk while its data directory has this marker.
SITE_MODULE = """
import os, shutil
read_usage = shutil.disk_usage
def read_simulated_usage(path):
    usage = read_usage(path)
    is_full = os.path.exists(os.environ["FULL_DISK_MARKER"])
    return usage._replace(total=10**9, free=10**8 if is_full else 10**9)
shutil.disk_usage = read_simulated_usage
"""


@pytest.mark.timeout(900)
@pytest.mark.parametrize("full_index", [0, 1], ids=["builder", "scoring-node"])
def test_versions_are_published_while_a_compaction_waits_for_space(tmp_path, full_index):
    (tmp_path / "sitecustomize.py").write_text(SITE_MODULE)
    (marker_path := tmp_path / f"full-{full_index}").touch()
    python_path = os.pathsep.join(filter(None, [str(tmp_path), os.environ.get("PYTHONPATH")]))
    with LocalCluster(
        tmp_path / "cluster",
        1,
        scoring_node_count=1,
        environment=lambda index: {
            "PYTHONPATH": python_path,
            "FULL_DISK_MARKER": str(tmp_path / f"full-{index}"),
        },
    ) as cluster:
        client, rng, sequences = (
            cluster.create_client(),
            np.random.default_rng(0),
            itertools.count(),
        )
        client.create_part_type("door", 8, 100_000, shard_count=2)

        def publish_rows(row_count):
            rows = rng.standard_normal((row_count, 8), np.float32)
            receipt = client.submit_contribution(
                "door", rows, station_id="s1", sequence=next(sequences), skip_review=True
            )
            manifest = client.get_manifest("door", client.wait_until_published(receipt))
            assert client.score_patches("door", rows).distances.max() == 0
            return manifest

        def list_bases(manifest):
            return {shard.base for shard in manifest.shards}

        def list_problems():
            return [p for p in client.get_status().problems if p.kind == "compaction_postponed"]

        first_bases = list_bases(publish_rows(1000))
        manifest = publish_rows(1000)  # With space, this merge would write new bases itself.
        assert list_bases(manifest) == first_bases and needs_compaction(manifest)
        problems = wait_until(list_problems)
        assert problems[0].subject == "door"
        assert f"on node-{full_index}, the disk has 100 MB free" in problems[0].message
        assert list_bases(publish_rows(10)) == first_bases

        marker_path.unlink()
        while list_bases(publish_rows(1)) & first_bases:
            pass
        assert list_problems() == []


def test_a_resize_that_does_not_fit_is_refused(tmp_path, create_rows):
    (tmp_path / "sitecustomize.py").write_text(SITE_MODULE)
    environment = {"PYTHONPATH": str(tmp_path), "FULL_DISK_MARKER": str(tmp_path / "full")}
    with LocalCluster(tmp_path / "cluster", 1, environment=environment) as cluster:
        client = cluster.create_client()
        client.create_part_type("door", 16, 100)
        receipt = client.submit_contribution(
            "door", create_rows(300, 0), station_id="s", sequence=1
        )
        client.wait_until_published(receipt)
        (tmp_path / "full").touch()
        with pytest.raises(ConflictError, match="capacity=200 does not fit: on node-0"):
            client.resize_part_type("door", 200)
        assert client.get_part_type("door", from_quorum=True).capacity == 100
        assert client.resize_part_type("door", 50).row_count == 50
        (tmp_path / "full").unlink()
        assert client.resize_part_type("door", 200).row_count == 200


async def test_uploads_are_published_with_the_old_capacity_until_a_resize_fits(nodes, monkeypatch):
    await nodes[0].submit_rows(1)
    old_capacity = (await nodes[0].publish_version()).capacity
    merge_tail, capacities, error = Publication._merge_tail, [], InsufficientSpaceError()

    async def merge_with_limited_space(self, tail):
        self._services.space.reserve_bank.side_effect = error
        draft = await merge_tail(self, tail)
        capacities.append(self._builder.part_type.capacity)
        return draft

    monkeypatch.setattr(Publication, "_merge_tail", merge_with_limited_space)
    await nodes[0].submit_rows(2)
    await nodes[0].publish_version()
    assert nodes[0].catalog.heads["p"].is_resize_postponed
    error = None
    await update_part_type(nodes[0].coordinator, nodes[0].archive.part_type, capacity=1000)
    await nodes[0].publish_version()
    assert capacities == [old_capacity, 1000]
    assert not nodes[0].catalog.heads["p"].is_resize_postponed
