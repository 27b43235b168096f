"""The part types that stations still request, although a restore or a recovery has lost them.

A part type that is created by name gets a new ID, because nothing tells a lost part type from one
whose deletion is lost. So an operator decides, and the status gives the command. No I/O.
"""

from __future__ import annotations

import shlex
import time
from collections.abc import Iterator

from refbank.protocol.extractors import get_model_digest
from refbank.protocol.messages import PartType, Problem
from refbank.protocol.part_type_ids import get_part_type_name, is_absent_id
from refbank.server.cluster.catalog import Catalog

_RETENTION_SECONDS = 7200.0  # A station repeats its request in each sync, usually every hour.
_MAX_ID_COUNT = 4096


def format_creation_command(part_type_id: str, parameters: PartType | None) -> str:
    words = ["refbank", "part-type", "create", get_part_type_name(part_type_id)]
    words += ["--part-type-id", part_type_id]
    if parameters is None:
        return shlex.join([*words, "--dimension", "DIMENSION"])
    for field in ("dimension", "capacity", "epsilon", "shard_count", "extractor_id"):
        if (value := getattr(parameters, field)) is not None:
            words += [f"--{field.replace('_', '-')}", str(value)]
    if get_model_digest(parameters.extractor_id):  # The model is lost with the part type.
        words += ["--extractor", "MODEL.onnx"]
    return shlex.join(words)


class LostPartTypes:
    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        # By ID, in the order of the last request: its monotonic time, and the last known record.
        self._requests: dict[str, tuple[float, PartType | None]] = {}

    def _is_lost(self, part_type_id: str) -> bool:
        catalog, name = self._catalog, get_part_type_name(part_type_id)
        return is_absent_id(
            part_type_id, catalog.part_types.get(name), catalog.list_tombstones(name)
        )

    def record_request(self, part_type_id: str, lost: PartType | None = None) -> None:
        """`lost` is the part type as a station's head describes it."""
        if self._catalog.has_had_disaster and self._is_lost(part_type_id):
            _, known = self._requests.pop(part_type_id, (0.0, None))
            self._requests[part_type_id] = time.monotonic(), lost or known
            if len(self._requests) > _MAX_ID_COUNT:
                del self._requests[next(iter(self._requests))]

    def _describe_loss(self, part_type_id: str, lost: PartType | None) -> str:
        current = self._catalog.part_types.get(name := get_part_type_name(part_type_id))
        message = (
            f"stations belong to part_type_id={part_type_id!r}, which a restore or a recovery has "
            "lost, so they neither inspect nor resend. Unless it had been deleted, run "
        )
        command = f"`{format_creation_command(part_type_id, lost or current)}`"
        if current is None or name not in self._catalog.heads:
            return message + command
        cluster_id = self._catalog.identity and self._catalog.identity.cluster_id
        return message + (
            f"`refbank part-type delete {name}`, which discards the new {current.part_type_id} "
            f"with its rows, and then {command}. To keep the new one instead, open each of those "
            f"stations once with adopt_cluster_id={cluster_id!r}"
        )

    def list_problems(self) -> Iterator[Problem]:
        for part_type_id, (requested_at, lost) in reversed(list(self._requests.items())):
            if time.monotonic() - requested_at < _RETENTION_SECONDS and self._is_lost(part_type_id):
                name = get_part_type_name(part_type_id)
                yield Problem("part_type_lost", name, self._describe_loss(part_type_id, lost))
