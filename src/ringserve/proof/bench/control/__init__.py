"""`bench control`: real loaders among thousands of light nodes, which speak the real protocol."""
