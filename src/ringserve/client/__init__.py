"""For programs that call the gateways. Nothing here imports any of the server."""
