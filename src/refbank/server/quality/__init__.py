"""Confirmed records, the audit log, evaluation sets and the promotion gate."""
