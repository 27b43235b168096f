"""Records what clients send and receive, and checks the record against the promises P1 to P5."""

from refbank.testing.history.checker import Report, check_history
from refbank.testing.history.events import HistoryWriter, read_history
from refbank.testing.history.model import Violation
from refbank.testing.history.recorder import RecordingClient

__all__ = [
    "HistoryWriter",
    "RecordingClient",
    "Report",
    "Violation",
    "check_history",
    "read_history",
]
