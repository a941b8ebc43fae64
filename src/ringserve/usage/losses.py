"""Moved to `ledger`."""

RETENTION_S = 7 * 86_400
