"""What the loader tells people. No decision rests on it."""
