"""What runs beside a camera: the local reference set, the outbox, calibration and verdicts."""

from refbank.station.calibration.threshold_rule import Calibration
from refbank.station.results import HeldUpload, KnownDefectState, StationState, Verdict
from refbank.station.station import Station

__all__ = ["Calibration", "HeldUpload", "KnownDefectState", "Station", "StationState", "Verdict"]
