"""Passes heads and blobs on to the subscribers outside the cluster."""
