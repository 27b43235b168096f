"""The release number. It is a constant, since a frozen program has no package metadata."""

RELEASE = "0.6.0"  # as in pyproject.toml
