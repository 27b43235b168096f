"""Writes to the ledger: acknowledgements, reviews, retractions and withdrawals."""
