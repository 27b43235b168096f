"""Follows a part type's versions: the subscriber and its downloads."""
