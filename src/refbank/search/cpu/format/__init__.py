"""The structures of an index, which its build writes and its queries read."""
