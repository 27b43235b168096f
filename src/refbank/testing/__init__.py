"""Local clusters, the history checker and fault campaigns."""

from importlib import import_module
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from refbank.deployment.topology import NodeSpec
    from refbank.testing.local_cluster import LocalCluster

__all__ = ["LocalCluster", "NodeSpec"]


def __getattr__(name: str) -> Any:
    """Import on first use, so that the history checker does not load the client."""
    if name not in __all__:
        raise AttributeError(f"module 'refbank.testing' has no attribute {name!r}")
    return getattr(import_module("refbank.testing.local_cluster"), name)
