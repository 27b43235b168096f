"""Seeded fault injection on real node processes under load; see docs/promises.md."""
