"""Which of an operator's decisions must outlast a disaster, and what they then require. No I/O."""

from __future__ import annotations

from dataclasses import dataclass, field

from refbank.protocol.channels import PromotionPolicy
from refbank.protocol.ledger import Receipt
from refbank.vectors import Vectors


@dataclass
class Step:
    """One acknowledged call."""

    index: int  # in the order of all part types' calls
    is_kept: bool = False  # A backup, a snapshot or an old disk has it.
    is_lost: bool = False  # No source had it in some disaster, so it may or may not apply.


@dataclass
class Upload:
    step: Step
    rows: Vectors
    receipt: Receipt
    is_defect: bool
    protection: Step | None = None  # before the upload, so the defect has failed on `stable`
    retraction: Step | None = None
    hold: Step | None = None  # the policy "manual", unless `stable` may have moved since

    def list_guarantees(self) -> list[str]:
        """Return the decisions because of which no station may pass these rows."""
        steps = {"protection": self.protection, "retraction": self.retraction, "policy": self.hold}
        return [name for name, step in steps.items() if step and not step.is_lost]


@dataclass
class PartTypeModel:
    name: str
    group: str
    steps: list[Step] = field(default_factory=list)
    uploads: list[Upload] = field(default_factory=list)
    policies: list[tuple[Step, PromotionPolicy]] = field(default_factory=list)
    promotions: list[tuple[Step, int]] = field(default_factory=list)  # with their versions

    def get_manual_step(self) -> Step | None:
        step, policy = self.policies[-1] if self.policies else (None, "auto")
        return step if policy == "manual" else None

    def release_holds(self) -> None:
        for upload in self.uploads:
            upload.hold = None

    def keep_steps(self, below_index: float) -> None:
        for step in self.steps:
            step.is_kept |= step.index < below_index

    def lose_other_steps(self) -> None:
        """Begin a disaster. The next one needs sources of its own."""
        for step in self.steps:
            step.is_lost, step.is_kept = step.is_lost or not step.is_kept, False

    def list_possible_policies(self) -> set[PromotionPolicy]:
        possible: set[PromotionPolicy] = {"auto"}
        for step, policy in self.policies:
            possible = possible | {policy} if step.is_lost else {policy}
        return possible

    def get_min_stable_version(self) -> int:
        return max((version for step, version in self.promotions if not step.is_lost), default=0)
