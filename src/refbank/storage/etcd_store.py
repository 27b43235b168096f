"""The metadata store of a cluster on separate machines: etcd."""

from __future__ import annotations

import base64
import ssl
from collections.abc import Callable, Mapping, Sequence

from blake3 import blake3

from refbank.errors import UnavailableError
from refbank.storage.etcd_client import EtcdClient, Json
from refbank.storage.metadata import Record, TransactionResult, get_key_range

_VALUE_FORMAT_VERSION = 1
_HEADER_BYTES = 9
# Deleting this absent key orders a transaction through the Raft log without a new revision.
# etcd 3.4 can answer a read-only transaction with stale data.
_BARRIER_KEY = "barrier"

ALL_KEYS = {"key": b"\0", "range_end": b"\0"}


def _encode_value(key: str, value: bytes) -> bytes:
    """Prepend a format version and a checksum: etcd's database file has no checksums."""
    checksum = blake3(key.encode() + b"\0" + value).digest(_HEADER_BYTES - 1)
    return bytes([_VALUE_FORMAT_VERSION]) + checksum + value


def decode_records(range_response: Json) -> dict[str, Record]:
    records = {}
    for item in range_response.get("kvs", ()):
        key = base64.b64decode(item.get("key", "")).decode(errors="replace")
        stored = base64.b64decode(item.get("value", ""))
        value = stored[_HEADER_BYTES:]
        if stored != _encode_value(key, value):
            raise UnavailableError(
                f"etcd's value of key={key!r} is corrupt, or its format version is not "
                f"{_VALUE_FORMAT_VERSION}"
            )
        records[key] = Record(value, int(item.get("mod_revision", 0)))
    return records


def _encode_range(key: str) -> Json:
    return dict(zip(("key", "range_end"), get_key_range(key), strict=True))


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
    read_operations = [{"request_range": _encode_range(key)} for key in reads]
    return {
        "compare": [_encode_condition(*item) for item in (conditions or {}).items()],
        "success": [
            *({"request_delete_range": _encode_range(key)} for key in (_BARRIER_KEY, *deletes)),
            *(
                {"request_put": {"key": key.encode(), "value": _encode_value(key, value)}}
                for key, value in (puts or {}).items()
            ),
            *read_operations,
        ],
        "failure": read_operations,
    }


def decode_transaction(response: Json) -> TransactionResult:
    records: dict[str, Record] = {}
    for operation in response.get("responses", ()):
        records.update(decode_records(operation.get("response_range", {})))
    revision = int(response["header"]["revision"])
    return TransactionResult(response.get("succeeded", False), revision, records)


class EtcdStore:
    """Implements `MetadataStore`. `get_endpoints` returns client URLs, the preferred one first."""

    def __init__(
        self, get_endpoints: Callable[[], Sequence[str]], ssl_context: ssl.SSLContext
    ) -> None:
        self._client = EtcdClient(get_endpoints, ssl_context)

    async def _send_transaction(self, body: Json, is_idempotent: bool) -> TransactionResult:
        async def send_to_member(endpoint: str) -> TransactionResult:
            return decode_transaction(await self._client.post_request(endpoint, "kv/txn", body))

        return await self._client.call_any_member(send_to_member, is_idempotent=is_idempotent)

    async def transact(
        self,
        *,
        conditions: Mapping[str, int | bytes] | None = None,
        puts: Mapping[str, bytes] | None = None,
        deletes: Sequence[str] = (),
        reads: Sequence[str] = (),
    ) -> TransactionResult:
        body = encode_transaction(conditions=conditions, puts=puts, deletes=deletes, reads=reads)
        return await self._send_transaction(body, is_idempotent=not (puts or deletes))

    async def read_cached(self, keys: Sequence[str]) -> TransactionResult:
        reads = [{"request_range": {**_encode_range(key), "serializable": True}} for key in keys]
        return await self._send_transaction({"success": reads}, is_idempotent=True)

    async def close(self) -> None:
        await self._client.close()
