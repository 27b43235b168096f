"""Calls that any node can answer, with failover between the endpoints."""

from __future__ import annotations

import asyncio
import contextlib
import math
import random
import re
import secrets
import time
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlsplit

import aiohttp
import msgspec

from refbank.errors import (
    AuthenticationError,
    InvalidInputError,
    OverloadedError,
    RefbankError,
    UnavailableError,
)
from refbank.protocol.call_options import TIMEOUT_HEADER
from refbank.protocol.cluster_tracker import ClusterTracker
from refbank.protocol.credentials import (
    derive_scoring_token,
    is_station_scoring_call,
    read_public_key,
)
from refbank.protocol.endpoint_trust import SCORING_URLS_PATH, EndpointTrust
from refbank.protocol.failover import race_nodes, retry_until_timeout
from refbank.protocol.limits import validate_name
from refbank.protocol.messages import GROUP_URLS_HEADER
from refbank.protocol.node_health import (
    MIN_REPEAT_SECONDS,
    SILENCE_TIMEOUT_SECONDS,
    NodeHealth,
    Status,
)
from refbank.protocol.resumable_uploads import MAX_DIRECT_BYTES, ResumableUpload
from refbank.protocol.transport import Transport, format_bearer_header
from refbank.protocol.uploads import HAS_OTHER_NODES_HEADER, REMOVED_NODE_MESSAGE, SLOW_LINK_MESSAGE

T = TypeVar("T")

DEFAULT_TIMEOUT_SECONDS = 30.0
_ENDPOINT_PATTERN = re.compile(r"(?i)https?://(\[[^\s\]]+\]|[\w.-]+)(:\d+)?(/[^\s,;:?#]*)?")
_UPLOAD_SILENCE_TIMEOUT_SECONDS = 3.0  # The upload delays the probes.
_UPLOAD_QUEUE_SECONDS = 1.0  # of that, a small one waits without probes, which need a connection
_SLOW_LINK_SECONDS = 30.0  # Such a node answers probes, but may lose the packets of a request.
_STALL_SECONDS = 5.0  # without a byte of a response that has begun
_MAX_RESTART_COUNT = 3  # Later transfers must overtake the previous ones.
_REPEAT_SECONDS = 1.0  # after which a load balancer that loses requests gets one again
_LIVE_REPEAT_FACTOR, _LIVE_REPEAT_GROWTH = 2.5, 1.2  # The first is times the usual latency.
_ATTEMPT_TIMEOUT_SECONDS = 3600.0  # a backstop; the caller's timeout applies first


def format_path(part_type: str, *segments: str | int) -> str:
    return "/".join(["/v1/part-types", validate_name(part_type, "part_type"), *map(str, segments)])


def validate_endpoint(url: str) -> str:
    """Return `url` without a final slash. It may have the path prefix of a proxy."""
    with contextlib.suppress(ValueError, TypeError):
        if _ENDPOINT_PATTERN.fullmatch(url) and urlsplit(url).port != 0:
            return url.rstrip("/")
    raise InvalidInputError(
        f"endpoints has the item {url!r:.200}; expected one http:// or https:// URL in each item, "
        "such as https://node-0.example:7700"
    )


class Connection:
    def __init__(
        self, endpoints: Sequence[str], token: str, ca_certificate: Path | str | None
    ) -> None:
        urls = [endpoints] if isinstance(endpoints, str) else endpoints
        self.endpoints = [validate_endpoint(url) for url in urls]
        if not urls:
            raise InvalidInputError(f"endpoints={endpoints!r}; expected http:// or https:// URLs")
        if not (token.isascii() and token.strip().isprintable()):
            raise AuthenticationError("token contains characters that no refbank token has")
        self.token, self.cluster = token.strip(), ClusterTracker()
        public_key = None
        with contextlib.suppress(AuthenticationError):  # The first call reports a malformed token.
            public_key = read_public_key(self.token)
        self._trust, self._trust_lock = EndpointTrust(self.endpoints, self.token), asyncio.Lock()
        try:
            self.transport = Transport(
                self._create_authorization, ca_certificate, self.cluster, public_key
            )
        except OSError as error:
            raise InvalidInputError(
                f"cannot load ca_certificate={ca_certificate}: {error}"
            ) from error
        self.health = NodeHealth(self.transport, self.endpoints)
        self._live_seconds = 0.0  # the moving average of a live part's latency through a gateway
        self._slow_until: dict[str, float] = {}  # by URL
        self._group_urls: dict[str, list[str]] = {}
        self._holder_urls: dict[str, str] = {}  # of unfinished uploads, by upload ID
        self.part_type_ids: dict[str, str] = {}  # of reused names, as last seen

    def is_authoritative(self, url: str) -> bool:
        """Return whether the last response of `url` came from a storage node with a quorum."""
        return self._trust.is_storage_node(url) and url not in self.transport.no_quorum_urls

    def create_unguarded_transport(self) -> Transport:
        """Return one that also accepts another cluster's responses. The caller closes it."""
        return Transport(self._create_authorization, self.transport.ca_certificate)

    def _create_authorization(self, url: str) -> dict[str, str]:
        """A plant's node, also one that a route names as a replica, could misuse a whole token."""
        is_trusted = url in self._trust.trusted_urls
        return format_bearer_header(self.token if is_trusted else derive_scoring_token(self.token))

    async def _list_trusted_urls(self) -> list[str]:
        if self._trust.needs_list(time.monotonic()):
            async with self._trust_lock:
                if self._trust.needs_list(time.monotonic()):
                    await self._fetch_scoring_urls()
        return self._trust.trusted_urls

    async def _fetch_scoring_urls(self) -> None:
        """Raise only if no endpoint is trusted. A node that lies is not always asked first."""
        nonce, first_url = (
            secrets.token_hex(16),
            random.choice(self._trust.trusted_urls or self.endpoints),
        )
        try:
            _, body = await self.request_once(
                "GET", SCORING_URLS_PATH, first_url=first_url, query={"nonce": nonce}
            )
            self._trust.add_list(nonce, body, time.monotonic())
        except RefbankError:
            self._trust.record_failure(time.monotonic())
            if not self._trust.trusted_urls:
                raise

    async def find_group_urls(self, part_type: str, timeout_seconds: float) -> list[str]:
        """Return the nodes that store `part_type`. A stale answer costs one forwarding hop."""
        if not self._group_urls.get(part_type):
            headers, _ = await retry_until_timeout(
                lambda: self.request_once("GET", format_path(part_type)), timeout_seconds
            )
            self._group_urls[part_type] = headers[GROUP_URLS_HEADER].split()
            self.health.record_node_urls(self._group_urls[part_type])
        return self._group_urls[part_type]

    async def request_once(
        self,
        method: str,
        path: str,
        *,
        preferred_urls: Collection[str] = (),
        first_url: str | None = None,
        is_live_part: bool = False,
        probe_delay_seconds: float = 0.0,
        **options: Any,
    ) -> tuple[Mapping[str, str], bytes]:
        """Return the first answer's headers and body.

        Only `preferred_urls` are tried while one is reachable. `first_url` only changes the order.
        """
        is_scoring_call = is_station_scoring_call(method, path)
        endpoints = self.endpoints if is_scoring_call else await self._list_trusted_urls()
        preferred = [url for url in endpoints if url in preferred_urls]
        is_upload = "chunks" in options and not is_live_part
        silence_seconds = _UPLOAD_SILENCE_TIMEOUT_SECONDS if is_upload else SILENCE_TIMEOUT_SECONDS
        if is_upload and sum(map(len, options["chunks"])) <= MAX_DIRECT_BYTES:
            silence_seconds -= _UPLOAD_QUEUE_SECONDS
            probe_delay_seconds += _UPLOAD_QUEUE_SECONDS
        if preferred_urls:  # No live part waits for the ledger.
            probe_delay_seconds += self.health.get_busy_seconds()
        responses: dict[str, aiohttp.ClientResponse] = {}  # of each URL's current attempt

        def list_urls() -> list[str]:
            is_reachable = not all(map(self.health.is_down, preferred))
            urls = self.health.sort_urls(preferred if is_reachable else endpoints, "http")
            now = time.monotonic()
            return sorted(
                urls,
                key=lambda url: (
                    self.health.is_down(url),
                    now < self._slow_until.get(url, now),
                    url != first_url or self.health.is_down(url),
                ),
            )

        async def wait_until_stalled(url: str) -> None:
            """One connection can stall while its node answers probes on another."""
            previous_bytes = None
            while True:
                received_bytes = responses[url].content.total_bytes if url in responses else None
                if received_bytes is not None and received_bytes == previous_bytes:
                    return
                previous_bytes = received_bytes
                await asyncio.sleep(_STALL_SECONDS)

        def create_options(url: str) -> Mapping[str, Any]:
            statuses = (self.health.get_status(u) for u in preferred or endpoints if u != url)
            if not is_live_part and (first_url not in (None, url) or Status.HEALTHY in statuses):
                headers = {**(options.get("headers") or {}), HAS_OTHER_NODES_HEADER: "1"}
                return options | {"headers": headers}
            return options

        async def send_request(url: str) -> tuple[Mapping[str, str], bytes]:
            try:
                async with self.transport.open_response(
                    url,
                    method,
                    path,
                    timeout_seconds=_ATTEMPT_TIMEOUT_SECONDS,
                    is_paced=is_upload,
                    **create_options(url),
                ) as response:
                    responses[url] = response
                    if "chunks" in options or not (on_progress := options.get("on_progress")):
                        return response.headers, await response.read()
                    on_progress(len(body := bytearray()))
                    async for chunk in response.content.iter_any():
                        body += chunk
                        on_progress(len(body))
                    return response.headers, bytes(body)
            except AuthenticationError as error:
                if self._trust.believes_refusal(url) or isinstance(error, UnavailableError):
                    raise
                raise UnavailableError(f"{url} refused the request: {error}") from error
            except UnavailableError as error:
                if SLOW_LINK_MESSAGE in str(error):
                    self._slow_until[url] = time.monotonic() + _SLOW_LINK_SECONDS
                if REMOVED_NODE_MESSAGE in str(error):  # Its part types may have moved.
                    for urls in (urls for urls in self._group_urls.values() if url in urls):
                        urls.clear()  # also for the calls that are being retried
                raise

        async def send_live_part(url: str) -> tuple[Mapping[str, str], bytes]:
            started_at, answer = time.monotonic(), await send_request(url)
            seconds = time.monotonic() - started_at
            self._live_seconds += 0.25 * (seconds - self._live_seconds)
            return answer

        async def send_until_answered(url: str) -> tuple[Mapping[str, str], bytes]:
            responses.pop(url, None)
            if is_live_part:
                seconds = max(_LIVE_REPEAT_FACTOR * self._live_seconds, MIN_REPEAT_SECONDS)
                return await self.health.repeat_if_lost(
                    url, lambda: send_live_part(url), seconds, _LIVE_REPEAT_GROWTH
                )
            return await self.health.repeat_if_lost(
                url,
                lambda: send_request(url),
                _REPEAT_SECONDS + probe_delay_seconds,
                has_response=lambda: url in responses,
            )

        return await race_nodes(
            self.health,
            "http",
            list_urls,
            send_until_answered,
            silence_timeout_seconds=silence_seconds,
            probe_delay_seconds=probe_delay_seconds,
            wait_until_stalled=wait_until_stalled,
        )

    async def close(self) -> None:
        await self.health.close()
        await self.transport.close()

    async def request_bytes(
        self,
        method: str,
        path: str,
        timeout_seconds: float,
        admission_request: tuple[str, Mapping[str, int]] | None = None,
        restart_timeout_on_progress: bool = False,
        pieces_path: str | None = None,
        **options: Any,
    ) -> bytes:
        """Retry until the timeout, and return the answer's body.

        After a refusal for overload, the request is sent again only once a GET of the path and
        query in `admission_request` succeeds. Resending large bodies would add to the overload.
        With `pieces_path`, a large or slow body of `chunks` is staged there first.
        With `restart_timeout_on_progress`, the timeout restarts whenever more of `chunks`, or
        without `chunks` of the response, has been transferred than ever before. The first
        _MAX_RESTART_COUNT transfers that begin again each count from zero.
        """
        was_overloaded, timeout, max_sent_bytes = False, asyncio.timeout(timeout_seconds), 0.0
        restart_count, request_once = 0, self.request_once
        if pieces_path is not None:
            upload = ResumableUpload(request_once, pieces_path, self._holder_urls, timeout_seconds)
            request_once = upload.send_once  # type: ignore[assignment]

        def restart_timeout(sent_bytes: int) -> None:
            nonlocal max_sent_bytes, restart_count
            if sent_bytes == 0 and math.isfinite(max_sent_bytes):  # A transfer begins.
                restart_count += 1
                if restart_count <= _MAX_RESTART_COUNT:
                    max_sent_bytes = 0
            if sent_bytes > max_sent_bytes and not timeout.expired():
                max_sent_bytes = sent_bytes
                timeout.reschedule(asyncio.get_running_loop().time() + timeout_seconds)

        if restart_timeout_on_progress:
            options["on_progress"] = restart_timeout

        async def attempt_request() -> bytes:
            nonlocal was_overloaded
            if was_overloaded and admission_request:
                admission_path, query = admission_request
                urls = options.get("preferred_urls", ())
                await self.request_once("GET", admission_path, preferred_urls=urls, query=query)
            try:
                return (await request_once(method, path, **options))[1]
            except OverloadedError:
                was_overloaded = True
                raise

        started_at = time.monotonic()
        try:
            return await retry_until_timeout(attempt_request, timeout_seconds, timeout=timeout)
        except UnavailableError as error:
            # A node waits seconds for an election before it refuses, but answers probes meanwhile.
            lacks_quorum = self.transport.no_quorum_reported_at >= started_at
            if lacks_quorum and type(error) is UnavailableError and "quorum" not in str(error):
                raise UnavailableError(
                    f"no quorum: a node reports that most voting nodes are down; {error}"
                ) from None
            raise
        finally:
            max_sent_bytes = math.inf  # A cancelled attempt may still report.

    async def request_json(
        self, method: str, path: str, response_type: type[T], timeout_seconds: float, **options: Any
    ) -> T:
        # The reply to a decision waits for a backup, but must arrive within the timeout.
        options["headers"] = {TIMEOUT_HEADER: str(timeout_seconds)} | (options.get("headers") or {})
        body = await self.request_bytes(method, path, timeout_seconds, **options)
        return msgspec.json.decode(body, type=response_type)
