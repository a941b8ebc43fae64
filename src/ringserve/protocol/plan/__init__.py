"""Plans: the operator's written placement of layers on hosts."""
