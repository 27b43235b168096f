"""Exact scoring of a bank, in this process or on other nodes."""
