"""For programs: `transport` calls the gateways, and `control` calls the loader."""
