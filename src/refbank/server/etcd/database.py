"""Finds the one corruption of etcd's database file (bbolt) that etcd cannot report.

etcd allocates memory for each page that a page header claims. One flipped bit can make that
billions of pages, and the resulting exit would look like a fault of the machine.
"""

from __future__ import annotations

import contextlib
import struct
from pathlib import Path

from refbank.errors import UnavailableError

_DATABASE_PATH = Path("member/snap/db")

_PAGE_HEADER = struct.Struct("<8xHHI")  # flags, element count, count of further pages
_META = struct.Struct("<16x8xI4xQ16xQQQ")  # page size, root, page count, transaction, checksum
_BRANCH_ELEMENT, _LEAF_ELEMENT = struct.Struct("<8xQ"), struct.Struct("<III4x")
_BRANCH_FLAG = _BUCKET_FLAG = 1


class CorruptDatabaseError(UnavailableError):
    """The file itself shows the corruption."""


def _compute_fnv_hash(content: bytes) -> int:
    value = 0xCBF29CE484222325
    for byte in content:
        value = (value ^ byte) * 0x100000001B3 % 2**64
    return value


def _list_children(content: bytes, offset: int) -> list[int]:
    flags, count, _ = _PAGE_HEADER.unpack_from(content, offset)
    starts = [offset + _PAGE_HEADER.size + _LEAF_ELEMENT.size * index for index in range(count)]
    if flags & _BRANCH_FLAG:
        return [_BRANCH_ELEMENT.unpack_from(content, start)[0] for start in starts]
    children: list[int] = []
    for start in starts:
        element_flags, key_offset, key_bytes = _LEAF_ELEMENT.unpack_from(content, start)
        if element_flags & _BUCKET_FLAG:  # The root of a bucket that is stored inline is 0.
            children += struct.unpack_from("<Q", content, start + key_offset + key_bytes)
    return list(filter(None, children))


def _check_tree(content: bytes) -> None:
    metas = []
    for offset in 0, _META.unpack_from(content)[0]:
        page_bytes, root, page_count, transaction, checksum = _META.unpack_from(content, offset)
        if checksum == _compute_fnv_hash(content[offset + 16 : offset + _META.size - 8]):
            metas.append((transaction, page_bytes, root, page_count))
    _, page_bytes, root, page_count = max(metas)
    remaining, visited = [root], {root}
    while remaining:
        page = remaining.pop()
        if (end := page + _PAGE_HEADER.unpack_from(content, page * page_bytes)[2]) >= page_count:
            raise CorruptDatabaseError(
                f"page {page} of its database ends at page {end}; the file has {page_count} pages"
            )
        children = set(_list_children(content, page * page_bytes)) - visited
        remaining += children
        visited |= children


def check_page_sizes(etcd_directory: Path) -> None:
    """Raise CorruptDatabaseError. etcd itself reports a file that cannot be parsed this far."""
    with contextlib.suppress(OSError, ValueError, OverflowError, struct.error):
        _check_tree((etcd_directory / _DATABASE_PATH).read_bytes())
