"""The arithmetic of scheduling: what steps cost, and what a ring can carry."""
