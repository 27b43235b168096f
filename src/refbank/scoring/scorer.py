"""The interface through which a station and a node score a whole bank."""

from __future__ import annotations

from typing import Any, Protocol, TypeVar

from refbank.errors import InvalidInputError
from refbank.protocol.call_options import CallOptions
from refbank.protocol.messages import PartType
from refbank.protocol.scores import ScoreQuery
from refbank.vectors import VectorIds, Vectors

Result_co = TypeVar("Result_co", covariant=True)


class BankScorer(Protocol[Result_co]):
    """Searches every shard of one version of one part type, in this process or on other nodes.

    The result is a ScoreResult for a station's threads, and an awaitable one on a node's loop.
    """

    def score_patches(
        self,
        patches: Vectors,
        query: ScoreQuery,
        excluded_ids: VectorIds | None,
        options: CallOptions,
    ) -> Result_co:
        """Raise UnavailableError unless all shards of a version that `query` accepts answer."""


def create_node_query(part_type: PartType, **options: Any) -> ScoreQuery:
    """Return a node's own query for rows of `part_type`. Other nodes check it like a client's."""
    return ScoreQuery(
        extractor_id=part_type.extractor_id, part_type_id=part_type.part_type_id, **options
    )


def check_extractor(part_type: PartType, extractor_id: str | None) -> None:
    if part_type.extractor_id not in (None, extractor_id):
        problem = " is missing" if extractor_id is None else f"={extractor_id!r:.100} differs"
        raise InvalidInputError(
            f"extractor_id{problem}; part_type={part_type.name!r} accepts only features of "
            f"extractor_id={part_type.extractor_id!r}"
        )
