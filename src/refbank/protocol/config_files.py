"""Reading TOML configuration files, and the client's configuration."""

from __future__ import annotations

import codecs
import os
import re
import unicodedata
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from refbank.errors import InvalidInputError
from refbank.protocol.limits import validate_name
from refbank.system.paths import check_local_path

T = TypeVar("T")

_VARIABLE_PATTERN = re.compile(r"\$\{?[A-Za-z_]\w*\}?|%[A-Za-z_]\w*%")
_LINE_PATTERN = re.compile(r"\(at line (\d+), column")
_TABLE_PATTERN = re.compile(r"unknown field .* at `\$\.(\w+)\[\d+\]`")
_LOOKALIKE_CATEGORIES = ("Zs", "Cf", "Pi", "Pf")  # spaces, invisible characters and curly quotes


class ClientConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    endpoints: tuple[str, ...]
    token: str
    ca_certificate: Path | None = None
    site: str | None = None

    def __post_init__(self) -> None:
        if self.site is not None:
            validate_name(self.site, "site")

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


def _resolve_path(directory: Path, value: Any) -> Path:
    if not isinstance(value, str) or not value:
        raise ValueError(f"Expected a path, got {value!r}")
    check_local_path(value, "path")
    try:
        path = directory / Path(value).expanduser()
    except RuntimeError as error:
        raise ValueError(f"path={value!r} names the home directory of an unknown user") from error
    if not os.path.exists(path):  # Earlier releases created such directories.
        if variable := _VARIABLE_PATTERN.search(value):
            raise ValueError(f"path={value!r} has {variable[0]}, but variables are not expanded")
        if any(unicodedata.category(character) == "Cc" for character in value):
            raise ValueError(
                f"path={value!r} has a control character; write backslashes in 'single quotes'"
            )
    return path


def _explain_error(text: str, message: str) -> str:
    """Add the cause of a decoding error that the file's appearance hides."""
    if (location := _LINE_PATTERN.search(message)) is not None:
        for character in text.split("\n")[int(location[1]) - 1]:
            if not character.isascii() and unicodedata.category(character) in _LOOKALIKE_CATEGORIES:
                name = unicodedata.name(character).lower()
                return f"{message}; that line has the character U+{ord(character):04X} ({name})"
    if (table := _TABLE_PATTERN.search(message)) is not None:
        return f"{message}; a setting of the whole file must precede the first [[{table[1]}]]"
    return message


def read_config_file(path: Path, config_type: type[T]) -> T:
    """Parse the UTF-8 TOML file at `path`, resolving relative paths against its directory."""
    text, directory = "", path.absolute().parent
    try:
        if not (text := read_text_file(path)).strip():
            raise InvalidInputError(f"the configuration file {path} is empty")
        return msgspec.toml.decode(
            text, type=config_type, dec_hook=lambda _, value: _resolve_path(directory, value)
        )
    except (OSError, msgspec.DecodeError) as error:
        cause = _explain_error(text, str(error))
        raise InvalidInputError(f"cannot read the configuration file {path}: {cause}") from error
