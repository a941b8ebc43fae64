"""The head's side of the host tier: which blocks have copies there, and when they move."""
