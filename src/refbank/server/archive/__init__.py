"""A storage node's durable data: replication, repair and garbage collection."""
