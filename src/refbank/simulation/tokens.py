"""A credential for each simulated station, since nodes share their time by credential."""

from __future__ import annotations

from collections.abc import Iterable
from pathlib import Path

import msgspec

from refbank.client.sync_client import Client
from refbank.errors import InvalidInputError
from refbank.protocol.config_files import ClientConfig
from refbank.simulation.scenario import format_station_id
from refbank.system.files import write_file_atomically


def issue_tokens(
    config: ClientConfig, station_indices: Iterable[int], path: Path
) -> dict[str, str]:
    """Return the tokens in `path` by station ID, after adding those that it lacks."""
    try:
        tokens = msgspec.json.decode(path.read_bytes(), type=dict[str, str])
    except FileNotFoundError:
        write_file_atomically(path, msgspec.json.encode(tokens := {}))
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"{path} is not a JSON object of tokens: {error}") from error
    with Client(**msgspec.structs.asdict(config)) as client:
        for station_id in map(format_station_id, station_indices):
            if station_id not in tokens:
                tokens[station_id] = client.create_credential("station", station_id).token
                write_file_atomically(path, msgspec.json.encode(tokens))
    return tokens
