"""An open-loop fleet of simulated stations that drives a running cluster."""
