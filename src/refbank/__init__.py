"""Shared, certified reference banks with exact nearest-neighbor scoring."""
