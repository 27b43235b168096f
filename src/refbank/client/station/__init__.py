"""What runs beside a camera: the local reference set, the outbox, calibration and verdicts."""

from refbank.client.station.calibration import Calibration
from refbank.client.station.station import Station, StationState, Verdict

__all__ = ["Calibration", "Station", "StationState", "Verdict"]
