"""Random decisions, and then restores and recoveries, checked against decision_model.py.

The history checker cannot tell which decisions a disaster may lose, so each run has a cluster of
its own. It uses only the interfaces of operators and stations.
"""

from __future__ import annotations

import contextlib
import functools
import itertools
import logging
import math
import random
import shutil
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Literal

import numpy as np

from refbank.errors import ConflictError, NotFoundError
from refbank.protocol.channels import PromotionPolicy
from refbank.protocol.ledger import Receipt
from refbank.station.station import Station
from refbank.testing.faults import audit
from refbank.testing.faults.audit import LIVENESS_TIMEOUT_SECONDS as TIMEOUT
from refbank.testing.faults.audit import PromiseError
from refbank.testing.faults.decision_model import PartTypeModel, Step, Upload
from refbank.testing.faults.disaster_cluster import GROUPS, DisasterCluster
from refbank.testing.faults.testbed import FaultTestbed
from refbank.vectors import Vectors

Disaster = Literal["restore", "restore_with_old_disks", "recovery"]
DISASTERS: tuple[Disaster, ...] = "restore", "restore_with_old_disks", "recovery"

_DIMENSION, _PATCH_COUNT, _BANK_ROW_COUNT, _CALIBRATION_PART_COUNT = 16, 20, 3000, 99
_DEFECT_DISTANCE = 30.0  # from a normal patch; the threshold is about 5
_PASSING_DISTANCE = 1.0  # A defect's uploaded rows are at 0.
_STEP_COUNT = 16  # before each disaster
_STATION_ID, _REASON = "line", "fault test"

logger = logging.getLogger(__name__)


class _Scenario:
    def __init__(self, cluster: DisasterCluster, directory: Path, seed: int) -> None:
        self._cluster, self._directory, self._rng = cluster, directory, random.Random(seed)
        self._generator, self._indices = np.random.default_rng(seed), itertools.count(1)
        self._client = cluster.create_client()
        self._token = self._client.create_credential(
            "station", _STATION_ID, may_replicate=True
        ).token
        self._models = [PartTypeModel(f"in-{group}", group) for group in GROUPS]
        self._stations: dict[str, Station] = {}
        self._good_part = self._sample_patches(_PATCH_COUNT)

    def _sample_patches(self, count: int) -> Vectors:
        return self._generator.standard_normal((count, _DIMENSION), np.float32)

    def _sample_defect(self) -> Vectors:
        direction = self._sample_patches(1)
        return _DEFECT_DISTANCE * direction / np.linalg.norm(direction) + self._sample_patches(3)

    # Stations

    def _open_stations(self) -> None:
        for name in (model.name for model in self._models if model.name not in self._stations):
            self._stations[name] = Station(
                self._cluster.create_client(self._token),
                name,
                station_id=_STATION_ID,
                state_directory=self._directory / name,
                scoring=self._rng.choice(("local", "cluster")),
            )

    def close_stations(self) -> None:
        while self._stations:
            self._stations.popitem()[1].close()

    def prepare_lines(self) -> None:
        for model in self._models:
            self._client.create_part_type(model.name, _DIMENSION, 10_000, group=model.group)
            if self._rng.random() < 0.5:  # Its name has a history of policies.
                self._client.set_promotion_policy(model.name, "manual", reason=_REASON)
                self._client.delete_part_type(model.name, timeout_seconds=TIMEOUT)
                self._client.create_part_type(model.name, _DIMENSION, 10_000, group=model.group)
            rows = np.concatenate([self._good_part, self._sample_patches(_BANK_ROW_COUNT)])
            self._client.wait_until_published(self._submit_rows(model, rows, 0), TIMEOUT)
        self._open_stations()
        for station in self._stations.values():
            station.wait_until_ready(TIMEOUT)
            parts = [self._sample_patches(_PATCH_COUNT) for _ in range(_CALIBRATION_PART_COUNT)]
            station.calibrate_threshold(parts, allow_young_bank=True)
            station.sync_contributions()

    # Steps

    def _submit_rows(self, model: PartTypeModel, rows: Vectors, sequence: int) -> Receipt:
        return self._client.submit_contribution(
            model.name,
            rows,
            station_id="import",
            sequence=sequence,
            skip_review=True,
            timeout_seconds=TIMEOUT,
        )

    def _add_step(self, model: PartTypeModel, action: str, is_backed_up: bool | None) -> Step:
        model.steps.append(step := Step(next(self._indices), bool(is_backed_up)))
        logger.info("step %d: %s of %s, %s", step.index, action, model.name, f"{is_backed_up=}")
        return step

    def _upload_rows(self, model: PartTypeModel, rows: Vectors, is_defect: bool) -> Upload:
        step = self._add_step(model, "defect" if is_defect else "upload", False)
        receipt = self._submit_rows(model, rows, step.index)
        self._client.wait_until_published(receipt, TIMEOUT)
        model.uploads.append(Upload(step, rows, receipt, is_defect, hold=model.get_manual_step()))
        return model.uploads[-1]

    def _upload_good_rows(self, model: PartTypeModel) -> None:
        self._upload_rows(model, self._sample_patches(_PATCH_COUNT), is_defect=False)

    def _upload_defect(self, model: PartTypeModel) -> None:
        self._upload_rows(model, self._sample_defect(), is_defect=True)

    def _upload_protected_defect(self, model: PartTypeModel) -> None:
        name, defect, key = model.name, self._sample_defect(), f"defect-{next(self._indices)}"
        self._client.add_evaluation_part(
            name, defect, part_id=key, label="defective", timeout_seconds=TIMEOUT
        )
        is_backed_up = self._client.wait_until_backed_up(name, timeout_seconds=TIMEOUT)
        protection = self._add_step(model, "protection", is_backed_up)
        self._upload_rows(model, defect, is_defect=True).protection = protection

    def _retract_defect(self, model: PartTypeModel) -> None:
        if defects := [item for item in model.uploads if item.is_defect and not item.retraction]:
            upload = self._rng.choice(defects)
            reply = self._client.retract_contribution(
                model.name, upload.receipt.contribution_id, reason=_REASON, timeout_seconds=TIMEOUT
            )
            upload.retraction = self._add_step(model, "retraction", reply.is_backed_up)

    def _set_policy(self, model: PartTypeModel, policy: PromotionPolicy) -> None:
        reply = self._client.set_promotion_policy(
            model.name, policy, reason=_REASON, timeout_seconds=TIMEOUT
        )
        model.policies.append((self._add_step(model, policy, reply.is_backed_up), policy))
        if policy == "auto":
            model.release_holds()

    def _change_policy(self, model: PartTypeModel) -> None:
        self._set_policy(model, "auto" if model.get_manual_step() else "manual")

    def _promote_head(self, model: PartTypeModel) -> None:
        if model.get_manual_step():
            version = self._client.get_manifest(model.name, timeout_seconds=TIMEOUT).version
            with contextlib.suppress(ConflictError):  # The gate blocks it.
                reply = self._client.promote_version(
                    model.name, version, reason=_REASON, override_gate=False
                )
                step = self._add_step(model, f"promotion to {version}", reply.is_backed_up)
                model.promotions.append((step, version))
                model.release_holds()

    def _take_steps(self, events: Sequence[Callable[[], None]]) -> None:
        """Call each of `events` once, in between."""
        actions = [self._upload_good_rows, self._upload_protected_defect, self._promote_head]
        actions += 2 * [self._upload_defect, self._retract_defect, self._change_policy]
        calls: list[Callable[[], None]] = [
            functools.partial(self._rng.choice(actions), self._rng.choice(self._models))
            for _ in range(_STEP_COUNT)
        ]
        for event in events:
            calls.insert(self._rng.randint(0, len(calls)), event)
        for call in calls:
            call()

    # Checks

    def _check_defects(self, model: PartTypeModel, *, scores_stable: bool = False) -> None:
        """Judge at the station, which may be unable to; or else score as an HTTP client does."""
        for upload in filter(lambda item: item.is_defect, model.uploads):
            if scores_stable:
                result = self._client.score_patches(
                    model.name,
                    upload.rows,
                    channel="stable",
                    without_removed_rows=True,
                    timeout_seconds=TIMEOUT,
                )
                version: int | None = result.version
                passes = result.distances.max() < _PASSING_DISTANCE
            else:
                verdict = self._stations[model.name].inspect_part(upload.rows)
                version, passes = verdict.version, verdict.outcome == "pass"
            if passes and (guarantees := upload.list_guarantees()):
                raise PromiseError(
                    "restore",
                    f"{model.name} passes the defect of step {upload.step.index} on {version=}, "
                    f"despite its {' and '.join(guarantees)} ({scores_stable=})",
                )

    def _expect_inspection(self, model: PartTypeModel, *, may_lack_stable: bool = False) -> None:
        """The line resumes on `stable`. No guaranteed defect passes before or after that.

        With `may_lack_stable`, the status may instead say that the station has had a higher one.
        """
        client, name = self._client, model.name

        def list_problems() -> list[str]:
            self._check_defects(model)
            version = client.get_channel(name, timeout_seconds=TIMEOUT).version
            verdict = self._stations[name].inspect_part(self._good_part)
            if verdict.outcome == "pass" and (verdict.version or 0) >= version:
                return []
            problems = client.get_status(timeout_seconds=TIMEOUT).problems
            kinds = {problem.kind for problem in problems if problem.subject == name}
            if may_lack_stable and "promotion_lost" in kinds and "copies_awaited" not in kinds:
                return []
            return [f"{name} has stable={version} and the problems {kinds}, but {verdict}"]

        audit.wait_until_resolved("restore", list_problems)
        for scores_stable in False, True:
            self._check_defects(model, scores_stable=scores_stable)

    def _check_decisions(self, model: PartTypeModel) -> None:
        client, name = self._client, model.name
        channel = client.get_channel(name, timeout_seconds=TIMEOUT)
        client.get_manifest(name, channel.version, timeout_seconds=TIMEOUT)  # It is in the chain.
        if channel.policy not in model.list_possible_policies():
            raise PromiseError("restore", f"{name} has lost its policy, and has {channel.policy}")
        if channel.version < model.get_min_stable_version():
            raise PromiseError("restore", f"{name} has lost a promotion: stable={channel.version}")
        removed_ids = {item.target for item in client.list_removals(name, timeout_seconds=TIMEOUT)}
        part_count = len(client.list_evaluation_parts(name, timeout_seconds=TIMEOUT))
        if part_count < sum("protection" in item.list_guarantees() for item in model.uploads):
            raise PromiseError("restore", f"{name} has only {part_count} evaluation parts")
        orphan_ids = {item.contribution_id for item in client.list_orphans()}
        for upload in model.uploads:
            key, index = upload.receipt.contribution_id, upload.step.index
            if "retraction" in upload.list_guarantees() and key not in removed_ids:
                raise PromiseError("restore", f"{name} has lost the retraction of step {index}")
            if not (upload.step.is_lost or key in orphan_ids or key in removed_ids):
                try:
                    client.get_contribution(name, key, timeout_seconds=TIMEOUT)
                except NotFoundError:
                    message = f"{name} has lost the upload of step {index}, and lists no orphan"
                    raise PromiseError("P1", message) from None

    def _resend_uploads(self, model: PartTypeModel) -> None:
        receipts = [self._submit_rows(model, item.rows, item.step.index) for item in model.uploads]
        for receipt in receipts:
            self._client.wait_until_published(receipt, TIMEOUT)
        for upload in model.uploads:
            upload.step.is_lost = False
        self._upload_good_rows(model)

    def _expect_promotion(self, model: PartTypeModel) -> None:
        """Without its defects, the head becomes `stable` again. That ends any suspension."""
        client, name = self._client, model.name
        for upload in filter(lambda item: item.is_defect, model.uploads):
            key = upload.receipt.contribution_id
            client.retract_contribution(name, key, reason=_REASON, timeout_seconds=TIMEOUT)
            upload.retraction = self._add_step(model, "retraction", False)
        self._set_policy(model, "auto")
        self._upload_good_rows(model)

        def list_problems() -> list[str]:
            channel = client.get_channel(name, timeout_seconds=TIMEOUT)
            return [] if channel.version == channel.head_version else [str(channel)]

        audit.wait_until_resolved("gate", list_problems)
        self._expect_inspection(model)

    def run_disaster(self, disaster: Disaster) -> None:
        cluster, rng, snapshot_indices = self._cluster, self._rng, dict[str, int]()

        def take_snapshots(group: str) -> None:
            snapshot_indices[group] = next(self._indices)
            logger.info("step %d: snapshots of group %s", snapshot_indices[group], group)
            cluster.take_snapshots(group)

        cluster.start_follower()
        for model in self._models:
            model.keep_steps(math.inf)
        events: list[Callable[[], None]] = [cluster.kill_follower] * (rng.random() < 0.6)
        if disaster == "recovery":
            events += [functools.partial(take_snapshots, group) for group in GROUPS]
        self._take_steps(events)
        is_open = rng.random() < 0.5
        logger.info("disaster: %s, %s, %s", disaster, f"{is_open=}", f"{cluster.has_follower=}")
        if not is_open:
            self.close_stations()
        for model in self._models:
            if disaster == "recovery":
                model.keep_steps(min(snapshot_indices[group] for group in ("main", model.group)))
                model.promotions.clear()  # The recovery may give up their versions.
            elif disaster == "restore_with_old_disks":
                # An old disk supplies no version.
                model.promotions = [(s, version) for s, version in model.promotions if s.is_kept]
                model.keep_steps(math.inf)
            model.lose_other_steps()
        if disaster == "recovery":
            cluster.recover_from_snapshots()
        else:
            cluster.restore_backup(rng, has_old_disks=disaster == "restore_with_old_disks")
        self._client = cluster.create_client()
        self._open_stations()
        for model in self._models:
            self._check_decisions(model)
            self._expect_inspection(model, may_lack_stable=True)
            self._resend_uploads(model)
            self._expect_inspection(model, may_lack_stable=True)
            self._expect_promotion(model)


def run_disasters(
    directory: Path, seed: int, disasters: Sequence[Disaster], group_size: int = 1
) -> None:
    """Raise PromiseError, and leave the logs in the new `directory`."""
    with (
        audit.require_success("restore", "a step of the scenario"),
        DisasterCluster(directory, group_size) as cluster,
        contextlib.ExitStack() as stack,
    ):
        stack.callback((scenario := _Scenario(cluster, directory, seed)).close_stations)
        scenario.prepare_lines()
        for disaster in disasters:
            scenario.run_disaster(disaster)


def _run_beside_testbed(disaster: Disaster, testbed: FaultTestbed) -> None:
    """A restore follows, which shows that the disaster has left a usable backup."""
    seed = testbed.rng.getrandbits(31)
    run_disasters(directory := testbed.directory / f"disasters-{seed}", seed, [disaster, "restore"])
    shutil.rmtree(directory)


def list_disaster_faults() -> dict[str, Callable[[FaultTestbed], None]]:
    return {f"{d}+decisions": functools.partial(_run_beside_testbed, d) for d in DISASTERS}
