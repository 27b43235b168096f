"""Keeps the state and the traffic of different clusters apart (journal/cluster-identity.md)."""
