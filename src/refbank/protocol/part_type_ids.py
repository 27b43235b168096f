"""Part type IDs, which tell the part types of one name apart. No I/O.

An ID is `NAME@GENERATION-DIGITS`. The generation counts the name's deletions, from 1. The digits
are random, so an ID does not recur even if a restore has lost a part type or its deletion.
Before feature level 3, a name's first part type has the name as its ID.

A request without an ID reaches only generation 1, so a caller that knows no IDs never reaches the
successor of a deleted part type.
"""

from __future__ import annotations

import re
import secrets
from collections.abc import Iterable, Sequence

import msgspec

from refbank.errors import InvalidInputError, NotFoundError, UnavailableError
from refbank.protocol.messages import Credential, PartType, Tombstone

LOST_DELETION_REASON = "repeats a deletion that a restore or a recovery has lost"
_SUFFIX_PATTERN = re.compile(r"@([1-9][0-9]{0,8})-([0-9a-f]{8})")
NEW_DIRECTORY_ADVICE = (
    "a new state_directory. In a service with other_part_types, move only this part type's files "
    "away, since the others' state is in state_directory/part-types"
)


def create_part_type_id(name: str, generation: int) -> str:
    return f"{name}@{generation}-{secrets.token_hex(4)}"


def get_part_type_name(part_type_id: str) -> str:
    return _SUFFIX_PATTERN.sub("", part_type_id)


def split_part_type_id(name: str, part_type_id: str) -> tuple[int, str]:
    """Return the generation and the digits. Raise InvalidInputError for an ID of another name."""
    if part_type_id == name:
        return 1, ""
    match = _SUFFIX_PATTERN.fullmatch(part_type_id, len(name))
    if match is None or not part_type_id.startswith(name):
        raise InvalidInputError(
            f"part_type_id={part_type_id!r:.100} is not an ID of part_type={name!r}"
        )
    return int(match[1]), match[2]


def parse_generation(name: str, part_type_id: str) -> int:
    return split_part_type_id(name, part_type_id)[0]


def compute_current_generation(tombstones: Iterable[Tombstone]) -> int:
    """`tombstones` are those of one name."""
    return 1 + max((parse_generation(t.name, t.part_type_id) for t in tombstones), default=0)


def resolve_first_id(value: str, part_type_ids: Iterable[str]) -> str:
    """If `value` is a name with one ID of generation 1 in `part_type_ids`, return that ID."""
    candidates = {
        item
        for item in part_type_ids
        if get_part_type_name(item) == value and parse_generation(value, item) == 1
    }
    return candidates.pop() if len(candidates) == 1 else value


def round_deletion_time(unix_seconds: float) -> float:
    """A whole number of milliseconds identifies a deletion by release 0.5.0 or later."""
    return round(unix_seconds, 3)


def infer_ends_credentials(tombstone: Tombstone) -> Tombstone:
    """The `backup` command of release 0.4.0 drops `ends_credentials`, but keeps `deleted_at`."""
    if tombstone.deleted_at != round_deletion_time(tombstone.deleted_at):
        return tombstone
    return msgspec.structs.replace(tombstone, ends_credentials=True)


# Requests


def matches_id(part_type: PartType, part_type_id: str | None) -> bool:
    if part_type_id is None:
        return parse_generation(part_type.name, part_type.part_type_id) == 1
    return part_type_id == part_type.part_type_id


def is_later_id(part_type: PartType, part_type_id: str | None) -> bool:
    name = part_type.name
    generation = parse_generation(name, part_type_id or name)
    return generation > parse_generation(name, part_type.part_type_id)


def is_lost_id(part_type: PartType, part_type_id: str) -> bool:
    """Return whether `part_type` cannot have followed a deletion of the other `part_type_id`."""
    name, current_id = part_type.name, part_type.part_type_id
    is_earlier = parse_generation(name, part_type_id) < parse_generation(name, current_id)
    return part_type_id != current_id and not is_earlier


def is_absent_id(
    part_type_id: str, current: PartType | None, tombstones: Sequence[Tombstone]
) -> bool:
    """Return whether a name's `current` part type and `tombstones` leave the ID's fate open."""
    if current is not None and not is_lost_id(current, part_type_id):
        return False
    return all(item.part_type_id != part_type_id for item in tombstones)


def create_replacement_error(part_type: PartType, part_type_id: str | None) -> NotFoundError:
    name, current_id = part_type.name, part_type.part_type_id
    if part_type_id is None:
        return NotFoundError(
            f"the first part_type={name!r} was deleted, and the name now belongs to another part "
            f"type. A caller that is meant to use it passes part_type_id={current_id}; a Station "
            f"needs {NEW_DIRECTORY_ADVICE}"
        )
    advice = (
        ". If a restore or a recovery has lost the former, `refbank status` gives the command "
        "that creates it again, and the Station then resends its contributions"
    )
    return NotFoundError(
        f"part_type_id={part_type_id!r} was deleted or lost, and the name {name!r} now belongs to "
        f"part_type_id={current_id!r}. A Station that is meant to use it needs "
        + NEW_DIRECTORY_ADVICE
        + advice * is_lost_id(part_type, part_type_id)
    )


def check_part_type_id(part_type: PartType, part_type_id: str | None) -> None:
    """Check a request against a node's copy of `part_type`, which may be outdated."""
    if matches_id(part_type, part_type_id):
        return
    if is_later_id(part_type, part_type_id):
        raise UnavailableError(f"this node does not know part_type_id={part_type_id!r} yet")
    raise create_replacement_error(part_type, part_type_id)


def check_not_retired(part_type: PartType) -> None:
    if part_type.is_retired:
        raise NotFoundError(
            f"part_type={part_type.name!r} is retired, so it takes no uploads and gives no scores; "
            "`refbank part-type reactivate` undoes that"
        )


# Credentials. `current` and `tombstones` are those of the name in one catalog.


def get_issued_identity(credential: Credential, name: str) -> tuple[int, str | None]:
    """Return the generation of `name` that `credential` was issued for, and its ID if named."""
    if name not in (names := credential.part_types or ()):
        return 1, None
    index = names.index(name)
    generation = credential.generations[index] if credential.generations else 1
    digits = credential.id_digits[index] if credential.id_digits else None
    if digits is None:
        return generation, None
    return generation, f"{name}@{generation}-{digits}" if digits else name


def is_issued_for_unknown(
    credential: Credential, name: str, current: PartType | None, tombstones: Sequence[Tombstone]
) -> bool:
    """Return whether the catalog lacks the credential's part type: it lags, or has lost that."""
    generation, part_type_id = get_issued_identity(credential, name)
    if part_type_id is not None:
        return is_absent_id(part_type_id, current, tombstones)
    if generation == 1:
        return False
    if current is not None:
        return generation > parse_generation(name, current.part_type_id)
    return generation > compute_current_generation(tombstones)


def is_access_ended(
    credential: Credential, name: str, current: PartType | None, tombstones: Sequence[Tombstone]
) -> bool:
    """Return whether a deletion keeps `credential` from the `current` part type.

    A generation that lacks a tombstone counts as deleted, since a restore has lost the record.
    After `restore --undelete`, `current` can be earlier than a tombstone.
    """
    if credential.part_types is None:
        return False
    issued, part_type_id = get_issued_identity(credential, name)
    if part_type_id is not None and all(item.part_type_id != part_type_id for item in tombstones):
        return current is not None and issued < parse_generation(name, current.part_type_id)
    stop = (
        parse_generation(name, current.part_type_id)
        if current
        else compute_current_generation(tombstones)
    )
    passed = [
        (generation, item.ends_credentials)
        for item in tombstones
        if issued <= (generation := parse_generation(name, item.part_type_id)) <= max(issued, stop)
    ]
    recorded_count = len({generation for generation, _ in passed if generation < stop})
    return recorded_count < stop - issued or any(is_ending for _, is_ending in passed)
