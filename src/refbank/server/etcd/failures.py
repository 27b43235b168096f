"""Decides whether a failure of etcd is evidence against its directory. No I/O."""

from __future__ import annotations

import re
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal

import msgspec

FailureCause = Literal["signal", "environment", "version", "corruption", "unknown"]

_MIN_RESTART_DELAY_SECONDS, _MAX_RESTART_DELAY_SECONDS = 0.3, 10.0
_MAX_MESSAGE_LENGTH = 300

_RESOURCE_PATTERN = (
    r"no space left on device|disk quota exceeded|file too large|too many open files"
    r"|cannot allocate memory|out of memory|address already in use|permission denied"
    r"|operation not permitted|read-only file system|file already locked"
    r"|resource temporarily unavailable"
)
# In order of precedence: etcd also panics in its storage code when the machine is at fault.
_CAUSE_PATTERNS: dict[FailureCause, str] = {
    "version": (
        r"invalid downgrade|cannot be downgraded|cannot downgrade|storage schema|storage version"
        r"|incompatible with current running cluster|flag provided but not defined"
    ),
    "environment": _RESOURCE_PATTERN + r"|input/output error",
    "corruption": (
        r"corrupt|crc mismatch|checksum error|invalid database|version mismatch|unexpected eof"
        r"|file size too small|snapshot file doesn't exist|snapshot (?:not found|mismatch)"
        r"|database file .* is missing|db file is missing|no available snapshot|wal: |walpb: "
        r"|proto: |failed to unmarshal|unmarshal should never fail|freepages: "
        r"|failed to recover v3 backend|invalid page type|invalid freelist|assertion failed"
        r"|unexpected fault address|missing log entry"
    ),
}
# The Go runtime's panics name no cause, but their stack shows which data was being decoded.
_STORAGE_PANIC_PATTERN = re.compile(
    r"^(?:panic|fatal error): .*?(?:/bbolt[./]|/mvcc[./]|/wal[./])", re.DOTALL | re.MULTILINE
)
_FATAL_LINE_PATTERN = re.compile(
    r'"level":"(?:fatal|panic)"|^(?:panic|fatal error): |^unexpected fault'
)


@dataclass(frozen=True)
class EtcdFailure:
    cause: FailureCause
    message: str
    is_confirmed: bool = False  # Otherwise it is an exit, which must repeat.


@dataclass(frozen=True)
class LogPosition:
    """An index of the Raft log, and a revision of the database."""

    index: int
    revision: int


def describe_failure(failure: EtcdFailure) -> str:
    advice = {
        "version": "install the etcd release that the other voting nodes run",
        "corruption": "the member is replaced once the others have a quorum",
    }.get(failure.cause, "see the node's log; etcd's data is kept")
    return f"etcd failed: {failure.message}; {advice}"


def _summarize_line(line: str) -> str:
    try:
        fields = msgspec.json.decode(line, type=dict[str, object])
    except msgspec.DecodeError:
        return line
    return ": ".join(str(fields[key]) for key in ("msg", "error") if key in fields)


def classify_exit(is_signaled: bool, lines: Sequence[str]) -> EtcdFailure:
    """`lines` is the end of etcd's output; `is_signaled` means SIGKILL or SIGTERM."""
    if is_signaled:
        return EtcdFailure("signal", "it was killed")
    start = next(
        (i for i, line in enumerate(lines) if _FATAL_LINE_PATTERN.search(line)), len(lines)
    )
    summaries = [_summarize_line(line) for line in lines]
    message = (summaries[start:] or summaries or ["it printed nothing"])[0][:_MAX_MESSAGE_LENGTH]
    for cause, pattern in _CAUSE_PATTERNS.items():
        # An error that etcd survived may explain its exit, but does not condemn its directory.
        searched = summaries[start:] if cause == "corruption" else summaries
        if re.search(pattern, "\n".join(searched), re.IGNORECASE):
            return EtcdFailure(cause, message)
    # Only the first goroutine is the one that failed.
    stack = "\ngoroutine ".join("\n".join(lines[start:]).split("\ngoroutine ")[:2])
    return EtcdFailure("corruption" if _STORAGE_PANIC_PATTERN.search(stack) else "unknown", message)


def is_resource_error(error: OSError) -> bool:
    """Search the message, since `shutil.Error` combines several errors and has no `errno`."""
    return re.search(_RESOURCE_PATTERN, str(error), re.IGNORECASE) is not None


def may_discard_directory(cause: FailureCause, *, holds_votes: bool) -> bool:
    """A learner's directory, or one without a log, holds nothing that the cluster relies on."""
    return cause == "corruption" or (cause == "unknown" and not holds_votes)


def has_skipped_writes(before: LogPosition, others: LogPosition, after: LogPosition) -> bool:
    """Return whether a member has passed log entries without executing the writes in them.

    `others` was read between this member's `before` and `after`. However slow a member is, it
    counts an entry as applied only once its database has the entry's revision.
    """
    has_passed = before.index < after.index and others.index <= after.index
    return has_passed and before.revision == after.revision < others.revision


def compute_restart_delay_seconds(restart_count: int) -> float:
    """`restart_count` counts the earlier restarts since the member last served."""
    return float(
        min(_MIN_RESTART_DELAY_SECONDS * 2 ** min(restart_count, 16), _MAX_RESTART_DELAY_SECONDS)
    )
