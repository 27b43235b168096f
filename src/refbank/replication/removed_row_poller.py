"""Polls the nodes for a part type's list of removed rows. Stations and nodes both use it."""

from __future__ import annotations

import asyncio
import logging
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import msgspec

from refbank.concurrency import cancel_tasks
from refbank.errors import NotFoundError, RefbankError, UnavailableError
from refbank.protocol.connection import format_path
from refbank.protocol.heads import HeadStatement, read_statement, verify_head
from refbank.protocol.id_ranges import IdRanges
from refbank.protocol.messages import NO_QUORUM_HEADER
from refbank.protocol.removed_rows import (
    REMOVED_ROWS_RESOURCE,
    RemovalPosition,
    RemovedRowsQuery,
    RemovedRowsResponse,
    SignedRemovedRows,
    read_rows_statement,
    verify_removed_rows,
)
from refbank.protocol.transport import Transport

# A node that hangs delays a removal by the poll's wait and this time.
_HEDGE_SECONDS = 0.7
_RESPONSE_SECONDS = 3.0  # beyond the wait, until the headers; also the limit of a stall in the body
_DOWNLOAD_SECONDS = 600.0
_MIN_PENALTY_SECONDS, _MAX_PENALTY_SECONDS = 10.0, 160.0

logger = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class RemovedRowsAnswer:
    """What one node knows, with its signatures verified. Each part is None if it is unchanged."""

    head: HeadStatement | None = None
    # With the whole list, whose digest the caller must check.
    rows: tuple[SignedRemovedRows, IdRanges] | None = None


# Returns whether the caller now has all that it knows of. ValueError rejects the answer.
AcceptAnswer = Callable[[RemovedRowsAnswer], bool]


class RemovedRowPoller:
    """Use it from the event loop of `transport`."""

    def __init__(
        self,
        transport: Transport,
        part_type: str,
        list_urls: Callable[[], Sequence[str]],
        public_key: str | None,
        site: str | None = None,
    ) -> None:
        """Without `public_key`, as for a token of release 0.2.0, no signature is verified."""
        self._transport, self._part_type, self._list_urls = transport, part_type, list_urls
        self._public_key, self._site = public_key, site
        self.observe_node: Callable[[str, bool], None] = lambda url, has_quorum: None
        self._cursor: str | None = None
        self._last_url: str | None = None  # of the node that sent `_cursor`
        self._source_urls: list[str] = []
        self._penalties: dict[str, tuple[float, float]] = {}  # each one's end and duration
        self._responding_urls: set[str] = set()  # whose response bodies are being read

    @property
    def is_receiving(self) -> bool:
        return bool(self._responding_urls)

    def discard_cursor(self) -> None:
        """Make the next poll return at once, with the head and the list."""
        self._cursor = None

    def _sort_urls(self) -> list[str]:
        """Return the cluster's recommendations first, and penalized nodes last.

        The node that has answered last is at least the second, so that recommended nodes behind a
        firewall delay a poll only once.
        """
        now = time.monotonic()
        urls = sorted(
            dict.fromkeys([*self._source_urls, *self._list_urls()]),
            key=lambda url: self._penalties.get(url, (0.0, 0.0))[0] > now,
        )
        return urls[:1] + sorted(urls[1:], key=lambda url: url != self._last_url)

    def _penalize_node(self, url: str) -> None:
        end, seconds = self._penalties.get(url, (0.0, 0.0))
        if end <= (now := time.monotonic()):
            seconds = min(max(2 * seconds, _MIN_PENALTY_SECONDS), _MAX_PENALTY_SECONDS)
            self._penalties[url] = now + seconds, seconds

    async def _request_list(
        self, url: str, query: RemovedRowsQuery
    ) -> tuple[RemovedRowsResponse, bool]:
        """Return the response, and whether its node reaches a quorum."""
        try:
            async with (
                asyncio.timeout(query.wait_seconds + _RESPONSE_SECONDS) as timeout,
                self._transport.open_response(
                    url,
                    "GET",
                    format_path(self._part_type, REMOVED_ROWS_RESOURCE),
                    query=msgspec.structs.asdict(query),
                    timeout_seconds=_DOWNLOAD_SECONDS,
                    idle_timeout_seconds=query.wait_seconds + _RESPONSE_SECONDS,
                ) as response,
            ):
                timeout.reschedule(None)
                self._responding_urls.add(url)
                message = msgspec.json.decode(await response.read(), type=RemovedRowsResponse)
                return message, NO_QUORUM_HEADER not in response.headers
        except NotFoundError as error:
            if "no endpoint matches" not in str(error):
                raise
            await asyncio.sleep(query.wait_seconds)  # Release 0.5.0 has no list.
            return RemovedRowsResponse(cursor=""), True
        finally:
            self._responding_urls.discard(url)

    def _verify_response(self, response: RemovedRowsResponse, base: IdRanges) -> RemovedRowsAnswer:
        key, signed = self._public_key, response.signed
        if response.head is None:
            return RemovedRowsAnswer()
        if key is not None:
            verify_head(key, self._part_type, response.head)
        head = read_statement(response.head)
        if signed is None:
            return RemovedRowsAnswer(head=head)
        if key is not None and not verify_removed_rows(key, signed):
            raise ValueError("the removed rows are not signed by the issuer of this token")
        if read_rows_statement(signed).position.lineage != RemovalPosition.from_head(head).lineage:
            raise ValueError("the removed rows are of another cluster, part type or epoch")
        ranges = IdRanges.decode(response.ranges)
        return RemovedRowsAnswer(
            head=head, rows=(signed, base | ranges if response.is_delta else ranges)
        )

    async def poll_nodes(
        self,
        part_type_id: str,
        base: IdRanges,
        wait_seconds: float,
        accept_answer: AcceptAnswer,
    ) -> None:
        """Wait up to `wait_seconds` for a change. `base` is the caller's last signed list.

        Ask one node, and further ones until a node with a quorum has satisfied `accept_answer`,
        which gets a list on another thread. Raise UnavailableError if no node answers.
        """
        remaining, errors = self._sort_urls(), list[str]()
        tasks: dict[asyncio.Task[tuple[RemovedRowsResponse, bool]], str] = {}
        query = RemovedRowsQuery(
            part_type_id=part_type_id, cursor=self._cursor, digest=base.digest, site=self._site
        )
        wait_seconds = wait_seconds if remaining[:1] == [self._last_url] else 0.0
        asked_urls: list[str] = []

        def accept_response(response: RemovedRowsResponse) -> bool:
            return accept_answer(self._verify_response(response, base))

        try:
            while remaining or tasks:
                if remaining and not self._responding_urls:  # A slow link needs no second copy.
                    asked_urls.append(url := remaining.pop(0))
                    own_query = msgspec.structs.replace(query, wait_seconds=wait_seconds)
                    tasks[asyncio.create_task(self._request_list(url, own_query))] = url
                done, _ = await asyncio.wait(
                    tasks, timeout=wait_seconds + _HEDGE_SECONDS, return_when="FIRST_COMPLETED"
                )
                wait_seconds = 0.0
                for task in done:
                    url = tasks.pop(task)
                    try:
                        response, has_quorum = task.result()
                        if response.signed is None:
                            is_complete = accept_response(response)
                        else:
                            is_complete = await asyncio.to_thread(accept_response, response)
                    except (RefbankError, TimeoutError, ValueError) as error:
                        errors.append(f"{url}: {type(error).__name__}: {error}")
                        self._penalize_node(url)
                        continue
                    self._cursor, self._last_url = response.cursor, url
                    self.observe_node(url, has_quorum)
                    self._source_urls = [s.url for s in response.sources] or self._source_urls
                    if is_complete and has_quorum:
                        self._penalties.pop(url, None)
                        for earlier_url in asked_urls[: asked_urls.index(url)]:
                            self._penalize_node(earlier_url)
                        return
        finally:
            await cancel_tasks(tasks)
        if len(errors) == len(asked_urls):
            raise UnavailableError(
                f"no node sent the removed rows: {'; '.join(sorted(errors)[:3])}"
            )
