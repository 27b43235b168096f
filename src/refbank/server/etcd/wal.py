"""Checksums the durable prefix of etcd's newest write-ahead log file.

etcd verifies each record's CRC, but treats a damaged length field or a shortened file as an
interrupted write: it discards the rest of the log, and then votes without those entries.
"""

from __future__ import annotations

import contextlib
import os
from pathlib import Path

from blake3 import blake3

from refbank.server.rejoin.state import WalChecksum
from refbank.system.files import is_media_error, read_unless_damaged

_FRAME_HEADER_BYTES = 8
_FILE_HEADER_BYTES = 128  # covers the first two records: a CRC, and the member and cluster IDs


def list_wal_files(etcd_directory: Path) -> list[Path]:
    """Return the log files, oldest first."""
    return sorted(etcd_directory.glob("member/wal/*.wal"))


def is_log_of_other_member(etcd_directory: Path, member_id: int) -> bool:
    """Return whether a log exists whose header lacks `member_id`, as a Protobuf varint."""
    if not (paths := list_wal_files(etcd_directory)):
        return False
    encoded = bytearray()
    while member_id > 127:
        encoded.append(member_id & 127 | 128)
        member_id >>= 7
    with paths[-1].open("rb") as file:
        return bytes([*encoded, member_id]) not in file.read(_FILE_HEADER_BYTES)


def _find_complete_end(descriptor: int, offset: int) -> int:
    """Return the offset of the last frame from `offset` on, which may be partly written."""
    last_offset = offset
    while header := int.from_bytes(os.pread(descriptor, _FRAME_HEADER_BYTES, offset), "little"):
        last_offset = offset
        record_bytes, padding_bytes = header & (2**56 - 1), header >> 56 & 7
        offset += _FRAME_HEADER_BYTES + record_bytes + padding_bytes
    return last_offset


class WalReader:
    """Follows the log of a running etcd, and reads each byte once."""

    def __init__(self, etcd_directory: Path) -> None:
        self._directory = etcd_directory
        self._file_name, self._byte_count, self._hasher = "", 0, blake3()

    def compute_checksum(self) -> WalChecksum | None:
        if not (paths := list_wal_files(self._directory)):
            return None
        if paths[-1].name != self._file_name:
            self._file_name, self._byte_count, self._hasher = paths[-1].name, 0, blake3()
        with paths[-1].open("rb") as file:
            end = _find_complete_end(file.fileno(), self._byte_count)
            if end > self._byte_count:
                os.fsync(file.fileno())
                file.seek(self._byte_count)
                self._hasher.update(file.read(end - self._byte_count))
                self._byte_count = end
        return WalChecksum(
            file_name=self._file_name, byte_count=self._byte_count, digest=self._hasher.hexdigest()
        )


def verify_wal(etcd_directory: Path, expected: WalChecksum) -> bool:
    """Return whether the log still has the bytes of `expected`, or has moved to later files."""
    paths = list_wal_files(etcd_directory)
    for path in paths:
        if path.name == expected.file_name:
            try:
                with path.open("rb") as file:
                    return blake3(file.read(expected.byte_count)).hexdigest() == expected.digest
            except OSError as error:
                if not is_media_error(error) or read_unless_damaged(path) is not None:
                    raise
                return False
    return bool(paths) and paths[0].name > expected.file_name


class LogScrubber:
    """Finds corruption in the files that a running etcd would read only at its next start."""

    def __init__(self, etcd_directory: Path) -> None:
        self._directory = etcd_directory
        # By name and size, since etcd may still be writing a snapshot when it is first seen.
        self._digests: dict[tuple[str, int], bytes] = {}

    def verify_files(self, expected: WalChecksum | None) -> bool:
        """Return whether the closed log files, the newest snapshot and `expected` are unchanged."""
        snapshots = sorted(self._directory.glob("member/snap/*.snap"))
        digests = {}
        for path in [*list_wal_files(self._directory)[:-1], *snapshots[-1:]]:
            with contextlib.suppress(FileNotFoundError):  # etcd purges old files.
                if (content := read_unless_damaged(path)) is None:
                    return False
                digests[path.name, len(content)] = blake3(content).digest()
        if any(self._digests.get(key, digest) != digest for key, digest in digests.items()):
            return False
        self._digests = digests
        return expected is None or verify_wal(self._directory, expected)
