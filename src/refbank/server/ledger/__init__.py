"""Acknowledges contributions and retractions, and reads the unpublished tail."""
