"""Lets a station prove after a restart in an outage that its disk is not an old one.

During an outage, a running station deposits its floor at each node that it reaches, and tells those
nodes of a higher floor before it stores one. A stored floor that is at least the deposit is
therefore current, although a node may name a newer head that it cannot serve.
"""

from __future__ import annotations

import contextlib
import threading
import time
from collections.abc import Collection, Mapping

from refbank.errors import RefbankError
from refbank.protocol.outage_checks import OutageCheck, OutageCheckRequest
from refbank.station.floor import VersionFloor
from refbank.station.part_type_client import PartTypeClient

_TIMEOUT_SECONDS = 1.0
_OUTAGE_SECONDS = 5.0  # without an answer from a node that has a quorum

Head = tuple[int, str]  # a version and its digest


def select_required_head(
    heads: Mapping[str, Head], checks: Mapping[str, OutageCheck], stored: Head, is_trusted: bool
) -> Head:
    """Return the version below which the station may not judge. Both mappings are by node URL.

    A head that its node cannot serve binds only a station whose `stored` floor may be an old one,
    or, if it `is_trusted`, whose floor a node knows to be an old one.
    """
    is_trusted &= all((check.stored_version or 0) <= stored[0] for check in checks.values())
    deposits = [c.deposited_version for c in checks.values() if c.deposited_version is not None]
    is_current = is_trusted or (bool(deposits) and max(deposits) <= stored[0])
    required_heads = (
        head
        for url, head in heads.items()
        if not is_current or url not in checks or checks[url].can_serve_head
    )
    return max([stored, *required_heads], key=lambda head: head[0])


class FloorDeposits:
    """Thread-safe."""

    def __init__(self, bank: PartTypeClient, station_id: str, floor: VersionFloor) -> None:
        self._floor = floor
        self._bank, self._station_id, self._lock = bank, station_id, threading.Lock()
        self._urls: frozenset[str] = frozenset()  # of the nodes that may hold a deposit
        self._version, self._is_floor_verified = 0, False
        self._quorum_seen_at = time.monotonic()

    @property
    def is_in_outage(self) -> bool:
        return time.monotonic() - self._quorum_seen_at > _OUTAGE_SECONDS

    def fetch_checks(
        self, urls: Collection[str], timeout_seconds: float, version: int | None = None
    ) -> dict[str, OutageCheck]:
        """Return the answers by URL. With `version`, deposit it."""
        request = OutageCheckRequest(
            station_id=self._station_id, channel=self._bank.channel, floor_version=version
        )
        checks = self._bank.client.check_outage(
            self._bank.part_type, urls, request, timeout_seconds=timeout_seconds
        )
        with self._lock:
            self._urls |= {url for url, c in checks.items() if c.deposited_version is not None}
        return checks

    def start_deposits(self, version: int) -> None:
        """Call it once the floor `version` is known to be at least that of every verdict."""
        self.announce_floor(version)
        self._is_floor_verified = True

    def announce_floor(self, version: int) -> None:
        """Call it before the floor rises. It sends no request outside an outage."""
        with self._lock:
            is_higher, self._version = version > self._version, max(version, self._version)
            urls = self._urls
        if urls and is_higher:
            with contextlib.suppress(RefbankError):  # The client may be closed.
                checks = self.fetch_checks(urls, _TIMEOUT_SECONDS, version)
                with self._lock:  # An unreachable node is stale, and must not delay each version.
                    self._urls -= urls - checks.keys()

    def observe_node(self, url: str, has_quorum: bool) -> None:
        """Take the state of a node that has answered a poll. Never waits for the network."""
        with self._lock:
            if has_quorum:
                self._quorum_seen_at, self._urls = time.monotonic(), self._urls - {url}
                return
            self._urls |= {url} if self._is_floor_verified else set()
            request = OutageCheckRequest(
                station_id=self._station_id,
                floor_version=self._version if self._is_floor_verified else None,
                stored_version=(self._floor.stored_value or (0, ""))[0],
            )
        self._bank.client.submit_call(
            lambda client: client.check_outage(self._bank.part_type, [url], request)
        )
