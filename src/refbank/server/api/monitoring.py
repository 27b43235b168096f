"""The Prometheus endpoint."""

from __future__ import annotations

import asyncio
import contextlib
import shutil
from pathlib import Path

from aiohttp import web
from cryptography import x509

from refbank.banks.store import PartTypeStore
from refbank.errors import InvalidInputError
from refbank.protocol.messages import PartType, StationStatus
from refbank.server.api.console import list_page_endpoints
from refbank.server.api.routes import READERS, Endpoint
from refbank.server.archive.bank_shares import BankShares
from refbank.server.metrics import NodeMetrics, encode_metrics
from refbank.server.node import Node
from refbank.storage.blobs import MissingBlobError

_METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8"


def _read_expiry_time(path: Path) -> float:
    """Return the earliest expiry of the certificates in `path`, in Unix seconds."""
    try:
        certificates = x509.load_pem_x509_certificates(path.read_bytes())
    except ValueError as error:
        raise InvalidInputError(f"{path} holds no valid PEM certificate") from error
    return min(certificate.not_valid_after_utc for certificate in certificates).timestamp()


class MonitoringApi:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._bank_shares: dict[str, BankShares] = {}
        # Read once: the listener uses a renewed file only after a restart.
        node.catalog.add_removal_listener(lambda name: self._bank_shares.pop(name, None))
        self._certificate_expiry_times = {
            "node": _read_expiry_time(node.config.certificate),
            "authority": _read_expiry_time(node.config.ca_certificate),
        }

    def list_endpoints(self) -> list[Endpoint]:
        return [Endpoint("GET", "/metrics", self.get_metrics, READERS), *list_page_endpoints()]

    def _list_opened_stores(self) -> list[tuple[PartType, PartTypeStore]]:
        """A scrape opens no archive, since that writes to a disk which may be full or stalled."""
        node = self._node
        stores = {archive.part_type_id: archive.store for archive in node.archives.list_opened()}
        return [
            (part_type, stores[part_type.part_type_id])
            for part_type in node.catalog.part_types.values()
            if part_type.group == node.peers.member.group and part_type.part_type_id in stores
        ]

    async def _read_station_metrics(
        self,
    ) -> tuple[dict[str, list[StationStatus]], dict[str, dict[str, float]]]:
        """Return the stations and their shares of the bank, by part type."""
        stores = self._list_opened_stores()
        for part_type, store in stores:
            if part_type.name not in self._bank_shares:
                self._bank_shares[part_type.name] = BankShares(store)
        readers = {part_type.name: self._bank_shares[part_type.name] for part_type, _ in stores}

        def read_stores() -> tuple[dict[str, list[StationStatus]], dict[str, dict[str, float]]]:
            stations, shares = {}, {}
            for part_type, store in stores:
                if not part_type.is_retired:
                    with contextlib.suppress(OSError):  # The disk's metrics must still be exported.
                        stations[part_type.name] = store.history.list_stations()
                with contextlib.suppress(MissingBlobError, OSError):  # It waits for no repair.
                    shares[part_type.name] = readers[part_type.name].read_shares()
            return stations, shares

        return await asyncio.to_thread(read_stores)

    async def get_metrics(self, _: web.Request) -> web.Response:
        node = self._node
        # A status calls every node, so only the few voting nodes export one.
        is_voter = node.peers.member in node.catalog.list_voters()
        status = await node.reporter.create_status(with_stations=False) if is_voter else None
        disk = shutil.disk_usage(node.config.data_directory)
        stations, bank_shares = await self._read_station_metrics()
        metrics = NodeMetrics(
            status=status,
            stations=stations,
            open_stations=node.station_reports.list_open_stations(),
            bank_shares=bank_shares,
            certificate_expiry_times=self._certificate_expiry_times,
            can_write=node.disk.can_write,
            disk_free_ratio=disk.free / disk.total,
            scoring_utilization=node.scoring.workers.get_utilization(),
        )
        body = await asyncio.to_thread(encode_metrics, metrics)
        return web.Response(body=body, headers={"Content-Type": _METRICS_TYPE})
