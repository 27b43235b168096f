"""What runs beside a camera: the local reference set, the outbox, calibration and verdicts."""

from refbank.client.station.calibration import Calibration
from refbank.client.station.results import HeldUpload, StationState, Verdict
from refbank.client.station.station import Station

__all__ = ["Calibration", "HeldUpload", "Station", "StationState", "Verdict"]
