"""The record with which the membership commands resume after an interruption."""

from __future__ import annotations

from pathlib import Path

import msgspec

from refbank.formats import decode_record
from refbank.protocol.messages import Member
from refbank.system.files import read_checked_file, write_checked_file

MEMBER_CHANGES_FORMAT_VERSION = 1
_FILE_NAME = "member-changes"


class Addition(msgspec.Struct, frozen=True, kw_only=True):
    arguments: str  # of the command, as JSON; a command with the same ones resumes the addition
    member: Member
    replaced: Member | None = None


class MemberChanges(msgspec.Struct, kw_only=True):
    format_version: int = MEMBER_CHANGES_FORMAT_VERSION
    pending: Addition | None = None  # written before the running cluster changes
    removed: dict[str, str | None] = {}  # by the ID of a removed node: that of its replacement


def read_member_changes(directory: Path) -> MemberChanges:
    if (content := read_checked_file(path := directory / _FILE_NAME)) is None:
        return MemberChanges()
    return decode_record(content, MemberChanges, MEMBER_CHANGES_FORMAT_VERSION, str(path))


def write_member_changes(directory: Path, changes: MemberChanges) -> None:
    write_checked_file(directory / _FILE_NAME, msgspec.json.encode(changes))
