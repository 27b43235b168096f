"""Requests to one S3 bucket, with errors that name their cause and contain no secret.

A server such as MinIO answers the read of a corrupt object with an error. While other objects are
readable, such bytes read as zeros, so that they fail their checksum like those of a corrupt file.
"""

from __future__ import annotations

import contextlib
import errno
import os
import re
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Any, NamedTuple

import boto3
from boto3.s3.transfer import TransferConfig
from botocore import exceptions
from botocore.config import Config

from refbank.errors import InvalidInputError

CONNECTION_COUNT = 16
_PART_BYTES, _SMALL_OBJECT_BYTES = 2**26, 2**22
_SALVAGE_BYTES = 2**23  # the unit in which an unreadable object's other bytes are kept
_BODY_ATTEMPT_COUNT, _PROBE_COUNT = 3, 3
_CONFLICT_RETRY_DELAYS_SECONDS = (0.1, 0.5, 1.0, 2.0, 4.0)
_TRANSFER_CONFIG = TransferConfig(
    multipart_threshold=_PART_BYTES,
    multipart_chunksize=_PART_BYTES,
    max_concurrency=4,
    preferred_transfer_client="classic",
)
_CREDENTIALS_HINT = "check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE"
_HINTS = {
    "AccessDenied": "the credentials lack the permission",
    "InvalidAccessKeyId": f"the credentials are wrong; {_CREDENTIALS_HINT}",
    "NoSuchBucket": "the bucket does not exist; create it first",
    "SignatureDoesNotMatch": f"the credentials are wrong; {_CREDENTIALS_HINT}",
}
_NETWORK_CAUSES = {
    exceptions.ConnectionClosedError: "it closed the connection",
    exceptions.ConnectTimeoutError: "the connection timed out",
    exceptions.EndpointConnectionError: "no connection could be established",
    exceptions.ReadTimeoutError: "it sent no response in time",
    exceptions.SSLError: "TLS failed; check the scheme, and AWS_CA_BUNDLE for a private authority",
}


class S3Error(OSError):
    """It has no errno, so that no caller takes it for a corrupt file."""


class PreconditionError(S3Error):
    """The object does not have the expected ETag."""


class _ConcurrentWriteError(S3Error):
    """Another conditional write of the object is in progress, perhaps the caller's own."""


class _ResponseError(S3Error):
    """The server has answered with a status from 500, or the body of its response has broken."""


class _PossibleAbsenceError(S3Error):
    """A gateway's 404 during an outage, or a policy's 403, looks like that of an absent object."""


_ERROR_TYPES: dict[str, type[S3Error]] = {
    "403": _PossibleAbsenceError,
    "404": _PossibleAbsenceError,
    "AccessDenied": _PossibleAbsenceError,
    "ConditionalRequestConflict": _ConcurrentWriteError,
    "PreconditionFailed": PreconditionError,
}


class ObjectSummary(NamedTuple):
    size: int
    etag: str


class ObjectContent(NamedTuple):
    content: bytes
    etag: str


def _create_client(session: Any, timeout_seconds: float, attempt_count: int) -> Any:
    config = Config(
        connect_timeout=min(timeout_seconds, 5),
        read_timeout=timeout_seconds,
        retries={"mode": "standard", "total_max_attempts": attempt_count},
        max_pool_connections=CONNECTION_COUNT,
        response_checksum_validation="when_required",  # Readers verify digests, and repair.
    )
    return session.client("s3", config=config)


class Bucket:
    """Thread-safe. The endpoint and the credentials come from the AWS variables and files."""

    def __init__(self, name: str, prefix: str = "") -> None:
        """The objects below `prefix` tell a corrupt object from a failing server."""
        # Outside EC2, this lookup only delays the message that the credentials are missing.
        os.environ.setdefault("AWS_EC2_METADATA_DISABLED", "true")
        self.name, self._prefix = name, prefix
        try:
            session = boto3.session.Session()
            self._client = _create_client(session, 60, 4)
            self._quick_client = _create_client(session, 5, 2)  # for leases and the first request
        except exceptions.BotoCoreError as error:
            raise InvalidInputError(f"invalid S3 configuration: {error}") from None
        except ValueError:  # Its text has the URL, which may contain a password.
            raise InvalidInputError(
                "invalid S3 endpoint; expected an AWS_ENDPOINT_URL such as https://host:9000"
            ) from None
        self.endpoint = re.sub(r"//.*@", "//", self._client.meta.endpoint_url).rstrip("/")

    @contextlib.contextmanager
    def _translate_errors(self, key: str) -> Iterator[None]:
        """The library's texts can quote headers, such as a session token, so none is shown."""
        url = f"s3://{self.name}/{key}"
        try:
            yield
        except exceptions.ClientError as error:
            details = error.response.get("Error", {})
            if (code := details.get("Code")) == "NoSuchKey":
                raise FileNotFoundError(errno.ENOENT, "No such object", url) from None
            status = error.response.get("ResponseMetadata", {}).get("HTTPStatusCode", 0)
            cause = _HINTS.get(code) or ascii(details.get("Message"))
            raise _ERROR_TYPES.get(code, _ResponseError if status >= 500 else S3Error)(
                f"{self.endpoint} refused {error.operation_name} of {url} with {code!a}: {cause}"
            ) from None
        except exceptions.NoCredentialsError:
            raise S3Error(f"there are no credentials for {url}; {_CREDENTIALS_HINT}") from None
        except tuple(_NETWORK_CAUSES) as error:
            cause = next(v for k, v in _NETWORK_CAUSES.items() if isinstance(error, k))
            raise S3Error(
                f"the S3 endpoint {self.endpoint} (AWS_ENDPOINT_URL) is unreachable: {cause}"
            ) from None
        except Exception as error:  # also those of urllib3 and of the response parser
            if isinstance(error, OSError) and not isinstance(error, exceptions.BotoCoreError):
                raise
            raise S3Error(
                f"a request for {url} to {self.endpoint} failed with {type(error).__name__}; "
                "check AWS_ENDPOINT_URL and the credentials"
            ) from None

    def _send_request(self, operation: str, key: str, is_quick: bool, **parameters: object) -> Any:
        method = getattr(self._quick_client if is_quick else self._client, operation)
        with self._translate_errors(key):
            response = method(Bucket=self.name, Key=key, **parameters)
        if operation in ("put_object", "head_object") and "ETag" not in response:
            raise S3Error(f"{self.endpoint} sent no ETag for s3://{self.name}/{key}")
        return response

    def _list_first_objects(self, prefix: str, count: int) -> dict[str, ObjectSummary]:
        with self._translate_errors(prefix):
            page = self._quick_client.list_objects_v2(
                Bucket=self.name, Prefix=prefix, MaxKeys=count
            )
            return {o["Key"]: ObjectSummary(o["Size"], o["ETag"]) for o in page.get("Contents", ())}

    def _find_listed_object(self, key: str) -> ObjectSummary:
        """Raises FileNotFoundError only if the server itself has answered."""
        if (summary := self._list_first_objects(key, 1).get(key)) is None:
            raise FileNotFoundError(errno.ENOENT, "No such object", f"s3://{self.name}/{key}")
        return summary

    def _read_body(self, key: str, is_quick: bool, **parameters: object) -> ObjectContent:
        """The library repeats a failed request, but not one whose body breaks."""
        for _ in range(_BODY_ATTEMPT_COUNT):
            response = self._send_request("get_object", key, is_quick, **parameters)
            with contextlib.suppress(S3Error, ConnectionError), self._translate_errors(key):
                return ObjectContent(response["Body"].read(), response["ETag"])
        raise _ResponseError(f"{self.endpoint} broke off each response for s3://{self.name}/{key}")

    def _can_read_other_object(self, key: str) -> bool:
        listing = self._list_first_objects(self._prefix, 2 * _PROBE_COUNT)
        other_keys = [other for other, item in listing.items() if other != key and item.size]
        for other_key in other_keys[:_PROBE_COUNT]:
            with contextlib.suppress(OSError):
                self._read_body(other_key, True, Range="bytes=0-0")
                return True
        return False

    def _read_unless_corrupt(
        self, key: str, is_quick: bool, **parameters: object
    ) -> ObjectContent | None:
        """Return None if the read fails both before and after that of another object succeeds."""
        try:
            return self._read_body(key, is_quick, **parameters)
        except _PossibleAbsenceError:
            self._find_listed_object(key)
            raise
        except _ResponseError:
            if not self._can_read_other_object(key):
                raise
        with contextlib.suppress(_ResponseError):
            return self._read_body(key, is_quick, **parameters)
        if not self._can_read_other_object(key):  # The server may have failed again.
            return self._read_body(key, is_quick, **parameters)
        return None

    def check_access(self) -> None:
        self._list_first_objects(self._prefix, 1)

    def list_objects(self, prefix: str, *, is_recursive: bool = False) -> dict[str, ObjectSummary]:
        """The result's keys omit `prefix`."""
        options = {} if is_recursive else {"Delimiter": "/"}
        with self._translate_errors(prefix):
            paginator = self._client.get_paginator("list_objects_v2")
            return {
                item["Key"].removeprefix(prefix): ObjectSummary(item["Size"], item["ETag"])
                for page in paginator.paginate(Bucket=self.name, Prefix=prefix, **options)
                for item in page.get("Contents", ())
                if not item["Key"].endswith("/")  # Consoles create these for empty directories.
            }

    def describe_object(self, key: str) -> ObjectSummary:
        try:
            response = self._send_request("head_object", key, False)
        except (_PossibleAbsenceError, _ResponseError):
            return self._find_listed_object(key)
        return ObjectSummary(response["ContentLength"], response["ETag"])

    def read_object(self, key: str, *, is_quick: bool = False) -> ObjectContent | None:
        with contextlib.suppress(FileNotFoundError):
            if stored := self._read_unless_corrupt(key, is_quick):
                return stored
            summary = self._find_listed_object(key)
            return ObjectContent(bytes(summary.size), summary.etag)
        return None

    def read_range(self, key: str, start: int, length: int) -> bytes:
        stored = self._read_unless_corrupt(key, False, Range=f"bytes={start}-{start + length - 1}")
        return stored.content if stored else bytes(length)

    def _download_ranges(self, key: str, size: int, file: IO[bytes]) -> None:
        for start in range(0, size, _SALVAGE_BYTES):
            file.write(self.read_range(key, start, min(_SALVAGE_BYTES, size - start)))

    def write_object(self, key: str, content: bytes, *, is_quick: bool = False) -> str:
        """Return the new ETag."""
        return str(self._send_request("put_object", key, is_quick, Body=content)["ETag"])

    def replace_object(
        self, key: str, content: bytes, expected_etag: str | None, *, is_quick: bool = False
    ) -> str:
        """Compare and set, and return the new ETag. With None, the object must be absent."""
        condition = {"IfMatch": expected_etag} if expected_etag else {"IfNoneMatch": "*"}

        def write_conditionally() -> str:
            response = self._send_request("put_object", key, is_quick, Body=content, **condition)
            return str(response["ETag"])

        try:
            for delay_seconds in _CONFLICT_RETRY_DELAYS_SECONDS:
                with contextlib.suppress(_ConcurrentWriteError):
                    return write_conditionally()
                time.sleep(delay_seconds)
            return write_conditionally()
        except (PreconditionError, FileNotFoundError) as error:
            # The library repeats a request whose response was lost.
            if (stored := self.read_object(key, is_quick=is_quick)) and stored.content == content:
                return stored.etag
            raise PreconditionError(str(error)) from None

    def upload_file(self, key: str, file: IO[bytes]) -> ObjectSummary:
        size = file.seek(0, os.SEEK_END)
        file.seek(0)
        if size < _PART_BYTES:
            return ObjectSummary(size, self.write_object(key, file.read()))
        with self._translate_errors(key):
            self._client.upload_fileobj(file, self.name, key, Config=_TRANSFER_CONFIG)
        return self.describe_object(key)

    def download_file(self, key: str, size: int, path: Path) -> None:
        if size >= _SMALL_OBJECT_BYTES:
            with contextlib.suppress(S3Error), self._translate_errors(key):
                self._client.download_file(self.name, key, str(path), Config=_TRANSFER_CONFIG)
                return
        with path.open("wb") as file:
            self._download_ranges(key, size, file)

    def copy_object(self, key: str, target_key: str) -> ObjectSummary:
        try:
            with self._translate_errors(key):
                source = {"Bucket": self.name, "Key": key}
                self._client.copy(source, self.name, target_key, Config=_TRANSFER_CONFIG)
        except S3Error:  # The source may be corrupt.
            with tempfile.TemporaryFile() as file:
                self._download_ranges(key, self.describe_object(key).size, file)
                return self.upload_file(target_key, file)
        return self.describe_object(target_key)

    def delete_object(self, key: str, *, is_quick: bool = False) -> None:
        self._send_request("delete_object", key, is_quick)
