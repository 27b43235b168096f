"""Approved patches, their summaries and the outbox."""
