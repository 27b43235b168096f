"""A part type's evaluation set: labelled parts' patches, and their scores on a version."""

from __future__ import annotations

import asyncio
from collections.abc import Mapping, Sequence

from blake3 import blake3
from msgspec.structs import replace

from refbank.errors import ConflictError, InvalidInputError, NotFoundError
from refbank.protocol import evaluation
from refbank.protocol.evaluation import (
    EvaluationPart,
    EvaluationPartQuery,
    EvaluationQuery,
    EvaluationReport,
    PartRemovalQuery,
)
from refbank.protocol.records import (
    LedgerRecord,
    StoredPart,
    create_audit_record,
    create_record,
    is_near_limit,
)
from refbank.server.archive.archive import Archive
from refbank.server.ingest.record_set import RecordSet, Update
from refbank.server.quality.metrics import check_evaluation_set, compare_reports, create_report
from refbank.server.quality.records import PartTypeRecords
from refbank.server.quality.version_scorer import VersionScorer, check_patches
from refbank.server.scoring.service import ScoringService
from refbank.vectors import Vectors, compute_vectors_digest

_LOAD_TIMEOUT_SECONDS = 600.0  # for an old version, whose index a node builds first


def _format_key(part_id: str) -> str:
    return f"part/{blake3(part_id.encode()).hexdigest(16)}"


def select_parts(latest: Mapping[str, LedgerRecord]) -> list[tuple[StoredPart, str]]:
    """Return the set's parts with their blobs, by ascending `part_id`."""
    parts = [(r.value, str(r.blob)) for r in latest.values() if isinstance(r.value, StoredPart)]
    return sorted(parts, key=lambda pair: pair[0].part_id)


def _create_message(record: LedgerRecord) -> EvaluationPart:
    part = record.value
    assert isinstance(part, StoredPart)
    return EvaluationPart(
        part_id=part.part_id,
        label=part.label,
        defect_class=part.defect_class,
        patch_count=part.patch_count,
        digest=part.digest,
        added_by=record.author,
        added_at=record.created_at,
    )


def _check_limits(archive: Archive, parts: Sequence[StoredPart]) -> bool:
    """Return whether a set of `parts` is near a limit. Raises InvalidInputError beyond one."""
    byte_count = 4 * archive.part_type.dimension * sum(part.patch_count for part in parts)
    max_count, max_bytes = evaluation.MAX_EVALUATION_PART_COUNT, evaluation.MAX_EVALUATION_SET_BYTES
    if len(parts) > max_count or byte_count > max_bytes:
        raise InvalidInputError(
            f"the evaluation set of part_type={archive.name!r} would have {len(parts)} parts and "
            f"{byte_count} bytes of patches; the limits are {max_count} parts and {max_bytes} "
            "bytes, so remove a part first"
        )
    return is_near_limit(len(parts), max_count) or is_near_limit(
        byte_count, max_bytes, byte_count // len(parts)
    )


class EvaluationSets:
    def __init__(self, records: PartTypeRecords, scoring: ScoringService) -> None:
        self._records, self._scoring = records, scoring

    async def add_part(
        self, archive: Archive, query: EvaluationPartQuery, patches: Vectors, author: str
    ) -> EvaluationPart:
        """Another `defect_class` replaces the stored one, and the protection continues."""
        part = StoredPart(
            part_id=query.part_id,
            label=query.label,
            defect_class=query.defect_class,
            patch_count=len(patches),
            digest=await asyncio.to_thread(compute_vectors_digest, patches),
        )
        key = _format_key(part.part_id)

        def decide(latest: dict[str, LedgerRecord]) -> Update | None:
            if (stored := latest[key].value if key in latest else None) == part:
                return None
            is_near = False
            if not isinstance(stored, StoredPart):
                is_near = _check_limits(archive, [part, *(p for p, _ in select_parts(latest))])
            elif replace(stored, defect_class=part.defect_class) != part:
                raise ConflictError(
                    f"the evaluation set of part_type={archive.name!r} has "
                    f"part_id={part.part_id!r} with other patches or another label; add the new "
                    "part under another part_id, and then remove this one"
                )
            record = create_record(author)
            if part.label == "defective":
                verb = "added" if stored is None else f"set defect_class={part.defect_class} of"
                description = f"{verb} the defective evaluation part_id={part.part_id}"
                record = create_audit_record(
                    "configuration", author=author, reason=None, description=description
                )
            return Update(replace(record, value=part), is_near)

        record = await self._records.update_value(
            archive, key, decide, "add an evaluation part", patches, request_id=query.request_id
        )
        assert record is not None
        return _create_message(record)

    async def remove_part(self, archive: Archive, query: PartRemovalQuery, author: str) -> None:
        key = _format_key(query.part_id)

        def decide(latest: dict[str, LedgerRecord]) -> Update | None:
            if key not in latest or not isinstance(part := latest[key].value, StoredPart):
                raise NotFoundError(
                    f"the evaluation set of part_type={archive.name!r} has no "
                    f"part_id={query.part_id!r}"
                )
            record = create_audit_record(
                "evaluation_part_removal",
                author=author,
                reason=query.reason,
                description=f"the {part.label} part_id={part.part_id}",
            )
            return Update(record)

        await self._records.update_value(
            archive, key, decide, "remove an evaluation part", request_id=query.request_id
        )

    async def list_parts(self, archive: Archive) -> list[EvaluationPart]:
        latest = await RecordSet(archive).read_latest()
        parts = [_create_message(r) for r in latest.values() if isinstance(r.value, StoredPart)]
        return sorted(parts, key=lambda part: part.part_id)

    async def _create_report(
        self,
        archive: Archive,
        version: int | None,
        parts: Sequence[tuple[StoredPart, str]],
        query: EvaluationQuery,
    ) -> EvaluationReport:
        manifest = await archive.find_manifest(version)
        if manifest.row_count == 0:
            raise NotFoundError(
                f"version={manifest.version} of part_type={archive.name!r} is an empty bank"
            )
        await check_patches(archive, {b: f"part_id={part.part_id!r}" for part, b in parts})
        scorer = VersionScorer(
            self._scoring, archive, manifest, retry_seconds=_LOAD_TIMEOUT_SECONDS
        )
        scores = await scorer.score_parts([blob for _, blob in parts])
        good_parts = {part.part_id: blob for part, blob in parts if part.label == "good"}
        equal_rows = await scorer.find_equal_rows(list(good_parts.values()))
        return create_report(
            manifest,
            [part for part, _ in parts],
            [scores[blob] for _, blob in parts],
            dict(zip(good_parts, equal_rows, strict=True)),
            query,
        )

    async def evaluate_version(self, archive: Archive, query: EvaluationQuery) -> EvaluationReport:
        parts = select_parts(await RecordSet(archive).read_latest())
        check_evaluation_set(archive.name, [part for part, _ in parts], query)
        if query.baseline_version is not None:
            await archive.find_manifest(query.baseline_version)  # It raises before the long part.
        report = await self._create_report(archive, query.version, parts, query)
        if query.baseline_version is None:
            return report
        baseline = await self._create_report(archive, query.baseline_version, parts, query)
        return compare_reports(report, baseline)
