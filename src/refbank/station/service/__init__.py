"""`refbank station serve`: a Station behind a local HTTP API, for programs in any language."""
