"""Every change to a part type's `stable`: by the gate, by a person, or by a station's proof."""

from __future__ import annotations

import asyncio
import functools
import logging
import time
from collections.abc import Callable, Sequence
from weakref import WeakKeyDictionary

import msgspec

from refbank.errors import ConflictError, UnavailableError
from refbank.failpoints import trigger_failpoint
from refbank.protocol.channels import (
    BlockingDefect,
    ChannelState,
    GateBlock,
    PolicyRequest,
    PromotionRequest,
    VersionPointer,
    describe_defects,
)
from refbank.protocol.heads import HeadStatement
from refbank.protocol.identity import get_cluster_id
from refbank.protocol.limits import MAX_SEQUENCE
from refbank.protocol.manifests import Manifest
from refbank.protocol.messages import Member
from refbank.protocol.records import LedgerRecord, compute_first_sequence, create_audit_record
from refbank.server.archive.archive import Archive
from refbank.server.archive.archives import Archives
from refbank.server.channels.candidates import Candidates, has_lost_shards, is_recent
from refbank.server.channels.earlier_versions import find_passing_version
from refbank.server.channels.store import (
    ChannelSnapshot,
    read_snapshot,
    write_state,
)
from refbank.server.channels.suspensions import apply_presented_revision, apply_repeated_revision
from refbank.server.cluster.catalog import (
    FEATURE_LEVEL_0_7,
    Catalog,
    Head,
    decode_first_version,
    decode_head,
)
from refbank.server.concurrency import SharedCall, start_background_task
from refbank.server.ingest.gate_revisions import confirm_state
from refbank.server.quality.gate import PromotionGate, StableReview
from refbank.server.scoring.placement import Placement

REQUEST_WAIT_SECONDS = 20.0  # After it, the caller repeats its request.
_MAX_LISTED_COUNT = 5  # of defects, and of each one's contributions, since the catalog holds them

logger = logging.getLogger(__name__)


def _create_block(previous: GateBlock | None, defects: Sequence[BlockingDefect]) -> GateBlock:
    return GateBlock(
        since=previous.since if previous else time.time(),
        defect_count=len(defects),
        defects=tuple(
            msgspec.structs.replace(
                defect,
                contribution_ids=defect.contribution_ids[:_MAX_LISTED_COUNT],
                contributing_station_ids=defect.contributing_station_ids[:_MAX_LISTED_COUNT],
                is_truncated=defect.is_truncated
                or len(defect.contribution_ids) > _MAX_LISTED_COUNT,
            )
            for defect in defects[:_MAX_LISTED_COUNT]
        ),
    )


def _is_judgment_current(judged: ChannelSnapshot, current: ChannelSnapshot) -> bool:
    """Return whether nothing but the head and the candidate has changed."""
    old, new = (
        (s.stable, s.removal_revision, s.state.gate_revision, s.state.policy, s.state.suspension)
        for s in (judged, current)
    )
    return old == new and current.state.stable is not None


class Promotions:
    """Any node of a part type's storage group may run these concurrently."""

    def __init__(
        self,
        catalog: Catalog,
        archives: Archives,
        placement: Placement,
        candidates: Candidates,
        gate: PromotionGate,
    ) -> None:
        self._catalog, self._archives, self._placement = catalog, archives, placement
        self._candidates, self._gate = candidates, gate
        self._preparations: dict[tuple[str, str], asyncio.Task[VersionPointer]] = {}
        self._reviews = WeakKeyDictionary[Archive, dict[bool, SharedCall[StableReview]]]()
        # The last head below which no version passes, after `stable` and `gate_revision`.
        self._searched_versions = WeakKeyDictionary[Archive, tuple[int, int, int]]()

    def _list_recipients(self, archive: Archive) -> set[Member]:
        return {*archive.list_group(), *self._placement.get_replicas(archive.name)}

    async def _apply_policy(
        self, archive: Archive, snapshot: ChannelSnapshot, state: ChannelState
    ) -> ChannelState:
        """Return `state` with `stable` on the head if nothing can keep it back, else fixed."""
        is_automatic = state.policy == "auto" and state.suspension is None
        if is_automatic and not await self._gate.has_registrations(archive):
            return ChannelState(
                gate_revision=state.gate_revision,
                policy_revision=state.policy_revision,
                policy_sequence=state.policy_sequence,
                known_revision=state.known_revision,
            )
        block = state.block if state.policy == "auto" else None
        return msgspec.structs.replace(state, stable=snapshot.stable, block=block)

    async def release_stable(self, archive: Archive) -> None:
        """Let `stable` follow the head exactly if no policy, suspension or defect keeps it back."""
        while True:
            snapshot = await read_snapshot(archive.coordinator, archive.name)
            state = await self._apply_policy(archive, snapshot, snapshot.state)
            if (state.stable is None) == (snapshot.state.stable is None) or await write_state(
                archive, snapshot, state, recipients=self._list_recipients(archive)
            ):
                return

    async def _store_failures(self, archive: Archive, skips_series: bool) -> StableReview:
        snapshot = await read_snapshot(archive.coordinator, archive.name)
        while (stable := snapshot.state.stable) is not None and stable.version > 0:
            manifest = await archive.find_manifest(stable.version)
            first_version = decode_first_version(snapshot.result.records)
            review = await self._gate.review_stable(
                archive, manifest, first_version, skips_series=skips_series
            )
            # Only a promotion can have overridden these failures meanwhile.
            while snapshot.state.stable == stable:
                if review.record is None or await write_state(
                    archive,
                    snapshot,
                    snapshot.state,
                    record=review.record,
                    recipients=archive.list_group(),
                ):
                    return review
                snapshot = await read_snapshot(archive.coordinator, archive.name)
        return StableReview()

    async def store_failures(self, archive: Archive, *, skips_series: bool = False) -> StableReview:
        """Protect the defects that fail on `stable` now.

        Call it before a change that could let them pass there, and before a result is shown.
        Unless a person sees the result, `skips_series` ignores the threshold of a partly added set.
        """
        call = functools.partial(self._store_failures, archive, skips_series)
        calls = self._reviews.setdefault(archive, {})
        return await calls.setdefault(skips_series, SharedCall()).run_call(call)

    async def review_protections(self, name: str) -> StableReview | None:
        """Return None while good parts are being added."""
        archive = await self._archives.open_archive(name)
        await self.release_stable(archive)
        review = await self.store_failures(archive, skips_series=True)
        return None if review.is_partial else review

    async def _find_blocking_defects(
        self, archive: Archive, snapshot: ChannelSnapshot, candidate: Manifest
    ) -> list[BlockingDefect]:
        stable = await archive.find_manifest(snapshot.stable.version)
        return await self._gate.find_blocking_defects(archive, stable, candidate, _MAX_LISTED_COUNT)

    async def _prepare_candidate(
        self, archive: Archive, manifest: Manifest, timeout_seconds: float | None
    ) -> VersionPointer:
        """The preparation outlasts a request that times out, but only a request promotes."""
        key = (archive.part_type_id, manifest.digest)
        if (task := self._preparations.get(key)) is None:
            preparation = self._candidates.prepare_candidate(archive, manifest)
            task = self._preparations[key] = start_background_task(preparation, "a promotion")
            task.add_done_callback(lambda _: self._preparations.pop(key))
        if not (await asyncio.wait([task], timeout=timeout_seconds))[0]:
            raise UnavailableError(
                f"the shards of version={manifest.version} of part_type={archive.name!r} are "
                "still being rebuilt or loaded; repeat the request"
            )
        return task.result()

    async def _move_stable(
        self,
        archive: Archive,
        judged: ChannelSnapshot,
        manifest: Manifest,
        record: LedgerRecord | None = None,
    ) -> bool:
        """Promote `manifest`. Return False if the gate or the policy must be applied again."""
        snapshot, pointer = judged, None
        while _is_judgment_current(judged, snapshot):
            is_reserved = pointer is not None and pointer == snapshot.state.candidate
            if is_reserved or await is_recent(archive, snapshot, manifest):
                original = VersionPointer(manifest.version, manifest.digest)
                state = snapshot.move_stable(
                    pointer if pointer and is_reserved else original,
                    record.author if record else None,
                    record.reason if record else None,
                )
                trigger_failpoint("promotion-before-commit")
                if await write_state(
                    archive,
                    snapshot,
                    state,
                    requires_head=not is_reserved,
                    record=record,
                    recipients=None if record else self._list_recipients(archive),
                ):
                    fields = {"part_type": archive.name, "version": manifest.version}
                    logger.info("promoted a version", extra={"fields": fields})
                    return True
            else:
                timeout_seconds = REQUEST_WAIT_SECONDS if record else None
                pointer = await self._prepare_candidate(archive, manifest, timeout_seconds)
            snapshot = await read_snapshot(archive.coordinator, archive.name)
        return False

    # Without a person

    async def _restore_shards(self, archive: Archive, snapshot: ChannelSnapshot) -> None:
        """Rebuild the shards of `stable`, which stays at its version."""
        manifest = await archive.find_manifest(snapshot.stable.version)
        pointer = await self._prepare_candidate(archive, manifest, None)
        snapshot = await read_snapshot(archive.coordinator, archive.name)
        if snapshot.state.candidate == pointer and snapshot.stable.digest == pointer.digest:
            state = msgspec.structs.replace(snapshot.state, stable=pointer, candidate=None)
            await write_state(archive, snapshot, state)

    async def _select_candidate(
        self, archive: Archive, snapshot: ChannelSnapshot
    ) -> Manifest | None:
        """Return the version that the gate may promote under `auto`.

        During a suspension that is only the first version, so that stations whose `stable` was
        lost inspect again. If it adds contributions, a station must have had a lost version as
        `stable`: they were acknowledged before every such version.
        """
        head, state = await archive.find_manifest(snapshot.head.version), snapshot.state
        if state.suspension is None:
            return head
        first_version = state.suspension.first_version
        if not snapshot.stable.version < first_version <= head.version:
            return None
        (first, *_) = archive.store.history.list_versions(first_version - 1)
        stable = await archive.find_manifest(snapshot.stable.version)
        candidate = await archive.find_manifest(first.version)
        if candidate.contribution_count == stable.contribution_count:
            return candidate
        survivor = await archive.read_manifest(candidate.previous_digest or stable.digest)
        return candidate if state.presented_version > survivor.version else None

    async def _find_earlier_version(
        self,
        archive: Archive,
        snapshot: ChannelSnapshot,
        blocked: Manifest,
        defects: Sequence[BlockingDefect],
    ) -> Manifest | None:
        stable_version, revision = snapshot.stable.version, snapshot.state.gate_revision
        searched = self._searched_versions.get(archive, (0, 0, 0))
        min_version = 1 + (
            searched[2] if searched[:2] == (stable_version, revision) else stable_version
        )
        judge_version = functools.partial(self._find_blocking_defects, archive, snapshot)
        candidate = await find_passing_version(
            archive, stable_version, min_version, blocked, defects, judge_version
        )
        if candidate is None:
            self._searched_versions[archive] = stable_version, revision, blocked.version
        return candidate

    async def _move_automatically(
        self, archive: Archive, snapshot: ChannelSnapshot, candidate: Manifest
    ) -> bool:
        """Promote `candidate`, or record why not. Return False if the state has changed."""
        write = functools.partial(
            write_state, archive, snapshot, recipients=self._list_recipients(archive)
        )
        if (state := await self._apply_policy(archive, snapshot, snapshot.state)).stable is None:
            return await write(state)
        await self.store_failures(archive, skips_series=True)
        if not (defects := await self._find_blocking_defects(archive, snapshot, candidate)):
            return await self._move_stable(archive, snapshot, candidate)
        state = msgspec.structs.replace(state, block=_create_block(state.block, defects))
        try:
            if state.suspension is None and (
                earlier := await self._find_earlier_version(archive, snapshot, candidate, defects)
            ):
                await self._move_stable(archive, snapshot, earlier)
                return False
        except UnavailableError:  # An old version can take long to load.
            if state != snapshot.state:
                await write(state)
            raise
        return state == snapshot.state or await write(state)

    async def maintain_stable(self, name: str, *, runs_gate: bool) -> None:
        """Keep a `stable` that is behind the head servable, and under `auto` move it if it may."""
        archive = await self._archives.open_archive(name)
        while (snapshot := await read_snapshot(archive.coordinator, name)).stable != snapshot.head:
            is_auto = runs_gate and snapshot.state.policy == "auto"
            candidate = await self._select_candidate(archive, snapshot) if is_auto else None
            needs_shards = candidate is None or await self._gate.has_registrations(archive)
            if needs_shards and await has_lost_shards(archive, snapshot.stable):
                await self._restore_shards(archive, snapshot)
            elif not candidate or await self._move_automatically(archive, snapshot, candidate):
                return

    def _apply_presented_head(
        self, state: ChannelState, head: Head | None, statement: HeadStatement
    ) -> ChannelState:
        is_own = get_cluster_id(statement.cluster) == get_cluster_id(self._catalog.identity)
        is_earlier = self._catalog.epoch and not (is_own and statement.epoch == self._catalog.epoch)
        revision = statement.protection_revision if is_earlier else 0
        state = apply_presented_revision(state, head, revision)
        version = statement.get_pointer("stable").version
        if state.stable and version > max(state.stable.version, state.presented_version):
            return msgspec.structs.replace(state, presented_version=version)
        return state

    async def record_presented_head(self, statement: HeadStatement) -> None:
        """Remember the promotion and the protection that a station has seen, if they are lost."""
        name, catalog = statement.part_type.name, self._catalog
        state = catalog.channels.get(name, ChannelState())
        if catalog.names_by_id.get(statement.part_type.part_type_id) != name or (
            self._apply_presented_head(state, catalog.heads.get(name), statement) == state
        ):
            return
        archive = await self._archives.open_archive(name)
        while archive.part_type_id == statement.part_type.part_type_id:
            snapshot = await read_snapshot(archive.coordinator, name)
            head = decode_head(snapshot.result.records, name)
            state = self._apply_presented_head(snapshot.state, head, statement)
            if state == snapshot.state:
                return
            await write_state(archive, snapshot, state, recipients=self._list_recipients(archive))

    # Decisions

    def _compute_policy_sequence(self, snapshot: ChannelSnapshot) -> int:
        """Return 0 while a node of release 0.6.0 remains, which would drop the field."""
        if self._catalog.feature_level < FEATURE_LEVEL_0_7:
            return 0
        first_version = decode_first_version(snapshot.result.records)
        return max(snapshot.state.policy_order + 1, compute_first_sequence(first_version))

    async def set_policy(
        self, archive: Archive, request: PolicyRequest, author: str
    ) -> ChannelSnapshot:
        while True:
            snapshot = await read_snapshot(archive.coordinator, archive.name)
            sequence = self._compute_policy_sequence(snapshot)
            # After a restore or a recovery, the same policy must outrank a lost change too.
            is_latest = sequence <= snapshot.state.policy_order + 1
            is_set = snapshot.state.policy == request.policy and snapshot.state.suspension is None
            if is_set and is_latest:
                await confirm_state(archive)
                return snapshot
            revision = snapshot.state.policy_revision
            if request.policy_revision not in (None, revision):
                raise ConflictError(
                    f"the policy of part_type={archive.name!r} has changed since "
                    f"policy_revision={request.policy_revision}"
                )
            state = msgspec.structs.replace(
                apply_repeated_revision(snapshot.state, MAX_SEQUENCE),
                policy=request.policy,
                policy_revision=revision + 1,
                policy_sequence=sequence,
            )
            record = create_audit_record(
                "promotion_policy",
                author=author,
                reason=request.reason,
                description=f"policy={request.policy}",
            )
            state = await self._apply_policy(archive, snapshot, state)
            await write_state(archive, snapshot, state, record=record)

    async def resume_promotions(
        self, archive: Archive, revision: int | None, *, awaits_copies: bool = False
    ) -> ChannelSnapshot:
        """Call it once the decisions of a backup with that `protection_revision` are repeated,
        or with None once the wait for copies has ended."""
        while True:
            snapshot = await read_snapshot(archive.coordinator, archive.name)
            state = apply_repeated_revision(snapshot.state, revision, awaits_copies=awaits_copies)
            if state == snapshot.state:
                return snapshot
            state = await self._apply_policy(archive, snapshot, state)
            await write_state(archive, snapshot, state, recipients=self._list_recipients(archive))

    async def _create_promotion_record(
        self,
        archive: Archive,
        snapshot: ChannelSnapshot,
        manifest: Manifest,
        request: PromotionRequest,
        author: str,
    ) -> LedgerRecord:
        """Raise if the gate has no result, or refuses the version."""
        await self.store_failures(archive)
        defects = await self._find_blocking_defects(archive, snapshot, manifest)
        if unaccepted := request.select_unaccepted(defects):
            remedy = (
                "The override does not name them, so review them and repeat it"
                if request.override_gate
                else "Retract those contributions, dismiss the defects, or promote it with "
                "override_gate=True (--override-gate)"
            )
            raise ConflictError(
                f"version={manifest.version} of part_type={archive.name!r} is not promoted: "
                f"{describe_defects(_create_block(None, unaccepted))}. {remedy}"
            )
        remark = f", although {describe_defects(_create_block(None, defects))}" if defects else ""
        record = create_audit_record(
            "promotion",
            author=author,
            reason=request.reason,
            description=f"version={manifest.version}{remark}",
        )
        first_version = decode_first_version(snapshot.result.records)
        return await self._gate.add_override(archive, record, defects, first_version)

    async def promote_version(
        self,
        archive: Archive,
        request: PromotionRequest,
        author: str,
        check_snapshot: Callable[[ChannelSnapshot], None] = lambda _: None,
    ) -> ChannelSnapshot:
        """Return a state in which `stable` is at least the version.

        `check_snapshot` may refuse the state on which the promotion is conditional.
        """
        manifest = await archive.find_manifest(request.version)
        while True:
            snapshot = await read_snapshot(archive.coordinator, archive.name)
            if snapshot.stable.version >= manifest.version:
                await confirm_state(archive)
                return snapshot
            check_snapshot(snapshot)
            record = await self._create_promotion_record(
                archive, snapshot, manifest, request, author
            )
            await self._move_stable(archive, snapshot, manifest, record)
