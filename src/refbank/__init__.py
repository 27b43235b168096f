"""Shared, certified reference banks with exact nearest-neighbor scoring."""

from importlib import import_module
from typing import TYPE_CHECKING, Any

from refbank import errors

if TYPE_CHECKING:
    from refbank.client.async_client import AsyncClient
    from refbank.client.sync_client import Client
    from refbank.protocol.scores import ScoreResult
    from refbank.station import Station, Verdict

__all__ = ["AsyncClient", "Client", "ScoreResult", "Station", "Verdict", "errors"]

# Imported on first use, so that the client does not load Numba, nor the search aiohttp.
_MODULES = {
    "AsyncClient": "refbank.client.async_client",
    "Client": "refbank.client.sync_client",
    "ScoreResult": "refbank.protocol.scores",
    "Station": "refbank.station",
    "Verdict": "refbank.station",
}


def __getattr__(name: str) -> Any:
    if name not in _MODULES:
        raise AttributeError(f"module 'refbank' has no attribute {name!r}")
    return getattr(import_module(_MODULES[name]), name)
