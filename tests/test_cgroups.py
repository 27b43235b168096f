"""A process sizes itself by the least limit of its control group and that group's ancestors."""

from types import SimpleNamespace

import pytest

from refbank.system import cgroups
from refbank.system.cores import count_available_cores
from refbank.system.memory import read_available_memory_bytes, read_total_memory_bytes

GIB = 2**30


@pytest.fixture
def create_cgroups(tmp_path, monkeypatch):
    """Simulate a machine with 64 cores and 100 GiB, of which 80 GiB are available."""
    monkeypatch.setattr(cgroups, "PROCESS_DIRECTORY", tmp_path)
    monkeypatch.setattr("os.sched_getaffinity", lambda _: range(64), raising=False)
    memory = SimpleNamespace(total=100 * GIB, available=80 * GIB)
    monkeypatch.setattr("psutil.virtual_memory", lambda: memory)

    def write_files(groups, mounts, files):
        (tmp_path / "cgroup").write_text(groups)
        (tmp_path / "mountinfo").write_text(
            "1 0 8:1 / / rw - ext4 /dev/sda1 rw\n"
            + "".join(
                f"9 1 0:9 {root} {tmp_path}/{name} rw shared:4 - {filesystem}\n"
                for root, name, filesystem in mounts
            )
        )
        for name, content in files.items():
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_text(f"{content}\n")

    return write_files


def read_sizes():
    total_bytes, available_bytes = read_total_memory_bytes(), read_available_memory_bytes()
    return count_available_cores(), total_bytes / GIB, available_bytes / GIB


def test_without_cgroups_the_size_is_that_of_the_machine(create_cgroups):
    assert read_sizes() == (64, 100, 80)


def test_version_2_limits_of_each_ancestor_apply(create_cgroups):
    create_cgroups(
        "0::/plant.slice/refbank.service\n",
        [("/", r"unified\040tree", "cgroup2 cgroup2 rw")],
        {
            "unified tree/plant.slice/cpu.max": "250000 100000",
            "unified tree/plant.slice/memory.max": 16 * GIB,
            "unified tree/plant.slice/memory.current": 15 * GIB,
            "unified tree/plant.slice/memory.stat": f"active_file {GIB}\ninactive_file {GIB}",
            "unified tree/plant.slice/refbank.service/cpu.max": "max 100000",
            "unified tree/plant.slice/refbank.service/memory.max": "max",
            "unified tree/plant.slice/refbank.service/memory.high": 8 * GIB,
            "unified tree/plant.slice/refbank.service/memory.current": GIB,
        },
    )
    assert read_sizes() == (2, 8, 3)


def test_version_1_limits_apply_in_a_container_whose_mount_starts_at_its_group(create_cgroups):
    create_cgroups(
        "4:memory:/docker/a1/node\n3:cpuset:/\n2:cpu,cpuacct:/docker/a1\n0::/\n",
        [
            ("/docker/a1", "memory", "cgroup cgroup rw,memory"),
            ("/docker/a1", "cpu", "cgroup cgroup rw,cpu,cpuacct"),
            ("/docker/b2", "other", "cgroup cgroup rw,memory"),
            ("/", "unified", "cgroup2 cgroup2 rw"),
        ],
        {
            "cpu/cpu.cfs_quota_us": 50_000,
            "cpu/cpu.cfs_period_us": 100_000,
            "memory/memory.limit_in_bytes": 4 * GIB,
            "memory/memory.usage_in_bytes": 4 * GIB,
            "memory/memory.stat": f"inactive_file 0\ntotal_inactive_file {3 * GIB}",
            "memory/node/memory.limit_in_bytes": 2**63 - 4096,
            "other/memory.limit_in_bytes": GIB,
        },
    )
    assert read_sizes() == (1, 4, 3)


def test_limits_above_the_machine_do_not_apply(create_cgroups):
    create_cgroups(
        "4:memory,cpu:/\n",
        [("/", "all", "cgroup cgroup rw,cpu,memory")],
        {
            "all/cpu.cfs_quota_us": -1,
            "all/cpu.cfs_period_us": 100_000,
            "all/memory.limit_in_bytes": 2**63 - 4096,
        },
    )
    assert read_sizes() == (64, 100, 80)


def test_version_1_limit_of_an_invisible_ancestor_applies(create_cgroups):
    create_cgroups(
        "4:memory:/task/container\n",
        [("/task/container", "memory", "cgroup cgroup ro,memory")],
        {
            "memory/memory.limit_in_bytes": 2**63 - 4096,
            "memory/memory.usage_in_bytes": GIB,
            "memory/memory.stat": f"hierarchical_memory_limit {4 * GIB}",
        },
    )
    assert read_sizes() == (64, 4, 3)
