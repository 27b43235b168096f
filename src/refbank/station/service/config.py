"""The service's TOML file: its own settings, and every keyword option of `Station`."""

from __future__ import annotations

import inspect
import secrets
import typing
from pathlib import Path
from typing import Annotated, Any

import msgspec
from msgspec import Meta

from refbank.errors import InvalidInputError
from refbank.protocol.config_files import read_config_file
from refbank.protocol.limits import validate_name
from refbank.station.station import Station
from refbank.system.files import create_directory, write_file_atomically
from refbank.system.sockets import is_loopback_host

DEFAULT_PORT = 7780
MIN_TOKEN_LENGTH = 16
OTHER_PART_TYPES_DIRECTORY_NAME = "part-types"
_TOKEN_FILE_NAME = "api-token"


class ServiceConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    client_config: Path  # from `refbank credential create`
    part_type: str
    station_id: str
    state_directory: Path
    other_part_types: tuple[str, ...] = ()  # With any, each request names its `part_type`.
    listen_host: str = "127.0.0.1"
    port: Annotated[int, Meta(ge=1, le=65_535)] = DEFAULT_PORT
    token_file: Path | None = None  # None: "api-token" in `state_directory`
    certificate: Path | None = None
    private_key: Path | None = None
    sync_interval_seconds: Annotated[float, Meta(ge=1, le=7 * 86_400)] = 3600.0
    calibration_source: str | None = None  # the ID of a station that shares its calibration
    # A number is that of `part_type` alone. A table has one for each part type that it names.
    min_patch_count: int | dict[str, int] | None = None

    def __post_init__(self) -> None:
        if self.calibration_source is not None:
            validate_name(self.calibration_source, "calibration_source")
        part_types = {self.part_type, *self.other_part_types}
        if unknown_names := sorted(self._get_min_patch_counts().keys() - part_types):
            raise ValueError(
                f"min_patch_count names {unknown_names}; expected {sorted(part_types)}"
            )
        if (self.certificate is None) != (self.private_key is None):
            raise ValueError("certificate and private_key must be set together")
        if self.certificate is None and not is_loopback_host(self.listen_host):
            raise ValueError(
                f"listen_host={self.listen_host!r} is not a loopback address, so the token would "
                "cross the network unencrypted; set certificate and private_key"
            )

    def list_state_directories(self) -> dict[str, Path]:
        """Return each part type's directory."""
        parent = self.state_directory / OTHER_PART_TYPES_DIRECTORY_NAME
        others = {validate_name(n, "other_part_types"): parent / n for n in self.other_part_types}
        return others | {self.part_type: self.state_directory}

    @property
    def token_path(self) -> Path:
        return self.token_file or self.state_directory / _TOKEN_FILE_NAME

    def _get_min_patch_counts(self) -> dict[str, int]:
        counts = self.min_patch_count
        return {self.part_type: counts} if isinstance(counts, int) else counts or {}

    def get_station_options(self, part_type: str | None = None) -> dict[str, Any]:
        options = {name: getattr(self, name) for name, _, _ in _STATION_OPTIONS}
        min_patch_count = self._get_min_patch_counts().get(part_type or self.part_type)
        return options | {"min_patch_count": min_patch_count}


def _list_station_options() -> list[tuple[str, Any, Any]]:
    """Return the name, type and default of each option. A file cannot hold the callable `clock`."""
    types = typing.get_type_hints(Station.__init__)
    return [
        (name, types[name], parameter.default)
        for name, parameter in inspect.signature(Station).parameters.items()
        if parameter.default is not parameter.empty and name not in ("clock", "min_patch_count")
    ]


_STATION_OPTIONS = _list_station_options()
_FileConfig = typing.cast(
    type[ServiceConfig],
    msgspec.defstruct("FileConfig", _STATION_OPTIONS, bases=(ServiceConfig,), kw_only=True),
)


def read_service_config(path: Path) -> ServiceConfig:
    return read_config_file(path, _FileConfig)


def read_api_token(path: Path) -> str:
    try:
        token = path.read_text("utf-8-sig").strip()
    except UnicodeDecodeError as error:
        raise InvalidInputError(f"token_file={path} is not UTF-8 text") from error
    if len(token) < MIN_TOKEN_LENGTH or not all("!" <= character <= "~" for character in token):
        raise InvalidInputError(
            f"token_file={path} must hold one token of at least {MIN_TOKEN_LENGTH} printable ASCII "
            "characters without spaces; delete the file to have one generated"
        )
    return token


def provide_api_token(path: Path) -> str:
    """Return the token in `path`. A missing file is created, readable by its owner alone."""
    if not path.exists():
        create_directory(path.parent)
        write_file_atomically(path, f"{secrets.token_urlsafe(32)}\n".encode())
    return read_api_token(path)
