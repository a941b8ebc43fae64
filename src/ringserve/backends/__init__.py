"""Model back ends. Nothing outside this package knows which model it serves."""
