"""The BankScorer that searches a subscriber's shards in the calling process."""

from __future__ import annotations

import contextlib
import functools
import time
from collections.abc import Callable
from typing import TypeVar

import msgspec

from refbank.errors import NotFoundError, UnavailableError
from refbank.forks import reset_after_forks
from refbank.protocol.call_options import CallOptions
from refbank.protocol.manifests import Manifest
from refbank.protocol.messages import PartType
from refbank.protocol.part_type_ids import check_part_type_id
from refbank.protocol.scores import ScoreQuery, ScoreResult
from refbank.replication.subscriber import Subscriber
from refbank.replication.threads import create_low_priority_executor
from refbank.scoring.guarded_views import GuardedViews
from refbank.scoring.scorer import check_extractor
from refbank.scoring.search_timer import SearchTimer
from refbank.search import CPU_BACKEND, Cancellation, ExactIndex, SearchCancelledError
from refbank.system.priority import get_gate
from refbank.vectors import VectorIds, Vectors, convert_to_rows, reshape_to_rows

T = TypeVar("T")

_timer = SearchTimer()
_background_executor = create_low_priority_executor("background-search")


def _replace_timer() -> None:
    global _timer
    _timer = SearchTimer()


reset_after_forks(_replace_timer)


def _run_search(search: Callable[[], T], cancellation: Cancellation, options: CallOptions) -> T:
    with contextlib.ExitStack() as stack:
        if (timeout_seconds := options.timeout_seconds) is not None:
            stack.enter_context(_timer.limit_search(cancellation, timeout_seconds))
        try:
            if options.priority == "live":
                with get_gate().enter_live():
                    return search()
            stack.callback(cancellation.cancel)  # The caller may be interrupted.
            with get_gate().enter_background(cancellation):
                return _background_executor.submit(search).result()
        except SearchCancelledError:
            raise UnavailableError(
                f"the search on the replica exceeded timeout_seconds={timeout_seconds:.3g}"
            ) from None


class LocalScorer:
    """Thread-safe. Its subscriber loads only committed versions, with all of their shards."""

    def __init__(
        self, subscriber: Subscriber, part_type: PartType, thread_count: int, views: GuardedViews
    ) -> None:
        self._subscriber, self.part_type, self._thread_count = subscriber, part_type, thread_count
        self._views = views

    def _select_version(self, query: ScoreQuery) -> tuple[Manifest, list[ExactIndex]]:
        shards = range(self.part_type.shard_count)
        # A version that is being prepared answers only if it is asked for by number.
        manifests = (loaded.manifest for loaded in self._subscriber.list_versions())
        digest = next((m.digest for m in manifests if m.version == query.version), None)
        named_query = msgspec.structs.replace(query, digest=digest)
        if (selected := self._subscriber.select_version(named_query, shards)) is None:
            version = query.version or query.min_version
            raise UnavailableError(f"the replica has not loaded version={version}")
        manifest = selected[0]
        is_named = manifest.version == (query.version or query.min_version)
        if is_named and query.digest not in (None, manifest.digest):
            raise UnavailableError(
                f"version={manifest.version} has digest={manifest.digest} in the replica; "
                f"expected {query.digest}"
            )
        if manifest.row_count == 0:
            raise NotFoundError(
                f"version={manifest.version} of part_type={self.part_type.name!r} is an empty bank"
            )
        return selected

    def holds_removed_rows(self, version: int) -> bool:
        indexes = self._select_version(ScoreQuery(version=version))[1]
        return self._views.get_views(indexes) != indexes

    def score_patches(
        self,
        patches: Vectors,
        query: ScoreQuery,
        excluded_ids: VectorIds | None,
        options: CallOptions,
    ) -> ScoreResult:
        patches = convert_to_rows(patches, name="patches")
        check_part_type_id(self.part_type, query.part_type_id or self.part_type.part_type_id)
        check_extractor(self.part_type, query.extractor_id)
        reshape_to_rows(patches, self.part_type.dimension, name="patches, as rows,")
        manifest, indexes = self._select_version(query)
        if query.without_removed_rows:
            indexes = self._views.get_views(indexes)
        cancellation = Cancellation()
        search = functools.partial(
            CPU_BACKEND.search_indexes,
            indexes,
            patches,
            excluded_row_ids=excluded_ids,
            top_count=query.top_count,
            sufficient_distance=query.sufficient_distance,
            thread_count=self._thread_count,
            cancellation=cancellation,
        )
        started_at = time.perf_counter()
        try:
            distances, vector_ids = _run_search(search, cancellation, options)
        finally:  # A search that times out is slow too.
            if options.priority == "live" and indexes[0].residency == "codes":
                self._subscriber.code_searches.record_search(time.perf_counter() - started_at)
        result = ScoreResult(manifest.version, manifest.digest, distances, vector_ids)
        return result.finalize(query.top_count, query.reported_threshold)
