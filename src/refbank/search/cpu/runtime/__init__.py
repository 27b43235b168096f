"""The search's primitives: exact distances, integer products and cancellation."""
