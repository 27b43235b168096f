"""The `refbank` command: one module for each command or command group."""
