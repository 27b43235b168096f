"""Topologies, certificates, per-node configuration bundles and local node processes."""
