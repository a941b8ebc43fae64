"""Idempotency keys: their rules, their table on each loader, and the service of the leader."""
