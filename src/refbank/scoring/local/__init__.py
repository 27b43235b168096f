"""Versions of a bank in this process's memory."""
