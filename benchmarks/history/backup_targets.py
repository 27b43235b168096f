"""Times backups and restores with a directory and with S3, alternately, and checks each restore.

    python -m benchmarks.history.backup_targets BACKUP DIRECTORY

One node first restores BACKUP, such as that of benchmarks.history.aged_backup. The S3 server is
MinIO on loopback (`make minio`), with its data in DIRECTORY like the other target.
"""

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import boto3
import numpy as np

from refbank.cli.backup import open_backup_directory
from refbank.storage.packs import MAX_PACK_BLOB_COUNT
from refbank.testing import LocalCluster
from refbank.testing.s3_server import S3Server
from refbank.testing.waiting import wait_until


def time_command(cluster, *arguments):
    started_at = time.monotonic()
    command = [sys.executable, "-m", "refbank", *arguments, "--config", cluster.client_config_path]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0 and "recomputes" not in result.stderr, result.stderr
    return time.monotonic() - started_at


def export_banks(cluster):
    client = cluster.create_client()
    return {item.name: client.export_vectors(item.name) for item in client.list_part_types()}


def is_packed(cluster):
    """A node packs restored blobs in the background, and leaves the newest ones loose."""
    directories = cluster.get_data_directory(0).glob("part-types/*/blobs")
    return all(len(os.listdir(path)) < 1.2 * MAX_PACK_BLOB_COUNT for path in directories)


def measure_target(cluster, target, directory):
    first_seconds, second_seconds = (time_command(cluster, "backup", target) for _ in range(2))
    with LocalCluster(directory / "restored", 1) as restored:
        restore_seconds = time_command(restored, "restore", target)
        np.testing.assert_equal(export_banks(restored), export_banks(cluster))
    shutil.rmtree(directory / "restored")
    open_backup_directory(target).delete_directory()
    print(
        f"{target}: first backup {first_seconds:.1f} s, second {second_seconds:.1f} s, "
        f"restore {restore_seconds:.1f} s",
        flush=True,
    )


def main():
    source, directory = sys.argv[1], Path(sys.argv[2]).absolute()
    server = S3Server(directory / "s3")
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(server.environment)
    try:
        server.start_server()
        boto3.client("s3").create_bucket(Bucket="backups")
        with LocalCluster(directory / "cluster", 1) as cluster:
            time_command(cluster, "restore", source)
            wait_until(lambda: is_packed(cluster), 3600)
            for _ in range(3):
                for target in (str(directory / "backup"), "s3://backups/refbank"):
                    measure_target(cluster, target, directory)
    finally:
        server.close()


if __name__ == "__main__":
    main()
