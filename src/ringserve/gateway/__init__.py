"""The gateway: OpenAI's API in front of the rings. `core` decides, and `shell` does the I/O."""
