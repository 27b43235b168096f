"""Searches an index, from the outer loops in query.py to the innermost in stages.py."""
