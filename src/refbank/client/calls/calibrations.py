"""The calls that pass a station's calibration to others. `Station` uses them."""

from __future__ import annotations

from collections.abc import Callable

from refbank.client.calls.versions import VersionCalls
from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS as TIMEOUT
from refbank.protocol.connection import format_path
from refbank.protocol.limits import validate_digest, validate_name


def _format_path(part_type: str, station_id: str) -> str:
    station_id = validate_name(station_id, "station_id")
    return format_path(part_type, "stations", station_id, "calibration")


class CalibrationCalls(VersionCalls):
    async def share_calibration(
        self,
        part_type: str,
        station_id: str,
        export: bytes,
        *,
        part_type_id: str | None = None,
        timeout_seconds: float = TIMEOUT,
    ) -> None:
        """Replace the station's shared export. The timeout restarts while the upload advances."""
        path = _format_path(part_type, station_id)
        await self._connection.request_bytes(
            "PUT",
            path,
            timeout_seconds,
            restart_timeout_on_progress=True,
            chunks=[export],
            query={"part_type_id": part_type_id},
        )

    async def unshare_calibration(
        self, part_type: str, station_id: str, *, timeout_seconds: float = TIMEOUT
    ) -> None:
        """Delete the station's shared calibration, if it has one. Existing copies stay."""
        await self._request("DELETE", _format_path(part_type, station_id), str, timeout_seconds)

    async def download_calibration(
        self,
        part_type: str,
        station_id: str,
        write: Callable[[bytes], object],
        *,
        timeout_seconds: float = TIMEOUT,
    ) -> None:
        path = _format_path(part_type, station_id)
        digest = validate_digest(await self._request("GET", path, str, timeout_seconds))
        await self._download_pages(f"{path}/{digest}", digest, write, timeout_seconds)
