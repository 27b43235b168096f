"""`refbank demo`: the whole main job on a temporary local cluster."""
