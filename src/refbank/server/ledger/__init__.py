"""Durable data of a storage node: ingest, replication, repair and garbage collection."""
