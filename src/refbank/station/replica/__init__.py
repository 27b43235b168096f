"""A station's replica of its bank."""
