"""A restore that is run again applies the options that its first run lacked."""

from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until


def test_a_repeated_restore_keeps_the_deletions_of_an_old_disk(cli, create_rows):
    with LocalCluster("old", 1) as old:
        client = old.create_client()
        client.create_part_type("door", 16, 1000, shard_count=1)
        client.wait_until_published(
            client.submit_contribution("door", create_rows(200, 0), station_id="s", sequence=1)
        )
        cli.read_text("backup", "backup", "-c", old.client_config_path)
        deleted_id = client.create_part_type("hood", 16).part_type_id
        client.delete_part_type("hood")
        data_directory = old.get_data_directory(0)
        wait_until(lambda: b"catalog/tombstones/" in (data_directory / "catalog").read_bytes())
    with LocalCluster("new", 1) as new:
        for options in ((), ("--old-data-directory", data_directory)):
            cli.read_text("restore", "backup", "-c", new.client_config_path, *options)
        client = new.create_client()
        assert [item.part_type_id for item in client.list_deleted_part_types()] == [deleted_id]
        assert client.create_part_type("hood", 16).part_type_id != deleted_id
