"""Calls that any node can answer, with failover between the endpoints."""

from __future__ import annotations

import asyncio
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlsplit

import msgspec

from refbank.client.failover import NodeHealth, race_nodes, retry_until_timeout
from refbank.errors import AuthenticationError, InvalidInputError, UnavailableError
from refbank.protocol.limits import validate_name
from refbank.protocol.transport import Transport

T = TypeVar("T")

DEFAULT_TIMEOUT_SECONDS = 30.0
_PROBE_INTERVAL_SECONDS = 0.3
_PROBE_TIMEOUT_SECONDS = 0.7
_ATTEMPT_TIMEOUT_SECONDS = 3600.0  # a backstop; the caller's timeout applies first


def format_path(part_type: str, *segments: str | int) -> str:
    return "/".join(["/v1/part-types", validate_name(part_type, "part_type"), *map(str, segments)])


class Connection:
    def __init__(
        self, endpoints: Sequence[str], token: str, ca_certificate: Path | str | None
    ) -> None:
        urls = [endpoints] if isinstance(endpoints, str) else endpoints
        self.endpoints = [url.rstrip("/") for url in urls]
        if not urls or any(urlsplit(url).scheme not in ("http", "https") for url in urls):
            raise InvalidInputError(f"endpoints={endpoints!r}; expected http:// or https:// URLs")
        if not (token.isascii() and token.strip().isprintable()):
            raise AuthenticationError("token contains characters that no refbank token has")
        try:
            self.transport = Transport(token.strip(), ca_certificate)
        except OSError as error:
            raise InvalidInputError(
                f"cannot load ca_certificate={ca_certificate}: {error}"
            ) from error
        self.health = NodeHealth()

    async def _wait_until_unresponsive(self, url: str) -> None:
        """Return when `url` fails a probe. Hedging a busy node's upload would only add load."""
        started_at = time.monotonic()
        try:
            while True:
                elapsed_seconds = time.monotonic() - started_at
                await asyncio.sleep(max(_PROBE_INTERVAL_SECONDS, min(elapsed_seconds, 3.0)))
                await self.transport.request_bytes(
                    url, "GET", "/health", timeout_seconds=_PROBE_TIMEOUT_SECONDS
                )
        except UnavailableError:
            return

    async def request_once(
        self, method: str, path: str, **options: Any
    ) -> tuple[Mapping[str, str], bytes]:
        """Try each endpoint until one answers; return the headers and the body."""

        async def send_request(url: str) -> tuple[Mapping[str, str], bytes]:
            async with self.transport.open_response(
                url, method, path, timeout_seconds=_ATTEMPT_TIMEOUT_SECONDS, **options
            ) as response:
                return response.headers, await response.read()

        return await race_nodes(
            self.health,
            lambda: self.health.sort_urls(self.endpoints),
            send_request,
            self._wait_until_unresponsive,
        )

    async def request_bytes(
        self, method: str, path: str, timeout_seconds: float, **options: Any
    ) -> bytes:
        _, body = await retry_until_timeout(
            lambda: self.request_once(method, path, **options), timeout_seconds
        )
        return body

    async def request_json(
        self, method: str, path: str, response_type: type[T], timeout_seconds: float, **options: Any
    ) -> T:
        body = await self.request_bytes(method, path, timeout_seconds, **options)
        return msgspec.json.decode(body, type=response_type)
