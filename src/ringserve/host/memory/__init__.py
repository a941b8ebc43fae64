"""Device memory: each device has one budget of bytes, for all generations' weights and caches."""
