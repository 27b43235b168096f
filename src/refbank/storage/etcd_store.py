"""The metadata store of a cluster on separate machines: etcd."""

from __future__ import annotations

import base64
import logging
import ssl
from collections.abc import Awaitable, Callable, Mapping, Sequence

from blake3 import blake3

from refbank.errors import UnavailableError
from refbank.storage.etcd_client import (
    CallProgress,
    EtcdClient,
    Json,
    RequestRejectedError,
    ResponseTooLargeError,
)
from refbank.storage.etcd_revisions import BARRIER, RevisionCheck, encode_range
from refbank.storage.metadata import (
    Record,
    TransactionResult,
    check_transaction_size,
)

_VALUE_FORMAT_VERSION = 1
_HEADER_BYTES = 9

_PAGE_KEY_COUNT = 500  # of a first page
# Of a later page, as base64. etcd 3.4 visits all remaining keys for each page, so a read takes
# quadratic time in their number.
_PAGE_BYTES = 2 * 2**20

Post = Callable[[str, Json], Awaitable[Json]]  # sends a path and a body to one member

logger = logging.getLogger(__name__)


def _encode_value(key: str, value: bytes) -> bytes:
    """Prepend a format version and a checksum: etcd's database file has no checksums."""
    checksum = blake3(key.encode() + b"\0" + value).digest(_HEADER_BYTES - 1)
    return bytes([_VALUE_FORMAT_VERSION]) + checksum + value


def _decode_records(items: Sequence[Json], skips_corrupt: bool) -> dict[str, Record]:
    records = {}
    for item in items:
        key = base64.b64decode(item.get("key", "")).decode(errors="replace")
        stored = base64.b64decode(item.get("value", ""))
        value = stored[_HEADER_BYTES:]
        if stored == _encode_value(key, value):
            records[key] = Record(value, int(item.get("mod_revision", 0)))
        elif skips_corrupt:
            logger.warning("skipped etcd's corrupt value of key=%r", key)
        else:
            raise UnavailableError(
                f"etcd's value of key={key!r} is corrupt, or its format version is not "
                f"{_VALUE_FORMAT_VERSION}"
            )
    return records


def _encode_read(key: str) -> Json:
    return {"request_range": {**encode_range(key), "limit": _PAGE_KEY_COUNT, "serializable": True}}


def _encode_condition(key: str, expected: int | bytes) -> Json:
    if isinstance(expected, bytes):
        return {"key": key.encode(), "target": "VALUE", "value": _encode_value(key, expected)}
    return {"key": key.encode(), "target": "MOD", "mod_revision": expected}


def encode_transaction(
    *,
    conditions: Mapping[str, int | bytes] | None = None,
    puts: Mapping[str, bytes] | None = None,
    deletes: Sequence[str] = (),
    reads: Sequence[str] = (),
) -> Json:
    """Return the body of a `kv/txn` request that always passes through the Raft log."""
    check_transaction_size(conditions or {}, puts or {}, deletes, reads)
    read_operations = list(map(_encode_read, reads))
    return {
        "compare": [_encode_condition(*item) for item in (conditions or {}).items()],
        "success": [
            BARRIER,
            *({"request_delete_range": encode_range(key)} for key in deletes),
            *(
                {"request_put": {"key": key.encode(), "value": _encode_value(key, value)}}
                for key, value in (puts or {}).items()
            ),
            *read_operations,
        ],
        "failure": read_operations if conditions else [],  # It would double the Raft entry.
    }


def encode_cached_read(keys: Sequence[str]) -> Json:
    """Return the body of a `kv/txn` request that a member answers without a quorum."""
    return {"success": list(map(_encode_read, keys))}


def _defer_reads(body: Json) -> Json:
    """Return the transaction with reads that only count their keys, so its response is small."""

    def defer_read(operation: Json) -> Json:
        read = operation.get("request_range")
        return {"request_range": {**read, "count_only": True}} if read else operation

    return {branch: list(map(defer_read, operations)) for branch, operations in body.items()}


async def read_range(post: Post, start: bytes, end: bytes, revision: int) -> list[Json]:
    """Return etcd's items with keys in [`start`, `end`) as they were at `revision`."""
    items: list[Json] = []
    limit = _PAGE_KEY_COUNT
    while True:
        body = {"key": start, "range_end": end, "revision": revision, "limit": limit}
        try:
            page = await post("kv/range", {**body, "serializable": True})
        except ResponseTooLargeError:
            if limit == 1:
                raise
            limit = max(limit // 16, 1)
            continue
        items += (kvs := page.get("kvs", ()))
        if not page.get("more"):
            return items
        page_bytes = sum(len(item["key"]) + len(item.get("value", "")) for item in kvs)
        start, limit = _get_next_key(items), min(4 * limit, limit * _PAGE_BYTES // page_bytes + 1)


def _get_next_key(items: Sequence[Json]) -> bytes:
    return base64.b64decode(items[-1]["key"]) + b"\0"


async def run_transaction(post: Post, body: Json, skips_corrupt: bool = False) -> TransactionResult:
    response = await post("kv/txn", body)
    succeeded, revision = response.get("succeeded", False), int(response["header"]["revision"])
    operations, items = body["success" if succeeded else "failure"], []
    for operation, result in zip(operations, response.get("responses", ()), strict=True):
        page = result.get("response_range", {})
        items += page.get("kvs", ())
        read = operation.get("request_range", {})
        is_filtered = "min_mod_revision" in read and not read.get("count_only")
        count = 0 if is_filtered else int(page.get("count", 0))  # etcd counts before it filters.
        if page.get("more") or count > len(page.get("kvs", ())):
            start = _get_next_key(items) if page.get("kvs") else read["key"]
            end = read.get("range_end", read["key"] + b"\0")
            try:
                remaining = await read_range(post, start, end, revision)
            except RequestRejectedError as error:  # The transaction itself has been applied.
                raise UnavailableError(str(error)) from error
            min_revision = read.get("min_mod_revision", 0)
            items += [
                item for item in remaining if int(item.get("mod_revision", 0)) >= min_revision
            ]
    return TransactionResult(succeeded, revision, _decode_records(items, skips_corrupt))


class EtcdStore:
    """Implements `MetadataStore`. `get_endpoints` returns client URLs, the preferred one first."""

    def __init__(
        self,
        get_endpoints: Callable[[], Sequence[str]],
        ssl_context: ssl.SSLContext,
        *,
        skips_corrupt: bool = False,
    ) -> None:
        """With `skips_corrupt`, reads omit the values that fail their checksum."""
        self._skips_corrupt = skips_corrupt
        self._client = EtcdClient(get_endpoints, ssl_context)
        self._has_response_limit = False
        self._revision_check = RevisionCheck(self._client)

    async def _send_transaction(
        self, body: Json, is_idempotent: bool, reads: Sequence[str], put_keys: Sequence[str] = ()
    ) -> TransactionResult:
        """Another member confirms the revisions of `reads`, and that it has written `put_keys`."""
        progress = CallProgress()

        async def send_to_member(endpoint: str) -> TransactionResult:
            result = await run_on_member(endpoint)
            written = dict.fromkeys(put_keys if result.succeeded else (), result.revision)
            expected = written | {key: record.revision for key, record in result.records.items()}
            progress.is_confirming = True
            try:
                await self._revision_check.confirm_revisions(
                    endpoint, [*reads, *written], result.revision, expected
                )
            finally:
                progress.is_confirming = False
            return result

        async def run_on_member(endpoint: str) -> TransactionResult:
            async def post(path: str, request: Json) -> Json:
                response = await self._client.post_request(endpoint, path, request)
                progress.record_response()
                return response

            if not self._has_response_limit:
                try:
                    return await run_transaction(post, body, self._skips_corrupt)
                except ResponseTooLargeError:
                    self._has_response_limit = True
                    if not is_idempotent:
                        raise
            return await run_transaction(post, _defer_reads(body), self._skips_corrupt)

        return await self._client.call_any_member(
            send_to_member, is_idempotent=is_idempotent, progress=progress
        )

    async def transact(
        self,
        *,
        conditions: Mapping[str, int | bytes] | None = None,
        puts: Mapping[str, bytes] | None = None,
        deletes: Sequence[str] = (),
        reads: Sequence[str] = (),
    ) -> TransactionResult:
        body = encode_transaction(conditions=conditions, puts=puts, deletes=deletes, reads=reads)
        put_keys = list(puts or ())[:1] if conditions else []
        return await self._send_transaction(body, not (puts or deletes), reads, put_keys)

    async def read_cached(self, keys: Sequence[str]) -> TransactionResult:
        body = encode_cached_read(keys)
        return await self._send_transaction(body, is_idempotent=True, reads=keys)

    async def close(self) -> None:
        await self._client.close()
