"""Calibration and verdicts."""
