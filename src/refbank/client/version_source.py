"""Follows one channel of a part type and fetches its blobs, from this site if possible."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import logging
import math
import random
import secrets
import time
from collections.abc import Callable, Iterable
from typing import NamedTuple
from weakref import WeakValueDictionary

from refbank.concurrency import cancel_tasks, gather_or_cancel
from refbank.errors import (
    AuthenticationError,
    ForeignClusterError,
    NotFoundError,
    RefbankError,
    UnavailableError,
)
from refbank.protocol.channels import ChannelName
from refbank.protocol.confirmations import get_confirmed_digest, verify_confirmation
from refbank.protocol.connection import Connection, format_path
from refbank.protocol.failover import select_error
from refbank.protocol.heads import InvalidHeadError, read_head_key, read_statement, verify_head
from refbank.protocol.identity import (
    IDENTITY_PROOF_PATH,
    IdentityProof,
    get_cluster_id,
    verify_identity_proof,
)
from refbank.protocol.limits import validate_digest
from refbank.protocol.node_health import Probe
from refbank.protocol.part_type_ids import matches_id
from refbank.protocol.replication import MAX_HEAD_WAIT_SECONDS, HeadResponse
from refbank.protocol.transport import ForeignNodeError, NodeUnreachableError
from refbank.quorum import is_majority
from refbank.replication.downloads import (
    Download,
    RemoteBlob,
    WrongBytesError,
    compute_max_blob_bytes,
    retry_while_pending,
)
from refbank.replication.hedged_reads import SourceRates
from refbank.replication.reconstruction import Reconstructor
from refbank.replication.source import HeadNotice
from refbank.storage.blobs import BlobStore
from refbank.system.clock import read_uptime_seconds
from refbank.timers import scale_timer

_CONCURRENT_TRANSFER_COUNT = 4
_RESPONSE_SECONDS = 5.0  # beyond the requested wait
_LATE_SECONDS = 0.5  # beyond that wait, after which a load balancer may have lost the request
_MAX_POLL_SECONDS = 15.0  # a node that fails silently delays a version by this and the above
_STALE_SECONDS = 15.0  # with an older confirmation, other nodes may know a newer head
_FAILURE_PENALTY_SECONDS = 10.0
_PROBE_INTERVAL_SECONDS = 5.0  # for each unreachable node
_WRONG_BYTES_PENALTY_SECONDS = 600.0
# A node of this site gets this long to restart or to reach the center again, since otherwise every
# station fetches its own copy over the plant's link.
_SITE_RETRY_SECONDS = 10.0
_SITE_PROBE_SECONDS = 3.0

logger = logging.getLogger(__name__)


class _Answer(NamedTuple):
    url: str
    head: HeadResponse
    answered_at: float  # at the earliest, by `read_uptime_seconds`
    age_seconds: float  # infinite if it is unknown or not proven
    confirmed_digest: str | None  # of the version that has that age

    @property
    def is_current(self) -> bool:
        """Whether a quorum has recently named its version, and not only a lower one."""
        return self.age_seconds < _STALE_SECONDS and self.confirmed_digest == self.head.digest


def _verify_age(
    token: str, nonce: str, head: HeadResponse, channel: ChannelName
) -> tuple[float, str | None]:
    """Return the age and the confirmed digest. A plant's node could claim any head as current."""
    statement, confirmation = read_statement(head.signed), head.confirmation
    age_seconds = math.inf if head.age_seconds is None else head.age_seconds
    if confirmation and verify_confirmation(
        read_head_key(token), nonce, statement, confirmation, channel
    ):
        digest = get_confirmed_digest(confirmation, statement.get_pointer(channel))
        return max(age_seconds, confirmation.age_seconds), digest
    return math.inf, None


class ClusterVersionSource:
    """Implements `VersionSource`."""

    def __init__(
        self,
        connection: Connection,
        part_type: str,
        blobs: BlobStore,
        site: str | None,
        get_part_type_id: Callable[[], str | None] = lambda: None,
        channel: ChannelName = "latest",
    ) -> None:
        self._get_part_type_id, self._channel = get_part_type_id, channel
        self._connection, self._blobs, self._site = connection, blobs, site
        self._part_type, self._path = part_type, format_path(part_type, "replica")
        self._endpoints = random.sample(connection.endpoints, len(connection.endpoints))
        self._head: HeadResponse | None = None
        self._layout_digest: str | None = None  # of its version
        self.head_url: str | None = None  # the node that sent it
        self._penalty_ends: dict[str, float] = {}
        self._unreachable_urls: set[str] = set()  # until they answer a request or a probe
        self._failing_since: dict[str, float] = {}  # for the nodes of this site
        self._locks = WeakValueDictionary[str, asyncio.Lock]()  # by digest
        self._rates = SourceRates()
        self._reconstructor = Reconstructor(blobs, self.fetch_blobs)

    def _penalize_node(self, url: str, seconds: float) -> None:
        self._penalty_ends[url] = max(self._penalty_ends.get(url, 0.0), time.monotonic() + seconds)

    def _record_failure(self, url: str, error: RefbankError) -> None:
        self._penalize_node(url, scale_timer(_FAILURE_PENALTY_SECONDS))
        if isinstance(error, NodeUnreachableError):
            self._unreachable_urls.add(url)

    def _record_probe(self, url: str, probe: Probe) -> None:
        if not probe.cancelled() and not isinstance(probe.result(), NodeUnreachableError):
            self._unreachable_urls.discard(url)

    async def _probe_unreachable_nodes(self) -> None:
        """Behind a firewall, each request to a recommended node would cost a connect timeout."""
        while True:
            for url in self._unreachable_urls.intersection(self._list_urls()):
                probe = self._connection.health.start_probe(url, "http")
                probe.add_done_callback(functools.partial(self._record_probe, url))
            await asyncio.sleep(scale_timer(_PROBE_INTERVAL_SECONDS))

    def _list_urls(self) -> list[str]:
        """Return the cluster's recommendations, then the endpoints; failed nodes come last."""
        sources, now = self._head.sources if self._head else (), time.monotonic()
        urls = dict.fromkeys([*(source.url for source in sources), *self._endpoints])
        return sorted(
            urls,
            key=lambda url: (
                max(self._penalty_ends.get(url, 0.0), now),
                url in self._unreachable_urls,
            ),
        )

    def _is_at_site(self, url: str) -> bool:
        sources = self._head.sources if self._head else ()
        return any(source.url == url and source.site == self._site for source in sources)

    def _verify_head(self, url: str, public_key: str, head: HeadResponse) -> None:
        """Raise unless a storage node of this client's cluster has signed what `head` claims."""
        try:
            signed = verify_head(public_key, self._part_type, head.signed)
            cluster, pointer = self._connection.cluster.identity, signed.get_pointer(self._channel)
            if (
                (signed.part_type, pointer.version, pointer.digest)
                != (head.part_type, head.version, head.digest)
                or not matches_id(signed.part_type, self._get_part_type_id())
                or cluster is None
                or not cluster.includes_state(get_cluster_id(signed.cluster))
            ):
                raise InvalidHeadError(f"version={head.version} differs from the signed head")
        except InvalidHeadError as error:
            error.claimed_version = head.version
            logger.warning("%s sent a wrong head: %s", url, error)
            self._penalize_node(url, _WRONG_BYTES_PENALTY_SECONDS)
            raise

    def _check_release(self, url: str, head: HeadResponse) -> None:
        """Release 0.5.0 signs a head without `stable`, also once the cluster has channels."""
        known = read_statement(self._head.signed) if self._head else None
        if self._channel == "stable" and known and known.epoch is not None:
            statement = read_statement(head.signed)
            if statement.epoch is None and statement.cluster == known.cluster:
                raise UnavailableError(f"{url} names no channel: it lags, or runs release 0.5.0")

    async def _request_head(
        self, url: str, known_version: int | None = None, wait_seconds: float = 0.0
    ) -> _Answer:
        public_key, sent_at = read_head_key(self._connection.token), read_uptime_seconds()
        nonce = secrets.token_hex(16)

        async def send_request() -> HeadResponse:
            return await self._connection.transport.request_json(
                url,
                "GET",
                self._path + "/head",
                HeadResponse,
                query={
                    "known_version": known_version,
                    "wait_seconds": round(wait_seconds, 3),
                    "site": self._site,
                    "part_type_id": self._get_part_type_id(),
                    "nonce": nonce,
                    "channel": self._channel,
                },
                timeout_seconds=wait_seconds + _RESPONSE_SECONDS,
            )

        try:
            health = self._connection.health
            head = await health.repeat_if_lost(url, send_request, wait_seconds + _LATE_SECONDS)
            self._unreachable_urls.discard(url)
            # The response may have been delayed, so its arrival does not date it. A node answers
            # before the end of the wait only if something has changed.
            has_changed = head.version > (known_version or 0) or (
                self._head is None or head.part_type != self._head.part_type
            )
            answered_at = min(sent_at + (0 if has_changed else wait_seconds), read_uptime_seconds())
            self._verify_head(url, public_key, head)
            self._check_release(url, head)
            confirmation = _verify_age(self._connection.token, nonce, head, self._channel)
            return _Answer(url, head, answered_at, *confirmation)
        except ValueError as error:
            failure: RefbankError = InvalidHeadError(f"{url} sent an invalid head: {error}")
        except UnavailableError as error:
            failure = error
        self._record_failure(url, failure)
        raise failure

    async def _proves_replacement(self, url: str, error: RefbankError) -> bool:
        """Any node can replay an earlier cluster's signed identity, but not a later one's.

        A clock may have been wrong, so one that seems earlier can still prove that it is live.
        """
        own = self._connection.cluster.identity
        other = error.signed_identity if isinstance(error, ForeignNodeError) else None
        if own is None or other is None:
            return False
        if other.started_at_ms > own.started_at_ms:
            return True
        if any(ancestor.cluster_id == other.cluster_id for ancestor in own.ancestors):
            return False
        transport, nonce = self._connection.create_unguarded_transport(), secrets.token_hex(16)
        try:
            proof = await transport.request_json(
                url,
                "GET",
                IDENTITY_PROOF_PATH,
                IdentityProof,
                query={"nonce": nonce},
                timeout_seconds=_RESPONSE_SECONDS,
            )
        except (RefbankError, ValueError):
            return False
        finally:
            await transport.close()
        return verify_identity_proof(read_head_key(self._connection.token), nonce, other, proof)

    async def _find_current_head(self, urls: list[str]) -> _Answer:
        """Return the first recently confirmed answer, or else the newest one.

        Each node is asked once those before it have failed or are late, so that an outage costs
        one timeout and not one for each node. A refusal or another cluster's answer makes a station
        stop using its replica, so it counts only from a majority of the endpoints: a plant's node
        may be outdated or untrusted. A minority's ForeignClusterError is a NodeUnreachableError.
        Without a recently confirmed answer, the refusal of one storage node with a quorum is
        enough, and so is one proof of a replacing cluster; and a newer head that fails verification
        is an error.
        """
        answers: list[_Answer] = []
        errors: list[RefbankError] = [NodeUnreachableError("no node answered")]
        refusals: dict[str, RefbankError] = {}
        foreign_errors: dict[str, RefbankError] = {}
        tasks: dict[asyncio.Task[_Answer], str] = {}
        try:
            while urls or tasks:
                if urls:
                    url, *urls = urls
                    tasks[asyncio.create_task(self._request_head(url))] = url
                done, _ = await asyncio.wait(
                    tasks, timeout=0.5 if urls else None, return_when=asyncio.FIRST_COMPLETED
                )
                for task in done:
                    url = tasks.pop(task)
                    try:
                        answers.append(task.result())
                    except (AuthenticationError, NotFoundError) as error:
                        refusals[url] = error
                        errors.append(UnavailableError(f"{url} refused the request: {error}"))
                    except ForeignClusterError as error:
                        refusals[url], foreign_errors[url] = ForeignClusterError(str(error)), error
                        errors.append(error)
                    except RefbankError as error:
                        errors.append(error)
                if any(answer.is_current for answer in answers):
                    break
                if is_majority(len(refusals.keys() & self._endpoints), len(set(self._endpoints))):
                    raise next(error for url, error in refusals.items() if url in self._endpoints)
        finally:
            for task in tasks:
                task.cancel()
        if any(answer.age_seconds < _STALE_SECONDS for answer in answers):
            errors, foreign_errors = [], {}
        else:
            for url in filter(
                self._connection.is_authoritative, refusals.keys() - foreign_errors.keys()
            ):
                raise refusals[url]
        for url, failure in foreign_errors.items():
            if await self._proves_replacement(url, failure):
                raise ForeignClusterError(str(failure))
        newest_version = max((answer.head.version for answer in answers), default=-1)
        for failure in errors:
            if isinstance(failure, InvalidHeadError) and failure.claimed_version > newest_version:
                raise failure
        if not answers:
            raise select_error(errors)
        best = max(answers, key=lambda a: (a.is_current, a.head.version, -a.age_seconds))
        for answer in answers:
            if answer.head.version > best.head.version:  # The cluster has lost that version.
                self._penalize_node(answer.url, _MAX_POLL_SECONDS)
        return best

    async def _poll_head(self, known_version: int | None, wait_seconds: float) -> _Answer:
        url, *other_urls = self._list_urls()
        if self._head is None or known_version is None:
            return await self._find_current_head([url, *other_urls])
        try:
            answer = await self._request_head(url, known_version, wait_seconds)
        except (AuthenticationError, NotFoundError):
            self._penalize_node(url, _MAX_POLL_SECONDS)
            return await self._find_current_head([*other_urls, url])
        except UnavailableError:
            if not other_urls:
                raise
            return await self._find_current_head(other_urls)
        if answer.age_seconds > _STALE_SECONDS and answer.head.version <= known_version:
            try:
                other = await self._find_current_head(other_urls)
            except InvalidHeadError as error:
                if error.claimed_version > answer.head.version:
                    raise
            except UnavailableError as error:
                if type(error) is ForeignClusterError:
                    raise
            else:
                if other.age_seconds < _STALE_SECONDS or other.head.version > answer.head.version:
                    # On a slow link, a current relay may only have missed its confirmation.
                    is_stale = (answer.head.age_seconds or math.inf) > _STALE_SECONDS
                    if is_stale or other.head.version > answer.head.version:
                        self._penalize_node(url, _MAX_POLL_SECONDS)
                    return other
        return answer

    async def wait_for_head(self, known_version: int | None, wait_seconds: float) -> HeadNotice:
        # The jitter spreads subscribers that one publication has synchronized.
        poll_seconds = _MAX_POLL_SECONDS * random.uniform(0.8, 1.0)
        probing = asyncio.create_task(self._probe_unreachable_nodes())
        try:
            self.head_url, head, answered_at, age_seconds, confirmed_digest = await self._poll_head(
                known_version, min(wait_seconds, poll_seconds, MAX_HEAD_WAIT_SECONDS)
            )
        finally:
            probing.cancel()
        self._head = head
        statement = read_statement(head.signed)
        self._layout_digest = statement.get_pointer(self._channel).layout_digest
        return HeadNotice(
            part_type=head.part_type,
            version=head.version,
            digest=head.digest,
            cluster=self._connection.cluster.identity,
            age_seconds=age_seconds if math.isfinite(age_seconds) else None,
            confirmed_digest=confirmed_digest,
            answered_at=answered_at,
            signed=head.signed,
            retracted_version=statement.retracted_version,
            layout_digest=self._layout_digest,
        )

    async def fetch_blobs(self, digests: Iterable[str]) -> None:
        unique = dict.fromkeys(map(validate_digest, digests))
        missing = await asyncio.to_thread(lambda: [d for d in unique if d not in self._blobs])
        if missing and self._head is None:
            await self.wait_for_head(None, 0.0)
        remaining = iter(missing)

        async def fetch_remaining() -> None:
            for digest in remaining:
                async with self._locks.setdefault(digest, asyncio.Lock()):
                    # A reconstruction may have fetched it.
                    if await asyncio.to_thread(self._blobs.find_missing, [digest]):
                        await self._fetch_blob(digest)

        await gather_or_cancel(fetch_remaining() for _ in range(_CONCURRENT_TRANSFER_COUNT))

    async def _fetch_blob(self, digest: str) -> None:
        download, tried_urls = Download(self._blobs, digest), set[str]()
        reason = "no node answered"
        while url := next((url for url in self._list_urls() if url not in tried_urls), None):
            tried_urls.add(url)
            try:
                if self._is_at_site(url):
                    return await self._fetch_from_site(download, url)
                if (site_url := await self._fetch_from_center(download, url)) is None:
                    return None
                tried_urls -= {url, site_url}
            except WrongBytesError as error:
                logger.warning("%s", error)
                self._penalize_node(url, _WRONG_BYTES_PENALTY_SECONDS)
                reason = str(error)
            except NotFoundError as error:
                reason = str(error)
                if url == self.head_url:  # The head has moved on; other nodes would agree.
                    break
            except UnavailableError as error:
                self._record_failure(url, error)
                reason = str(error)
        raise UnavailableError(f"no node delivered blob {digest}: {reason}")

    def _list_other_urls(self, url: str) -> list[str]:
        """Return where a late read from `url` may continue.

        A plant's nodes all wait for its link, and a second one might fetch a second copy.
        """
        sources, is_at_site = self._head.sources if self._head else (), self._is_at_site(url)
        if is_at_site and any(source.site != self._site for source in sources):
            return []
        return [
            other
            for other in self._list_urls()
            if other != url and self._is_at_site(other) == is_at_site
            if other not in self._unreachable_urls
            if self._penalty_ends.get(other, 0.0) < time.monotonic()
        ]

    async def _create_remote_blob(self, url: str, digest: str) -> RemoteBlob:
        assert self._head is not None
        manifest_digest = self._layout_digest or self._head.digest
        max_bytes = await asyncio.to_thread(
            compute_max_blob_bytes, self._head.part_type, self._blobs, manifest_digest
        )
        path = f"{self._path}/blobs/{digest}"
        transport = self._connection.transport
        other_urls = self._list_other_urls(url)
        return RemoteBlob(transport, url, path, max_bytes, other_urls=other_urls, rates=self._rates)

    async def _fetch_from_site(self, download: Download, url: str) -> None:
        remote = await self._create_remote_blob(url, download.digest)
        while True:
            written_bytes = download.written_bytes
            try:
                await retry_while_pending(
                    lambda: self._reconstructor.fetch_blob(download, remote, is_nearby=True)
                )
                self._failing_since.pop(url, None)
                return
            except UnavailableError as error:
                if download.written_bytes > written_bytes + 1:
                    self._failing_since.pop(url, None)
                failing_since = self._failing_since.setdefault(url, time.monotonic())
                retry_until = failing_since + _SITE_RETRY_SECONDS
                is_final = isinstance(error, WrongBytesError) or time.monotonic() > retry_until
                next_url = next((other for other in self._list_urls() if other != url), "")
                if is_final or self._is_at_site(next_url):
                    raise
            await asyncio.sleep(random.uniform(0.5, 1.5))

    async def _fetch_from_center(self, download: Download, url: str) -> str | None:
        """Return None with the blob stored, or early, a node of this site that has recovered."""
        remote = await self._create_remote_blob(url, download.digest)
        fetch = asyncio.create_task(self._reconstructor.fetch_blob(download, remote))
        recovery = asyncio.create_task(self._wait_for_site_node(download))
        try:
            await asyncio.wait([fetch, recovery], return_when=asyncio.FIRST_COMPLETED)
            return fetch.result() if fetch.done() else recovery.result()
        finally:
            await cancel_tasks([fetch, recovery])

    async def _wait_for_site_node(self, download: Download) -> str:
        while True:
            await asyncio.sleep(_SITE_PROBE_SECONDS)
            for url in filter(self._is_at_site, self._list_urls()):
                if self._penalty_ends.get(url, 0.0) < time.monotonic() + _MAX_POLL_SECONDS:
                    with contextlib.suppress(RefbankError):
                        remote = await self._create_remote_blob(url, download.digest)
                        remote.other_urls = ()
                        await remote.read_bytes(0, 1)
                        self._penalty_ends.pop(url, None)
                        self._unreachable_urls.discard(url)
                        self._failing_since.pop(url, None)
                        return url
