"""Calls to etcd's JSON gateway, with short timeouts and failover between members."""

from __future__ import annotations

import asyncio
import math
import ssl
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, TypeVar

import aiohttp
import msgspec

from refbank.concurrency import cancel_tasks
from refbank.errors import UnavailableError

T = TypeVar("T")
Json = dict[str, Any]

SOCKET_SCHEME = "unix:"  # prefixes the path of a Unix socket to form an endpoint
REQUEST_TIMEOUT_SECONDS = 4.0
_CONNECT_TIMEOUT_SECONDS = 1.0
_SILENCE_TIMEOUT_SECONDS = REQUEST_TIMEOUT_SECONDS + _CONNECT_TIMEOUT_SECONDS
_HEDGE_DELAY_SECONDS = 0.7
_ELECTION_WAIT_SECONDS = 2.5
_RETRY_DELAY_SECONDS = 0.2
_DEMOTION_SECONDS = 10.0
_PROBE_INTERVAL_SECONDS = 0.5  # between the calls that try other members while that is useless
# These errors are returned before the request is proposed to the Raft log.
_REJECTION_MESSAGES = (
    "no leader",
    "not supported for learner",
    "too many requests",
    "to no storage node",
)


class RequestRejectedError(UnavailableError):
    """The request certainly had no effect, so it may be sent to another member."""


class ResponseTooLargeError(UnavailableError):
    """The gateway of etcd 3.4.16 drops a response above 4 MiB. The request has been applied."""


class CallProgress:
    """The responses of a call that reads many pages. Each restarts its timeout and hedge delay."""

    def __init__(self) -> None:
        self.response_count, self.answered_at = 0, -math.inf
        self.is_confirming = False  # The result has arrived, so another member cannot be faster.

    def record_response(self) -> None:
        self.response_count, self.answered_at = self.response_count + 1, time.monotonic()

    def create_error(self, cause: object) -> UnavailableError:
        if self.response_count:
            return UnavailableError(
                f"a read of etcd failed after {self.response_count} responses: {cause}"
            )
        return UnavailableError(f"no quorum: {cause}")


class FailoverLimit:
    """Lets few calls try further members while those are no faster than the first. No I/O.

    If the quorum itself is slow or absent, each repetition only adds to the Raft log and to the
    slow link. One success of a further member ends the limit for all calls.
    """

    def __init__(self) -> None:
        self._is_limited, self._probed_at = False, -math.inf

    def acquire_permit(self, now: float) -> bool:
        if self._is_limited and now - self._probed_at < _PROBE_INTERVAL_SECONDS:
            return False
        self._probed_at = now
        return True

    def record_outcome(self, has_further_member_answered: bool) -> None:
        self._is_limited = not has_further_member_answered


class _GatewayError(msgspec.Struct):
    message: str


def _decode_error_message(content: bytes) -> str:
    """The gateway answers with JSON, and etcd's other endpoints with plain text."""
    try:
        return msgspec.json.decode(content, type=_GatewayError).message
    except (msgspec.DecodeError, UnicodeError):
        return content.decode(errors="replace")


class EtcdClient:
    def __init__(
        self,
        get_endpoints: Callable[[], Sequence[str]],
        ssl_context: ssl.SSLContext,
        *,
        requires_leader: bool = True,
    ) -> None:
        """`get_endpoints` returns client URLs in order of preference.

        With `requires_leader`, a member without a leader refuses every request at once.
        """
        self._headers = {"Grpc-Metadata-hasleader": "true"} if requires_leader else {}
        self._get_endpoints, self._ssl_context = get_endpoints, ssl_context
        self._sessions: dict[str | None, aiohttp.ClientSession] = {}  # by socket path
        self._demoted_until: dict[str, float] = {}
        self._answered_at: dict[str, float] = {}  # of each endpoint's last response of any status
        self._failover_limit = FailoverLimit()
        self._abandoned_calls: set[asyncio.Task[Any]] = set()

    def _get_session(self, socket_path: str | None) -> aiohttp.ClientSession:
        if socket_path not in self._sessions:
            # With a shared limit, one unresponsive member could occupy every connection.
            options: Json = {"keepalive_timeout": 60, "limit": 0, "limit_per_host": 100}
            self._sessions[socket_path] = aiohttp.ClientSession(
                connector=aiohttp.UnixConnector(socket_path, **options)
                if socket_path
                else aiohttp.TCPConnector(ssl=self._ssl_context, **options),
                headers=self._headers,
                timeout=aiohttp.ClientTimeout(total=None, connect=_CONNECT_TIMEOUT_SECONDS),
            )
        return self._sessions[socket_path]

    async def post_request(
        self, endpoint: str, path: str, body: Json, timeout_seconds: float = REQUEST_TIMEOUT_SECONDS
    ) -> Json:
        """Send one request to one member."""
        data = msgspec.json.encode(body)
        content = await self.send_request(endpoint, f"/v3/{path}", data, timeout_seconds)
        return msgspec.json.decode(content, type=Json)

    async def send_request(
        self, endpoint: str, path: str, data: bytes | None, timeout_seconds: float
    ) -> bytes:
        """Send a POST request, or a GET request if `data` is None."""
        is_socket = endpoint.startswith(SOCKET_SCHEME)
        session = self._get_session(endpoint.removeprefix(SOCKET_SCHEME) if is_socket else None)
        url = ("http://localhost" if is_socket else endpoint) + path
        try:
            async with (
                asyncio.timeout(timeout_seconds),
                session.request("GET" if data is None else "POST", url, data=data) as response,
            ):
                content = await response.read()
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as error:
            raise RequestRejectedError(f"etcd at {endpoint} is unreachable: {error}") from error
        except (aiohttp.ClientError, OSError) as error:
            cause = str(error) or type(error).__name__
            raise UnavailableError(f"etcd at {endpoint} did not answer: {cause}") from error
        self._answered_at[endpoint] = time.monotonic()
        if response.status == 200:
            return content
        message = _decode_error_message(content)
        error_type = UnavailableError
        if any(rejection in message for rejection in _REJECTION_MESSAGES):
            error_type = RequestRejectedError
        elif "received message larger than max" in message:
            error_type = ResponseTooLargeError
        raise error_type(f"etcd at {endpoint} refused {path}: {message:.300}")

    async def call_any_member(
        self,
        call: Callable[[str], Awaitable[T]],
        *,
        is_idempotent: bool,
        progress: CallProgress | None = None,
    ) -> T:
        """Return `call(endpoint)` of the first member that succeeds, waiting for an election.

        An idempotent call is hedged. Any other is repeated only after RequestRejectedError.
        """
        started_at, progress = time.monotonic(), progress or CallProgress()
        while True:
            try:
                return await self._call_each_member(
                    call, is_idempotent, progress, self._failover_limit
                )
            except TimeoutError:
                raise progress.create_error("no etcd member answered in time") from None
            except RequestRejectedError as error:
                if time.monotonic() - started_at > _ELECTION_WAIT_SECONDS:
                    raise progress.create_error(error) from error
            await asyncio.sleep(_RETRY_DELAY_SECONDS)

    async def call_other_member(self, call: Callable[[str], Awaitable[T]], excluded: str) -> T:
        """Like an idempotent `call_any_member`, but try each endpoint except `excluded` once."""
        return await self._call_each_member(call, True, CallProgress(), FailoverLimit(), excluded)

    async def _call_member(self, call: Callable[[str], Awaitable[T]], endpoint: str) -> T:
        """Call `endpoint`; demote it if it fails, and has answered no request meanwhile.

        A member that answers other requests is only waiting for the quorum, as all others would.
        """
        started_at = time.monotonic()
        try:
            return await call(endpoint)
        except (UnavailableError, asyncio.CancelledError) as error:
            is_fast = time.monotonic() - started_at < _HEDGE_DELAY_SECONDS
            is_silent = self._answered_at.get(endpoint, -math.inf) < started_at
            if is_fast and isinstance(error, RequestRejectedError):
                self._demoted_until.pop(endpoint, None)  # Asking it first costs no time.
            elif (is_fast or is_silent) and not (
                is_fast and isinstance(error, asyncio.CancelledError)
            ):
                self._demote_endpoint(endpoint)
            raise

    def _demote_endpoint(self, endpoint: str) -> None:
        self._demoted_until[endpoint] = time.monotonic() + _DEMOTION_SECONDS

    def _abandon_call(self, task: asyncio.Task[T]) -> None:
        """Let the response arrive: a cancellation closes the connection, and a TLS handshake
        costs a slow link more than most requests."""
        timer = asyncio.get_running_loop().call_later(REQUEST_TIMEOUT_SECONDS, task.cancel)

        def forget_call(_: object) -> None:
            timer.cancel()
            self._abandoned_calls.discard(task)
            if not task.cancelled():
                task.exception()

        self._abandoned_calls.add(task)
        task.add_done_callback(forget_call)

    async def _call_each_member(
        self,
        call: Callable[[str], Awaitable[T]],
        is_idempotent: bool,
        progress: CallProgress,
        limit: FailoverLimit,
        excluded: str | None = None,
    ) -> T:
        """Raise TimeoutError after _SILENCE_TIMEOUT_SECONDS without a response."""
        started_at = called_at = now = time.monotonic()
        remaining = sorted(
            (url for url in self._get_endpoints() if url != excluded),
            key=lambda url: max(self._demoted_until.get(url, now), now),
        )
        calls: dict[asyncio.Task[T], str] = {}  # with their endpoints, in the order of their starts
        running: set[asyncio.Task[T]] = set()
        errors: list[str] = []
        winner_index = 0
        try:
            done: set[asyncio.Task[T]] = set()
            while remaining or running:
                now = time.monotonic()
                timeout_at = max(started_at, progress.answered_at) + _SILENCE_TIMEOUT_SECONDS
                hedge_at = max(called_at, progress.answered_at) + _HEDGE_DELAY_SECONDS
                if now >= timeout_at:
                    raise TimeoutError
                is_hedge_due = is_idempotent and now >= hedge_at and not progress.is_confirming
                if remaining and (done or not running or is_hedge_due):
                    if len(calls) != 1 or limit.acquire_permit(now):
                        task = asyncio.create_task(self._call_member(call, remaining[0]))
                        calls[task] = remaining.pop(0)
                        running.add(task)
                        called_at, hedge_at = now, now + _HEDGE_DELAY_SECONDS
                    elif not running:
                        break
                hedge_at = hedge_at if hedge_at > now else now + _RETRY_DELAY_SECONDS
                wake_at = min(timeout_at, hedge_at) if is_idempotent and remaining else timeout_at
                done, _ = await asyncio.wait(
                    running, timeout=wake_at - now, return_when=asyncio.FIRST_COMPLETED
                )
                for task in done:
                    running.remove(task)
                    try:
                        result, winner_index = task.result(), list(calls).index(task)
                    except UnavailableError as error:
                        if not is_idempotent and not isinstance(error, RequestRejectedError):
                            raise
                        errors.append(str(error))
                        continue
                    for slower in running.intersection(list(calls)[:winner_index]):
                        self._demote_endpoint(calls[slower])
                    return result
        finally:
            if len(calls) > 1:
                limit.record_outcome(winner_index > 0)
            if is_idempotent:
                for task in running:
                    self._abandon_call(task)
            else:
                await cancel_tasks(list(running))
        raise RequestRejectedError(errors[0] if errors else "no member has an etcd URL")

    async def close(self) -> None:
        await cancel_tasks(list(self._abandoned_calls))
        while self._sessions:
            await self._sessions.popitem()[1].close()
