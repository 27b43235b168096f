"""What a node knows about the cluster: the catalog, its peers and the quorum."""
