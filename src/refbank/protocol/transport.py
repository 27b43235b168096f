"""One authenticated HTTP request to one node, with typed errors and no retries."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import math
import secrets
import socket
import ssl
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping, Sequence
from contextlib import asynccontextmanager, contextmanager
from pathlib import Path
from typing import Any, Protocol, TypeVar, cast

import aiohttp
import msgspec
from aiohttp.abc import AbstractStreamWriter
from aiohttp.http import StreamWriter

from refbank import errors
from refbank.protocol.frames import (
    FRAME_VERSION,
    FRAME_VERSION_HEADER,
    SENDER_HEADER,
    UPGRADE_PROTOCOL,
    Frame,
    FrameStream,
)
from refbank.protocol.handshakes import NODE_PROTOCOL, Handshakes
from refbank.protocol.identity import (
    CLUSTER_HEADER,
    CLUSTER_ID_HEADER,
    ClusterIdentity,
    read_cluster_header,
    verify_identity,
)
from refbank.protocol.link_pacing import LinkPacer
from refbank.protocol.messages import NO_QUORUM_HEADER, ErrorResponse
from refbank.protocol.stream_pool import (
    IDLE_SECONDS,
    OPEN_TIMEOUT_SECONDS,
    PooledStream,
    StreamPool,
)
from refbank.protocol.upload_pacing import UploadPacer
from refbank.protocol.uploads import IncompleteUploadError
from refbank.system.sockets import discard_unsent_bytes, set_optional_option

T = TypeVar("T")
Chunks = Sequence[bytes | memoryview]
Query = Mapping[str, str | int | float | None]
Authenticator = Callable[[str], Mapping[str, str]]  # returns the headers for a node's URL

RETRY_HEADER = "Refbank-Retry-Seconds"  # Unlike Retry-After, only a measured time has it.
SHEDDING_HEADER = "Refbank-Shedding"  # see OverloadedError
CONNECT_TIMEOUT_SECONDS = 3.0
_KEEPALIVE_OPTIONS = {
    "TCP_KEEPIDLE": 4,
    "TCP_KEEPINTVL": 2,
    "TCP_KEEPCNT": 10,
    "TCP_USER_TIMEOUT": 24_000,  # milliseconds; TCP sends no probe while data is unacknowledged
}
_PROGRESS_BYTES = 2**16
_MAX_UNPACED_BYTES = 2**14  # about the initial window of TCP
_TEMPORARY_STATUSES = (408, 421, 425, 429)  # besides 5xx
_ERROR_TYPES = {
    error_type.code: error_type
    for error_type in (
        errors.InvalidInputError,
        errors.AuthenticationError,
        errors.NotFoundError,
        errors.ConflictError,
        errors.OverloadedError,
        IncompleteUploadError,
    )
}
_REVIEW_ERROR_TYPES = {
    error_type.code: error_type
    for error_type in (
        errors.HeldForReviewError,
        errors.ReviewQuotaError,
        errors.ContributionRejectedError,
    )
}


class NodeUnreachableError(errors.UnavailableError):
    """The node did not answer, as opposed to answering with a refusal."""


class EndpointError(NodeUnreachableError):
    """A proxy or another server refused the request for good. Only other endpoints are tried."""

    def __init__(self, message: str, status: int | None = None) -> None:
        super().__init__(message)
        self.status = status


class ForeignKeyError(errors.AuthenticationError, EndpointError):
    """A node with another key refused the token. Other endpoints may belong to its cluster."""


class ForeignNodeError(errors.ForeignClusterError, NodeUnreachableError):
    """A node of another cluster answered. Callers fail over as if it had not."""

    signed_identity: ClusterIdentity | None = None  # if this token's issuer has signed the node's


class ClusterGuard(Protocol):
    """Confines a transport to one cluster."""

    @property
    def cluster_id(self) -> str | None:
        """The ID that requests name, or None if any cluster may answer."""

    def check_node(self, url: str, observed: ClusterIdentity) -> None:
        """Raise UnavailableError if a response of the `observed` cluster must not be used."""


def create_keepalive_socket(address: aiohttp.AddrInfoType) -> socket.socket:
    """Return a socket that notices a peer that has lost its connections.

    A machine that loses power sends no reset. If it is back within seconds it never looks
    unreachable, so without probes a caller that is waiting for a reply would wait forever.
    """
    result = socket.socket(*address[:3])
    set_optional_option(result, "SO_KEEPALIVE", 1)
    for name, value in _KEEPALIVE_OPTIONS.items():
        set_optional_option(result, name, value)
    return result


def _track_progress(chunks: Chunks, on_progress: Callable[[int], None]) -> Iterator[memoryview]:
    """Yield `chunks` in pieces, and report the bytes so far once each piece is consumed."""
    sent_bytes = 0
    for view in (memoryview(chunk) for chunk in chunks):
        for start in range(0, len(view), _PROGRESS_BYTES):
            yield (piece := view[start : start + _PROGRESS_BYTES])
            on_progress(sent_bytes := sent_bytes + len(piece))


def _abort_if_unconnected(connecting: socket.socket) -> None:
    try:
        connecting.getpeername()
    except OSError:
        with contextlib.suppress(OSError):  # It is already closed.
            connecting.shutdown(socket.SHUT_RDWR)


def _create_connecting_socket(address: aiohttp.AddrInfoType) -> socket.socket:
    """Limit the TCP handshake alone; aiohttp's timeouts include the TLS handshake.

    A busy node answers that one late, and repeating it would add to the node's load.
    """
    result = create_keepalive_socket(address)
    asyncio.get_running_loop().call_later(CONNECT_TIMEOUT_SECONDS, _abort_if_unconnected, result)
    return result


class _ChunkPayload(aiohttp.Payload):
    """A request body of known length that is written without joining its chunks."""

    _autoclose = True

    def __init__(
        self,
        chunks: Chunks,
        pacer: UploadPacer | None,
        on_progress: Callable[[int], None] | None = None,
        link_pacer: LinkPacer | None = None,
    ) -> None:
        super().__init__(chunks, content_type="application/octet-stream")
        self._size, self._pacer = sum(map(len, chunks)), pacer
        self._on_progress, self._link_pacer = on_progress, link_pacer
        self.link_pacing = contextlib.ExitStack()  # outlasts `write`, which only fills buffers
        self._transport: asyncio.Transport | None = None
        self._socket: object = None

    def abort_connection(self) -> None:
        """A graceful close would keep sending the abandoned body over a slow link."""
        if self._transport is not None:
            if self._socket is not None:
                discard_unsent_bytes(self._socket)
            self._transport.abort()

    async def write(self, writer: AbstractStreamWriter) -> None:
        self._transport = transport = cast(StreamWriter, writer).transport
        self._socket = transport and transport.get_extra_info("socket")
        write: Callable[[bytes | memoryview], Awaitable[None]] = writer.write
        if self._link_pacer is not None and (self._size or 0) > _MAX_UNPACED_BYTES:
            self.link_pacing.callback(self._link_pacer.release_socket, self._socket)
            paced = self.link_pacing.enter_context(self._link_pacer.pace_socket(self._socket))
            write = functools.partial(paced.write_content, writer.write)
        chunks = (
            _track_progress(self._value, self._on_progress) if self._on_progress else self._value
        )
        try:
            if self._pacer is not None and transport is not None:
                await self._pacer.write_chunks(transport, chunks, write)
                return
            for chunk in chunks:
                await write(chunk)
        except asyncio.CancelledError:
            self.abort_connection()
            raise

    def decode(self, encoding: str = "utf-8", errors: str = "strict") -> str:
        return b"".join(self._value).decode(encoding, errors)


def format_bearer_header(token: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {token}"}


def create_error(response: ErrorResponse) -> errors.RefbankError:
    if response.code == ForeignNodeError.code:
        return ForeignNodeError(response.message)
    if (review := response.review) is not None:
        error_type = _REVIEW_ERROR_TYPES[review.state]
        return error_type(response.message, review.contribution_id, review.reason)
    return _ERROR_TYPES.get(response.code, errors.UnavailableError)(response.message)


def create_node_refusal(url: str, message: str) -> NodeUnreachableError:
    """The node's caller must fail over, not conclude that its own token is invalid."""
    return NodeUnreachableError(f"{url} refused this node's credential: {message}")


async def _check_responder(url: str, response: aiohttp.ClientResponse) -> None:
    """Raise if a response without a cluster identity comes from a proxy or another server."""
    status = response.status
    if status >= 500 or (status < 300 and response.content_type != "text/html"):
        return
    with contextlib.suppress(msgspec.DecodeError):
        msgspec.json.decode(await response.read(), type=ErrorResponse)
        return
    message = f"a proxy or another server at {url} answered HTTP {status} {response.reason!s:.80}"
    if status in _TEMPORARY_STATUSES:
        raise NodeUnreachableError(message)
    hint = "its limit for request bodies" if status == 413 else "it, and the client's endpoints"
    raise EndpointError(f"{message}; check {hint}", status)


async def _raise_for_status(url: str, response: aiohttp.ClientResponse) -> None:
    if response.status < 300:
        return
    try:
        error = msgspec.json.decode(await response.read(), type=ErrorResponse)
    except msgspec.DecodeError:
        raise NodeUnreachableError(f"{url} answered HTTP {response.status}") from None
    refusal = create_error(error)
    if isinstance(refusal, errors.OverloadedError):
        refusal.is_shedding = SHEDDING_HEADER in response.headers
        with contextlib.suppress(KeyError, ValueError):
            refusal.retry_seconds = float(response.headers[RETRY_HEADER])
    raise refusal


@contextmanager
def _translate_connection_errors(url: str) -> Iterator[None]:
    try:
        yield
    except aiohttp.ClientConnectorCertificateError as error:
        raise EndpointError(
            f"the TLS certificate of {url} is not trusted; check ca_certificate: {error}"
        ) from error
    except (aiohttp.ClientError, ConnectionError, TimeoutError) as error:
        cause = str(error) or type(error).__name__
        if "WRONG_VERSION_NUMBER" in cause:
            raise EndpointError(f"the endpoint {url} serves no TLS; check it: {cause}") from error
        raise NodeUnreachableError(f"{url} did not answer: {cause}") from error


class Transport:
    """A connection pool. Use it from one event loop, and `close` it there."""

    def __init__(
        self,
        token: str | Authenticator,
        ca_certificate: Path | str | None = None,
        guard: ClusterGuard | None = None,
        public_key: str | None = None,
        *,
        is_node: bool = False,
    ) -> None:
        """With `public_key`, a response that claims a restore without its signature is refused.

        With `is_node`, a refusal of this transport's own token is a NodeUnreachableError.
        """
        self._is_node, self.no_quorum_reported_at = is_node, -math.inf
        self.no_quorum_urls: set[str] = set()  # of the nodes whose last response said so
        self._guard, self._public_key = guard, public_key
        self.unconfirmed_identity: ClusterIdentity | None = None  # withheld from `guard`
        self._token, self.ca_certificate = token, ca_certificate
        self._ssl: ssl.SSLContext | bool = (
            ssl.create_default_context(cafile=ca_certificate) if ca_certificate else True
        )
        if is_node and isinstance(self._ssl, ssl.SSLContext):
            self._ssl.set_alpn_protocols(["http/1.1", NODE_PROTOCOL])
        self._session: aiohttp.ClientSession | None = None
        self.pacer, self.handshakes = UploadPacer(), Handshakes()
        self.link_pacer = LinkPacer()  # A node also paces its responses with it.
        self.record_keepalive: Callable[[str], None] = lambda url: None
        self.sender_id = secrets.token_hex(8)
        # By cluster ID and URL: a stream stays with the cluster that accepted its upgrade.
        self._stream_pools: dict[tuple[str | None, str], StreamPool] = {}

    def create_headers(
        self, url: str, extra_headers: Mapping[str, str] | None = None
    ) -> dict[str, str]:
        headers, token = dict(extra_headers or {}), self._token
        # A forwarded request has its caller's credential, and nothing of the forwarding node's.
        if "Authorization" not in headers:
            headers |= format_bearer_header(token) if isinstance(token, str) else token(url)
        if self._guard is not None and (cluster_id := self._guard.cluster_id) is not None:
            headers[CLUSTER_ID_HEADER] = cluster_id
        return headers

    async def _check_response(
        self, url: str, response: aiohttp.ClientResponse, *, is_forwarded: bool = False
    ) -> None:
        observed = read_cluster_header(response.headers)
        if CLUSTER_HEADER not in response.headers:
            await _check_responder(url, response)
        elif NO_QUORUM_HEADER in response.headers:
            self.no_quorum_reported_at = time.monotonic()
            self.no_quorum_urls.add(url)
        else:
            self.no_quorum_urls.discard(url)
        key, header = self._public_key, response.headers.get(CLUSTER_HEADER, "")
        is_refused = response.status == errors.AuthenticationError.http_status
        is_first = not self._is_node and self._guard is not None and not self._guard.cluster_id
        # A client joins only a cluster that has its token's key, or that accepts its token.
        if key and observed and is_first and not verify_identity(key, header):
            if is_refused:
                try:
                    await _raise_for_status(url, response)
                except errors.AuthenticationError as error:
                    raise ForeignKeyError(str(error)) from None
            is_accepted = response.status < 300 and not response.url.path.endswith("/health")
            if not is_accepted and not observed.ancestors:
                self.unconfirmed_identity = observed
                await _raise_for_status(url, response)
                return
        if key and observed and observed.ancestors and not verify_identity(key, header):
            if is_refused:  # It has another key.
                await _raise_for_status(url, response)
            raise NodeUnreachableError(f"{url} claims a restore that the cluster has not signed")
        # A proxy, or a node that has not joined a cluster yet, answers 5xx without an identity.
        if self._guard is not None and (observed is not None or response.status < 500):
            if observed is None:
                raise ForeignNodeError(
                    f"{url} answered without the header {CLUSTER_HEADER}: a proxy removes it, or "
                    "the server is no refbank node of a supported release"
                )
            try:
                self._guard.check_node(url, observed)
            except ForeignNodeError as error:
                if key and verify_identity(key, header):
                    error.signed_identity = observed
                raise
        try:
            await _raise_for_status(url, response)
        except errors.AuthenticationError as error:
            if self._is_node and not is_forwarded:
                raise create_node_refusal(url, str(error)) from error
            raise

    def _select_pacer(self, is_paced: bool) -> UploadPacer | None:
        return self.pacer if is_paced and self.pacer.is_active else None

    def _get_session(self) -> aiohttp.ClientSession:
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(
                    socket_factory=_create_connecting_socket,
                    limit=0,
                    ssl=self._ssl,
                    keepalive_timeout=IDLE_SECONDS,
                ),
                cookie_jar=aiohttp.DummyCookieJar(),
                skip_auto_headers=("Accept", "Accept-Encoding", "User-Agent"),
                read_bufsize=2**20,
                trace_configs=[self.handshakes.create_trace_config()],
            )
        return self._session

    @asynccontextmanager
    async def open_response(
        self,
        url: str,
        method: str,
        path: str,
        *,
        timeout_seconds: float,
        query: Query | None = None,
        message: Any = None,
        chunks: Chunks | None = None,
        idle_timeout_seconds: float | None = None,
        headers: Mapping[str, str] | None = None,
        is_paced: bool = False,
        on_progress: Callable[[int], None] | None = None,
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """Send `message` as JSON or `chunks` as a binary body; yield the successful response.

        With `is_paced`, `chunks` are a bulk transfer, which yields to other traffic on the link.
        """
        pacer, link_pacer = self._select_pacer(is_paced), self.link_pacer if is_paced else None
        body = None if chunks is None else _ChunkPayload(chunks, pacer, on_progress, link_pacer)
        timeout = aiohttp.ClientTimeout(
            total=None, connect=OPEN_TIMEOUT_SECONDS, sock_read=idle_timeout_seconds
        )

        async def send_request() -> aiohttp.ClientResponse:
            try:
                return await self._get_session().request(
                    method,
                    url + path,
                    params={k: v for k, v in (query or {}).items() if v is not None},
                    data=body if message is None else msgspec.json.encode(message),
                    headers=self.create_headers(url, headers),
                    timeout=timeout,
                    allow_redirects=False,
                    trace_request_ctx={"url": url},
                )
            except asyncio.CancelledError:
                if body is not None:
                    body.abort_connection()
                raise
            finally:
                if body is not None:
                    body.link_pacing.close()

        with _translate_connection_errors(url):
            async with asyncio.timeout(timeout_seconds), await send_request() as response:
                await self._check_response(
                    url, response, is_forwarded="Authorization" in (headers or {})
                )
                yield response

    async def request_bytes(self, url: str, method: str, path: str, **options: Any) -> bytes:
        """Return the response body. `options` are those of `open_response`."""
        async with self.open_response(url, method, path, **options) as response:
            return await response.read()

    async def request_json(
        self, url: str, method: str, path: str, response_type: type[T], **options: Any
    ) -> T:
        body = await self.request_bytes(url, method, path, **options)
        return msgspec.json.decode(body, type=response_type)

    async def _open_stream(self, url: str, path: str) -> PooledStream:
        headers = {
            "Connection": "Upgrade",
            "Upgrade": UPGRADE_PROTOCOL,
            FRAME_VERSION_HEADER: str(FRAME_VERSION),
            SENDER_HEADER: self.sender_id,
        }
        response = await self._get_session().get(
            url + path,
            headers=self.create_headers(url, headers),
            timeout=aiohttp.ClientTimeout(total=None),  # The pool has one.
            allow_redirects=False,
            trace_request_ctx={"url": url},
        )
        try:
            # The node answers 400 if a proxy has removed the header Upgrade.
            with contextlib.suppress(errors.InvalidInputError):
                await self._check_response(url, response)
            connection = response.connection
            if response.status != 101 or connection is None or connection.transport is None:
                raise NodeUnreachableError(f"{url} did not upgrade the connection")
        except BaseException:
            response.close()
            raise
        stream = PooledStream(FrameStream(connection.transport), response)
        stream.read_upgrade_headers()
        stream.frames.record_keepalive = lambda: self.record_keepalive(url)
        return stream

    async def exchange_frames(
        self, url: str, path: str, header: bytes, body: Chunks, is_paced: bool = False
    ) -> Frame:
        """Send a frame on a pooled, upgraded connection and return the reply. Has no timeout."""
        key = (None if self._guard is None else self._guard.cluster_id, url + path)
        if (pool := self._stream_pools.get(key)) is None:
            pool = self._stream_pools[key] = StreamPool(
                lambda: self._open_stream(url, path), self.handshakes
            )
        with _translate_connection_errors(url):
            return await pool.exchange_frames(header, body, self._select_pacer(is_paced))

    async def close(self) -> None:
        while self._stream_pools:
            await self._stream_pools.popitem()[1].close()
        if self._session is not None:
            await self._session.close()
            self._session = None
