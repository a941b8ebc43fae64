"""The one log of the journal, idempotency keys and usage, and the stores that keep it."""
