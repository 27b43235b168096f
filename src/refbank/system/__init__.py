"""Control groups, cores, memory and files of the operating system."""
