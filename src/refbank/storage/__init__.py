"""Durable blobs and the metadata stores."""
