"""Supervises this node's etcd member. See docs/internals/membership.md."""
