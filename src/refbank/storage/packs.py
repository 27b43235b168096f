"""Packs: immutable files that each hold many blobs. Several processes can share a directory.

A pack is a header, an entry for each blob, and the blobs. Its name is the digest of all of that, so
it is transferred and scrubbed like any blob. Readers verify each blob by its own digest, and trust
no entry. A pack in which anything fails a check is renamed to *damaged*: its intact blobs stay
readable, and the others count as absent.
"""

from __future__ import annotations

import contextlib
import dataclasses
import os
import secrets
import struct
import threading
from collections.abc import Mapping
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from refbank.errors import InvalidInputError
from refbank.formats import check_format_version
from refbank.storage.blob_files import BlobFile, suppress_media_errors
from refbank.storage.directories import Directory
from refbank.system.files import sync_directory

PACK_FORMAT_VERSION = 1
MAX_PACK_BLOB_COUNT = 2048
DIGEST_DTYPE = np.dtype("V32")

Digests = NDArray[np.void]

_MAGIC = b"REFPACK\0"
_HEADER = struct.Struct("<8sII")  # magic, format version, entry count
_ENTRY = struct.Struct("<32sQQ")  # digest, offset, size
_SUFFIX, _DAMAGED_SUFFIX = ".pack", ".damaged"
# Random, so that no upload can be made to collide with another blob.
_KEY_MULTIPLIERS = np.frombuffer(os.urandom(32), np.uint64) | 1


def compute_keys(digests: Digests) -> NDArray[np.uint64]:
    """Return a 64-bit hash of each digest, which is valid within this process."""
    words = np.ascontiguousarray(digests).view(np.uint64).reshape(-1, 4)
    keys: NDArray[np.uint64] = words @ _KEY_MULTIPLIERS
    return keys


def encode_digests(digests: list[str]) -> Digests:
    return np.frombuffer(bytes.fromhex("".join(digests)), DIGEST_DTYPE)


def decode_digests(digests: Digests) -> list[str]:
    return list(map(bytes.hex, digests.tolist()))


def encode_pack_header(sizes: Mapping[str, int]) -> bytes:
    """Return the bytes before the blobs, whose digests and sizes are given in their order."""
    assert len(sizes) <= MAX_PACK_BLOB_COUNT
    parts = [_HEADER.pack(_MAGIC, PACK_FORMAT_VERSION, len(sizes))]
    offset = _HEADER.size + _ENTRY.size * len(sizes)
    for digest, size in sizes.items():
        parts.append(_ENTRY.pack(bytes.fromhex(digest), offset, size))
        offset += size
    return b"".join(parts)


def _read_entries(files: Directory, name: str, *, trusts_count: bool) -> bytes | None:
    """Return None if the header is unreadable."""
    with suppress_media_errors(), contextlib.closing(files.open_file(name)) as file:
        count = _HEADER.unpack(file.read_range(0, _HEADER.size).ljust(_HEADER.size))[2]
        count = min(count, MAX_PACK_BLOB_COUNT) if trusts_count else MAX_PACK_BLOB_COUNT
        content = file.read_range(_HEADER.size, _ENTRY.size * count)
        return content[: len(content) - len(content) % _ENTRY.size]
    return None if trusts_count else _read_entries(files, name, trusts_count=True)


def _get_entry_digests(entries: bytes) -> Digests:
    return np.ndarray(len(entries) // _ENTRY.size, DIGEST_DTYPE, entries, 0, _ENTRY.size)


@dataclasses.dataclass(frozen=True, eq=False)
class PackIndex:
    """The packs of one instant. It takes 12 bytes for each blob of an undamaged pack."""

    numbers: dict[str, int]  # by the pack's digest
    names: tuple[str, ...]  # the inverse
    keys: NDArray[np.uint64]  # ascending
    locations: NDArray[np.uint32]  # the pack's number * MAX_PACK_BLOB_COUNT + the entry's index
    damaged: dict[str, dict[str, tuple[int, int]]]  # by pack and blob: offset and size
    loss_count: int = 0  # rises whenever a pack is damaged or deleted

    @classmethod
    def create_empty(cls, loss_count: int = 0) -> PackIndex:
        return cls({}, (), np.empty(0, np.uint64), np.empty(0, np.uint32), {}, loss_count)

    def find_packed(self, digests: Digests) -> NDArray[np.bool_]:
        """Return a mask of the blobs that an undamaged pack lists. It reads no file."""
        if len(self.keys) == 0:
            return np.zeros(len(digests), bool)
        keys = compute_keys(digests)
        is_packed: NDArray[np.bool_] = self.keys[self.keys[:-1].searchsorted(keys)] == keys
        return is_packed

    def add_packs(self, keys_by_name: Mapping[str, NDArray[np.uint64]]) -> PackIndex:
        names = (*self.names, *keys_by_name)
        numbers = {name: number for number, name in enumerate(names)}
        keys = np.concatenate(list(keys_by_name.values()))
        locations = np.concatenate(
            [
                numbers[name] * MAX_PACK_BLOB_COUNT + np.arange(len(item), dtype=np.uint32)
                for name, item in keys_by_name.items()
            ]
        )
        order = keys.argsort()
        keys, locations = keys[order], locations[order]
        if len(self.keys):
            positions = self.keys.searchsorted(keys)
            keys = np.insert(self.keys, positions, keys)
            locations = np.insert(self.locations, positions, locations)
        return PackIndex(numbers, names, keys, locations, self.damaged, self.loss_count)


class Packs:
    """Thread-safe. Every method blocks."""

    def __init__(self, files: Directory) -> None:
        self._files, self._lock = files, threading.Lock()
        self._index, self._file_names = PackIndex.create_empty(), set[str]()

    @property
    def directory(self) -> Path:
        assert self._files.path is not None
        return self._files.path

    @property
    def loss_count(self) -> int:
        return self._index.loss_count

    def get_path(self, name: str) -> Path:
        return self.directory / (name + _SUFFIX)

    def _read_damaged_entries(self, name: str) -> dict[str, tuple[int, int]]:
        file_name = name + _DAMAGED_SUFFIX
        if (content := _read_entries(self._files, file_name, trusts_count=False)) is None:
            return {}
        entries, file_size = _ENTRY.iter_unpack(content), self._files.measure_file(file_name)
        return {d.hex(): (start, size) for d, start, size in entries if start + size <= file_size}

    def _load_changes(self, file_names: set[str]) -> PackIndex:
        index = self._index
        names, damaged_names = (
            {name.removesuffix(suffix) for name in file_names if name.endswith(suffix)}
            for suffix in (_SUFFIX, _DAMAGED_SUFFIX)
        )
        if not names.issuperset(index.names):
            index = PackIndex.create_empty(index.loss_count + 1)
        if added_names := sorted(names.difference(index.names)):
            index = index.add_packs({n: compute_keys(self.list_blobs(n)) for n in added_names})
        damaged = {name: self._read_damaged_entries(name) for name in damaged_names}
        return dataclasses.replace(index, damaged=damaged)

    def read_index(self) -> PackIndex:
        """List the directory, and return the same object for as long as it has not changed."""
        with self._lock:
            while True:
                try:
                    file_names = set(self._files.iterate_names())
                except FileNotFoundError:
                    file_names = set()
                unreadable = (name for name, entries in self._index.damaged.items() if not entries)
                with contextlib.suppress(FileNotFoundError):  # It was renamed since the listing.
                    if file_names == self._file_names and not any(
                        map(self._read_damaged_entries, unreadable)
                    ):
                        return self._index
                    self._index, self._file_names = self._load_changes(file_names), file_names

    def list_blobs(self, name: str) -> Digests:
        """Return the blobs of an undamaged pack in their order. Raises FileNotFoundError."""
        if (entries := _read_entries(self._files, name + _SUFFIX, trusts_count=True)) is None:
            self.mark_damaged(name)
            raise FileNotFoundError(
                f"{self.get_path(name)} was unreadable, and is marked as damaged"
            )
        return _get_entry_digests(entries)

    def _open_entry(self, name: str, entry_index: int, digest: bytes) -> BlobFile | None:
        with suppress_media_errors(), contextlib.ExitStack() as stack:
            file = self._files.open_file(name + _SUFFIX, name)
            stack.callback(file.close)
            entry = file.read_range(_HEADER.size + _ENTRY.size * entry_index, _ENTRY.size)
            stored_digest, offset, size = _ENTRY.unpack(entry.ljust(_ENTRY.size))
            if stored_digest == digest and offset + size <= file.size:
                file.offset, file.size = offset, size
                stack.pop_all()
                return file
        self.mark_damaged(name)  # or two keys collide, which then costs one rewrite of the pack
        return None

    def _open_indexed_blob(self, index: PackIndex, digest: str) -> BlobFile | None:
        if digest in index.numbers:
            with suppress_media_errors():
                return self._files.open_file(digest + _SUFFIX, digest)
            self.mark_damaged(digest)
        raw_digest = bytes.fromhex(digest)
        key = compute_keys(np.frombuffer(raw_digest, DIGEST_DTYPE))[0]
        if (position := index.keys.searchsorted(key)) < len(index.keys):
            number, entry_index = divmod(int(index.locations[position]), MAX_PACK_BLOB_COUNT)
            if index.keys[position] == key:
                return self._open_entry(index.names[number], entry_index, raw_digest)
        for name, entries in index.damaged.items():
            if digest in entries:
                with suppress_media_errors(), contextlib.ExitStack() as stack:
                    file = self._files.open_file(name + _DAMAGED_SUFFIX, name)
                    stack.callback(file.close)
                    file.offset, file.size = entries[digest]
                    if file.compute_digest() == digest:
                        stack.pop_all()
                        return file
        return None

    def open_blob(self, digest: str) -> BlobFile | None:
        """Open a packed blob, or a whole pack."""
        index = self._index
        while True:
            with contextlib.suppress(FileNotFoundError):
                if file := self._open_indexed_blob(index, digest):
                    return file
            previous, index = index, self.read_index()
            if index is previous:
                return None

    def create_directory(self) -> None:
        """Unlike `files.create_directory`, this never revives a deleted parent."""
        if (path := self._files.path) is not None:
            path.mkdir(0o700, exist_ok=True)
            sync_directory(path.parent)

    def sync_directory(self) -> None:
        if (path := self._files.path) is not None:
            sync_directory(path)

    def install_pack(self, source: Directory, name: str) -> None:
        """Move the verified, durable blob `name` from `source` into the directory."""
        with contextlib.closing(source.open_file(name)) as file:
            header = file.read_range(0, _HEADER.size)
        magic, format_version, _ = _HEADER.unpack(header.ljust(_HEADER.size))
        if magic != _MAGIC:
            raise InvalidInputError(f"blob {name} is not a pack")
        check_format_version(format_version, PACK_FORMAT_VERSION, f"pack {name}")
        self.create_directory()
        source.move_file(name, self._files, name + _SUFFIX)

    def mark_damaged(self, name: str) -> None:
        """The new name is unique, so that deleting an earlier damaged copy cannot affect it."""
        damaged_name = f"{name}-{secrets.token_hex(4)}{_DAMAGED_SUFFIX}"
        with contextlib.suppress(FileNotFoundError):
            self._files.move_file(name + _SUFFIX, self._files, damaged_name)

    def delete_damaged(self, name: str) -> None:
        self._files.delete_file(name + _DAMAGED_SUFFIX)
