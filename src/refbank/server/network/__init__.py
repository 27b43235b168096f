"""A node's sockets, which the event loop accepts and can hand over to the scoring workers."""
