"""The agent: starts and stops a host's stages, and forwards their output."""
