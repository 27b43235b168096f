"""An operator has moved `data/etcd` to another disk, and left a symbolic link."""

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
