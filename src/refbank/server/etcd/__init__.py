"""Supervises this node's etcd member. See docs/recovery.md."""
