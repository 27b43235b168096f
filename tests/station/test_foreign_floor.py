"""A Station of another cluster does not block the Client that it has used."""

from refbank.testing import LocalCluster


def test_a_floor_that_rose_in_an_outage_is_discarded_from_the_client(line):
    line.create_part_type()
    for _ in range(2):
        line.publish_vectors(line.sample_patches(20))
    line.open_station().close()
    line.publish_vectors(line.sample_patches(20))
    head = line.client.get_manifest(line.part_type)
    with LocalCluster(line.directory / "rebuilt", 1) as cluster, cluster.create_client() as client:
        line.client = client
        line.create_part_type()
        line.publish_vectors(part := line.sample_patches(20))
        with line.open_station() as station:
            # An opening in an outage does this, and then a verdict on a newer stored replica.
            station._components.paths.cluster_scorer.raise_client_floor()
            station._components._floor.advance_version(head.version, head.digest, 60)
        assert client.get_floor(line.part_type) is None
        assert client.score_patches(line.part_type, part).version == 1


def test_a_closed_station_leaves_no_foreign_floor_in_the_client(line):
    line.create_part_type()
    for _ in range(2):
        line.publish_vectors(line.sample_patches(20))
    line.open_station().close()
    previous_floor = line.client.get_floor(line.part_type)
    assert previous_floor[0] == 2
    with LocalCluster(line.directory / "rebuilt", 1) as cluster, cluster.create_client() as client:
        line.client = client
        line.create_part_type()
        line.publish_vectors(part := line.sample_patches(20))
        with line.open_station():
            client.raise_floor(line.part_type, *previous_floor)  # as an opening in an outage does
        assert client.get_floor(line.part_type) != previous_floor
        assert client.score_patches(line.part_type, part).version == 1
