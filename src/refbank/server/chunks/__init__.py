"""Spreads a large blob in verified chunks, which its receivers pass on to each other."""
