import asyncio

from refbank.server.cluster import keys
from refbank.server.cluster.catalog import Catalog
from refbank.storage.metadata import Record


def create_revocations(**revisions):
    return {keys.REVOCATIONS + name: Record(b"true", number) for name, number in revisions.items()}


def test_older_snapshot_and_update_with_a_gap_are_ignored(tmp_path):
    source, follower = Catalog(tmp_path / "a", []), Catalog(tmp_path / "b", [])
    source.apply_snapshot(create_revocations(first=3, second=5))
    source.apply_snapshot(create_revocations(first=3))
    assert source.revoked_ids == {"first", "second"}
    follower.apply_update(source.create_update((0, 3)))
    assert follower.position == (0, 0)
    follower.apply_update(source.create_update(follower.position))
    assert follower.revoked_ids == {"first", "second"}


def test_higher_epoch_replaces_higher_revisions(tmp_path):
    source, follower = Catalog(tmp_path / "a", []), Catalog(tmp_path / "b", [])
    follower.apply_snapshot(create_revocations(lost=90))
    source.apply_snapshot({**create_revocations(kept=3), keys.EPOCH: Record(b"1", 4)})
    follower.apply_update(source.create_update(follower.position))
    assert follower.create_update((0, 0)) == source.create_update((0, 0))
    asyncio.run(follower.save_catalog())
    for catalog in (follower, Catalog(tmp_path / "b", [])):
        assert (catalog.revoked_ids, catalog.lost_revoked_ids) == ({"kept", "lost"}, {"lost"})


def test_catalog_is_durable_and_a_corrupt_file_is_not_trusted(tmp_path):
    path = tmp_path / "catalog"
    catalog = Catalog(path, [])
    catalog.apply_snapshot(create_revocations(first=3))
    asyncio.run(catalog.save_catalog())
    assert Catalog(path, []).revoked_ids == {"first"}
    path.write_bytes(path.read_bytes().replace(b"first", b"fIrst"))
    assert Catalog(path, []).position == (0, 0)
