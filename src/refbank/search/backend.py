"""The interface through which banks are loaded and scored, whatever hardware searches them."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import Any, Protocol

from numpy.typing import NDArray

from refbank.search.cpu.index import ExactIndex
from refbank.search.cpu.runtime.cancellation import Cancellation
from refbank.vectors import Distances, VectorIds, Vectors


class SearchBackend(Protocol):
    """Every method is thread-safe, and every backend gives the same results bit for bit.

    An index is immutable, and is passed only to the backend that returned it. A backend that keeps
    state on a device returns a subclass of `ExactIndex`.
    """

    def load_index(self, arrays: Mapping[str, NDArray[Any]], /) -> ExactIndex:
        """Open the result of `ExactIndex.get_arrays`. The arrays may be read-only file mappings."""

    def update_index(
        self,
        index: ExactIndex,
        added_vectors: Vectors,
        added_row_ids: VectorIds,
        removed_row_ids: VectorIds,
        /,
        *,
        thread_count: int = 1,
    ) -> ExactIndex:
        """Return an index without `removed_row_ids` and then with the added rows."""

    def prepare_indexes(self, indexes: Sequence[ExactIndex], *, thread_count: int = 1) -> None:
        """Compute now what early searches of `indexes`, in this order, would otherwise wait for."""

    def search_indexes(
        self,
        indexes: Sequence[ExactIndex],
        patches: Vectors,
        *,
        upper_bounds: Distances | None = None,
        excluded_row_ids: VectorIds | None = None,
        top_count: int | None = None,
        sufficient_distance: float = 0.0,
        thread_count: int = 1,
        cancellation: Cancellation | None = None,
    ) -> tuple[Distances, VectorIds]:
        """Return each patch's nearest distance and row id, as `refbank.search.search_indexes`."""
