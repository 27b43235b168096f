"""A station cannot tell whether its disk is an old one, so it asks the nodes before it judges."""

from __future__ import annotations

import contextlib
import dataclasses
import logging
import random
import threading

from refbank.errors import ForeignClusterError, RefbankError, UnavailableError
from refbank.protocol.heads import InvalidHeadError
from refbank.station.cluster_binding import ClusterBinding
from refbank.station.disk_worker import StalledDiskError
from refbank.station.floor import VersionFloor
from refbank.station.inspection.floor_deposits import FloorDeposits, select_required_head
from refbank.station.inspection.removal_tracker import RemovalTracker
from refbank.station.inspection.scoring_paths import ScoringPaths
from refbank.station.part_type_client import PartTypeClient
from refbank.system.clock import read_uptime_seconds

OPEN_TIMEOUT_SECONDS = 2.0  # of each request
_RETRY_INTERVAL_SECONDS = 1.0

logger = logging.getLogger(__name__)


class OpeningCheck:
    """Raises the floor to the head of the station's channel, once. Thread-safe.

    The stored floor is enough while no node can serve a higher head, if a node's deposit proves
    that floor to be current. With `trust_stored_version`, it needs no proof and no answering node.
    """

    def __init__(
        self,
        bank: PartTypeClient,
        binding: ClusterBinding,
        floor: VersionFloor,
        paths: ScoringPaths,
        removals: RemovalTracker,
        deposits: FloorDeposits,
        *,
        trust_stored_version: bool,
    ) -> None:
        self._bank = dataclasses.replace(bank, timeout_seconds=OPEN_TIMEOUT_SECONDS)
        self._binding, self._floor, self._paths = binding, floor, paths
        self._removals, self._deposits = removals, deposits
        self._trusts_stored_version, self._is_complete = trust_stored_version, False
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._run_loop, name="refbank-opening", daemon=True)

    def start(self) -> None:
        """Continue in the background, since a node may answer only between two parts."""
        self._thread.start()

    def close(self) -> None:
        self._stopping.set()
        self._thread.join()

    def read_head(self, quorum_timeout_seconds: float = OPEN_TIMEOUT_SECONDS) -> None:
        """Complete the check, or raise. A quorum's head spares a request to every node."""
        started_at = read_uptime_seconds()
        try:
            bank = dataclasses.replace(self._bank, timeout_seconds=quorum_timeout_seconds)
            channel = bank.read_channel()
        except UnavailableError:
            if self._floor.value is None:  # After a lost disk, nothing bounds a stale node's error.
                raise
            self._adopt_head(self._find_required_head(), quorum_timeout_seconds)
            return
        self._adopt_head((channel.version, channel.digest), quorum_timeout_seconds)
        version, digest = self._floor.value or (0, "")  # It may be above the channel.
        if self._paths.replica is not None and channel.version > 0:
            is_in_chain = version <= channel.head_version and channel.version < channel.head_version
            self._paths.replica.confirm_head(digest if is_in_chain else channel.digest, started_at)

    def _find_required_head(self) -> tuple[int, str]:
        """Ask every node. The station must have a stored floor."""
        bank, stored = self._bank, self._floor.stored_value or (0, "")
        heads = bank.client.poll_heads(
            bank.part_type,
            channel=bank.channel,
            part_type_id=bank.part_type_id,
            timeout_seconds=OPEN_TIMEOUT_SECONDS,
        )
        if max(heads.values())[0] <= stored[0]:
            return max(heads.values())
        checks = self._deposits.fetch_checks(heads, OPEN_TIMEOUT_SECONDS)
        return select_required_head(heads, checks, stored, self._trusts_stored_version)

    def _adopt_head(self, head: tuple[int, str], timeout_seconds: float) -> None:
        self._binding.check_identity(self._bank.client.get_cluster_identity(), timeout_seconds)
        has_replica = self._paths.replica is not None and self._paths.replica.has_stored_version
        self._floor.advance_to_head(*head, timeout_seconds, has_replica=has_replica)
        if not self._trusts_stored_version:
            self._deposits.start_deposits(self._floor.version)
        self._is_complete = True

    def record_failure(self, error: UnavailableError) -> None:
        """A request has failed. It tries the nodes in turn, so it may have missed one that answers.

        The stored version is trusted only after a request to all nodes at once has failed too.
        """
        is_trusted = self._trusts_stored_version and self._floor.value is not None
        if not is_trusted or isinstance(error, ForeignClusterError):
            return
        try:
            self._adopt_head(self._find_required_head(), OPEN_TIMEOUT_SECONDS)
        except (ForeignClusterError, InvalidHeadError, StalledDiskError) as refusal:
            logger.info("the station cannot adopt a node's head: %s", refusal)
        except UnavailableError:
            logger.warning("the station trusts its stored version: %s", error)
            self._floor.reset_to_stored_version()
            self._removals.trust_stored_list()
            self._is_complete = True

    def _may_drop_head(self) -> bool:
        is_behind = self._floor.has_unstored_head and not self._paths.has_usable_replica()
        return self._trusts_stored_version and is_behind

    def drop_head_in_outage(self, timeout_seconds: float) -> bool:
        """Return True if a trusted stored version has replaced a head that is out of reach."""
        # A caller's short timeout is no evidence of an outage.
        if timeout_seconds >= OPEN_TIMEOUT_SECONDS and self._may_drop_head():
            try:
                self._bank.client.check_reachability(
                    self._bank.part_type, timeout_seconds=OPEN_TIMEOUT_SECONDS
                )
            except UnavailableError as error:
                self.record_failure(error)
                return not self._floor.has_unstored_head
        return False

    def require_completion(self, timeout_seconds: float) -> None:
        """Raise unless the station may judge parts. It sends no request once it may."""
        # A cluster is foreign only until its restore is complete.
        if self._is_complete and not self._binding.is_refused:
            self.drop_head_in_outage(timeout_seconds)
            return
        try:
            client = self._bank.client
            client.check_reachability(self._bank.part_type, timeout_seconds=timeout_seconds)
            self._binding.check_cluster(timeout_seconds)
            if not self._is_complete:
                max_seconds = timeout_seconds if self._floor.value is None else OPEN_TIMEOUT_SECONDS
                self.read_head(min(timeout_seconds, max_seconds))
        except UnavailableError as error:
            if self._is_complete or isinstance(error, ForeignClusterError):
                raise
            raise UnavailableError(f"{self._describe_requirement()}: {error}") from error

    def _describe_requirement(self) -> str:
        if self._floor.value is None:
            return "a station without a stored version needs the head from a quorum once"
        return (
            "the station's disk could be an old one, so it judges no part until a node names the "
            "current version, unless trust_stored_version=True"
        )

    def _drop_unserved_head(self) -> None:
        """An outage may begin while the replica catches up, and leave only the plant's node."""
        if self._is_complete and self._may_drop_head() and self._deposits.is_in_outage:
            stored = self._floor.stored_value
            if stored is not None and self._find_required_head()[0] <= stored[0]:
                logger.warning("the station trusts its stored version: no node can serve the head")
                self._floor.reset_to_stored_version()

    def _run_loop(self) -> None:
        while not self._is_complete or self._may_drop_head():
            if self._stopping.wait(_RETRY_INTERVAL_SECONDS * random.uniform(0.5, 1.5)):
                return
            with contextlib.suppress(RefbankError, OSError):  # Each verdict gives the reason.
                self.require_completion(OPEN_TIMEOUT_SECONDS)
                self._drop_unserved_head()
