"""Low-priority worker processes for merges and estimates."""
