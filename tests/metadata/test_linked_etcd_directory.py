"""`data/etcd` is on another disk: a symbolic link, or a mount point, which cannot be renamed."""

import os
import signal
import subprocess
import sys

import pytest

from refbank.failpoints import FAILPOINT_DIRECTORY_VARIABLE
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until


def test_a_node_with_a_linked_etcd_directory_rejoins(tmp_path):
    with LocalCluster(tmp_path / "cluster", 3, "etcd") as cluster:
        cluster.stop_node(2)
        link_path, target_path = cluster.get_data_directory(2) / "etcd", tmp_path / "other-disk"
        link_path.symlink_to(link_path.rename(target_path))
        (target_path / "lost+found").mkdir()
        for path in target_path.glob("member/wal/*.wal"):
            path.write_bytes(b"corrupt")
        (log_path := cluster.get_log_path(2)).write_text("")
        cluster.start_node(2)
        wait_until(lambda: any(s in log_path.read_text() for s in ("is admitted", "rmtree")))
        assert "rmtree" not in log_path.read_text()
        assert "catching up before voting" in log_path.read_text()
        assert link_path.is_symlink() and (target_path / "lost+found").is_dir()
        assert list(target_path.glob("member/wal/*.wal"))


@pytest.mark.parametrize("is_link", [False, True])
def test_a_separate_etcd_disk_is_bootstrapped_and_recovered(tmp_path, is_link):
    cluster = LocalCluster(tmp_path / "cluster", 1, "etcd")
    path = cluster.get_data_directory(0) / "etcd"
    disk_path = tmp_path / "other-disk" if is_link else path
    (disk_path / "lost+found").mkdir(parents=True)
    (disk_path / "lost+found" / "unreadable").symlink_to("absent")
    if is_link:
        path.symlink_to(disk_path)
    inode = path.stat().st_ino
    with cluster:
        expected = cluster.create_client().create_credential("reader", "alice").credential
        cluster.stop_node(0)
        (tmp_path / "recovery-between-stores.kill").touch()
        command = [sys.executable, "-m", "refbank", "cluster", "recover", "--yes"]
        command += ["--config", cluster.get_config_path(0)]
        environment = os.environ | {FAILPOINT_DIRECTORY_VARIABLE: str(tmp_path)}
        assert subprocess.run(command, env=environment).returncode == -signal.SIGKILL
        subprocess.run(command, check=True)
        assert (path.is_symlink(), path.stat().st_ino) == (is_link, inode)
        assert sorted(os.listdir(disk_path)) == ["cluster", "lost+found", "member"]
        cluster.start_node(0)
        assert expected in cluster.create_client().list_credentials(timeout_seconds=180)
