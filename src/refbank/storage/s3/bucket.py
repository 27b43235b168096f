"""Requests to one S3 bucket, with errors that name their cause and contain no secret."""

from __future__ import annotations

import contextlib
import email.utils
import errno
import os
import re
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


class ObjectSummary(NamedTuple):
    size: int
    etag: str


class ObjectContent(NamedTuple):
    content: bytes
    etag: str
    age_seconds: float  # by the server's clock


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

    def __init__(self, name: str) -> None:
        # Outside EC2, this lookup only delays the message that the credentials are missing.
        os.environ.setdefault("AWS_EC2_METADATA_DISABLED", "true")
        self.name = name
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
            if (code := details.get("Code")) in ("NoSuchKey", "404") and (
                error.operation_name != "ListObjectsV2"
            ):
                raise FileNotFoundError(errno.ENOENT, "No such object", url) from None
            is_conflict = code in ("PreconditionFailed", "ConditionalRequestConflict")
            cause = _HINTS.get(code) or ascii(details.get("Message"))
            raise (PreconditionError if is_conflict else S3Error)(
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
            if "Body" in response:
                response["Body"] = response["Body"].read()
            return response

    def check_access(self, prefix: str) -> None:
        with self._translate_errors(prefix):
            self._quick_client.list_objects_v2(Bucket=self.name, Prefix=prefix, MaxKeys=1)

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
        response = self._send_request("head_object", key, False)
        return ObjectSummary(response["ContentLength"], response["ETag"])

    def read_object(self, key: str, *, is_quick: bool = False) -> ObjectContent | None:
        try:
            response = self._send_request("get_object", key, is_quick)
        except FileNotFoundError:
            return None
        now = email.utils.parsedate_to_datetime(response["ResponseMetadata"]["HTTPHeaders"]["date"])
        age_seconds = (now - response["LastModified"]).total_seconds()
        return ObjectContent(response["Body"], response["ETag"], age_seconds)

    def read_range(self, key: str, start: int, length: int) -> bytes:
        byte_range = f"bytes={start}-{start + length - 1}"
        return bytes(self._send_request("get_object", key, False, Range=byte_range)["Body"])

    def write_object(self, key: str, content: bytes, *, is_quick: bool = False) -> str:
        """Return the new ETag."""
        return str(self._send_request("put_object", key, is_quick, Body=content)["ETag"])

    def replace_object(
        self, key: str, content: bytes, expected_etag: str | None, *, is_quick: bool = False
    ) -> str:
        """Compare and set, and return the new ETag. With None, the object must be absent."""
        condition = {"IfMatch": expected_etag} if expected_etag else {"IfNoneMatch": "*"}
        try:
            return str(
                self._send_request("put_object", key, is_quick, Body=content, **condition)["ETag"]
            )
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
        if size < _SMALL_OBJECT_BYTES:
            path.write_bytes(self._send_request("get_object", key, False)["Body"])
            return
        with self._translate_errors(key):  # This repeats a part whose connection breaks.
            self._client.download_file(self.name, key, str(path), Config=_TRANSFER_CONFIG)

    def copy_object(self, key: str, target_key: str) -> ObjectSummary:
        with self._translate_errors(key):
            source = {"Bucket": self.name, "Key": key}
            self._client.copy(source, self.name, target_key, Config=_TRANSFER_CONFIG)
        return self.describe_object(target_key)

    def delete_object(self, key: str, *, is_quick: bool = False) -> None:
        self._send_request("delete_object", key, is_quick)
