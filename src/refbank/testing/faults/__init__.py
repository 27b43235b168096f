"""Seeded fault injection on real node processes under load; see docs/internals/fault-tests.md."""
