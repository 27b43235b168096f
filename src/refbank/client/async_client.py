"""The asynchronous client: the one implementation of every API call."""

from __future__ import annotations

import random
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Self
from weakref import WeakValueDictionary

import msgspec

from refbank.client.calls.administration import AdministrationCalls
from refbank.client.calls.audit import AuditCalls
from refbank.client.calls.calibrations import CalibrationCalls
from refbank.client.calls.copy_waits import CopyWaitCalls
from refbank.client.calls.evaluation import EvaluationCalls
from refbank.client.calls.extractors import ExtractorCalls
from refbank.client.calls.orphans import OrphanCalls
from refbank.client.calls.part_types import PartTypeCalls
from refbank.client.calls.records import RecordCalls
from refbank.client.calls.reviews import ReviewCalls
from refbank.client.calls.scoring import ScoringCalls
from refbank.client.calls.stations import StationCalls
from refbank.client.calls.verdicts import VerdictCalls
from refbank.client.calls.versions import VersionCalls
from refbank.client.calls.withdrawals import WithdrawalCalls
from refbank.protocol.channels import ChannelName
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.protocol.connection import Connection
from refbank.protocol.credentials import read_public_key
from refbank.replication.removed_row_poller import RemovedRowPoller
from refbank.replication.source import VersionSource
from refbank.storage.blobs import BlobStore


class AsyncClient(
    EvaluationCalls,
    AuditCalls,
    CalibrationCalls,
    ExtractorCalls,
    RecordCalls,
    ReviewCalls,
    StationCalls,
    VerdictCalls,
    PartTypeCalls,
    WithdrawalCalls,
    ScoringCalls,
    VersionCalls,
    OrphanCalls,
    CopyWaitCalls,
    AdministrationCalls,
):
    """A client for one event loop. Each call retries and fails over until its timeout."""

    def __init__(
        self,
        endpoints: Sequence[str],
        token: str,
        *,
        ca_certificate: Path | str | None = None,
        site: str | None = None,
    ) -> None:
        """`site` names this client's plant, whose replicas it prefers."""
        super().__init__(Connection(endpoints, token, ca_certificate), site)
        self._version_sources = WeakValueDictionary()

    @classmethod
    def from_config(cls, path: Path | str) -> Self:
        return cls(**msgspec.structs.asdict(read_config_file(Path(path), ClientConfig)))

    def create_version_source(
        self,
        part_type: str,
        blobs: BlobStore,
        get_part_type_id: Callable[[], str | None] = lambda: None,
        channel: ChannelName = "latest",
    ) -> VersionSource:
        """Return what a replica of `part_type` in `blobs` follows. Use it on this client's loop.

        It follows only the ID that `get_part_type_id` returns; None is the name's first one.
        """
        # This import loads Numba, which the daily commands do without.
        from refbank.client.version_source import ClusterVersionSource

        source = ClusterVersionSource(
            self._connection, part_type, blobs, self._site, get_part_type_id, channel
        )
        self._version_sources[part_type] = source
        return source

    def create_removed_row_poller(self, part_type: str) -> RemovedRowPoller:
        """Return what a station's removal guard follows. Use it on this client's loop."""
        connection = self._connection
        urls = random.sample(connection.endpoints, len(connection.endpoints))
        public_key = read_public_key(connection.token)
        return RemovedRowPoller(
            connection.transport, part_type, lambda: urls, public_key, self._site
        )

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()
