"""The calls of evaluation sets, and of the defects that stations register."""

from __future__ import annotations

import secrets

import msgspec
from numpy.typing import ArrayLike

from refbank.client.calls.base import create_message
from refbank.client.calls.ledger import LedgerCalls
from refbank.errors import InvalidInputError
from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS as TIMEOUT
from refbank.protocol.connection import format_path
from refbank.protocol.evaluation import (
    DEFAULT_FALSE_REJECT_RATE,
    DefectThreshold,
    DismissalRequest,
    EvaluationPart,
    EvaluationPartQuery,
    EvaluationQuery,
    EvaluationReport,
    PartRemovalQuery,
    RegisteredDefect,
    check_part_size,
)
from refbank.protocol.limits import validate_name
from refbank.protocol.npy import encode_array
from refbank.protocol.records import Label
from refbank.vectors import convert_to_array, convert_to_rows

EVALUATION_TIMEOUT_SECONDS = 900.0


def _create_request_id() -> str:
    return secrets.token_hex(16)


def _format_station_path(part_type: str, station_id: str, *segments: str) -> str:
    return format_path(part_type, "stations", validate_name(station_id, "station_id"), *segments)


def _format_defect_path(part_type: str, station_id: str, defect_id: str) -> str:
    defect_id = validate_name(defect_id, "defect_id")
    return _format_station_path(part_type, station_id, "defects", defect_id)


class EvaluationCalls(LedgerCalls):
    async def add_evaluation_part(
        self,
        part_type: str,
        patches: ArrayLike,
        *,
        part_id: str,
        label: Label,
        defect_class: str | None = None,
        extractor_id: str | None = None,
        timeout_seconds: float = TIMEOUT,
    ) -> EvaluationPart:
        """Add one part's patches to the evaluation set, and return once they are confirmed.

        A repetition has no effect. The same `part_id` with other content is a ConflictError.
        """
        query = create_message(
            EvaluationPartQuery,
            part_id=part_id,
            label=label,
            defect_class=defect_class,
            request_id=_create_request_id(),
            extractor_id=extractor_id,
        )
        array = convert_to_array(patches, "patches")
        check_part_size(4 * array.size)
        if array.ndim > 3 and array.shape[0] != 1:
            raise InvalidInputError(
                f"patches has shape {array.shape}; expected one part, as (patch_count, dimension) "
                "or (height, width, dimension)"
            )
        return await self._request_ledger(
            part_type,
            "POST",
            format_path(part_type, "evaluation-parts"),
            EvaluationPart,
            timeout_seconds,
            query=msgspec.structs.asdict(query),
            chunks=encode_array(convert_to_rows(array, name="patches")),
        )

    async def list_evaluation_parts(
        self, part_type: str, *, timeout_seconds: float = TIMEOUT
    ) -> list[EvaluationPart]:
        """Return the parts of the evaluation set, from a quorum."""
        path = format_path(part_type, "evaluation-parts")
        return await self._request_ledger(
            part_type, "GET", path, list[EvaluationPart], timeout_seconds
        )

    async def remove_evaluation_part(
        self,
        part_type: str,
        part_id: str,
        *,
        reason: str,
        timeout_seconds: float = TIMEOUT,
    ) -> None:
        """Remove a part from the evaluation set. The gate then no longer protects it."""
        path, request_id = format_path(part_type, "evaluation-parts"), _create_request_id()
        query = create_message(
            PartRemovalQuery, part_id=part_id, reason=reason, request_id=request_id
        )
        await self._request_ledger(
            part_type, "DELETE", path, str, timeout_seconds, query=msgspec.structs.asdict(query)
        )

    async def evaluate_version(
        self,
        part_type: str,
        version: int | None = None,
        *,
        false_reject_rate: float = DEFAULT_FALSE_REJECT_RATE,
        threshold: float | None = None,
        baseline_version: int | None = None,
        timeout_seconds: float = EVALUATION_TIMEOUT_SECONDS,
    ) -> EvaluationReport:
        """Score the evaluation set on `version`, by default the head.

        The threshold is `threshold`, or else follows from the good parts and `false_reject_rate`.
        With `baseline_version`, the report also lists the parts whose verdicts differ from those.
        Of n good parts, the threshold is the k-th highest score, where k is `false_reject_rate` *
        (n + 1), rounded down and at least 1. A part is rejected if its score exceeds it.
        """
        query = create_message(
            EvaluationQuery,
            version=version,
            false_reject_rate=false_reject_rate,
            threshold=threshold,
            baseline_version=baseline_version,
        )
        return await self._request_ledger(
            part_type,
            "GET",
            format_path(part_type, "evaluation"),
            EvaluationReport,
            timeout_seconds,
            query=msgspec.structs.asdict(query),
        )

    async def list_registered_defects(
        self, part_type: str, *, station_id: str | None = None, timeout_seconds: float = TIMEOUT
    ) -> list[RegisteredDefect]:
        """Return the known defects of one station or of all, from a quorum."""
        path, query = format_path(part_type, "defects"), {"station_id": station_id}
        return await self._request_ledger(
            part_type, "GET", path, list[RegisteredDefect], timeout_seconds, query=query
        )

    async def dismiss_defect(
        self,
        part_type: str,
        station_id: str,
        defect_id: str,
        *,
        reason: str,
        timeout_seconds: float = TIMEOUT,
    ) -> None:
        """Let the gate ignore a registered defect. Its station still checks it."""
        path = _format_defect_path(part_type, station_id, defect_id) + "/dismissal"
        message = create_message(DismissalRequest, reason=reason, request_id=_create_request_id())
        await self._request_ledger(part_type, "PUT", path, str, timeout_seconds, message=message)

    # A Station's sync makes these calls.

    async def renew_defect_threshold(
        self,
        part_type: str,
        station_id: str,
        *,
        threshold: float,
        threshold_cap: float,
        timeout_seconds: float = TIMEOUT,
    ) -> None:
        """Set the thresholds under which the gate judges all of the station's defects."""
        path = _format_station_path(part_type, station_id, "defect-threshold")
        message = create_message(DefectThreshold, threshold=threshold, threshold_cap=threshold_cap)
        await self._request_ledger(
            part_type, "PUT", path, DefectThreshold, timeout_seconds, message=message
        )

    async def register_defect(
        self,
        part_type: str,
        station_id: str,
        defect_id: str,
        patches: ArrayLike,
        *,
        extractor_id: str | None = None,
        part_type_id: str | None = None,
        timeout_seconds: float = TIMEOUT,
    ) -> None:
        """Register up to 64 `patches`: those beyond the station's threshold, the farthest first.

        A station has up to 200 defects. Each node accepts 1,024 of its registrations and audit
        entries an hour.
        """
        await self._request_ledger(
            part_type,
            "PUT",
            _format_defect_path(part_type, station_id, defect_id),
            str,
            timeout_seconds,
            query={
                "extractor_id": extractor_id,
                "part_type_id": part_type_id,
                "request_id": _create_request_id(),
            },
            chunks=encode_array(convert_to_rows(patches, name="patches")),
        )

    async def unregister_defect(
        self, part_type: str, station_id: str, defect_id: str, *, timeout_seconds: float = TIMEOUT
    ) -> None:
        path = _format_defect_path(part_type, station_id, defect_id)
        query = {"request_id": _create_request_id()}
        await self._request_ledger(part_type, "DELETE", path, str, timeout_seconds, query=query)
