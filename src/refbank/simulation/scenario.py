"""What a simulation runs. Every load machine must use an equal scenario."""

from __future__ import annotations

from typing import Annotated

import msgspec
from msgspec import Meta

from refbank.errors import InvalidInputError
from refbank.protocol.limits import validate_name
from refbank.simulation.mixture import PROFILES

Count = Annotated[int, Meta(ge=1)]
OptionalCount = Annotated[int, Meta(ge=0)]
Seconds = Annotated[float, Meta(ge=0, le=86_400)]
Period = Annotated[float, Meta(ge=0.1, le=86_400)]
Fraction = Annotated[float, Meta(ge=0, le=1)]


class Scenario(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Times count from the start of the measurement. The defaults suit a laptop."""

    # Data: a mixture profile, or two .npy files of shape (image_count, patch_count, dimension).
    profile: str = "clustered"
    normal_file: str | None = None
    defective_file: str | None = None
    seed: OptionalCount = 1

    # Banks.
    name_prefix: str = "simulated"
    part_type_count: Count = 3
    capacity: Count = 20_000
    fill_contribution_count: Count = 24  # for each part type, before the measurement
    fill_row_count: Count = 1000  # of each of those contributions
    replica_count: Annotated[int, Meta(ge=2)] = 2
    # A busy part type gets as many replicas as keep each one's share below this rate.
    replica_parts_per_second: Annotated[float, Meta(gt=0)] | None = None
    sites: tuple[str, ...] = ()  # plants that hold every part type

    # Scoring.
    station_count: Count = 12
    line_size: Count = 3  # stations of one part type whose cameras trigger together
    zipf_exponent: Annotated[float, Meta(ge=0, le=10)] = 1.0  # lines over part types
    station_parts_per_second: Annotated[float, Meta(gt=0, le=1000)] = 2.0
    top_count: Count | None = None
    pool_part_count: Count = 1024  # distinct parts in all, and at least 2 for each station
    warmup_seconds: Seconds = 5.0
    duration_seconds: Period = 30.0
    timeout_seconds: Period = 5.0

    # Uploads: the stations upload together, as at the top of the hour.
    first_upload_seconds: Seconds = 5.0
    upload_period_seconds: Period = 3600.0
    upload_station_count: OptionalCount | None = None  # each time; None: all stations
    upload_row_count: Count = 1000
    resend_fraction: Fraction = 0.1

    # Interruptions.
    dropout_fraction: Fraction = 0.1  # stations that go offline once, and upload afterwards
    dropout_seconds: Seconds = 5.0
    shift_seconds: Period = 28_800.0  # at each multiple, all stations stop and reconnect
    shift_pause_seconds: Seconds = 2.0

    # The comparison with brute force downloads every contribution of a checked part type.
    checked_patch_count: OptionalCount = 2048  # sampled over all part types
    checked_part_type_count: Count = 4  # at most, on each load machine

    def __post_init__(self) -> None:
        if self.profile not in PROFILES:
            raise InvalidInputError(f"profile={self.profile!r}; expected one of {list(PROFILES)}")
        if (self.normal_file is None) != (self.defective_file is None):
            raise InvalidInputError("normal_file and defective_file must be given together")
        if self.line_count < self.part_type_count:
            raise InvalidInputError(
                f"station_count={self.station_count} and line_size={self.line_size} give "
                f"{self.line_count} lines; expected at least part_type_count={self.part_type_count}"
            )
        if self.shift_pause_seconds >= self.shift_seconds:
            raise InvalidInputError(
                f"shift_pause_seconds={self.shift_pause_seconds}; expected less than "
                f"shift_seconds={self.shift_seconds}"
            )
        validate_name(self.format_part_type(self.part_type_count - 1), "name_prefix")

    @property
    def line_count(self) -> int:
        return -(-self.station_count // self.line_size)

    def format_part_type(self, part_type_index: int) -> str:
        return f"{self.name_prefix}-{part_type_index:02}"


def override_scenario(scenario: Scenario, **fields: object) -> Scenario:
    """Return a validated copy with those of `fields` that are not None."""
    changes = {name: value for name, value in fields.items() if value is not None}
    try:
        return msgspec.convert(msgspec.structs.asdict(scenario) | changes, Scenario)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid scenario: {error}") from error


def format_station_id(station_index: int) -> str:
    return f"station-{station_index:04}"
