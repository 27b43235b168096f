"""Screens uploads, and holds suspicious ones for an administrator."""
