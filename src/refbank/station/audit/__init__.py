"""The audit trail: a stored record of each verdict, and its explanation."""
