"""Part type IDs, which tell the part types of one name apart. No I/O.

The first part type of a name has that name as its ID. After a deletion, the next one is
`NAME@GENERATION-RANDOM`; the random digits differ even if a restore repeats a generation. A
request without an ID means the first one, so a caller that knows no IDs never reaches a later one.
"""

from __future__ import annotations

import re
import secrets
from collections.abc import Iterable

import msgspec

from refbank.errors import InvalidInputError, NotFoundError, UnavailableError
from refbank.protocol.messages import Credential, PartType, Tombstone

_SUFFIX_PATTERN = re.compile(r"@([1-9][0-9]{0,8})-[0-9a-f]{8}")


def create_part_type_id(name: str, generation: int) -> str:
    return name if generation == 1 else f"{name}@{generation}-{secrets.token_hex(4)}"


def get_part_type_name(part_type_id: str) -> str:
    return _SUFFIX_PATTERN.sub("", part_type_id)


def parse_generation(name: str, part_type_id: str) -> int:
    """Raise InvalidInputError unless `part_type_id` is an ID for `name`."""
    if part_type_id == name:
        return 1
    match = _SUFFIX_PATTERN.fullmatch(part_type_id, len(name))
    if match is None or not part_type_id.startswith(name):
        raise InvalidInputError(
            f"part_type_id={part_type_id!r:.100} is not an ID of part_type={name!r}"
        )
    return int(match[1])


def compute_current_generation(tombstones: Iterable[Tombstone]) -> int:
    """`tombstones` are those of one name."""
    return 1 + max((parse_generation(t.name, t.part_type_id) for t in tombstones), default=0)


def get_issued_generation(credential: Credential, name: str) -> int:
    pairs = zip(credential.part_types or (), credential.generations, strict=False)
    return dict(pairs).get(name, 1)


def round_deletion_time(unix_seconds: float) -> float:
    """A whole number of milliseconds identifies a deletion by release 0.5.0 or later."""
    return round(unix_seconds, 3)


def infer_ends_credentials(tombstone: Tombstone) -> Tombstone:
    """The `backup` command of release 0.4.0 drops `ends_credentials`, but keeps `deleted_at`."""
    if tombstone.deleted_at != round_deletion_time(tombstone.deleted_at):
        return tombstone
    return msgspec.structs.replace(tombstone, ends_credentials=True)


def ends_access(tombstone: Tombstone, issued_generation: int, current: PartType | None) -> bool:
    """Return whether the deletion keeps a credential from the name's `current` part type.

    After `restore --undelete`, that can be an earlier one than the tombstone's.
    """
    generation = parse_generation(tombstone.name, tombstone.part_type_id)
    is_undeleted = current is not None and is_later_id(current, tombstone.part_type_id)
    return tombstone.ends_credentials and (
        issued_generation == generation or (issued_generation < generation and not is_undeleted)
    )


def encode_part_type_id(name: str, part_type_id: str) -> str | None:
    """Omit a first ID from a request, since nodes of release 0.3.0 refuse the parameter."""
    return None if part_type_id == name else part_type_id


def is_later_id(part_type: PartType, part_type_id: str | None) -> bool:
    name = part_type.name
    generation = parse_generation(name, part_type_id or name)
    return generation > parse_generation(name, part_type.part_type_id)


def is_lost_id(part_type: PartType, part_type_id: str) -> bool:
    """Return whether `part_type` cannot have followed a deletion of the other `part_type_id`."""
    name, current_id = part_type.name, part_type.part_type_id
    is_earlier = parse_generation(name, part_type_id) < parse_generation(name, current_id)
    return part_type_id != current_id and not is_earlier


def create_replacement_error(part_type: PartType, part_type_id: str | None) -> NotFoundError:
    name, current_id = part_type.name, part_type.part_type_id
    if part_type_id is None:
        return NotFoundError(
            f"the first part_type={name!r} was deleted, and the name now belongs to another part "
            f"type. A caller that is meant to use it passes part_type_id={current_id}; a Station "
            "needs release 0.4.0 and a new state_directory",
            max_deleted_version=part_type.first_version - 1,
        )
    advice = (
        ". If a restore or a recovery has lost the former, open the Station once with "
        "adopt_cluster_id instead, and it resends its contributions"
    )
    is_lost = is_lost_id(part_type, part_type_id)
    return NotFoundError(
        f"part_type_id={part_type_id!r} was deleted or lost, and the name {name!r} now belongs to "
        f"part_type_id={current_id!r}. A Station that is meant to use it needs a new "
        "state_directory" + advice * is_lost,
        max_deleted_version=None if is_lost else part_type.first_version - 1,
    )


def check_part_type_id(part_type: PartType, part_type_id: str | None) -> None:
    """Check a request against a node's copy of `part_type`, which may be outdated."""
    if (part_type_id or part_type.name) == part_type.part_type_id:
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
