"""Reading TOML configuration files, and the client's configuration."""

from __future__ import annotations

import codecs
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from refbank.errors import InvalidInputError
from refbank.system.paths import check_local_path

T = TypeVar("T")


class ClientConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    endpoints: tuple[str, ...]
    token: str
    ca_certificate: Path | None = None
    site: str | None = None

    def __repr__(self) -> str:
        return f"ClientConfig(endpoints={self.endpoints!r}, site={self.site!r})"


def read_text_file(path: Path) -> str:
    """Return the content of a UTF-8 file, without a BOM and with LF line endings."""
    try:
        return path.read_text(encoding="utf-8-sig")
    except UnicodeDecodeError as error:
        is_utf16 = error.object.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
        raise InvalidInputError(
            f"the configuration file {path} is {'UTF-16' if is_utf16 else 'in another encoding'}; "
            f"save it as UTF-8 ({error})"
        ) from error


def read_config_file(path: Path, config_type: type[T]) -> T:
    """Parse the UTF-8 TOML file at `path`, resolving relative paths against its directory."""

    def resolve_path(_: type, value: Any) -> Path:
        if not isinstance(value, str) or not value:
            raise ValueError(f"Expected a path, got {value!r}")
        check_local_path(value, "path")
        return path.absolute().parent / Path(value).expanduser()

    try:
        return msgspec.toml.decode(read_text_file(path), type=config_type, dec_hook=resolve_path)
    except (OSError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"cannot read the configuration file {path}: {error}") from error
