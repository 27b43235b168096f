"""Verdicts, and the checks that a part must pass besides its score."""
