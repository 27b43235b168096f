"""Local clusters, synthetic workloads and the history checker."""
