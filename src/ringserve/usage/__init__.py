"""Counts the rows that stages run: their records, the agents' reports and the ledger."""
