"""The service's process."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import gc
import logging
import shutil
import signal
import ssl
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from aiohttp import web

from refbank.client.sync_client import Client
from refbank.concurrency import cancel_tasks, run_coroutine
from refbank.errors import AuthenticationError, InvalidInputError, NotFoundError, RefbankError
from refbank.station.service.api import TEMPORARY_PREFIX, StationApi
from refbank.station.service.application import Apis, create_application
from refbank.station.service.config import ServiceConfig, provide_api_token
from refbank.station.service.log_queue import queue_log_records
from refbank.station.service.sync_schedule import run_syncs
from refbank.station.station import INSPECTION_TIMEOUT_SECONDS, Station
from refbank.system.files import AtomicFile
from refbank.system.memory import reuse_request_buffers

_INSPECTION_THREAD_COUNT = 16
# A verdict takes the GIL at each thread switch. During a sync, the default of 5 ms would apply.
_SWITCH_INTERVAL_SECONDS = 0.0002
_READ_BUFFER_BYTES = 2**22  # The socket is not paused while a part arrives.

logger = logging.getLogger(__name__)


def open_station(client: Client, config: ServiceConfig, part_type: str | None = None) -> Station:
    part_type = part_type or config.part_type
    return Station(
        client,
        part_type,
        station_id=config.station_id,
        state_directory=config.list_state_directories()[part_type],
        **config.get_station_options(part_type),
    )


def _open_stations(
    stack: contextlib.ExitStack, client: Client, config: ServiceConfig
) -> tuple[dict[str, Station], dict[str, RefbankError]]:
    """A part type that the cluster has deleted or refuses must not stop the others' lines."""
    stations, errors = dict[str, Station](), dict[str, RefbankError]()
    for name in config.list_state_directories():
        try:
            stations[name] = stack.enter_context(open_station(client, config, name))
        except (NotFoundError, AuthenticationError) as error:
            errors[name] = error
    if not stations:
        raise errors[config.part_type]
    for name, reason in errors.items():
        logger.error("the service runs without part_type=%s: %s", name, reason)
    return stations, errors


def _delete_abandoned_exports(state_directory: Path) -> None:
    """Delete what a crash during `GET /v1/calibration` has left, before or after its rename."""
    for pattern in ("calibration.zip", f"*{AtomicFile.SUFFIX}"):
        paths = state_directory.glob(f"{TEMPORARY_PREFIX}*/{pattern}")
        for directory in {path.parent for path in paths}:
            shutil.rmtree(directory)


def _create_ssl_context(config: ServiceConfig) -> ssl.SSLContext | None:
    if config.certificate is None:
        return None
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(config.certificate, config.private_key)
    except OSError as error:
        raise InvalidInputError(
            f"cannot load certificate={config.certificate} with private_key={config.private_key} "
            f"as PEM files: {error}"
        ) from error
    return context


async def _serve_until_stopped(apis: Apis, config: ServiceConfig) -> None:
    loop, stop_requested = asyncio.get_running_loop(), asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):  # Windows lacks `add_signal_handler`.
        signal.signal(signal_number, lambda *_: loop.call_soon_threadsafe(stop_requested.set))
    runner = web.AppRunner(
        create_application(apis, provide_api_token(config.token_path)),
        access_log=None,
        read_bufsize=_READ_BUFFER_BYTES,
        shutdown_timeout=INSPECTION_TIMEOUT_SECONDS,
    )
    await runner.setup()
    syncing = [
        asyncio.create_task(
            run_syncs(
                functools.partial(api.try_sync, config.calibration_source),
                config.sync_interval_seconds,
            )
        )
        for api in apis.values()
        if isinstance(api, StationApi)
    ]
    try:
        ssl_context = _create_ssl_context(config)
        site = web.TCPSite(runner, config.listen_host, config.port, ssl_context=ssl_context)
        await site.start()
        logger.info("listening at %s; the token is in %s", site.name, config.token_path)
        await stop_requested.wait()
    finally:
        await cancel_tasks(syncing)
        await runner.cleanup()


def run_service(config: ServiceConfig) -> None:
    """Serve until SIGTERM or SIGINT, then wait for a running sync or calibration."""
    sys.setswitchinterval(_SWITCH_INTERVAL_SECONDS)
    reuse_request_buffers()
    with contextlib.ExitStack() as stack:
        stack.enter_context(queue_log_records())
        client = stack.enter_context(Client.from_config(config.client_config))
        stations, errors = _open_stations(stack, client, config)
        executor = stack.enter_context(ThreadPoolExecutor(_INSPECTION_THREAD_COUNT, "inspection"))
        directories, apis = config.list_state_directories(), dict[str, StationApi]()
        for name, station in stations.items():
            apis[name] = api = StationApi(station, directories[name], executor)
            _delete_abandoned_exports(api.state_directory)
            stack.callback(api.threads.close)
        gc.freeze()
        run_coroutine(_serve_until_stopped({**apis, **errors}, config))
