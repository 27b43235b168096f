"""The patches' dimension, which a new station without a cluster can only infer from approvals."""

from __future__ import annotations

import logging

from refbank.errors import ConflictError
from refbank.station.contributions.outbox import Outbox
from refbank.station.contributions.reference_set import ReferenceSet
from refbank.station.database import Database, Properties

logger = logging.getLogger(__name__)


def get_confirmed_dimension(properties: Properties) -> int | None:
    return None if properties.is_dimension_inferred else properties.dimension


def infer_dimension(properties: Properties, dimension: int) -> None:
    """Take an approval's `dimension`. While approvals disagree there is none, and no summary."""
    if properties.dimension is None and not properties.is_dimension_inferred:
        properties.dimension, properties.is_dimension_inferred = dimension, True
    elif properties.dimension != dimension:
        logger.warning("approvals differ in their dimension, and no node has named the right one")
        properties.dimension = None


def adopt_dimension(database: Database, reference_set: ReferenceSet, dimension: int) -> int:
    """Store and return the part type's `dimension`, and quarantine the batches of any other."""
    if get_confirmed_dimension(database.read_properties()) == dimension:
        return dimension
    outbox = Outbox(database)
    with database.update_properties() as properties:
        if properties.dimension != dimension:
            entries = outbox.list_entries()
            if properties.newest_version or any(e.receipt or e.review_state for e in entries):
                raise ConflictError(
                    f"state_directory holds patches of dimension {properties.dimension}, but "
                    f"part_type={properties.part_type!r} has dimension {dimension}"
                )
            batch_ids = reference_set.delete_other_dimensions(dimension)
            batch_ids |= outbox.delete_other_dimensions(dimension)
            reference_set.quarantine_batches(batch_ids)
            for batch_id in sorted(batch_ids):
                logger.error(
                    "batch_id=%d is quarantined: expected dimension=%d", batch_id, dimension
                )
        properties.dimension, properties.is_dimension_inferred = dimension, False
    return dimension
