"""What the loader stores: its records, the state that they fold into, and their recovery."""
