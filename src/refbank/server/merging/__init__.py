"""Turns the ledger tail into committed versions."""
