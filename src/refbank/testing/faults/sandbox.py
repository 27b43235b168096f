"""Private namespaces for one cluster: a network that can be partitioned, and disks that can fail.

The kernel removes every process, link and mount in them when the command ends.
"""

from __future__ import annotations

import contextlib
import fcntl
import os
import struct
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path

_BRIDGE_NAME = "bridge0"
_SUBNET = "192.168.251"
_MIN_DISK_BYTES = 768 * 2**20
_DISK_BYTES_PER_BANK_SCALE = 4 * 2**20
_FIFREEZE, _FITHAW, _EXT4_IOC_SHUTDOWN = 0xC0045877, 0xC0045878, 0x8004587D
_EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def run_command(*arguments: str | Path, input_text: str | None = None) -> None:
    result = subprocess.run(arguments, input=input_text, capture_output=True, text=True)
    if result.returncode != 0:
        raise OSError(f"{' '.join(map(str, arguments))} failed: {result.stderr}")


def can_mount_disks() -> bool:
    """Loop devices need the real root user, not the root of a user namespace."""
    return os.access("/dev/loop-control", os.W_OK) and Path("/").stat().st_uid == os.geteuid()


def get_sandbox_prefix() -> list[str]:
    """Return the wrapper that runs a command in new network, mount and PID namespaces."""
    user_options = [] if os.geteuid() == 0 else ["--map-root-user"]
    options = ["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    # The shell stays as process 1, which has to reap orphans.
    command = ["unshare", *user_options, *options, "sh", "-c", '"$@"; exit $?', "sh"]
    return ["setpriv", "--pdeathsig", "KILL", *command]  # so that it cannot outlive its caller


class Network:
    """One network namespace for each named host, on a bridge that has no outside link.

    Create it only in a process that was started with `get_sandbox_prefix`. That process can reach
    all hosts, whatever the partition.
    """

    def __init__(self) -> None:
        self._addresses: dict[str, str] = {}
        run_command("mount", "-t", "tmpfs", "tmpfs", "/run")
        self._configure_links(
            [],
            f"link add {_BRIDGE_NAME} type bridge",
            f"address add {_SUBNET}.254/24 dev {_BRIDGE_NAME}",
            f"link set {_BRIDGE_NAME} up",
        )

    @staticmethod
    def _configure_links(prefix: list[str], *commands: str) -> None:
        run_command(
            *prefix, "ip", "-batch", "-", input_text="\n".join(["link set lo up", *commands])
        )

    def add_host(self, name: str) -> str:
        """Create the host and return its address."""
        address = self._addresses.setdefault(name, f"{_SUBNET}.{len(self._addresses) + 1}")
        hardware_address = f"02:00:00:00:00:{int(address.rpartition('.')[2]):02x}"
        self._configure_links(
            [],
            f"netns add {name}",
            f"link add name {name} type veth peer name eth0 address {hardware_address} "
            f"netns {name}",
            f"link set dev {name} master {_BRIDGE_NAME} up",
        )
        self._configure_links(
            self.get_command_prefix(name), f"address add {address}/24 dev eth0", "link set eth0 up"
        )
        return address

    def reset_host(self, name: str) -> None:
        """Replace the host's network stack. Its connections end without a FIN or RST packet."""
        self._configure_links([], f"link delete dev {name}", f"netns delete {name}")
        self.add_host(name)

    def get_command_prefix(self, name: str) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{name}"]

    def drop_packets(
        self, senders: Iterable[str], receivers: Iterable[str], condition: str = ""
    ) -> None:
        """Silently drop the packets in one direction that match the nftables `condition`."""
        addresses = ", ".join(self._addresses[name] for name in senders)
        ruleset = (
            "table ip faults { chain input { type filter hook input priority 0; "
            f"ip saddr {{ {addresses} }} {condition} drop; }}; }}"
        )
        for name in receivers:
            run_command(*self.get_command_prefix(name), "nft", "-f", "-", input_text=ruleset)

    @contextlib.contextmanager
    def limit_rate(self, name: str, bits_per_second: int) -> Iterator[None]:
        """Limit each direction of the host's link. Packets queue for up to 200 ms."""
        ends = [(["tc"], name), ([*self.get_command_prefix(name), "tc"], "eth0")]
        bucket = ["tbf", "rate", str(bits_per_second), "burst", "16kb", "latency", "200ms"]
        for command, device in ends:
            run_command(*command, "qdisc", "add", "dev", device, "root", *bucket)
        try:
            yield
        finally:
            for command, device in ends:
                run_command(*command, "qdisc", "delete", "dev", device, "root")

    def heal_partitions(self) -> None:
        for name in self._addresses:
            run_command(*self.get_command_prefix(name), "nft", "flush ruleset")


class Disk:
    """An ext4 file system in a sparse file, mounted on `directory` with that one's content."""

    def __init__(self, directory: Path, image_path: Path, bank_scale: int) -> None:
        self._directory, self._image_path = directory, image_path
        self._size_bytes = max(_MIN_DISK_BYTES, bank_scale * _DISK_BYTES_PER_BANK_SCALE)
        self._filler_path = directory / "filler"
        directory.mkdir(parents=True, exist_ok=True)
        with image_path.open("wb") as image:
            image.truncate(self._size_bytes)
        run_command("mkfs.ext4", "-q", "-m", "0", "-b", "4096", "-d", directory, image_path)
        self._mount_image()

    def _mount_image(self) -> None:
        # A long commit interval leaves more unsynced data for a power loss to drop.
        options = "loop,commit=60,noauto_da_alloc,noinit_itable"
        run_command("mount", "-o", options, self._image_path, self._directory)

    def _call_ioctl(self, request: int, argument: int = 0) -> None:
        descriptor = os.open(self._directory, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, request, struct.pack("I", argument))
        finally:
            os.close(descriptor)

    def cut_power(self) -> None:
        """Discard all unsynced writes. End the disk's users, then call `restore_power`."""
        self._call_ioctl(_EXT4_IOC_SHUTDOWN, _EXT4_GOING_FLAGS_NOLOGFLUSH)

    def restore_power(self) -> None:
        run_command("umount", self._directory)
        self._mount_image()

    def block_writes(self) -> None:
        self._call_ioctl(_FIFREEZE)

    def unblock_writes(self) -> None:
        self._call_ioctl(_FITHAW)

    def fill_free_space(self) -> None:
        size, step_bytes = 0, self._size_bytes
        with self._filler_path.open("ab") as filler:
            while step_bytes >= 4096:
                try:
                    os.posix_fallocate(filler.fileno(), size, step_bytes)
                    size += step_bytes
                except OSError:
                    step_bytes //= 2

    def release_free_space(self) -> None:
        self._filler_path.unlink(missing_ok=True)
