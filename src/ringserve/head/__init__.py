"""The head: the part of a ring's first agent that owns its sessions, batches and cache."""
